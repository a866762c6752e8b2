// Nodes of 0.4.0 make no changes that nobody asks for, so a later node must, whatever it owns.

#include <gtest/gtest.h>

#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"
#include "testkit/simulator/upgrades.h"

namespace harbor::simulate {
namespace {

TEST(MixedSite, DropsTheCopyFromBeforeAReseedThoughAnEarlierReleaseOwnsEveryLog) {
  Plan plan = MakePlan();
  plan.ceiling = FormatLevel::kCollections;
  Scenario scenario(plan);
  Operator user(scenario);
  Site& dr = scenario.dr();
  const auto has_old_copy = [&] { return !dr.view().settings.branches.all.empty(); };
  AwaitMirrored(scenario, scenario.primary());
  user.Complete("rejoin", [&] { return user.Rejoin(dr, scenario.primary(), /*reseed=*/true); });
  AwaitMirrored(scenario, scenario.primary());
  scenario.RunFor(20s);
  ASSERT_TRUE(has_old_copy());

  const Node* owner = &scenario.Owner(dr);
  Install(dr, FormatLevel::kNewest);
  dr.Boot(*std::ranges::find_if(dr.nodes(), [&](const Node& node) { return &node != owner; }));
  scenario.Await("the old copy's end", [&] { return !has_old_copy(); });
  EXPECT_EQ(&scenario.Owner(dr), owner);
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
