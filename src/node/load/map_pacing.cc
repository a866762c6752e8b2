#include "node/load/map_pacing.h"

#include <algorithm>

namespace harbor {
namespace {

// A machine that is less busy has room for its heirs' logs too.
constexpr uint64_t kBusyPercent = 40;
// For how long moves must have been wanted, and for how long where queues are about to grow.
constexpr Duration kLasting = 10s;
constexpr Duration kLastingIfUrgent = 2s;
// An heir fetches a twentieth of a log, at 100 MB a second. It is not worth that for less time.
constexpr uint64_t kDataWarmedInASecond = 2000 * kMiB;
constexpr Duration kShortestRest = 8s;
constexpr Duration kLongestRest = 15min;
// Between changes that move nothing. Every node reads each.
constexpr Duration kQuietGap = 1min;
constexpr Duration kDemandGap = 10s;

bool HasPassed(Duration time, std::optional<Instant> since, Instant now) {
  return !since || now >= *since + time;
}

}  // namespace

LoadMap MapPacing::Choose(const View& view, const LoadMap& published, LoadMap fresh,
                          const DataBytesOf& data_bytes_of, Instant now) {
  // Which nodes share which cores is no measurement, and counts at once.
  LoadMap held = fresh;
  held.weights = published.weights;
  std::map<uint64_t, uint32_t> speeds;
  for (const auto& [id, cores] : published.nodes) {
    speeds[cores.machine] = cores.speed;
  }
  for (auto& [id, cores] : held.nodes) {
    cores.speed = speeds.try_emplace(cores.machine, kUsual).first->second;
  }
  const bool may_reweigh = held != fresh && !fresh.weights.empty();
  const std::optional<Forecast> forecast = may_reweigh ? ForecastLoad(view, fresh) : std::nullopt;
  if (!forecast) wanted_since_.reset();
  if (forecast && MayReweigh(*forecast, data_bytes_of, now)) return fresh;

  if (held.demand == published.demand) return held;
  if (HasPassed(kDemandGap, demand_at_, now)) {
    demand_at_ = now;
  } else {
    held.demand = published.demand;
  }
  return held;
}

bool MapPacing::MayReweigh(const Forecast& forecast, const DataBytesOf& data_bytes_of,
                           Instant now) {
  if (forecast.relieved_percent < kBusyPercent) {
    wanted_since_.reset();
    // Heirs are then chosen better.
    if (!forecast.moves.empty() || !HasPassed(kQuietGap, reweighed_at_, now)) return false;
    reweighed_at_ = now;
    return true;
  }
  if (!wanted_since_) wanted_since_ = now;
  uint64_t largest = 0;
  for (const Move& move : forecast.moves) {
    largest = std::max(largest, data_bytes_of(move.log));
  }
  const bool is_urgent = forecast.relieved_percent > Forecast::kMostPercent;
  const Duration lasting = (is_urgent ? kLastingIfUrgent : kLasting) +
                           1s * static_cast<int64_t>(largest / kDataWarmedInASecond);
  if (!HasPassed(lasting, wanted_since_, now) || !HasPassed(rest_, moved_at_, now)) return false;
  const bool has_been_calm = HasPassed(4 * rest_, moved_at_, now);
  rest_ = has_been_calm ? std::max(rest_ / 2, kShortestRest) : std::min(2 * rest_, kLongestRest);
  moved_at_ = reweighed_at_ = now;
  wanted_since_.reset();
  return true;
}

}  // namespace harbor
