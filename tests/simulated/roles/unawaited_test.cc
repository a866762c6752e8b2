// A site that can learn that it was not awaited is promoted only by force.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cli/operate/awaited_guard.h"
#include "cli/operate/peers.h"
#include "mirror/sites/awaited_word.h"
#include "testkit/fakes/test_errors.h"
#include "testkit/simulator/console.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"
#include "testkit/simulator/upgrades.h"

namespace harbor::simulate {
namespace {

using testing::HasSubstr;

class TwoStandbys : public testing::Test {
 protected:
  explicit TwoStandbys(Topology topology = Topology::kFanOut) : TwoStandbys(MakePlan(topology)) {}
  explicit TwoStandbys(Plan plan) : scenario(std::move(plan)) {
    AwaitMirrored(scenario, primary);
    scenario.RunFor(5s);
  }

  void SetPaused(bool paused) {
    Console console(primary);
    user.Complete("the pause", [&] { return SetPeerPaused(console, "far", paused); });
  }

  void Lose(std::vector<std::string_view> methods) {
    scenario.intercept = [methods = std::move(methods)](const Scenario::Message& message) {
      return Scenario::Fate{.lost = (message.to.site == "far" || message.from.site == "far") &&
                                    std::ranges::count(methods, message.method) > 0};
    };
  }

  // Why the site would be refused if the primary were lost now, or nothing.
  std::string DryRun(Site& site) {
    fabric.Cut("primary", "dr");
    fabric.Cut("primary", "far");
    Console console(site);
    return scenario.Attempt(Promote(console, {.dry_run = true}))->may_lack;
  }

  // The same, and `status` must come to agree.
  std::string Objection(Site& site) {
    const std::string objection = DryRun(site);
    if (site.view().settings.TakesEntries()) {
      scenario.RunFor(10s);
      EXPECT_EQ(scenario.Status(site).may_lack.has_value(), !objection.empty()) << objection;
    }
    return objection;
  }

  Scenario scenario;
  Operator user{scenario};
  sim::Fabric& fabric = scenario.world().fabric();
  Site& primary = scenario.primary();
  Site& far = scenario.site("far");
};

TEST_F(TwoStandbys, APeerInReachKnowsOfItsPauseWhenTheCommandEnds) {
  fabric.Cut("dr", "far");
  SetPaused(true);
  EXPECT_THAT(Objection(far), HasSubstr("primary had paused it"));
  EXPECT_EQ(Objection(scenario.dr()), "");
  Console console(far);
  EXPECT_TRUE(scenario.Attempt(Promote(console, {})).Is(Fault::kRefused));
  EXPECT_TRUE(far.view().settings.TakesEntries());
}

TEST_F(TwoStandbys, APeerThatWasCutOffAsksTheOther) {
  fabric.Cut("primary", "far");
  SetPaused(true);
  EXPECT_THAT(Objection(far), HasSubstr("primary had paused it"));
}

TEST_F(TwoStandbys, APeerThatMissedItsPauseAndItsResumptionHasNotCaughtUp) {
  fabric.Cut("primary", "far");
  SetPaused(true);
  SetPaused(false);
  EXPECT_THAT(Objection(far), HasSubstr("has not caught up"));
}

TEST_F(TwoStandbys, APeerThatWasRemovedWhileCutOffFindsThatOutByItself) {
  fabric.Cut("primary", "far");
  user.Complete("peer remove", [&] { return user.RemovePeer(primary, "far"); });
  fabric.Heal();
  fabric.Cut("dr", "far");
  scenario.RunFor(10s);
  EXPECT_THAT(Objection(far), HasSubstr("no peer of primary"));
}

TEST_F(TwoStandbys, AResumedPeerNeedsForceUntilItHasCaughtUpAndNotWhenItLagsLater) {
  SetPaused(true);
  scenario.Write(3);
  // The probes alone tell it.
  Lose({SwapWord::kMethod, Batch::kMethod, Land::kMethod});
  SetPaused(false);
  scenario.RunFor(1s);
  EXPECT_THAT(Objection(far), HasSubstr("has not caught up"));

  fabric.Heal();
  Lose({SwapWord::kMethod});
  AwaitMirrored(scenario, primary);
  Lose({Batch::kMethod, Land::kMethod});
  scenario.Write(3);
  primary.Boot(scenario.Owner(primary));
  far.Boot(scenario.Owner(far));
  scenario.RunFor(10s);
  EXPECT_EQ(Objection(far), "");
}

TEST_F(TwoStandbys, AskingSitesThatAreGoneAddsNoWait) {
  fabric.Cut("dr", "far");
  const Instant began = Now();
  EXPECT_EQ(DryRun(far), "");
  EXPECT_LT(Now() - began, 2 * SwapWord::kPatience);
}

TEST_F(TwoStandbys, APauseThatFailsAfterItsCommitSaysThatItStands) {
  scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = message.method == DescribeLog::kMethod};
  };
  Console console(primary);
  EXPECT_TRUE(scenario.Attempt(SetPeerPaused(console, "nobody", true)).Is(Fault::kNotFound));
  EXPECT_TRUE(FailedWith(scenario.Attempt(SetPeerPaused(console, "far", true)),
                         Fault::kUnknownOutcome, "the pause of far is recorded"));
  EXPECT_FALSE(Awaits(primary.view().settings, "far"));
}

