// A filtered copy that was promoted, and wrote nothing, is a filtered copy again when it rejoins.

#include <gtest/gtest.h>

#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

TEST(BriefPromotion, DoesNotMakeAFilteredCopyPassForAWholeOne) {
  Plan plan = MakePlan(Topology::kChain, {1, 2});
  const Filter filter = plan.sites[2].filter = {{"eu:"}};
  Scenario scenario(plan);
  Operator user(scenario);
  user.SetFarApart();
  Site& far = scenario.site("far");
  AwaitMirrored(scenario, scenario.primary());
  // So that it can write no entry.
  far.engines_fail = true;
  scenario.Write(3);
  scenario.RunFor(2s);
  const auto describe = [&] {
    scenario.Owner(far);
    return *scenario.Attempt(far.CallOwner(Scenario::kLog, DescribeLog{Scenario::kLog}));
  };

  user.Complete("promote", [&] { return user.Promote(far, false); });
  const LogDescription promoted = describe();
  ASSERT_GT(promoted.widening->at, promoted.end.position);
  user.Complete("promote", [&] { return user.Promote(scenario.dr(), false); });
  scenario.RunFor(3s);
  far.engines_fail = false;
  user.Complete("rejoin", [&] { return user.Rejoin(far, scenario.dr(), false); });
  scenario.RunFor(5s);
  EXPECT_GT(describe().end.position, promoted.end.position);
  EXPECT_EQ(describe().origin.filter, filter);
}

}  // namespace
}  // namespace harbor::simulate
