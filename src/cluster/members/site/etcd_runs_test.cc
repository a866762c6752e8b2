#include "cluster/members/site/etcd_runs.h"

#include <gtest/gtest.h>

#include "testkit/world/world.h"

namespace harbor {
namespace {

TEST(EtcdRuns, ThoseOfAnotherNumberOfMembersShowNothing) {
  sim::World world;
  EtcdRuns runs(world.meta());
  world.Run(runs.Refresh());
  EtcdRuns::Runs earlier = runs.known();
  EXPECT_TRUE(world.Run(runs.MostAreStill(earlier)));

  earlier.emplace_back("the run of a member that this node's file lacks");
  EXPECT_FALSE(world.Run(runs.MostAreStill(earlier)));
}

}  // namespace
}  // namespace harbor
