// Two logs of one history that remember no term in common.

#include <gtest/gtest.h>

#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

TEST(UnknownFork, RejoinExportsOnlyWhatThePrimaryLacks) {
  Plan plan = MakePlan();
  plan.options.open_log.retention = 1h;
  Scenario scenario(plan);
  Operator user(scenario);
  Site& old = scenario.primary();
  Site& dr = scenario.dr();
  scenario.AwaitWatermark(scenario.Write(30));
  scenario.world().fabric().Cut("primary", "dr");
  scenario.Write(3);
  user.Complete("promote", [&] { return user.Promote(dr, false); });
  user.Complete("peer remove", [&] { return user.RemovePeer(dr, "primary"); });
  for (int handoffs = 0; handoffs < 270; ++handoffs) {
    dr.Boot(scenario.Owner(dr));
    scenario.Write(dr);
  }
  AwaitTrimmed(scenario, dr);
  scenario.world().fabric().Heal();

  EXPECT_TRUE(scenario.Attempt(user.Rejoin(old, dr, false)).Is(Fault::kRefused));
  user.Complete("rejoin", [&] { return user.Rejoin(old, dr, true); });
  EXPECT_EQ(user.exported_writes(), 3);
  user.AuditExports(dr);
}

}  // namespace
}  // namespace harbor::simulate
