#include "node/disk_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "blocks/disk_probe.h"
#include "cluster/placement.h"

namespace harbor {
namespace {

// A sample is the longest wait in one period. Periods without commits give none.
constexpr Duration kSamplePeriod = 250ms;
constexpr size_t kSamples = 40;
constexpr Duration kOldestSample = 30s;  // An idle log commits only once a second.

// Fellows are judged on half as many samples. Otherwise noise, or being the first to notice an
// overload of all, would make a node stand out.
struct Rule {
  GetCommitWait own;
  GetCommitWait fellows;
  int factor;
};
// One for a disk that is far slower, in a second. One for a smaller or fitful gap, in up to ten.
constexpr std::array kRules = {Rule{{4, 8}, {2, 8}, 5}, Rule{{10, kSamples}, {5, kSamples}, 3}};
constexpr size_t kFellows = 7;
constexpr CallOptions kAskOptions{Priority::kCommit, 200ms};

constexpr Duration kFastProbe = 2ms;  // Enough for any load, whatever other disks can do.
constexpr int kProbeFactor = 2;
constexpr int kPassesInARow = 2;
constexpr Duration kFirstProbeGap = 5s;
constexpr Duration kLongestProbeGap = 1min;
// A disk may pass the probe and yet fail under load. It then stays away twice as long each time.
constexpr Duration kShortestRest = 5s;
constexpr Duration kLongestRest = 30min;
constexpr Duration kRelapseWithin = 5min;

}  // namespace

void DiskWatch::Start(RpcServer& server) {
  server.Handle<GetCommitWait>([this](auto question) { return AnswerWait(question); });
  server.Handle<GetProbeTime>([this](GetProbeTime) { return AnswerProbe(); });
  scope_.Spawn(TakeSamples());
  scope_.Spawn(Judge());
}

Task<GetCommitWait::Reply> DiskWatch::AnswerWait(GetCommitWait question) {
  const std::optional<Duration> wait = WaitOf(question);
  co_return wait ? std::optional(*wait / 1us) : std::nullopt;
}

Task<GetProbeTime::Reply> DiskWatch::AnswerProbe() { co_return co_await Probe() / 1us; }

Task<> DiskWatch::TakeSamples() {
  while (true) {
    co_await Sleep(kSamplePeriod);
    std::erase_if(samples_, [](const Sample& one) { return Now() - one.taken > kOldestSample; });
    const std::optional<Duration> wait = store_.TakeLongestCommitWait();
    if (!wait) continue;
    samples_.push_front({Now(), *wait});
    if (samples_.size() > kSamples) samples_.pop_back();
    if (*wait >= slow_wait_) waited_long_.Notify();
  }
}

std::optional<Duration> DiskWatch::WaitOf(GetCommitWait question) const {
  const size_t latest = std::min<size_t>(question.latest, samples_.size());
  if (question.count == 0 || question.count > latest) return std::nullopt;
  std::vector<Sample> sorted(samples_.begin(), samples_.begin() + latest);
  std::ranges::sort(sorted, std::greater(), &Sample::longest_wait);
  return sorted[question.count - 1].longest_wait;
}

std::vector<NodeId> DiskWatch::DrawFellows(size_t count) const {
  std::vector<NodeId> others;
  for (const auto& [id, member] : cluster_.view().members) {
    if (id != cluster_.self() && member.TakesWork() && !member.slow) others.push_back(id);
  }
  std::vector<NodeId> drawn;
  while (drawn.size() < count && !others.empty()) {
    drawn.push_back(others[Random() % others.size()]);
    std::erase(others, drawn.back());
  }
  return drawn;
}

// The median. A fellow that does not answer counts as slow, and an idle one not at all.
Task<Duration> DiskWatch::FellowsWait(GetCommitWait question) {
  Gather<GetCommitWait::Reply> answers;
  for (const NodeId fellow : DrawFellows(kFellows)) {
    answers.Add(0, cluster_.Call(fellow, question, kAskOptions));
  }
  std::vector<Duration> waits;
  while (auto answer = co_await answers.Next()) {
    if (!answer->result.ok()) {
      waits.push_back(Duration::max());
    } else if (const std::optional<int64_t> wait = *answer->result) {
      waits.emplace_back(*wait * 1us);
    }
  }
  std::ranges::sort(waits);
  co_return waits.empty() ? Duration{} : waits[(waits.size() - 1) / 2];
}

Task<> DiskWatch::Judge() {
  Duration rest = kShortestRest;
  Instant on_trial_until{};
  while (true) {
    co_await AwaitSlowness();
    slow_ = true;
    rest = Now() < on_trial_until ? std::min(2 * rest, kLongestRest) : kShortestRest;
    co_await Sleep(rest);
    co_await AwaitRecovery();
    spdlog::info("the disk is no longer slow");
    slow_ = false;
    samples_.clear();
    on_trial_until = Now() + kRelapseWithin;
  }
}

Task<> DiskWatch::AwaitSlowness() {
  while (true) {
    co_await waited_long_.Wait();
    for (const Rule& rule : kRules) {
      const Duration own = WaitOf(rule.own).value_or(0s);
      if (own < slow_wait_) continue;
      const Duration fellows = co_await FellowsWait(rule.fellows);
      if (own / rule.factor <= fellows || !MayAvoidAnotherSlowNode(cluster_.view())) continue;
      spdlog::warn("the disk is slow: commits wait {} ms here, and {} ms on other nodes", own / 1ms,
                   fellows / 1ms);
      co_return;
    }
  }
}

// Commits have left by now, and to learn from them again would cost their logs the same lag again.
Task<> DiskWatch::AwaitRecovery() {
  Duration gap = kFirstProbeGap;
  for (int passes = 0;;) {
    Result<bool> passed = co_await Try(PassesProbe());
    passes = passed.ok() && *passed ? passes + 1 : 0;
    if (passes == kPassesInARow) co_return;
    co_await Sleep(passes > 0 ? kFirstProbeGap : gap);
    gap = std::min(2 * gap, kLongestProbeGap);
  }
}

Task<bool> DiskWatch::PassesProbe() {
  const Duration own = co_await Probe();
  const std::vector<NodeId> fellow = DrawFellows(1);
  if (own <= kFastProbe || fellow.empty()) co_return true;
  co_return own / kProbeFactor <= co_await cluster_.Call(fellow[0], GetProbeTime{}) * 1us;
}

Task<Duration> DiskWatch::Probe() {
  const Mutex::Guard turn = co_await probing_.Lock();
  co_return co_await ProbeDisk(disk_);
}

}  // namespace harbor
