#include <gtest/gtest.h>

#include "cli/operate/promote.h"
#include "mirror/sites/awaited_word.h"
#include "testkit/fakes/test_errors.h"
#include "testkit/simulator/clocks_fixture.h"
#include "testkit/simulator/crowd.h"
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

TEST(Promote, IsOrderedRightlyThoughOnlyOneStandbyHeardThatAnOutageWasMeasured) {
  Clocks clocks(MakePlan(Topology::kFanOut));
  clocks.world().fabric().Cut("primary", "far");
  Clocks::Stop(clocks.primary(), /*new_boot=*/true);
  Clocks::Stop(clocks.dr(), /*new_boot=*/true);
  clocks.RunFor(1min);
  for (Site& site : clocks.sites()) {
    site.BootStopped();
  }
  clocks.AwaitWatermark(clocks.Write());
  clocks.RunFor(3s);
  ASSERT_TRUE(clocks.Status(clocks.primary()).open_gaps);
  clocks.world().fabric().Heal();
  clocks.world().fabric().Cut("primary", "dr");
  clocks.Await("the measure", [&] { return !clocks.Status(clocks.primary()).open_gaps; });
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

Plan BeforeTheUpgrade() {
  Plan plan = MakePlan(Topology::kFanOut);
  plan.ceiling = kBelowFloor;
  return plan;
}

void Upgrade(Scenario& scenario, std::vector<std::string> sites = {"far", "dr", "primary"}) {
  for (const std::string& name : sites) {
    StopAndUpgrade(scenario.site(name));
  }
  scenario.RunFor(10s);
}

// Often enough that chance cannot pass for order.
void ExpectOrderedInTurns(Scenario& scenario, Site& one, Site& other) {
  Reign earlier = one.view().settings.followed;
  for (int turn = 0; turn < 10; ++turn) {
    scenario.RunFor(3s);
    Site& site = turn % 2 == 0 ? one : other;
    const Reign reign = scenario.Attempt(PlanPromotion(site, site.admin()))->reign;
    EXPECT_TRUE(reign.Supersedes(std::exchange(earlier, reign))) << turn;
  }
}

TEST(Promote, IsOrderedWhetherOrNotThePrimaryIsUpgraded) {
  Scenario scenario(BeforeTheUpgrade());
  Clocks::Skew(scenario.primary(), -10min);
  AwaitMirrored(scenario, scenario.primary());
  Upgrade(scenario, {"far", "dr"});
  ExpectOrderedInTurns(scenario, scenario.dr(), scenario.site("far"));
  Upgrade(scenario, {"primary"});
  ExpectOrderedInTurns(scenario, scenario.dr(), scenario.site("far"));
}

TEST(Promote, IsOrderedAfterAReignThatWasStampedBeforeTheUpgrade) {
  Scenario scenario(BeforeTheUpgrade());
  Clocks::Skew(scenario.primary(), -10min);
  Crowd crowd(scenario);
  *crowd.Run(crowd.Switchover(scenario.primary(), scenario.dr()));
  *crowd.Run(crowd.Switchover(scenario.dr(), scenario.primary()));
  Upgrade(scenario);
  ExpectOrderedInTurns(scenario, scenario.dr(), scenario.site("far"));
}

// "dr" and then "far" are promoted, while no site can reach another.
class TwoPromotions : public testing::Test {
 protected:
  explicit TwoPromotions(Plan plan = MakePlan(Topology::kFanOut, {1, 2}))
      : scenario(std::move(plan)) {
    scenario.RunFor(5s);
    for (const auto& [one, other] :
         {std::pair("primary", "dr"), {"primary", "far"}, {"dr", "far"}}) {
      scenario.world().fabric().Cut(one, other);
    }
  }

  void Boot(Site& site, Duration skew) {
    Clocks::Stop(site, /*new_boot=*/true);
    Clocks::Skew(site, skew);
    site.BootStopped();
    scenario.RunFor(10s);
  }
  void PromoteBoth() {
    for (Site* site : {&earlier, &later}) {
      *crowd.Run(crowd.Promote(*site, force));
      scenario.RunFor(10s);
    }
  }
  std::string PrimariesAfterHealing() {
    scenario.world().fabric().Heal();
    scenario.RunFor(15s);
    std::string names;
    for (Site& site : scenario.sites()) {
      if (site.view().settings.TakesWrites()) names += site.name();
    }
    return names;
  }
  void RejoinOldPrimary(Site& leader, Site& cut_off) {
    scenario.world().fabric().Heal();
    scenario.world().fabric().Cut(cut_off.name(), "primary");
    scenario.world().fabric().Cut(cut_off.name(), leader.name());
    *crowd.Run(crowd.Rejoin(scenario.primary(), leader, /*reseed=*/true));
    scenario.RunFor(10s);
  }
  Result<> PromoteDeposedPrimaryThatMissedTheWord() {
    // As when a third site tells it of the reign, but not of who is awaited in it.
    scenario.intercept = [](const Scenario::Message& message) {
      return Scenario::Fate{.lost = message.method == SwapWord::kMethod};
    };
    *crowd.Run(crowd.Promote(earlier, force));
    EXPECT_EQ(PrimariesAfterHealing(), earlier.name());
    for (const char* other : {"dr", "far"}) {
      scenario.world().fabric().Cut("primary", other);
    }
    return crowd.Run(crowd.Promote(scenario.primary(), /*force=*/false));
  }
  void ExpectOperatorChooses(Site& chosen) {
    ASSERT_EQ(PrimariesAfterHealing(), "");
    *crowd.Run(crowd.Promote(chosen, /*force=*/true));
    EXPECT_EQ(PrimariesAfterHealing(), chosen.name());
  }

  Scenario scenario;
  Crowd crowd{scenario};
  Site& earlier = scenario.dr();
  Site& later = scenario.site("far");
  bool force = false;  // For those two promotions.
};

TEST_F(TwoPromotions, TheEarlierDoesNotStandByBootingWithFastClocks) {
  Boot(earlier, 10min);
  PromoteBoth();
  ExpectOperatorChooses(later);
}

TEST_F(TwoPromotions, NorOnceAnotherBootHasPutThoseRight) {
  Boot(earlier, 10min);
  PromoteBoth();
  Boot(earlier, 0s);
  ExpectOperatorChooses(later);
}

TEST_F(TwoPromotions, NorBecauseTheLaterBootedWithSlowClocks) {
  scenario.RunFor(30s);
  Boot(later, -10min);
  PromoteBoth();
  ExpectOperatorChooses(earlier);
}

// Nothing tells this from NorOnceASecondOutageHidesItsFastClocks.
TEST_F(TwoPromotions, TheOperatorChoosesEvenIfTheGuessesWereRight) {
  Boot(earlier, 0s);
  Boot(later, 0s);
  PromoteBoth();
  Boot(earlier, 0s);
  Boot(later, 0s);
  ExpectOperatorChooses(later);
}

TEST_F(TwoPromotions, TheOperatorChoosesIfTheEarlierReturnsWithClocksFromBeforeItsPromotion) {
  Boot(earlier, 0s);
  PromoteBoth();
  Boot(earlier, -10min);
  ExpectOperatorChooses(later);
}

TEST_F(TwoPromotions, TheLaterStandsThroughAnyBootsThatFollowBoth) {
  PromoteBoth();
  Boot(earlier, -10min);
  Boot(later, 10min);
  EXPECT_EQ(PrimariesAfterHealing(), later.name());
}

TEST_F(TwoPromotions, NorOnceASecondOutageHidesItsFastClocks) {
  Boot(earlier, 30s);
  PromoteBoth();
  Clocks::Stop(earlier, /*new_boot=*/true);
  scenario.RunFor(1min);
  Clocks::Skew(earlier, 0s);
  earlier.BootStopped();
  ExpectOperatorChooses(later);
}

TEST_F(TwoPromotions, NorIfTheyMeetOnlyThroughADeposedSite) {
  Boot(earlier, 10min);
  PromoteBoth();
  scenario.world().fabric().Heal();
  scenario.world().fabric().Cut(earlier.name(), later.name());
  scenario.RunFor(30s);
  EXPECT_FALSE(later.view().settings.TakesWrites());
  EXPECT_FALSE(earlier.view().settings.TakesWrites());
}

TEST_F(TwoPromotions, NorAfterASwitchover) {
  Boot(earlier, 10min);
  *crowd.Run(crowd.Promote(earlier, /*force=*/false));
  RejoinOldPrimary(earlier, later);
  *crowd.Run(crowd.Switchover(earlier, scenario.primary()));
  *crowd.Run(crowd.Promote(later, /*force=*/false));
  ExpectOperatorChooses(later);
}

TEST_F(TwoPromotions, NorOnceItsOwnStandbyIsPromoted) {
  Boot(earlier, 10min);
  *crowd.Run(crowd.Promote(earlier, /*force=*/false));
  RejoinOldPrimary(earlier, later);
  *crowd.Run(crowd.Promote(scenario.primary(), /*force=*/true));
  *crowd.Run(crowd.Promote(later, /*force=*/false));
  ExpectOperatorChooses(scenario.primary());
}

TEST_F(TwoPromotions, TheWinnerThatStoppedGoesOnOnlyByForce) {
  Boot(earlier, 10min);
  PromoteBoth();
  ASSERT_EQ(PrimariesAfterHealing(), "");
  EXPECT_TRUE(crowd.Run(crowd.Promote(earlier, /*force=*/false)).Is(Fault::kRefused));
}

TEST_F(TwoPromotions, AGuessStopsNoPrimaryThatHasNoRival) {
  Boot(earlier, 10min);
  *crowd.Run(crowd.Promote(earlier, /*force=*/false));
  RejoinOldPrimary(earlier, later);
  *crowd.Run(crowd.Switchover(earlier, scenario.primary()));
  EXPECT_EQ(PrimariesAfterHealing(), "primary");
}

TEST_F(TwoPromotions, OneThatLostByMeasureStopsNoLaterGuess) {
  PromoteBoth();
  ASSERT_EQ(PrimariesAfterHealing(), later.name());
  RejoinOldPrimary(later, earlier);
  scenario.world().fabric().Cut("primary", later.name());
  Boot(scenario.primary(), 0s);
  *crowd.Run(crowd.Promote(scenario.primary(), /*force=*/false));
  EXPECT_EQ(PrimariesAfterHealing(), "primary");
}

class TwoPromotionsInAnUpgrade : public TwoPromotions {
 protected:
  TwoPromotionsInAnUpgrade() : TwoPromotions(BeforeTheUpgrade()) {
    Boot(earlier, 10min);
    force = true;  // A site below the floor has stored no word.
  }
};

TEST_F(TwoPromotionsInAnUpgrade, BothStopIfTheyCameBeforeIt) {
  PromoteBoth();
  Upgrade(scenario);
  ExpectOperatorChooses(earlier);
}

TEST_F(TwoPromotionsInAnUpgrade, BothStopIfOnlyTheWinnerIsUpgraded) {
  Upgrade(scenario, {"dr"});
  *crowd.Run(crowd.Promote(earlier, /*force=*/true));
  scenario.RunFor(10s);
  *crowd.Run(crowd.Promote(later, /*force=*/true));
  Upgrade(scenario, {"far", "primary"});
  ExpectOperatorChooses(later);
}

TEST_F(TwoPromotionsInAnUpgrade, ASwitchoverAfterItDoesNotHideTheRival) {
  *crowd.Run(crowd.Promote(earlier, /*force=*/true));
  Upgrade(scenario);
  RejoinOldPrimary(earlier, later);
  *crowd.Run(crowd.Switchover(earlier, scenario.primary()));
  *crowd.Run(crowd.Promote(later, /*force=*/true));
  EXPECT_EQ(PrimariesAfterHealing(), "");
}

TEST_F(TwoPromotionsInAnUpgrade, NorDoesOneBeforeIt) {
  *crowd.Run(crowd.Promote(earlier, /*force=*/true));
  RejoinOldPrimary(earlier, later);
  *crowd.Run(crowd.Switchover(earlier, scenario.primary()));
  Upgrade(scenario);
  *crowd.Run(crowd.Promote(later, /*force=*/true));
  EXPECT_EQ(PrimariesAfterHealing(), "");
}

TEST(AReignFromBeforeTheUpgrade, GoesOnBesideThePrimaryThatItSucceeded) {
  Scenario scenario(BeforeTheUpgrade());
  Crowd crowd(scenario);
  AwaitMirrored(scenario, scenario.primary());
  *crowd.Run(crowd.Promote(scenario.dr(), /*force=*/true));
  Upgrade(scenario);
  scenario.RunFor(20s);
  EXPECT_TRUE(scenario.dr().view().settings.TakesWrites());
}

TEST_F(TwoPromotionsInAnUpgrade, ADeposedPrimaryWithNoWordNeedsForce) {
  Upgrade(scenario, {"primary"});
  EXPECT_TRUE(FailedWith(PromoteDeposedPrimaryThatMissedTheWord(), Fault::kRefused, "may lack"));
}

TEST_F(TwoPromotions, ADeposedPrimaryDoesNotTrustItsOwnOldWord) {
  EXPECT_TRUE(FailedWith(PromoteDeposedPrimaryThatMissedTheWord(), Fault::kRefused, "may lack"));
}

}  // namespace
}  // namespace harbor::simulate
