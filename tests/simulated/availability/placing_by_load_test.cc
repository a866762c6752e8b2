// The load map, while its keeper dies, etcd is rebuilt, or the site is below level 4.

#include <gtest/gtest.h>

#include "cluster/members/placement/forecast.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"
#include "testkit/simulator/upgrades.h"

namespace harbor::simulate {
namespace {

constexpr uint32_t kLogs = 10;
constexpr size_t kCrowd = 4;

// Each site has five machines, of which one has four nodes.
Plan CrowdedPair(FormatLevel ceiling = FormatLevel::kNewest) {
  Plan plan = MakePlan(Topology::kPair, {1, 2});
  plan.logs = kLogs;
  plan.places_by_load = true;
  plan.cpu_percent = 10;
  plan.ceiling = ceiling;
  for (SitePlan& site : plan.sites) {
    site.nodes = 4 + kCrowd;
    for (size_t node = 0; node < kCrowd; ++node) {
      site.machines[site.NodeName(node)] = site.domains[site.NodeName(node)] = "crowded";
    }
  }
  return plan;
}

size_t LogsOnCrowdedMachine(Site& site) {
  const View view = site.view();
  size_t count = 0;
  for (uint32_t log = 0; log < kLogs; ++log) {
    const Member* owner = view.Find(view.OwnerOf(LogId{log}).node);
    count += owner != nullptr && owner->machine == "crowded" ? 1 : 0;
  }
  return count;
}

void AwaitEvenMachines(Scenario& scenario, Site& site) {
  scenario.Await("logs to be placed by machine", [&] {
    const View view = site.view();
    return !LoadMapOf(view).nodes.empty() && PlanMoves(view, true).empty();
  });
  EXPECT_LE(LogsOnCrowdedMachine(site), 2);
}

uint64_t SumOfEpochs(Site& site) {
  uint64_t sum = 0;
  for (uint32_t log = 0; log < kLogs; ++log) {
    sum += Raw(site.view().OwnerOf(LogId{log}).epoch);
  }
  return sum;
}

TEST(PlacingByLoad, WaitsForLevelFour) {
  Scenario scenario(CrowdedPair(kLevelBelow));
  scenario.Write(3);
  Site& site = scenario.dr();
  StopAndUpgrade(site);
  scenario.RunFor(30s);
  EXPECT_FALSE(site.view().records().contains(std::string(kLoadMapKey)));
  EXPECT_GE(LogsOnCrowdedMachine(site), kCrowd);

  ASSERT_TRUE(scenario.Attempt(Finalize(site, /*force=*/true)).ok());
  AwaitEvenMachines(scenario, site);
  scenario.Finish();
}

TEST(PlacingByLoad, AStandbyHearsOfTheLoadThoughBothKeepersHaveDied) {
  Scenario scenario(CrowdedPair());
  scenario.AwaitWatermark(scenario.Write(3));
  for (Site& site : scenario.sites()) {
    site.node(site.view().members.begin()->first).machine.Crash();
  }
  Site& dr = scenario.dr();
  // Seven nodes use a tenth of a core each.
  scenario.Await("the primary's load", [&] { return LoadMapOf(dr.view()).demand > 600; });
  EXPECT_LT(LoadMapOf(dr.view()).demand, 900);
  scenario.Finish();
}

TEST(PlacingByLoad, LogsStayPutAndTheMapOutlivesARecovery) {
  Scenario scenario(CrowdedPair());
  Site& site = scenario.primary();
  scenario.Write(3);
  AwaitEvenMachines(scenario, site);
  scenario.RunFor(2min);
  const uint64_t epochs = SumOfEpochs(site);
  scenario.RunFor(5min);
  EXPECT_EQ(SumOfEpochs(site), epochs);

  Operator user(scenario);
  user.Complete("recover", [&] { return user.Recover(site, ListedNodes(site), /*force=*/true); });
  scenario.Write(3);
  AwaitEvenMachines(scenario, site);
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
