// A primary ends the pause of a switchover whose command has stopped, if its heir agrees.

#include <gtest/gtest.h>

#include "testkit/simulator/crowd.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

struct PausedPair {
  PausedPair() {
    while (Leads(scenario.primary())) {
      switchover.Resume(1);
      scenario.RunFor(5ms);
    }
  }
  static bool Leads(Site& site) { return site.view().settings.TakesWrites(); }
  bool HasOneWriter() { return Leads(scenario.primary()) != Leads(scenario.dr()); }

  Scenario scenario{MakePlan(Topology::kPair, {1, 2})};
  Crowd crowd{scenario};
  Command& switchover = crowd.Begin(crowd.Switchover(scenario.primary(), scenario.dr()), 1);
};

TEST(AbandonedPause, LeavesOneWriterWhereverItsCommandStopsAndWheneverThatGoesOn) {
  size_t steps = 0;
  for (; !HasFailure(); ++steps) {
    SCOPED_TRACE(fmt::format("{} steps after the pause", steps));
    PausedPair at;
    at.switchover.Resume(steps);
    at.scenario.RunFor(25s);
    if (at.switchover.ended()) break;
    EXPECT_TRUE(at.HasOneWriter());
    const bool was_called_off = PausedPair::Leads(at.scenario.primary());
    std::ignore = at.crowd.Resume(at.switchover);
    EXPECT_EQ(PausedPair::Leads(at.scenario.dr()), !was_called_off);
    at.crowd.Finish();
  }
  EXPECT_GT(steps, 10);
}

TEST(AbandonedPause, LastsWhileTheHeirIsSilent) {
  PausedPair at;
  at.crowd.Kill(at.switchover);
  at.scenario.world().fabric().Cut("primary", "dr");
  at.scenario.RunFor(1min);
  EXPECT_FALSE(PausedPair::Leads(at.scenario.primary()));
  at.scenario.world().fabric().Heal();
  at.scenario.Await("writes", [&] { return PausedPair::Leads(at.scenario.primary()); });
  at.crowd.Finish();
}

}  // namespace
}  // namespace harbor::simulate
