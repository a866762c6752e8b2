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

TEST(MachineClocks, ASiteBootsThoughEachMachineHasADeadDisk) {
  constexpr size_t kMachines = 4;
  Plan plan = TwoLogs(Topology::kAlone);
  SitePlan& layout = plan.sites[0];
  layout.nodes = 3 * kMachines;
  for (size_t number = 0; number < layout.nodes; ++number) {
    const std::string node = layout.NodeName(number);
    layout.machines[node] = layout.domains[node] = fmt::format("machine-{}", number % kMachines);
  }
  for (size_t dead = 0; dead < 3; ++dead) {
    Clocks clocks(plan);
    Site& site = clocks.primary();
    Clocks::Stop(site, /*new_boot=*/true);
    for (size_t number = 0; number < layout.nodes; ++number) {
      if (number / kMachines != dead) site.Boot(site.nodes()[number]);
    }
    const auto has_time = [](const Node& node) {
      return !node.machine.running() || (node.core && node.core->cluster().clock().agreed());
    };
    EXPECT_TRUE(clocks.RunUntil([&] { return std::ranges::all_of(site.nodes(), has_time); }, 10s));
  }
}

}  // namespace
}  // namespace harbor::simulate
