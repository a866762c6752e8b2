#include "node/health/speed_check.h"

#include <algorithm>

#include "core/runtime/future.h"

namespace harbor {
namespace {

constexpr int kSlowPercent = 75;
constexpr size_t kFellowsAsked = 3;
constexpr size_t kRounds = 9;
constexpr size_t kMissesAllowed = 2;  // In each so many rounds.
// Fellows lose time too if more than one in so many of their figures are low.
constexpr size_t kLowFellowsOneIn = 6;
constexpr Duration kRoundGap = 150ms;
constexpr Duration kGapIfQuick = 5s;
// Measuring adds to an overload.
constexpr Duration kGapIfAllAreSlow = 1min;

}  // namespace

bool SpeedRound::IsSlow() const {
  const auto is_quicker = [this](int fellow) { return 100 * own < kSlowPercent * fellow; };
  const size_t quicker = std::ranges::count_if(fellows, is_quicker);
  return 2 * quicker > fellows.size();
}

SpeedVerdict JudgeSpeed(std::span<const SpeedRound> rounds) {
  size_t misses = 0;
  size_t figures = 0;
  size_t low_figures = 0;
  for (const SpeedRound& round : rounds) {
    misses += round.IsSlow() ? 0 : 1;
    figures += round.fellows.size();
    low_figures += std::ranges::count_if(round.fellows, [](int of) { return of < kSlowPercent; });
  }
  const size_t sets_begun = (rounds.size() + kRounds - 1) / kRounds;
  if (misses > sets_begun * kMissesAllowed) return SpeedVerdict::kNotSlow;
  const size_t sets_needed = low_figures * kLowFellowsOneIn > figures ? 3 : 1;
  return rounds.size() >= sets_needed * kRounds ? SpeedVerdict::kSlow : SpeedVerdict::kUndecided;
}

SpeedCheck::SpeedCheck(Cluster& cluster, RpcServer& server, Measure measure)
    : cluster_(cluster), measure_(std::move(measure)) {
  server.Handle<MeasureSpeed>([this](MeasureSpeed) { return measure_(); });
}

Task<SpeedRound> SpeedCheck::MeasureRound(std::vector<NodeId> fellows) {
  Gather<int> answers;
  while (!fellows.empty() && answers.pending() < kFellowsAsked) {
    const auto fellow = fellows.begin() + Random() % fellows.size();
    answers.Add(0, cluster_.Call(*fellow, MeasureSpeed{}, {Priority::kCommit, 1s}));
    fellows.erase(fellow);
  }
  SpeedRound round;
  round.own = co_await measure_();
  while (auto answer = co_await answers.Next()) {
    round.fellows.push_back(answer->result.ok() ? *answer->result : 0);
  }
  co_return round;
}

Task<bool> SpeedCheck::KeepsBeingSlow(std::function<std::vector<NodeId>()> fellows) {
  if (Now() < next_check_) co_return false;
  next_check_ = Now() + kGapIfQuick;
  if (co_await measure_() >= kSlowPercent) co_return false;
  std::vector<SpeedRound> rounds;
  while (JudgeSpeed(rounds) == SpeedVerdict::kUndecided) {
    co_await Sleep(kRoundGap);
    rounds.push_back(co_await MeasureRound(fellows()));
  }
  if (std::ranges::none_of(rounds, &SpeedRound::IsSlow)) next_check_ = Now() + kGapIfAllAreSlow;
  co_return JudgeSpeed(rounds) == SpeedVerdict::kSlow;
}

}  // namespace harbor
