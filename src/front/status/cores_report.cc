#include "front/status/cores_report.h"

namespace harbor {

std::optional<Forecast> ReportCores(const View& view) {
  return view.settings.TakesWrites() ? std::nullopt : ForecastLoad(view, LoadMapOf(view));
}

std::string CoresText(const Forecast& cores) {
  return fmt::format(
      "{} for the primary's recent load, which needs about {:.1f} of {:.1f}, and {}% of the "
      "busiest machine or node",
      cores.HasCores() ? "enough" : "too few", cores.needed_cores(), cores.usable_cores(),
      cores.busiest_percent);
}

bool IsWorthShowing(const Forecast& cores) {
  return 10 * cores.needed_millicores >= cores.usable_millicores || !cores.HasCores();
}

std::list<Advice> AdviseOnCores(const Report& report) {
  if (!report.cores || report.cores->HasCores()) return {};
  const Forecast& cores = *report.cores;
  const bool lacks_in_all =
      100 * cores.needed_millicores > Forecast::kMostPercent * cores.usable_millicores;
  return {{lacks_in_all ? Severity::kWarning : Severity::kNote, "cores",
           fmt::format("If this cluster were promoted, writes would queue. Its cores are {}.",
                       CoresText(cores)),
           lacks_in_all ? "Add machines, or more nodes if each has several cores to itself."
                        : "Logs move by themselves if that helps. If this lasts, a few logs have "
                          "most of the load, and need faster cores."}};
}

}  // namespace harbor
