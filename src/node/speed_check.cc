#include "node/speed_check.h"

#include <algorithm>

#include "core/runtime/future.h"

namespace harbor {
namespace {

constexpr int kSlowPercent = 75;
constexpr size_t kFellowsAsked = 3;
constexpr int kRounds = 9;
constexpr int kMissesAllowed = 2;
constexpr Duration kRoundGap = 150ms;
constexpr Duration kGapIfQuick = 5s;
// Measuring adds to an overload.
constexpr Duration kGapIfAllAreSlow = 1min;

}  // namespace

SpeedCheck::SpeedCheck(Cluster& cluster, RpcServer& server, Measure measure)
    : cluster_(cluster), measure_(std::move(measure)) {
  server.Handle<MeasureSpeed>([this](MeasureSpeed) { return measure_(); });
}

Task<bool> SpeedCheck::IsSlowNow(std::vector<NodeId> fellows) {
  Gather<int> answers;
  while (!fellows.empty() && answers.pending() < kFellowsAsked) {
    const auto fellow = fellows.begin() + Random() % fellows.size();
    answers.Add(0, cluster_.Call(*fellow, MeasureSpeed{}, {Priority::kCommit, 1s}));
    fellows.erase(fellow);
  }
  const size_t asked = answers.pending();
  const int own = co_await measure_();
  size_t quicker = 0;
  while (auto answer = co_await answers.Next()) {
    if (answer->result.ok() && 100 * own < kSlowPercent * *answer->result) ++quicker;
  }
  co_return 2 * quicker > asked;
}

Task<bool> SpeedCheck::KeepsBeingSlow(std::function<std::vector<NodeId>()> fellows) {
  if (Now() < next_check_) co_return false;
  next_check_ = Now() + kGapIfQuick;
  if (co_await measure_() >= kSlowPercent) co_return false;
  int misses = 0;
  for (int round = 0; round < kRounds; ++round) {
    co_await Sleep(kRoundGap);
    if (co_await IsSlowNow(fellows()) || ++misses <= kMissesAllowed) continue;
    if (round == kMissesAllowed) next_check_ = Now() + kGapIfAllAreSlow;
    co_return false;
  }
  co_return true;
}

}  // namespace harbor
