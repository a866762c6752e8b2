// The dates that clients give, and the times that they are told, to a few milliseconds.

#include <gtest/gtest-spi.h>

#include "testkit/simulator/clocks_fixture.h"

namespace harbor::simulate {
namespace {

// Clocks are read in whole milliseconds, at both ends.
constexpr int64_t kRoundingMs = 2;

// A deadline that is given as a date comes early by as much as the log's date is ahead.
int64_t DateAheadMs(Clocks& clocks, Duration skew) {
  WallMs date_ms = 0;
  clocks.Do(clocks.primary(), true, [&](Transaction& data) { date_ms = data.time().Date(); });
  return date_ms - WallNow() - skew / 1ms;
}

ExpiryJudge::Seen Look(Clocks& clocks, Site& site) {
  ExpiryJudge::Seen seen;
  clocks.Do(site, false, [&](Transaction& data) { seen = ExpiryJudge::Look(data, "lease"); });
  return seen;
}

void ExpectDatesToHoldAfterSmallSteps(Duration wait) {
  Clocks clocks;
  Site& site = clocks.primary();
  for (const Duration skew : {-90ms, -100ms, -130ms}) {
    clocks.Skew(site, skew);
    clocks.RunFor(wait);
    EXPECT_LE(DateAheadMs(clocks, skew), kRoundingMs);
    clocks.SetUntil(site, "token", WallNow() + (3s + skew) / 1ms);
    clocks.RunFor(3s - 50ms);
    EXPECT_TRUE(clocks.Has(site, "token"));
    clocks.RunFor(60ms);
    EXPECT_FALSE(clocks.Has(site, "token"));
  }
}

TEST(DatedDeadline, IsNotEarlyAfterASmallStepOfTheClocks) {
  ExpectDatesToHoldAfterSmallSteps(2s);
  ExpectDatesToHoldAfterSmallSteps(45s);
}

TEST(DatedDeadline, IsNotEarlyJustAfterARestartThatFollowsASmallStep) {
  Clocks clocks(TwoLogs(Topology::kAlone));
  clocks.Skew(clocks.primary(), -700ms);
  for (int restarts = 0; restarts < 3; ++restarts) {
    clocks.RunFor(3300ms);
    clocks.Stop(clocks.primary(), /*new_boot=*/false);
    clocks.primary().BootStopped();
    clocks.AwaitOpeningAsPrimary(clocks.primary());
    EXPECT_LE(DateAheadMs(clocks, -700ms), kRoundingMs);
  }
}

TEST(DatedDeadline, KeepsItsDateThroughSlowAnswersRestartsAndAPromotion) {
  Clocks clocks;
  Site& site = clocks.primary();
  clocks.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.delay = message.method == "node.clock" ? 30ms : 0ms};
  };
  for (Node& node : site.nodes()) {
    if (node.core->cluster().clock().fix().ruler != RulerId{}) clocks.Stop(node, /*new_boot=*/true);
  }
  site.BootStopped();
  clocks.RunFor(5s);
  for (Node& node : site.nodes()) {
    const auto entered = node.machine.Enter();
    EXPECT_EQ(node.core->cluster().clock().DateLeadMs(), 0);
  }
  const WallMs date_ms = WallNow() + 1h / 1ms;
  clocks.SetUntil(site, "lease", date_ms);
  clocks.intercept = nullptr;
  clocks.RunFor(3s);
  clocks.Restart(site, /*new_boot=*/false);
  EXPECT_EQ(Look(clocks, site).date_ms, date_ms);
  ASSERT_TRUE(clocks.Attempt(Operator(clocks).Promote(clocks.dr(), false)).ok());
  EXPECT_EQ(Look(clocks, clocks.dr()).date_ms, date_ms);
}

TEST(DatedDeadline, HasItsDateAgainAfterAVisitToSlowerClocks) {
  Clocks clocks;
  Site& site = clocks.primary();
  clocks.Skew(clocks.dr(), -60ms);
  const WallMs date_ms = WallNow() + 1h / 1ms;
  clocks.SetUntil(site, "lease", date_ms);
  Operator user(clocks);
  user.Complete("switchover", [&] { return user.Switchover(site, clocks.dr()); });
  clocks.RunFor(3s);
  user.Complete("switchover", [&] { return user.Switchover(clocks.dr(), site); });
  clocks.RunFor(3s);
  EXPECT_EQ(Look(clocks, site).date_ms, date_ms);
}

