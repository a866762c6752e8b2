#include "node/host/stall_watch.h"

#include "core/runtime/ticks.h"

namespace harbor {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kLeastStall = 10s;

}  // namespace

Duration StallWatch::stalled_for() const {
  return due_since_ <= Now() - kLeastStall ? Now() - due_since_ : Duration{};
}

Task<> StallWatch::Run() {
  Position last = 0;
  Instant heartbeat_due = kNever;
  while (true) {
    co_await SleepUntil(NextTick(kCheckInterval));
    const bool grew = std::exchange(last, open_log_.entries.last()) != open_log_.entries.last();
    const Instant heartbeat_by = Now() + open_log_.context.options.heartbeat_interval;
    heartbeat_due = grew ? heartbeat_by : std::min(heartbeat_due, heartbeat_by);
    // A standby owes a commit only when it has a batch, and a seed commits no entries.
    if (!open_log_.state().settings.TakesWrites()) heartbeat_due = kNever;
    const bool due = Now() >= heartbeat_due || !open_log_.context.writable() ||
                     (open_log_.turn.locked() && open_log_.whole());
    if (grew || !due) due_since_ = kNever;
    if (due) due_since_ = std::min(due_since_, Now());
  }
}

}  // namespace harbor
