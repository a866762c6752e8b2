#include "node/host/busy_watch.h"

#include "core/runtime/ticks.h"

namespace harbor {
namespace {

constexpr int kIntervalsToBegin = 3;
constexpr int kIntervalsToEnd = 10;

}  // namespace

bool BusyJudge::Note(uint64_t bytes) {
  const bool is_contrary = busy_ ? bytes < threshold_ / 2 : bytes >= threshold_;
  contrary_ = is_contrary ? contrary_ + 1 : 0;
  if (contrary_ == (busy_ ? kIntervalsToEnd : kIntervalsToBegin)) {
    busy_ = !busy_;
    contrary_ = 0;
  }
  return busy_;
}

Task<> KeepBusyFlag(Cluster& cluster, uint64_t bytes_per_second,
                    std::function<uint64_t()> bytes_so_far) {
  const auto self = [&cluster] { return cluster.view().Find(cluster.self()); };
  const Member started_as = *self();
  BusyJudge judge(bytes_per_second);
  for (uint64_t seen = 0;;) {
    co_await SleepUntil(NextTick(BusyJudge::kInterval));
    const uint64_t before = std::exchange(seen, bytes_so_far());
    const bool busy = judge.Note(seen - before) && cluster.settings().TakesWrites();
    if (self() == nullptr || self()->busy == busy) continue;
    const auto change = [busy, incarnation = started_as.incarnation](Member& member) {
      if (member.incarnation == incarnation) member.busy = busy;
    };
    // If it fails, the next interval tries again.
    std::ignore = co_await Try(UpdateMember(cluster.meta(), started_as.name, change));
  }
}

}  // namespace harbor