TEST(DatedDeadline, FollowsSmallStepsThatAddUpToALargeOne) {
  Clocks clocks(TwoLogs(Topology::kAlone));
  clocks.Skew(clocks.primary(), -600ms);
  clocks.RunFor(4s);
  clocks.Skew(clocks.primary(), -1200ms);
  clocks.RunFor(40s);
  EXPECT_LE(DateAheadMs(clocks, -1200ms), kRoundingMs);
}

TEST(DatedDeadline, IsNoEarlierOnANodeThatRestartsSoonAfterSeveralSmallSteps) {
  Clocks clocks(TwoLogs(Topology::kAlone));
  clocks.Skew(clocks.primary(), -600ms);
  clocks.RunFor(4s);
  clocks.Skew(clocks.primary(), -1200ms);
  clocks.RunFor(4s);
  const int64_t before_ms = DateAheadMs(clocks, -1200ms);
  for (Node& node : clocks.primary().nodes()) {
    clocks.primary().Boot(node);
    clocks.RunFor(1s);
  }
  const int64_t after_ms = DateAheadMs(clocks, -1200ms);
  EXPECT_LE(after_ms, before_ms + kRoundingMs);
}

TEST(TimeToLive, IsNotCutByADateThatLaggedBeforeAnOutage) {
  for (const FormatLevel level : {FormatLevel::kSafeguards, FormatLevel::kNewest}) {
    Plan plan = TwoLogs(Topology::kAlone);
    plan.ceiling = level;
    Clocks clocks(plan);
    Site& site = clocks.primary();
    clocks.Skew(site, 90ms);
    clocks.RunFor(3s);
    const WallMs end_ms = WallNow() + 1h / 1ms;
    clocks.SetFor(site, "lease", 1h);
    clocks.Stop(site, /*new_boot=*/true);
    clocks.RunFor(5s);
    site.BootStopped();
    clocks.RunFor(3s);
    const int64_t left_ms = Look(clocks, site).most_left_ms;
    EXPECT_LE(end_ms - WallNow() - left_ms, kRoundingMs);
  }
}

// A node that has restarted is unsure of the time until it gets a quick answer.
TEST(TimeToLive, IsNotShortOnANodeThatIsUnsureOfTheTime) {
  Clocks clocks(TwoLogs(Topology::kAlone));
  Site& site = clocks.primary();
  const WallMs end_ms = WallNow() + 1h / 1ms;
  clocks.SetFor(site, "lease", 1h);
  for (int reads = 0; reads < 20; ++reads) {
    Node& owner = clocks.Owner(site);
    {
      const auto entered = owner.machine.Enter();
      ClusterClock& clock = owner.core->cluster().clock();
      SteadyFix fix = clock.fix();
      fix.error = 101ms;
      clock.Set(clock.base(), fix, /*agreed=*/true);
    }
    const int64_t left_ms = Look(clocks, site).left_ms;
    ASSERT_LE(end_ms - WallNow() - left_ms, kRoundingMs) << reads;
    clocks.RunFor(130ms);
  }
}

TEST(OpenBug, SwitchoversMakeOldAndDatedKeysLate) {
  Clocks clocks;
  Site& site = clocks.primary();
  clocks.SetFor(site, "lease", 1h);
  const WallMs end_ms = WallNow() + 1h / 1ms;
  Operator user(clocks);
  user.Complete("switchover", [&] { return user.Switchover(site, clocks.dr()); });
  clocks.RunFor(3s);
  user.Complete("switchover", [&] { return user.Switchover(clocks.dr(), site); });
  clocks.RunFor(3s);
  const int64_t left_ms = end_ms - WallNow();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(Look(clocks, site).left_ms, left_ms + kRoundingMs), "left_ms");
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(DateAheadMs(clocks, 0s), -kRoundingMs - 10), "DateAheadMs");
}

}  // namespace
}  // namespace harbor::simulate
