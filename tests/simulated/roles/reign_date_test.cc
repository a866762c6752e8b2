#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cli/operate/promote.h"
#include "testkit/simulator/clocks_fixture.h"
#include "testkit/simulator/upgrades.h"

namespace harbor::simulate {
namespace {

Task<Promotion> PlanPromotion(Site& site, sim::Machine& machine) {
  harbor::Site console(site.name(), machine.network(), machine.meta());
  co_return co_await Promote(console, {.dry_run = true, .force = true});
}

TEST(Promote, IsDatedByItsClusterAndNotByTheOperatorsMachine) {
  Scenario scenario(MakePlan(Topology::kFanOut));
  AwaitMirrored(scenario, scenario.primary());
  const auto reign_of = [&scenario](Site& site, Duration skew) {
    site.admin().SetWallSkew(skew);
    return scenario.Attempt(site.admin().Call(PlanPromotion(site, site.admin())))->reign;
  };
  const Reign earlier = reign_of(scenario.dr(), 10min);
  scenario.RunFor(5s);
  EXPECT_TRUE(reign_of(scenario.site("far"), 0s).Supersedes(earlier));
}

TEST(Promote, IsOrderedByTheLogsTimeAndNotByItsSitesClocks) {
  for (const Duration skew : {Duration(10min), Duration(-10min)}) {
    Scenario scenario(MakePlan(Topology::kFanOut));
    for (Node& node : scenario.dr().nodes()) {
      node.machine.SetWallSkew(skew);
    }
    AwaitMirrored(scenario, scenario.primary());
    scenario.RunFor(5s);
    scenario.world().fabric().Cut("primary", "dr");
    scenario.world().fabric().Cut("primary", "far");
    Reign earlier = scenario.dr().view().settings.followed;
    for (const char* name : {"far", "dr", "far"}) {
      scenario.RunFor(5s);
      Site& site = scenario.site(name);
      const Reign reign = scenario.Attempt(PlanPromotion(site, site.admin()))->reign;
      EXPECT_TRUE(reign.Supersedes(std::exchange(earlier, reign))) << name;
    }
  }
}

TEST(Promote, IsOrderedRightlyThoughOnlyOneStandbyHeardThatAnOutageWasSettled) {
  Clocks clocks(MakePlan(Topology::kFanOut));
  for (Site& site : clocks.sites()) {
    Clocks::Stop(site, /*new_boot=*/true);
  }
  clocks.RunFor(1min);
  for (Site& site : clocks.sites()) {
    site.BootStopped();
  }
  clocks.AwaitWatermark(clocks.Write());
  clocks.RunFor(3s);
  clocks.world().fabric().Cut("primary", "dr");
  ASSERT_TRUE(clocks.SettleOutage(clocks.primary(), 1000).ok());
  clocks.AwaitWatermark(clocks.Write(), "far");
  const auto reign_of = [&](Site& site) {
    return clocks.Attempt(PlanPromotion(site, site.admin()))->reign;
  };
  const Reign earlier = reign_of(clocks.dr());
  clocks.RunFor(5s);
  EXPECT_TRUE(reign_of(clocks.site("far")).Supersedes(earlier));
}

// Whether "far", which stays up, outranks "dr" if that is promoted first, just after a boot.
bool OutranksABootedSite(Duration primarys_skew, Duration skew_after_boot) {
  Scenario scenario(MakePlan(Topology::kFanOut));
  Clocks::Skew(scenario.primary(), primarys_skew);
  AwaitMirrored(scenario, scenario.primary());
  scenario.RunFor(5s);
  scenario.world().fabric().Cut("primary", "dr");
  Site& dr = scenario.dr();
  Clocks::Stop(dr, /*new_boot=*/true);
  Clocks::Skew(dr, skew_after_boot);
  dr.BootStopped();
  scenario.RunFor(10s);
  const Reign earlier = scenario.Attempt(PlanPromotion(dr, dr.admin()))->reign;
  scenario.RunFor(5s);
  Site& far = scenario.site("far");
  return scenario.Attempt(PlanPromotion(far, far.admin()))->reign.Supersedes(earlier);
}

TEST(Promote, IsOrderedAfterABootWhateverThePrimarysClocksSaid) {
  EXPECT_TRUE(OutranksABootedSite(-10min, 0s));
}

TEST(OpenBug, ASiteThatIsNotFinalizedOutranksALaterPromotion) {
  Plan plan = MakePlan(Topology::kFanOut);
  plan.ceiling = FormatLevel::kCollections;
  Scenario scenario(plan);
  Clocks::Skew(scenario.primary(), -10min);
  AwaitMirrored(scenario, scenario.primary());
  Site& far = scenario.site("far");
  Install(far, FormatLevel::kNewest);
  for (Node& node : far.nodes()) {
    far.Boot(node);
    scenario.RunFor(1s);
  }
  *scenario.Attempt(Finalize(far, /*force=*/true));
  scenario.RunFor(5s);
  const Reign earlier =
      scenario.Attempt(PlanPromotion(scenario.dr(), scenario.dr().admin()))->reign;
  scenario.RunFor(5s);
  const Reign later = scenario.Attempt(PlanPromotion(far, far.admin()))->reign;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(later.Supersedes(earlier)), "Supersedes");
}

TEST(OpenBug, ASiteThatBootsWithFastClocksOutranksALaterPromotion) {
  EXPECT_FALSE(OutranksABootedSite(0s, 10min));
}

}  // namespace
}  // namespace harbor::simulate
