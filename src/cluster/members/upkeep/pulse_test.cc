#include "cluster/members/upkeep/pulse.h"

#include <gtest/gtest.h>

#include <memory>

#include "testkit/world/world.h"

namespace harbor {
namespace {

TEST(Pulse, ANodeThatIsBusyIsLateButNotStarved) {
  for (const bool busy : {false, true}) {
    sim::World world(1);
    sim::Machine& machine = world.AddMachine("n", "site");
    Duration used{};
    Pulse* pulse = nullptr;
    {
      const auto entered = machine.Enter();
      pulse = &machine.Own(std::make_unique<Pulse>([&used] { return used; }));
    }
    machine.Pause();
    world.RunFor(300ms);
    if (busy) used += 300ms;
    machine.Resume();
    world.RunFor(10ms);
    const Pulse::Delays delays = pulse->Take();
    EXPECT_GE(delays.late, 250ms);
    EXPECT_EQ(delays.starved, busy ? 0ms : delays.late);
    EXPECT_EQ(pulse->peak(), delays.late);
    world.RunFor(11s);
    EXPECT_LT(pulse->peak(), 10ms);
  }
}

}  // namespace
}  // namespace harbor
