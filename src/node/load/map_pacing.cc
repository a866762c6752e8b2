#include "node/load/map_pacing.h"

#include <algorithm>
#include <utility>

namespace harbor {
namespace {

// A machine that is less busy has room for its heirs' logs too.
constexpr uint64_t kBusyPercent = 50;
// For how long moves must have been wanted, and for how long where queues are about to grow.
constexpr Duration kLasting = 10s;
constexpr Duration kLastingIfUrgent = 2s;
// An heir fetches a twentieth of a log, at 100 MB a second. It is not worth that for less time.
constexpr uint64_t kDataWarmedInASecond = 2000 * kMiB;
constexpr Duration kShortestRest = 8s;
constexpr Duration kLongestRest = 15min;
// Where a queue grows, the rests are so many times shorter, and count only from earlier queues.
constexpr int kHasteOfQueues = 4;
// If no move has been urgent for so long, the earlier ones helped, and did not chase the load.
constexpr Duration kEndOfTrouble = 30s;
// An owner keeps to the heir that it has begun to prepare. If the plan changed meanwhile, that heir
// might pass the log on at once. But a log that cannot move must not hold up the map for long.
constexpr Duration kLongestWaitForMoves = 10s;
// Between changes that move nothing. Every node reads each.
constexpr Duration kQuietGap = 1min;
constexpr Duration kDemandGap = 10s;
// Each may move a few landing streams.
constexpr Duration kNoiseGap = 20s;

// By machine, so that a new node gets its fellows' figure.
template <class T>
void CopyFigure(T NodeCores::* figure, const LoadMap& from, LoadMap& to) {
  std::map<uint64_t, T> of_machine;
  for (const auto& [id, cores] : from.nodes) {
    of_machine[cores.machine] = cores.*figure;
  }
  for (auto& [id, cores] : to.nodes) {
    cores.*figure = of_machine.try_emplace(cores.machine, NodeCores{}.*figure).first->second;
  }
}

bool HasPassed(Duration time, std::optional<Instant> since, Instant now) {
  return !since || now >= *since + time;
}

}  // namespace

LoadMap MapPacing::Choose(const View& view, const LoadMap& published, const LoadMap& fresh,
                          const DataBytesOf& data_bytes_of, Instant now) {
  // Which nodes share which cores is no measurement, and counts at once.
  LoadMap map = published;
  map.nodes = fresh.nodes;
  CopyFigure(&NodeCores::speed, published, map);
  CopyFigure(&NodeCores::noise, published, map);
  const auto adopt = [&](const LoadMap& next, std::optional<Instant>& adopted_at, Duration gap) {
    if (next == map || !HasPassed(gap, adopted_at, now)) return;
    adopted_at = now;
    map = next;
  };

  LoadMap next = map;
  next.demand = fresh.demand;
  next.overhead = fresh.overhead;
  adopt(next, demand_at_, kDemandGap);

  next = map;
  CopyFigure(&NodeCores::noise, fresh, next);
  adopt(next, noise_at_, kNoiseGap);

  if (!HasPassed(kLongestWaitForMoves, rest_.since, now) && !PlanMoves(view, true).empty()) {
    return map;
  }
  next = map;
  next.weights = fresh.weights;
  CopyFigure(&NodeCores::speed, fresh, next);
  const std::optional<Forecast> forecast =
      next != map && !fresh.weights.empty() ? ForecastLoad(view, fresh) : std::nullopt;
  if (!forecast) wanted_since_.reset();
  return forecast && MayReweigh(*forecast, view.settings.TakesWrites(), data_bytes_of, now) ? next
                                                                                            : map;
}

bool MapPacing::MayReweigh(const Forecast& forecast, bool takes_writes,
                           const DataBytesOf& data_bytes_of, Instant now) {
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
  const bool is_queueing = takes_writes && forecast.relieved_percent > 100;
  if (is_urgent && HasPassed(kEndOfTrouble, std::exchange(urgent_at_, now), now)) queue_rest_ = {};
  const bool has_rested =
      is_queueing ? HasPassed(queue_rest_.length / kHasteOfQueues, queue_rest_.since, now)
                  : HasPassed(rest_.length, rest_.since, now);
  const Duration lasting = (is_queueing ? 0s
                            : is_urgent ? kLastingIfUrgent
                                        : kLasting) +
                           1s * static_cast<int64_t>(largest / kDataWarmedInASecond);
  if (!HasPassed(lasting, wanted_since_, now) || !has_rested) return false;
  rest_.Begin(now);
  if (is_queueing) queue_rest_.Begin(now);
  reweighed_at_ = now;
  wanted_since_.reset();
  return true;
}

void MapPacing::Rest::Begin(Instant now) {
  const bool has_been_calm = HasPassed(kLongestRest + 2 * length, since, now);
  length = has_been_calm ? kShortestRest : std::min(4 * length, kLongestRest);
  since = now;
}

}  // namespace harbor
