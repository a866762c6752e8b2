// A cluster that is trusted only to receive neither deposes nor fills those before it.

#include <gtest/gtest.h>

#include "testkit/simulator/crowd.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

TEST(Receiver, ThatIsPromotedChangesNoOtherCluster) {
  for (const Topology topology : {Topology::kFanOut, Topology::kChain}) {
    Scenario scenario(MakePlan(topology, {1, 2}));
    scenario.world().fabric().receivers = {{"primary", "far"}, {"dr", "far"}};
    Crowd crowd(scenario);
    const Reign followed = scenario.dr().view().settings.followed;
    ASSERT_TRUE(crowd.Run(crowd.Promote(scenario.site("far"), /*force=*/true)).ok());
    scenario.RunFor(30s);
    ASSERT_TRUE(scenario.primary().view().settings.TakesWrites());
    EXPECT_EQ(scenario.dr().view().settings.followed, followed);
    EXPECT_EQ(scenario.Status(scenario.dr()).source, "primary");
    scenario.AwaitWatermark(scenario.Status(scenario.primary()).last + 1);
  }
}

}  // namespace
}  // namespace harbor::simulate
