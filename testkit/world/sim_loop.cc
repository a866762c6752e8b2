#include "testkit/world/sim_loop.h"

#include <memory>

namespace harbor::sim {

WallMs SimLoop::WallNow() { return kWallStart + (Now() - Scheduler::kStart + wall_skew_) / 1ms; }

Loop::TimerId SimLoop::At(Instant when, Callback callback) {
  if (stopped_) return {};
  return scheduler_.Add(*this, when, std::move(callback));
}

Duration SimLoop::ThreadDelay() {
  Rng& rng = scheduler_.rng();
  return rng.Chance(0.02) ? rng.Between(1ms, 10ms) : rng.Between(5us, 200us);
}

void SimLoop::Offload(Callback work, Callback then, Lane /*lane*/) {
  At(Now() + ThreadDelay(), [this, work = std::move(work), then = std::move(then)]() mutable {
    blocked_ = {};
    work();
    At(Now() + blocked_ + ThreadDelay(),
       [work = std::move(work), then = std::move(then)] { then(); });
  });
}

bool SimLoop::HoldIfPaused(TimerId event) {
  if (!paused_ && !stopped_) return false;
  held_.push_back(event);
  return true;
}

void SimLoop::Resume() {
  paused_ = false;
  for (const TimerId event : std::exchange(held_, {})) {
    scheduler_.Requeue(event);
  }
}

}  // namespace harbor::sim
