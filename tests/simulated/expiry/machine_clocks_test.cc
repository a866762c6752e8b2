#include "testkit/simulator/clocks_fixture.h"

namespace harbor::simulate {
namespace {

TEST(MachineClocks, OneWithMostOfTheNodesHasOneVote) {
  Plan plan = TwoLogs(Topology::kAlone);
  SitePlan& layout = plan.sites[0];
  layout.nodes = 16;
  for (size_t number = 4; number < layout.nodes; ++number) {
    layout.machines[layout.NodeName(number)] = layout.domains[layout.NodeName(number)] = "large";
  }
  Clocks clocks(plan);
  Site& site = clocks.primary();
  for (Node* node : site.NodesIn("large")) {
    node->machine.SetWallSkew(2h);
  }
  clocks.RunFor(60s);
  clocks.ExpectKeysExpireOnTime(site);
  clocks.Restart(site, /*new_boot=*/true);
  clocks.ExpectKeysExpireOnTime(site);
}

}  // namespace
}  // namespace harbor::simulate
