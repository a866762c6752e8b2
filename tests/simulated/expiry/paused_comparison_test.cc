// A process can be paused between any two readings of its clock, which a simulated one is not.

#include "mirror/wire/clock_comparison.h"
#include "node/host/log_host.h"
#include "testkit/simulator/clocks_fixture.h"

namespace harbor::simulate {
namespace {

// A node's loop, whose clock jumps by 200 ms after so many readings.
class PausingLoop final : public Loop {
 public:
  PausingLoop(Loop& own, int readings) : own_(own), readings_(readings) {}

  Instant Now() override { return own_.Now() + (--readings_ < 0 ? 200ms : 0ms); }
  WallMs WallNow() override { return own_.WallNow(); }
  uint64_t Random() override { return own_.Random(); }
  void Post(Callback call) override { own_.Post(std::move(call)); }
  void PostFromThread(Callback call) override { own_.PostFromThread(std::move(call)); }
  void PostNextTurn(Callback call) override { own_.PostNextTurn(std::move(call)); }
  TimerId At(Instant when, Callback call) override { return own_.At(when, std::move(call)); }
  void Cancel(TimerId timer) override { own_.Cancel(timer); }
  void Offload(Callback work, Callback then, Lane lane) override {
    own_.Offload(std::move(work), std::move(then), lane);
  }

 private:
  Loop& own_;
  int readings_;
};

TEST(SteadyClock, IsComparedRightlyWhereverItsProcessIsPaused) {
  Clocks clocks;
  Node& owner = clocks.Owner(clocks.primary());
  const auto entered = owner.machine.Enter();
  OpenLog& open_log = dynamic_cast<LogHost&>(owner.core->logs()).Get(Clocks::kLog).open_log;
  // The sink has just the same time.
  const SinkTime sink{owner.core->cluster().clock().Read()};
  const Instant asked_at = Now() - 10ms;
  for (int readings = 0; readings < 20; ++readings) {
    PausingLoop loop(owner.machine.loop(), readings);
    const sim::SimLoop::Entered pausing(loop);
    ClockComparison comparison(open_log);
    comparison.HearSink(sink, asked_at);
    EXPECT_LE(comparison.ForSink().value().site.steady_ms, 0) << readings;
  }
}

}  // namespace
}  // namespace harbor::simulate
