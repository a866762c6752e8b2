#include "cluster/members/placement/forecast.h"

#include "cluster/members/placement/strains.h"

namespace harbor {
namespace {

// More than one step of a measured figure.
constexpr uint64_t kClearGainPercent = 15;

}  // namespace

std::optional<Forecast> ForecastLoad(const View& view, const LoadMap& map) {
  const FitOwners fit(view);
  if (fit.nodes().empty() || !map.demand) return std::nullopt;
  Strains strains(view, fit, map);
  PlaceLogs(LogId{0}, view, fit, strains);
  Forecast forecast{.needed_millicores = *map.demand,
                    .usable_millicores = strains.UsableMillicores()};
  std::map<NodeId, uint64_t> percent_busy;
  for (const NodeId node : fit.nodes()) {
    percent_busy[node] = strains.PercentBusy(node);
    forecast.busiest_percent = std::max(forecast.busiest_percent, percent_busy[node]);
  }
  forecast.moves = strains.EvenOut();
  for (const Move& move : forecast.moves) {
    const uint64_t before = percent_busy[move.from];
    if (100 * before < (100 + kClearGainPercent) * strains.PercentBusy(move.to)) continue;
    forecast.relieved_percent = std::max(forecast.relieved_percent, before);
  }
  return forecast;
}

}  // namespace harbor
