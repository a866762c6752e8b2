#include "cluster/members/placement/forecast.h"

#include "cluster/members/placement/strains.h"

namespace harbor {

std::optional<Forecast> ForecastLoad(const View& view, const LoadMap& map) {
  const FitOwners fit(view);
  if (fit.nodes().empty() || !map.demand) return std::nullopt;
  Strains strains(view, fit, map);
  PlaceLogs(LogId{0}, view, fit, strains);
  Forecast forecast{.needed_millicores = *map.demand, .usable_millicores = strains.millicores()};
  std::map<NodeId, uint64_t> percent_busy;
  for (const NodeId node : fit.nodes()) {
    percent_busy[node] = strains.PercentBusy(node, *map.demand);
    forecast.busiest_percent = std::max(forecast.busiest_percent, percent_busy[node]);
  }
  forecast.moves = strains.EvenOut();
  for (const Move& move : forecast.moves) {
    forecast.relieved_percent = std::max(forecast.relieved_percent, percent_busy[move.from]);
  }
  return forecast;
}

}  // namespace harbor