TEST_F(TwoStandbys, APeerAddThatBeganDuringAPauseDoesNotBringItBack) {
  SetPaused(true);
  const Peer as_first_read = *primary.view().settings.FindPeer("far");
  SetPaused(false);
  user.Complete("peer add", [&] { return user.AddPeer(primary, as_first_read); });
  EXPECT_TRUE(Awaits(primary.view().settings, "far"));
}

TEST_F(TwoStandbys, ADryRunTellsOfAPauseEvenBelowFullWidth) {
  const Node* owner = &scenario.Owner(far);
  size_t left = far.nodes().size();
  for (Node& node : far.nodes()) {
    if (&node == owner || left < far.plan().code.width()) continue;
    node.machine.Crash();
    --left;
  }
  scenario.RunFor(15s);
  SetPaused(true);
  EXPECT_THAT(Objection(far), HasSubstr("primary had paused it"));
}

TEST_F(TwoStandbys, OneThatMissedASwitchoverMayAddTheNewPrimary) {
  user.Complete("peer remove", [&] { return user.RemovePeer(primary, "far"); });
  user.Complete("switchover", [&] { return user.Switchover(primary, scenario.dr()); });
  ASSERT_EQ(far.view().settings.leader, "primary");
  EXPECT_TRUE(scenario.Attempt(user.AddPeer(far, far.PeerFor("dr"), /*force=*/false)).ok());
}

TEST_F(TwoStandbys, NeitherMayAddTheOtherOnceThatIsPromotedBehindThePrimarysBack) {
  fabric.Cut("primary", "dr");
  user.SetFarApart();
  user.Complete("promote", [&] { return user.Promote(scenario.dr(), /*consistent=*/false); });
  EXPECT_TRUE(FailedWith(scenario.Attempt(user.AddPeer(far, far.PeerFor("dr"), /*force=*/false)),
                         Fault::kRefused, "the news would depose"));
}

class BehindARelay : public TwoStandbys {
 protected:
  BehindARelay() : TwoStandbys(Topology::kChain) {}
};

TEST_F(BehindARelay, ASiteKnowsThatNoReplyWaitsForIt) {
  fabric.Cut("dr", "far");
  EXPECT_THAT(Objection(far), HasSubstr("fed only by a standby"));
  EXPECT_EQ(Objection(scenario.dr()), "");
}

class TwoStandbysInAnUpgrade : public TwoStandbys {
 protected:
  TwoStandbysInAnUpgrade() : TwoStandbys(BelowFloor(MakePlan(Topology::kFanOut))) {}

  static Plan BelowFloor(Plan plan) {
    plan.ceiling = kBelowFloor;
    return plan;
  }
  void UpgradeAll() {
    for (Site& site : scenario.sites()) {
      StopAndUpgrade(site);
    }
    scenario.RunFor(15s);
  }
};

TEST_F(TwoStandbysInAnUpgrade, APausedOneNeedsForce) {
  SetPaused(true);
  UpgradeAll();
  EXPECT_THAT(Objection(far), HasSubstr("paused"));
  EXPECT_EQ(Objection(scenario.dr()), "");
}

TEST_F(TwoStandbysInAnUpgrade, OneThatHasHeardNoWordNeedsForce) {
  fabric.Cut("primary", "far");
  fabric.Cut("dr", "far");
  SetPaused(true);
  StopAndUpgrade(far);
  scenario.RunFor(15s);
  Console console(far);
  *scenario.Attempt(console.Refresh());
  std::vector<LogDescription> logs = *scenario.Attempt(console.DescribeLogs());
  for (LogDescription& log : logs) {
    log.catch_up.reset();  // The simulated release has stored a goal, unlike the real one.
  }
  const std::vector<LogId> ids(logs.size());
  EXPECT_EQ(WhyMayLackConfirmed(console.settings(), console.settings().awaited, ids, logs, {}),
            "no primary has been heard to wait for it");
}

TEST_F(TwoStandbysInAnUpgrade, OneNeedsForceUntilItsPrimaryIsUpgraded) {
  StopAndUpgrade(far);
  scenario.AwaitWatermark(scenario.Write(), "far");
  scenario.RunFor(10s);
  EXPECT_THAT(Objection(far), HasSubstr("below level 3"));
  fabric.Heal();
  StopAndUpgrade(primary);
  scenario.RunFor(15s);
  EXPECT_EQ(Objection(far), "");
}

TEST_F(TwoStandbysInAnUpgrade, APauseDoesNotOutlastAResumptionThatGaveNoWord) {
  SetPaused(true);
  Lose({SwapWord::kMethod});
  SetPaused(false);
  AwaitMirrored(scenario, primary);
  Lose({});
  UpgradeAll();
  EXPECT_EQ(Objection(far), "");
}

TEST_F(TwoStandbysInAnUpgrade, OneThatWasRemovedUntoldFindsThatOut) {
  primary.ChangeSettings([](Settings& own) {
    std::erase_if(own.peers, [](const Peer& peer) { return peer.name == "far"; });
  });
  fabric.Cut("dr", "far");
  UpgradeAll();
  EXPECT_THAT(Objection(far), HasSubstr("removed"));
}

TEST_F(TwoStandbysInAnUpgrade, TheUpgradeDoesNotVouchForOneThatIsBehind) {
  SetPaused(true);
  scenario.AwaitWatermark(scenario.Write());
  Lose({Batch::kMethod, Land::kMethod});
  SetPaused(false);
  UpgradeAll();
  EXPECT_THAT(Objection(far), HasSubstr("not caught up"));
  EXPECT_EQ(Objection(scenario.dr()), "");
}

}  // namespace
}  // namespace harbor::simulate
