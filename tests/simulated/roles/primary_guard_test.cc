// `promote` tells a primary that is busy from one that is gone.

#include <gtest/gtest.h>

#include "testkit/simulator/crowd.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

struct ThreeSites {
  Result<> Promote(Site& site) { return crowd.Run(crowd.Promote(site, /*force=*/false)); }

  Command& PauseForDr() {
    Command& switchover = crowd.Begin(crowd.Switchover(primary, dr), 1);
    while (primary.view().settings.TakesWrites()) {
      switchover.Resume(1);
      scenario.RunFor(5ms);
    }
    return switchover;
  }

  Scenario scenario{MakePlan(Topology::kFanOut, {1, 2})};
  Site& primary = scenario.primary();
  Site& dr = scenario.dr();
  Site& far = scenario.site("far");
  Crowd crowd{scenario};
};

TEST(PromoteInASwitchover, OfAThirdSiteIsRefusedAtEachStep) {
  size_t steps = 0;
  for (; !HasFailure(); ++steps) {
    SCOPED_TRACE(fmt::format("{} steps after the pause", steps));
    ThreeSites at;
    Command& switchover = at.PauseForDr();
    switchover.Resume(steps);
    at.scenario.Await("its standstill",
                      [&] { return switchover.suspended() || switchover.ended(); });
    EXPECT_TRUE(at.Promote(at.far).Is(Fault::kRefused));
    EXPECT_TRUE(at.far.view().settings.TakesEntries());
    if (switchover.ended()) break;
  }
  EXPECT_GT(steps, 10);
}

TEST(PromoteInASwitchover, OfEitherOfItsSitesLetsItFinish) {
  for (const char* name : {"primary", "dr"}) {
    SCOPED_TRACE(name);
    ThreeSites at;
    Command& switchover = at.PauseForDr();
    Command& promote = at.crowd.Begin(at.crowd.Promote(at.scenario.site(name), /*force=*/false), 0);
    promote.Resume();
    at.scenario.RunFor(3s);
    EXPECT_TRUE(at.crowd.Resume(switchover).ok());
    EXPECT_TRUE(at.crowd.Resume(promote).Is(Fault::kRefused));
    EXPECT_TRUE(at.dr.view().settings.TakesWrites());
    EXPECT_TRUE(at.primary.view().settings.TakesEntries());
  }
}

TEST(PromoteInASwitchover, OfItsHeirNeedsNoForceOnceTheCommandHasDied) {
  ThreeSites at;
  at.crowd.Kill(at.PauseForDr());
  EXPECT_TRUE(at.Promote(at.dr).ok());
  at.crowd.Finish();
}

TEST(Promote, WaitsForTheOnlyLogOfALivePrimaryToChangeHands) {
  ThreeSites at;
  at.scenario.Owner(at.primary).machine.Crash();
  at.primary.etcd().down = true;
  Command& promote = at.crowd.Begin(at.crowd.Promote(at.far, /*force=*/false), 0);
  promote.Resume();
  at.scenario.RunFor(2s);
  at.primary.etcd().down = false;
  EXPECT_TRUE(at.crowd.Resume(promote).Is(Fault::kRefused));
}

TEST(Promote, WaitsForAPrimaryThatLacksNodesForAMoment) {
  ThreeSites at;
  const Node& owner = at.scenario.Owner(at.primary);
  size_t left = at.primary.nodes().size();
  for (Node& node : at.primary.nodes()) {
    if (&node != &owner && left-- > 2) node.machine.Crash();
  }
  at.scenario.RunFor(10s);
  Command& promote = at.crowd.Begin(at.crowd.Promote(at.far, /*force=*/false), 0);
  promote.Resume();
  at.scenario.RunFor(1s);
  at.primary.BootStopped();
  EXPECT_TRUE(at.crowd.Resume(promote).Is(Fault::kRefused));
}

TEST(Promote, DoesNotWaitLongForAPrimaryThatIsOutOfReach) {
  ThreeSites at;
  at.scenario.world().fabric().Cut("primary", "far");
  const Instant began = Now();
  EXPECT_TRUE(at.Promote(at.far).ok());
  EXPECT_LT(Now() - began, 4s);
}

}  // namespace
}  // namespace harbor::simulate
