#include "node/stall_watch.h"

#include "runtime/ticks.h"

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
    const bool grew = std::exchange(last, partition_.log.last()) != partition_.log.last();
    // A standby owes a commit only when it has a batch, and a seed commits no entries.
    if (grew || partition_.state().settings.role != Role::kPrimary) {
      heartbeat_due = kNever;
    } else {
      heartbeat_due = std::min(heartbeat_due, Now() + partition_.tenure.options.heartbeat_interval);
    }
    const bool due = Now() >= heartbeat_due || !partition_.tenure.writable ||
                     (partition_.turn.locked() && partition_.whole());
    due_since_ = due && !grew ? std::min(due_since_, Now()) : kNever;
  }
}

}  // namespace harbor
