#pragma once

#include "cluster/members/placement/planning.h"
#include "cluster/members/records/load_map.h"

namespace harbor {

// How a site would carry the primary's recent load, with its logs where they are or must go.
struct Forecast {
  // Above this, queues grow at each hiccup.
  static constexpr uint64_t kMostPercent = 80;

  uint64_t needed_millicores = 0;
  uint64_t usable_millicores = 0;  // Of the fit nodes.
  uint64_t busiest_percent = 0;    // Of any node or machine.
  std::vector<Move> moves;         // That would even the load out.
  uint64_t relieved_percent = 0;   // As `busiest_percent`, of those that a move clearly helps.

  double needed_cores() const { return static_cast<double>(needed_millicores) / 1000; }
  double usable_cores() const { return static_cast<double>(usable_millicores) / 1000; }
  bool HasCores() const { return busiest_percent <= kMostPercent; }
};

// Empty if the map has no demand, or no node is fit.
std::optional<Forecast> ForecastLoad(const View& view, const LoadMap& map);

}  // namespace harbor
