#include "front/status/fence_report.h"

#include "front/status/words.h"

namespace harbor {

std::optional<WitnessReading> ReportWitness(const Survey& survey) {
  const Settings& settings = survey.view.settings;
  if (!settings.witness) return std::nullopt;
  const std::string& leader = Reigns(settings) ? settings.name : settings.leader;
  WitnessReading witness{settings.witness->address, settings.witness->HeirOf(leader)};
  for (const auto& [id, reading] : survey.readings) {
    const Added<FenceStatus>& fence = reading.status.fence;
    if (!fence) continue;
    if (fence->lacks_lease) ++witness.nodes_without_lease;
    // Two nodes may think that they are in charge, and the worse news counts.
    if (!fence->obstacle || witness.reason) continue;
    witness.fenced = fence->obstacle->empty();
    if (!fence->obstacle->empty()) witness.reason = fence->obstacle;
  }
  return witness;
}

std::string WitnessText(const WitnessReading& witness) {
  const char* verdict = !witness.fenced   ? "it is not known whether a promotion would fence"
                        : *witness.fenced ? "a promotion would fence"
                                          : "a promotion would not fence";
  return fmt::format("{}, heir {}; {} the primary", witness.address, witness.heir, verdict);
}

std::list<Advice> AdviseOnWitness(const Report& report) {
  if (!report.witness) return {};
  const WitnessReading& witness = *report.witness;
  if (witness.nodes_without_lease > 0) {
    return {{Severity::kCritical, "lease",
             fmt::format("{} commands, for want of a lease from the witness or from {}.",
                         CountText(witness.nodes_without_lease, "node refuses", "nodes refuse"),
                         witness.heir),
             "Mend the way to either. If the standby was promoted, run `harbor rejoin` here. If "
             "its promotion was interrupted, run `harbor rejoin` there, or `harbor promote "
             "--force`. If both are gone, run `harbor witness remove --force`."}};
  }
  // A standby that is not the heir never fences, and a frozen cluster has other advice.
  const bool is_concerned = report.role == Role::kPrimary ||
                            (report.role == Role::kStandby && witness.heir == report.cluster);
  if (!witness.reason || !is_concerned) return {};
  return {{Severity::kWarning, "witness",
           fmt::format("A promotion would not fence the primary: {}.", *witness.reason),
           "Until the primary, its heir and the witness are all in touch, `harbor promote` needs "
           "--unfenced."}};
}

}  // namespace harbor
