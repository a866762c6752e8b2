#include <gtest/gtest.h>

#include "testkit/simulator/clocks_fixture.h"

namespace harbor::simulate {
namespace {

class Jump : public testing::TestWithParam<Duration> {};

TEST_P(Jump, OfAnOwnerForGoodChangesNothingEvenThroughARestart) {
  Clocks clocks;
  clocks.SetFor(clocks.primary(), "lease", 1h);
  Node& owner = clocks.Owner(clocks.primary());
  owner.machine.SetWallSkew(GetParam());
  clocks.ExpectKeysExpireOnTime(clocks.primary());
  owner.machine.Crash();
  clocks.primary().Boot(owner);
  clocks.RunFor(60s);
  clocks.ExpectKeysExpireOnTime(clocks.primary());
  EXPECT_TRUE(clocks.Has(clocks.primary(), "lease"));
  clocks.ExpectLagToShowACutLink();
}

TEST_P(Jump, OfAWholeSiteIsNotBelievedAgainstTheOtherSite) {
  for (const char* name : {"primary", "dr"}) {
    Clocks clocks;
    clocks.SetFor(clocks.primary(), "lease", 1h);
    clocks.RunFor(3s);
    clocks.Skew(clocks.site(name), GetParam());
    clocks.RunFor(60s);
    EXPECT_EQ(clocks.site(name).view().settings.clock_steps_ms, 0);
    clocks.Restart(clocks.site(name), /*new_boot=*/false);
    clocks.ExpectKeysExpireOnTime(clocks.primary());
    EXPECT_TRUE(clocks.Has(clocks.dr(), "lease"));
    clocks.ExpectLagToShowACutLink();
  }
}

TEST_P(Jump, ThatLastsMovesTheDateAndExpiresNoKey) {
  Clocks clocks(TwoLogs(Topology::kAlone));
  Site& site = clocks.primary();
  clocks.SetFor(site, "lease", 1h);
  for (const Duration skew : {GetParam(), Duration{}}) {
    clocks.Skew(site, skew);
    clocks.RunFor(40s);
    clocks.ExpectKeysExpireOnTime(site, skew);
    clocks.Restart(site, /*new_boot=*/true);
    clocks.ExpectKeysExpireOnTime(site, skew);
    // The second jump comes after a gap, so the dates no longer tell how long that was.
    EXPECT_TRUE(skew != 0s ? clocks.Has(site, "lease") : clocks.Keeps(site, "lease"));
  }
}

TEST_P(Jump, OfOneMachineIsOutvotedWhenTheSiteBoots) {
  Clocks clocks;
  clocks.SetFor(clocks.primary(), "lease", 1h);
  clocks.Owner(clocks.primary()).machine.SetWallSkew(GetParam());
  clocks.Restart(clocks.primary(), /*new_boot=*/true);
  clocks.ExpectKeysExpireOnTime(clocks.primary());
  EXPECT_TRUE(clocks.Has(clocks.primary(), "lease"));
}

TEST_P(Jump, UnderWhichTheStandbyBootedSpoilsNeitherLagNorAPromotion) {
  Clocks clocks;
  clocks.SetFor(clocks.primary(), "lease", 1h);
  clocks.Skew(clocks.dr(), GetParam());
  clocks.Restart(clocks.dr(), /*new_boot=*/true);
  clocks.RunFor(5s);
  clocks.ExpectLagToShowACutLink();
  Operator user(clocks);
  ASSERT_TRUE(clocks.Attempt(user.Promote(clocks.dr(), false)).ok());
  clocks.ExpectKeysExpireOnTime(clocks.dr(), GetParam());
  EXPECT_TRUE(clocks.Has(clocks.dr(), "lease"));
}

TEST_P(Jump, OfTheStandbyExpiresNoKeyAtAPromotionThoughItsOwnerHasChanged) {
  for (const bool before_the_disaster : {false, true}) {
    Clocks clocks;
    Site& dr = clocks.dr();
    if (before_the_disaster) {
      clocks.Skew(dr, GetParam());
      clocks.Restart(dr, /*new_boot=*/true);
      clocks.RunFor(kLongNtpWait);
    }
    clocks.SetFor(clocks.primary(), "token", 30s);
    clocks.SetFor(clocks.primary(), "lease", 1h);
    clocks.RunFor(3s);
    clocks.Stop(clocks.primary(), /*new_boot=*/false);
    clocks.Skew(dr, GetParam());
    clocks.Restart(dr, /*new_boot=*/false);
    clocks.RunFor(57s);
    EXPECT_NEAR(clocks.Status(dr).staleness_ms.value_or(0), 60'000, 2000);
    ASSERT_TRUE(clocks.Attempt(Operator(clocks).Promote(dr, false)).ok());
    EXPECT_TRUE(clocks.Has(dr, "lease"));
    EXPECT_FALSE(clocks.Has(dr, "token"));
    clocks.Restart(dr, /*new_boot=*/false);
    EXPECT_TRUE(clocks.Has(dr, "lease"));
    clocks.ExpectKeysExpireOnTime(dr, GetParam());
  }
}

// The last boot finds the logs' times a day from the clocks, with no record of why.
TEST_P(Jump, UnderWhichThePrimaryBootedLeavesItsLogsWorking) {
  for (const bool boots_again : {false, true}) {
    Plan plan = TwoLogs();
    plan.options.open_log.retention = 2s;
    plan.options.open_log.flush_interval = 2s;
    plan.options.open_log.extent_bytes = 8 * kKiB;
    Clocks clocks(plan);
    clocks.Skew(clocks.primary(), GetParam());
    clocks.Restart(clocks.primary(), /*new_boot=*/true);
    clocks.RunFor(10s);
    clocks.Skew(clocks.primary(), {});
    if (boots_again) clocks.Restart(clocks.primary(), /*new_boot=*/true);
    clocks.RunFor(6s);
    clocks.ExpectKeysExpireOnTime(clocks.primary());
    const Position old = clocks.Status(clocks.primary()).last;
    clocks.Await("trims on both sites", [&] {
      clocks.Do(clocks.primary(), true,
                [](Transaction& data) { data.SetString("a", std::to_string(Random()), 0); });
      return clocks.Status(clocks.primary()).first > old && clocks.Status(clocks.dr()).first > old;
    });
    clocks.SetFor(clocks.primary(), "paid", 1h);
    clocks.ExpectLagToShowACutLink();
    Operator user(clocks);
    ASSERT_TRUE(clocks.Attempt(user.Promote(clocks.dr(), true)).ok());
    EXPECT_TRUE(clocks.Has(clocks.dr(), "paid"));
  }
}

INSTANTIATE_TEST_SUITE_P(Clock, Jump, testing::Values(Duration(24h), Duration(-24h)));

// A site with two keys that is off for a minute, which only one of them is to outlive.
class AfterAnOutage : public Clocks {
 public:
  AfterAnOutage(Topology topology, const std::string& name, Duration skew)
      : Clocks(TwoLogs(topology)) {
    SetFor(primary(), "token", 30s);
    SetFor(primary(), "lease", 1h);
    RunFor(1s);
    if (name != "primary") Stop(primary(), /*new_boot=*/false);
    Stop(site(name), /*new_boot=*/true);
    RunFor(60s);
    Skew(site(name), skew);
    site(name).BootStopped();
    RunFor(3s);
  }

  bool IsInDoubt(Site& site, const Bytes& key) {
    return Try(site, false, [&](Transaction& data) { data.Get(key); }).Is(Fault::kUnavailable);
  }
};

TEST(BootWithClocksAhead, ExpiresOnlyWhatThePeersDateDoes) {
  AfterAnOutage clocks(Topology::kPair, "primary", 2h);
  for (Site* site : {&clocks.primary(), &clocks.dr()}) {
    EXPECT_TRUE(clocks.Has(*site, "lease"));
    EXPECT_FALSE(clocks.Has(*site, "token"));
  }
  clocks.ExpectKeysExpireOnTime(clocks.primary(), 2h);
}

TEST(BootWithClocksAhead, ExpiresNothingEarlyIfTheyAreSoonCorrected) {
  for (const char* name : {"primary", "dr"}) {
    const bool promotes = name == std::string("dr");
    AfterAnOutage clocks(promotes ? Topology::kPair : Topology::kAlone, name, 2h);
    Site& site = clocks.site(name);
    if (promotes) ASSERT_TRUE(clocks.Attempt(Operator(clocks).Promote(site, false)).ok());
    EXPECT_TRUE(clocks.IsInDoubt(site, "lease"));
    clocks.SetFor(site, "meanwhile", 1h);
    clocks.Owner(site).machine.Crash();
    clocks.RunFor(20s);
    site.BootStopped();
    EXPECT_TRUE(clocks.IsInDoubt(site, "lease"));
    clocks.Skew(site, {});
    clocks.RunFor(kNtpWait);
    EXPECT_TRUE(clocks.Has(site, "lease"));
    EXPECT_TRUE(clocks.Has(site, "meanwhile"));
    EXPECT_FALSE(clocks.Has(site, "token"));
    clocks.ExpectKeysExpireOnTime(site);
  }
}

TEST(BootWithClocksAhead, ExpiresNothingEarlyThoughEtcdIsRebuilt) {
  Clocks clocks;
  Site& site = clocks.primary();
  clocks.SetFor(site, "lease", 1h);
  const std::vector<Member> nodes = ListedNodes(site);
  clocks.Stop(site, /*new_boot=*/true);
  site.etcd().Wipe();
  clocks.Skew(site, 2h);
  site.BootStopped();
  Operator user(clocks);
  user.Complete("recover", [&] { return user.Recover(site, nodes); });
  EXPECT_TRUE(clocks.Keeps(site, "lease"));
  clocks.RunFor(3s);  // For the peer's first answer.
  EXPECT_TRUE(clocks.Has(site, "lease"));
}

TEST(BootWithRightClocks, ShowsNoKeyThatExpiredInTheOutageAndSparesNewOnes) {
  AfterAnOutage clocks(Topology::kAlone, "primary", {});
  Site& site = clocks.primary();
  EXPECT_TRUE(clocks.IsInDoubt(site, "token"));
  EXPECT_TRUE(clocks.Has(site, "lease"));
  clocks.SetFor(site, "meanwhile", kNtpWait + 20s);
  clocks.RunFor(kNtpWait + 10s);
  EXPECT_FALSE(clocks.Has(site, "token"));
  EXPECT_TRUE(clocks.Has(site, "meanwhile"));
  clocks.RunFor(11s);
  EXPECT_FALSE(clocks.Has(site, "meanwhile"));
}

TEST(BootWithRightClocks, GivesAKeyOfTheFirstBatchItsWholeLife) {
  Clocks clocks(TwoLogs(Topology::kAlone));
  Site& site = clocks.primary();
  clocks.Stop(site, /*new_boot=*/true);
  clocks.RunFor(10min);
  site.BootStopped();
  clocks.AwaitOpeningAsPrimary(site);
  clocks.SetFor(site, "lease", 5min);
  clocks.RunFor(kNtpWait + 5s);
  EXPECT_TRUE(clocks.Has(site, "lease"));
}

TEST(BootWithClocksAhead, ExpiresKeysOnTimeThatAreSetOnceTheyAreCorrected) {
  for (const bool etcd_is_down : {false, true}) {
    SCOPED_TRACE(etcd_is_down);
    AfterAnOutage clocks(Topology::kAlone, "primary", 2h);
    Site& site = clocks.primary();
    clocks.Skew(site, {});
    site.etcd().down = etcd_is_down;
    clocks.SetFor(site, "at once", 5min);
    clocks.RunFor(5s);
    clocks.SetFor(site, "soon", 5min - 5s);
    const auto by_date = [](Transaction& data) {
      data.time().RequireSureOfDate(data.time().Date() - 1);
    };
    EXPECT_TRUE(clocks.Try(site, true, by_date).Is(Fault::kUnavailable));
    clocks.RunFor(5min - 8s);
    for (const bool lives : {true, false}) {
      for (const char* key : {"at once", "soon"}) {
        EXPECT_EQ(clocks.Has(site, key), lives) << key;
      }
      clocks.RunFor(6s);
    }
    EXPECT_TRUE(etcd_is_down ? clocks.Keeps(site, "lease") : clocks.Has(site, "lease"));
  }
}

TEST(BootWithClocksAhead, ExpiresNewKeysOnTimeAndForGood) {
  AfterAnOutage clocks(Topology::kAlone, "primary", 2h);
  Site& site = clocks.primary();
  for (const char* key : {"read", "written"}) {
    clocks.SetFor(site, key, 30s);
  }
  clocks.Owner(site).machine.Crash();
  clocks.RunFor(10s);
  site.BootStopped();
  EXPECT_TRUE(clocks.Has(site, "read"));
  clocks.RunFor(21s);
  EXPECT_TRUE(clocks.IsInDoubt(site, "lease"));
  ASSERT_FALSE(clocks.IsInDoubt(site, "read"));
  EXPECT_FALSE(clocks.Has(site, "read"));
  const auto delete_nothing = [](Transaction& data) { EXPECT_FALSE(data.Delete("written")); };
  EXPECT_TRUE(clocks.Try(site, true, delete_nothing).ok());

  clocks.Skew(site, {});
  clocks.RunFor(kNtpWait);
  EXPECT_TRUE(clocks.Has(site, "lease"));
  EXPECT_FALSE(clocks.Has(site, "read"));
  EXPECT_FALSE(clocks.Has(site, "written"));
}

TEST(BootWithClocksAhead, ExpiresNothingEarlyThatWasSetAfterAnEarlierBoot) {
  AfterAnOutage clocks(Topology::kAlone, "primary", {});
  Site& site = clocks.primary();
  clocks.SetFor(site, "long", 200s);
  clocks.SetFor(site, "short", 10s);
  clocks.Skew(site, 2h);
  clocks.Restart(site, /*new_boot=*/true);
  EXPECT_TRUE(clocks.IsInDoubt(site, "short"));
  clocks.RunFor(10s);
  EXPECT_FALSE(clocks.IsInDoubt(site, "short"));
  EXPECT_TRUE(clocks.IsInDoubt(site, "long"));
  clocks.Skew(site, {});
  clocks.RunFor(kNtpWait);
  EXPECT_TRUE(clocks.Has(site, "long"));
  EXPECT_FALSE(clocks.Has(site, "short"));
}

// After an outage that is longer than the error, only the peer's date shows that there is one.
TEST(BootWithClocksBehind, ExpiresNothingEarlyAtTheNextBootWithRightOnes) {
  for (const auto& [topology, outage] : {std::pair<Topology, Duration>{Topology::kPair, 0s},
                                         {Topology::kAlone, 0s},
                                         {Topology::kPair, 110s}}) {
    Clocks clocks(TwoLogs(topology));
    Site& site = clocks.primary();
    clocks.Stop(site, /*new_boot=*/true);
    clocks.RunFor(outage);
    clocks.Skew(site, -100s);
    site.BootStopped();
    clocks.RunFor(5s);
    clocks.SetFor(site, "lease", 60s);
    clocks.Skew(site, {});
    clocks.Restart(site, /*new_boot=*/true);
    EXPECT_TRUE(clocks.Keeps(site, "lease"));
    EXPECT_EQ(clocks.Serves(site, "lease"), topology == Topology::kPair);
    clocks.ExpectKeysExpireOnTime(site);
    clocks.RunFor(60s);
    EXPECT_FALSE(clocks.Has(site, "lease"));
  }
}

TEST(BootWithClocksBehind, ExpiresNothingEarlyAtARightBootThoughThePeerHasGoneAhead) {
  AfterAnOutage clocks(Topology::kPair, "primary", -2h);
  Site& site = clocks.primary();
  clocks.SetFor(site, "meanwhile", 1h);
  clocks.RunFor(5s);
  clocks.Stop(site, /*new_boot=*/true);
  clocks.Skew(clocks.dr(), 2h);
  clocks.Restart(clocks.dr(), /*new_boot=*/true);
  clocks.Skew(site, {});
  site.BootStopped();
  clocks.RunFor(kLongNtpWait);
  // Nothing tells this from a right peer and an outage of two hours.
  EXPECT_TRUE(clocks.IsInDoubt(site, "lease"));
  EXPECT_TRUE(clocks.Keeps(site, "meanwhile"));
  // Nor from a site whose own clocks were right on both sides of such an outage.
  clocks.Skew(clocks.dr(), {});
  clocks.RunFor(5s);
  EXPECT_TRUE(clocks.IsInDoubt(site, "lease"));
  ASSERT_TRUE(clocks.BoundOutage(site, 10s).ok());
  EXPECT_TRUE(clocks.Has(site, "lease"));
  EXPECT_TRUE(clocks.Has(site, "meanwhile"));
}

// The two dates are as far apart after the boot as before it.
TEST(BootWithClocksBehind, ExpiresNothingEarlyIfTheNextCorrectsAPartWhileThePeerGoesAhead) {
  for (const bool peer_boots : {false, true}) {
    SCOPED_TRACE(peer_boots);
    AfterAnOutage clocks(Topology::kPair, "primary", -5h);
    Site& site = clocks.primary();
    clocks.SetFor(site, "meanwhile", 1h);
    clocks.RunFor(5s);
    clocks.Stop(site, /*new_boot=*/true);
    clocks.Skew(clocks.dr(), 2h);
    if (peer_boots) clocks.Restart(clocks.dr(), /*new_boot=*/true);
    clocks.RunFor(40s);
    clocks.Skew(site, -3h);
    site.BootStopped();
    clocks.RunFor(kLongNtpWait);
    for (const char* key : {"lease", "meanwhile"}) {
      EXPECT_TRUE(clocks.Keeps(site, key));
      EXPECT_EQ(clocks.Serves(site, key), !peer_boots);
    }
  }
}

TEST(BootWithClocksAhead, ByAFewSecondsExpiresNothingOnTheirWord) {
  Clocks clocks(TwoLogs(Topology::kAlone));
  Site& site = clocks.primary();
  clocks.SetFor(site, "token", 20s);
  const Instant deadline = Now() + 20s;
  clocks.Skew(site, 3s);
  clocks.Restart(site, /*new_boot=*/true);
  clocks.RunFor(deadline - 2s - Now());
  std::ignore = clocks.Try(site, false, [](Transaction& data) {
    EXPECT_NE(data.Get("token").type, Transaction::Type::kNone);
  });
}

TEST(BootWithRightClocks, CountsTheOutageThoughThePeerIsAlwaysAhead) {
  Clocks clocks;
  Site& site = clocks.primary();
  clocks.Skew(clocks.dr(), 2h);
  clocks.Restart(clocks.dr(), /*new_boot=*/true);
  clocks.SetFor(site, "token", 30s);
  clocks.RunFor(5s);
  clocks.Stop(site, /*new_boot=*/true);
  clocks.RunFor(60s);
  site.BootStopped();
  clocks.RunFor(3s);
  EXPECT_FALSE(clocks.Has(site, "token"));
}

// DR has stored its lead under wrong clocks. The primary is lost, and DR boots with right ones.
class CorrectedStandby : public Clocks {
 public:
  explicit CorrectedStandby(Duration skew) {
    Skew(dr(), skew);
    Restart(dr(), /*new_boot=*/true);
    SetFor(primary(), "token", 30s);
    SetFor(primary(), "lease", 1h);
    RunFor(5s);
    Stop(primary(), /*new_boot=*/false);
    Stop(dr(), /*new_boot=*/true);
    RunFor(57s);
    Skew(dr(), {});
    dr().BootStopped();
    RunFor(3s);
  }
};

TEST_P(Jump, OfTheStandbyThatABootCorrectsLeavesItsStalenessRight) {
  CorrectedStandby clocks(GetParam());
  clocks.RunFor(10s);
  EXPECT_NEAR(clocks.Status(clocks.dr()).staleness_ms.value_or(0), 70'000, 2000);
}

TEST_P(Jump, OfTheStandbyThatABootCorrectsExpiresTheRightKeysAtAPromotion) {
  for (const bool restarts : {false, true}) {
    SCOPED_TRACE(restarts);
    CorrectedStandby clocks(GetParam());
    Site& dr = clocks.dr();
    if (restarts) {
      clocks.RunFor(kLongNtpWait);
      clocks.Restart(dr, /*new_boot=*/false);
    }
    ASSERT_TRUE(clocks.Attempt(Operator(clocks).Promote(dr, false)).ok());
    const auto read = [](Transaction& data) {
      EXPECT_EQ(data.Get("token").type, Transaction::Type::kNone);
    };
    EXPECT_FALSE(clocks.Try(dr, false, read).ok());
    clocks.RunFor(kNtpWait);
    EXPECT_FALSE(clocks.Has(dr, "token"));
    // Nothing tells it that the boot has corrected its clocks, so those that were behind still
    // count.
    EXPECT_EQ(clocks.FateOf(dr, "lease"),
              GetParam() < 0s ? LogTime::Fate::kInDoubt : LogTime::Fate::kLive);
    ASSERT_TRUE(clocks.BoundOutage(dr, 0s).ok());
    EXPECT_TRUE(clocks.Has(dr, "lease"));
  }
}

TEST(BootOfAStandby, AddsNoGuessedGapToTheLivesOfNewKeys) {
  CorrectedStandby clocks(24h);
  Site& dr = clocks.dr();
  ASSERT_TRUE(clocks.Attempt(Operator(clocks).Promote(dr, false)).ok());
  clocks.ExpectKeysExpireOnTime(dr);
  clocks.SetFor(dr, "span", kNtpWait);
  clocks.SetUntil(dr, "date", WallNow() + kNtpWait / 1ms);
  clocks.RunFor(kNtpWait - 2s);
  for (const bool lives : {true, false}) {
    EXPECT_EQ(clocks.Has(dr, "span"), lives);
    EXPECT_EQ(clocks.Has(dr, "date"), lives);
    clocks.RunFor(4s);
  }
}

// The primary is lost and its relay boots. The far site, whose clocks are always right, then
// catches up from the relay and is promoted.
void ExpectNoHarmBeyondARelay(Duration skew_before, Duration skew_after) {
  Clocks clocks(TwoLogs(Topology::kChain));
  Site& relay = clocks.dr();
  Site& far = clocks.site("far");
  clocks.Skew(relay, skew_before);
  clocks.Restart(relay, /*new_boot=*/true);
  clocks.SetFor(clocks.primary(), "lease", 1h);
  clocks.RunFor(5s);
  clocks.Stop(far, /*new_boot=*/false);
  for (int i = 0; i < 200; ++i) {
    clocks.Do(clocks.primary(), true,
              [](Transaction& data) { data.SetString("filler", Bytes(50 * kKiB, 'x'), 0); });
  }
  clocks.RunFor(20s);
  clocks.Stop(clocks.primary(), /*new_boot=*/false);
  clocks.Skew(relay, skew_after);
  clocks.Restart(relay, /*new_boot=*/true);
  far.BootStopped();
  clocks.RunFor(12s);
  EXPECT_NEAR(clocks.Status(far).staleness_ms.value_or(0), 15'000, 2000);
  clocks.Stop(relay, /*new_boot=*/false);
  ASSERT_TRUE(clocks.Attempt(Operator(clocks).Promote(far, false)).ok());
  EXPECT_TRUE(clocks.Has(far, "lease"));
}

TEST_P(Jump, OfARelayThatABootCorrectsIsNotPassedOn) { ExpectNoHarmBeyondARelay(GetParam(), {}); }

TEST(BootWithClocksAhead, OfARelayIsNotPassedOn) { ExpectNoHarmBeyondARelay({}, 24h); }

// If no site has watched throughout, the lease may be in doubt until the operator says otherwise.
void ExpectTheLeaseToOutliveAPromotion(Clocks& clocks, Site& site, bool may_doubt = true) {
  ASSERT_TRUE(clocks.Attempt(Operator(clocks).Promote(site, false)).ok());
  clocks.RunFor(kLongNtpWait);
  EXPECT_TRUE(may_doubt ? clocks.Keeps(site, "lease") : clocks.Has(site, "lease"));
  if (clocks.Status(site).open_gaps)
    ASSERT_TRUE(clocks.BoundOutage(site, 0s, Gaps::kMostRemembered).ok());
  EXPECT_TRUE(clocks.Has(site, "lease"));
}

TEST(BootOfAStandby, VoidsWhatItsSourceHadMeasured) {
  for (const Duration skew_before : {Duration(0h), Duration(-2h)}) {
    Clocks clocks(TwoLogs(Topology::kChain));
    Site& far = clocks.site("far");
    clocks.Skew(far, skew_before);
    clocks.Restart(far, /*new_boot=*/true);
    clocks.SetFor(clocks.primary(), "lease", 1h);
    clocks.RunFor(10s);
    clocks.Stop(far, /*new_boot=*/true);
    clocks.RunFor(2s);
    clocks.Stop(clocks.primary(), /*new_boot=*/false);
    clocks.RunFor(6s);
    clocks.Skew(far, skew_before + 2h);
    far.BootStopped();
    clocks.RunFor(10s);
    clocks.Skew(far, {});
    clocks.RunFor(45s);
    ExpectTheLeaseToOutliveAPromotion(clocks, far, /*may_doubt=*/false);
  }
}

TEST(BootOfAStandby, ALittleBehindDoesNotFallBackOnThePrimarysWrongDate) {
  // An outage that hides the primary's error leaves its log's time behind too.
  for (const Duration outage : {Duration(0min), Duration(21min)}) {
    SCOPED_TRACE(outage / 1min);
    Clocks clocks;
    clocks.Stop(clocks.primary(), /*new_boot=*/true);
    clocks.Stop(clocks.dr(), /*new_boot=*/false);
    clocks.RunFor(outage);
    clocks.Skew(clocks.primary(), -20min);
    clocks.primary().BootStopped();
    clocks.dr().BootStopped();
    clocks.SetFor(clocks.primary(), "lease", 10min);
    clocks.RunFor(10s);
    clocks.Stop(clocks.primary(), /*new_boot=*/false);
    clocks.Skew(clocks.dr(), -1min);
    clocks.Restart(clocks.dr(), /*new_boot=*/true);
    clocks.Skew(clocks.dr(), {});
    ExpectTheLeaseToOutliveAPromotion(clocks, clocks.dr());
  }
}

TEST(BootOfAStandby, DoesNotCountTheCorrectionOfBothSitesDatesAsAnOutage) {
  Clocks clocks;
  clocks.SetFor(clocks.primary(), "lease", 1h);
  clocks.Skew(clocks.primary(), -2h);
  clocks.Skew(clocks.dr(), -2h);
  clocks.RunFor(45s);
  clocks.Stop(clocks.primary(), /*new_boot=*/false);
  clocks.Skew(clocks.dr(), {});
  clocks.Restart(clocks.dr(), /*new_boot=*/true);
  clocks.RunFor(kNtpWait);
  ExpectTheLeaseToOutliveAPromotion(clocks, clocks.dr());
}

TEST(BootWithClocksAhead, IsNotConfirmedByAPeerThatHasBootedLikewise) {
  Clocks clocks;
  clocks.SetFor(clocks.primary(), "lease", 1h);
  clocks.Stop(clocks.primary(), /*new_boot=*/true);
  clocks.Stop(clocks.dr(), /*new_boot=*/true);
  for (const Duration skew : {Duration(2h), Duration(0h)}) {
    for (Site* site : {&clocks.primary(), &clocks.dr()}) {
      clocks.Skew(*site, skew);
      site->BootStopped();
    }
    clocks.RunFor(10s);
  }
  clocks.RunFor(kNtpWait);
  EXPECT_TRUE(clocks.Has(clocks.primary(), "lease"));
}

TEST(BootWithClocksAhead, ExpiresNothingEarlyThoughEtcdCannotRecordTheCorrection) {
  AfterAnOutage clocks(Topology::kAlone, "primary", 2h);
  Site& site = clocks.primary();
  clocks.Skew(site, {});
  site.etcd().down = true;
  clocks.RunFor(kLongNtpWait + 5s);
  EXPECT_TRUE(clocks.Keeps(site, "lease"));
  EXPECT_FALSE(clocks.Has(site, "token"));
}

TEST(BootWithRightClocks, OfBothSitesCountsTheOutageThoughAPromotionComesInTheDoubt) {
  for (const bool owner_dies : {false, true}) {
    SCOPED_TRACE(owner_dies);
    Clocks clocks;
    Site& dr = clocks.dr();
    clocks.SetFor(clocks.primary(), "token", 5min);
    clocks.SetFor(clocks.primary(), "lease", 15min);
    clocks.Stop(clocks.primary(), /*new_boot=*/true);
    clocks.Stop(dr, /*new_boot=*/true);
    clocks.RunFor(10min);
    clocks.primary().BootStopped();
    dr.BootStopped();
    clocks.RunFor(10s);
    clocks.Stop(clocks.primary(), /*new_boot=*/false);
    if (owner_dies) dr.Boot(clocks.Owner(dr));
    ASSERT_TRUE(clocks.Attempt(Operator(clocks).Promote(dr, false)).ok());
    EXPECT_TRUE(clocks.Has(dr, "lease"));
    EXPECT_FALSE(clocks.Try(dr, false, [](Transaction& data) { data.Get("token"); }).ok());
    clocks.RunFor(kNtpWait);
    EXPECT_TRUE(clocks.Has(dr, "lease"));
    EXPECT_FALSE(clocks.Serves(dr, "token"));
  }
}

TEST(BootWithRightClocks, OfThePrimaryAfterItsStandbyCountsTheOutageAtAPromotion) {
  Clocks clocks;
  clocks.SetFor(clocks.primary(), "token", 110s);
  clocks.SetFor(clocks.primary(), "lease", 160s);
  clocks.RunFor(1s);
  clocks.Stop(clocks.primary(), /*new_boot=*/true);
  clocks.Restart(clocks.dr(), /*new_boot=*/true);
  clocks.RunFor(60s);
  clocks.primary().BootStopped();
  clocks.RunFor(10s);
  clocks.Stop(clocks.primary(), /*new_boot=*/false);
  ASSERT_TRUE(clocks.Attempt(Operator(clocks).Promote(clocks.dr(), false)).ok());
  clocks.RunFor(55s);
  EXPECT_FALSE(clocks.Serves(clocks.dr(), "token"));
  EXPECT_TRUE(clocks.Has(clocks.dr(), "lease"));
}

class SlowLink : public Clocks {
 public:
  explicit SlowLink(Topology topology = Topology::kPair) : Clocks(SlowPlan(topology)) {}

  // Shipping it takes over a minute.
  void WriteBacklog() {
    for (int key = 0; key < 400; ++key) {
      Bytes value(20 * kKiB, 0);
      std::ranges::generate(value, [] { return static_cast<char>(Random()); });
      Do(primary(), true,
         [&](Transaction& data) { data.SetString(std::to_string(key), value, 0); });
    }
  }
  void LosePrimaryInTheBacklog() {
    RunFor(15s);
    Stop(primary(), /*new_boot=*/false);
    EXPECT_TRUE(Has(dr(), "0"));
    EXPECT_FALSE(Has(dr(), "399"));
  }

 private:
  static Plan SlowPlan(Topology topology) {
    Plan plan = TwoLogs(topology);
    plan.ship_bytes_per_second = 100 * kKiB;
    return plan;
  }
};

TEST(BootWithRightClocks, OfBothSitesCountsTheOutageAtAPromotionWithABacklog) {
  for (const bool restarts : {false, true}) {
    SCOPED_TRACE(restarts);
    SlowLink clocks;
    clocks.SetFor(clocks.primary(), "token", 9min);
    clocks.SetFor(clocks.primary(), "lease", 15min);
    clocks.WriteBacklog();
    clocks.Stop(clocks.primary(), /*new_boot=*/true);
    clocks.Stop(clocks.dr(), /*new_boot=*/true);
    clocks.RunFor(10min);
    clocks.primary().BootStopped();
    clocks.dr().BootStopped();
    clocks.LosePrimaryInTheBacklog();
    if (restarts) clocks.Restart(clocks.dr(), /*new_boot=*/false);
    ASSERT_TRUE(clocks.Attempt(Operator(clocks).Promote(clocks.dr(), false)).ok());
    clocks.RunFor(kNtpWait);
    EXPECT_FALSE(clocks.Serves(clocks.dr(), "token"));
    EXPECT_TRUE(clocks.Has(clocks.dr(), "lease"));
  }
}

TEST(BootWithRightClocks, OfARelayKeepsTheOutageThatItsLostSourceDoubted) {
  SlowLink clocks(Topology::kChain);
  Site& far = clocks.site("far");
  clocks.SetFor(clocks.primary(), "token", 9min);
  clocks.SetFor(clocks.primary(), "lease", 15min);
  clocks.RunFor(3s);
  clocks.world().fabric().Cut("dr", "far");
  clocks.Stop(clocks.primary(), /*new_boot=*/true);
  clocks.Stop(clocks.dr(), /*new_boot=*/true);
  clocks.RunFor(10min);
  clocks.primary().BootStopped();
  clocks.dr().BootStopped();
  clocks.WriteBacklog();
  clocks.RunFor(45s);
  clocks.LosePrimaryInTheBacklog();
  clocks.Restart(clocks.dr(), /*new_boot=*/true);
  clocks.world().fabric().Heal();
  clocks.RunFor(80s);
  clocks.Stop(clocks.dr(), /*new_boot=*/false);
  ASSERT_TRUE(clocks.Attempt(Operator(clocks).Promote(far, false)).ok());
  EXPECT_FALSE(clocks.Serves(far, "token"));
  EXPECT_TRUE(clocks.Has(far, "lease"));
}

TEST(BootOfAStandby, DoesNotCountADoubtThatItsSourceHasEndedTwice) {
  SlowLink clocks;
  clocks.SetFor(clocks.primary(), "lease", 20min);
  clocks.Stop(clocks.primary(), /*new_boot=*/true);
  clocks.Stop(clocks.dr(), /*new_boot=*/true);
  clocks.RunFor(10min);
  clocks.primary().BootStopped();
  clocks.WriteBacklog();
  clocks.RunFor(kNtpWait + 5s);
  clocks.Skew(clocks.dr(), 2h);
  clocks.dr().BootStopped();
  clocks.LosePrimaryInTheBacklog();
  clocks.Restart(clocks.dr(), /*new_boot=*/false);
  ExpectTheLeaseToOutliveAPromotion(clocks, clocks.dr());
}

TEST(BootWithClocksAhead, RemembersThroughARestartWhatAPeerOnTrialTold) {
  Clocks clocks;
  clocks.SetFor(clocks.primary(), "token", 9min);
  clocks.SetFor(clocks.primary(), "lease", 1h);
  clocks.Stop(clocks.primary(), /*new_boot=*/true);
  clocks.Stop(clocks.dr(), /*new_boot=*/true);
  clocks.RunFor(10min);
  clocks.Skew(clocks.primary(), 2h);
  clocks.primary().BootStopped();
  clocks.dr().BootStopped();
  clocks.RunFor(10s);
  clocks.world().fabric().Cut("primary", "dr");
  clocks.Restart(clocks.primary(), /*new_boot=*/false);
  clocks.RunFor(kLongNtpWait);
  EXPECT_TRUE(clocks.Keeps(clocks.primary(), "lease"));
  EXPECT_FALSE(clocks.Serves(clocks.primary(), "token"));
}

TEST(BootOfAStandby, LeavesAGuessedGapUnbelievedByTheNextPrimaryToo) {
  Clocks clocks(TwoLogs(Topology::kChain));
  Site& far = clocks.site("far");
  clocks.Stop(clocks.primary(), /*new_boot=*/true);
  clocks.RunFor(21min);
  clocks.Skew(clocks.primary(), -20min);
  clocks.primary().BootStopped();
  clocks.SetFor(clocks.primary(), "lease", 10min);
  clocks.RunFor(10s);
  clocks.Stop(clocks.primary(), /*new_boot=*/false);
  clocks.Stop(far, /*new_boot=*/true);
  clocks.Skew(clocks.dr(), -1min);
  clocks.Restart(clocks.dr(), /*new_boot=*/true);
  far.BootStopped();
  clocks.Skew(clocks.dr(), {});
  ASSERT_TRUE(clocks.Attempt(Operator(clocks).Promote(clocks.dr(), false)).ok());
  clocks.RunFor(10s);
  clocks.Stop(clocks.dr(), /*new_boot=*/false);
  ExpectTheLeaseToOutliveAPromotion(clocks, far);
}

TEST(BootOfAStandby, CountsTheTimeSinceThoughBothSitesDatesOnceSteppedBack) {
  Clocks clocks;
  clocks.Skew(clocks.primary(), -1h);
  clocks.Skew(clocks.dr(), -1h);
  clocks.RunFor(45s);
  clocks.SetFor(clocks.primary(), "token", 100s);
  clocks.SetFor(clocks.primary(), "lease", 150s);
  clocks.RunFor(1s);
  clocks.Stop(clocks.primary(), /*new_boot=*/false);
  clocks.RunFor(4s);
  clocks.Restart(clocks.dr(), /*new_boot=*/true);
  clocks.RunFor(kNtpWait);
  ASSERT_TRUE(clocks.Attempt(Operator(clocks).Promote(clocks.dr(), false)).ok());
  EXPECT_FALSE(clocks.Has(clocks.dr(), "token"));
  EXPECT_TRUE(clocks.Has(clocks.dr(), "lease"));
}

TEST(BootWithRightClocks, CountsAnOutageThatThePeerSawThoughBothDatesOnceSteppedBack) {
  Clocks clocks;
  clocks.Skew(clocks.primary(), -1h);
  clocks.Skew(clocks.dr(), -1h);
  clocks.RunFor(45s);
  clocks.SetFor(clocks.primary(), "token", 30s);
  clocks.SetFor(clocks.primary(), "lease", 90s);
  clocks.Stop(clocks.primary(), /*new_boot=*/true);
  clocks.RunFor(60s);
  clocks.primary().BootStopped();
  EXPECT_FALSE(clocks.Serves(clocks.primary(), "token"));
  clocks.RunFor(3s);
  EXPECT_FALSE(clocks.Has(clocks.primary(), "token"));
  clocks.Skew(clocks.primary(), {});
  clocks.Restart(clocks.primary(), /*new_boot=*/true);
  EXPECT_TRUE(clocks.Has(clocks.primary(), "lease"));
}

TEST(BootWithRightClocks, CountsTheOutageThoughTheClocksGoAheadForAWhile) {
  AfterAnOutage clocks(Topology::kAlone, "primary", {});
  Site& site = clocks.primary();
  clocks.SetFor(site, "meanwhile", kNtpWait);
  clocks.Skew(site, 2h);
  clocks.RunFor(40s);
  clocks.Skew(site, {});
  clocks.RunFor(kNtpWait - 35s);
  EXPECT_FALSE(clocks.Has(site, "meanwhile"));
  EXPECT_TRUE(clocks.Has(site, "lease"));
}

TEST(BootOfAStandby, AheadKeepsItsSourcesOutageWhenItIsCorrectedAfterAPromotion) {
  Clocks clocks;
  clocks.SetFor(clocks.primary(), "token", 9min);
  clocks.SetFor(clocks.primary(), "lease", 15min);
  clocks.Stop(clocks.primary(), /*new_boot=*/true);
  clocks.Stop(clocks.dr(), /*new_boot=*/true);
  clocks.RunFor(10min);
  clocks.Skew(clocks.dr(), 2h);
  clocks.primary().BootStopped();
  clocks.dr().BootStopped();
  clocks.RunFor(10s);
  clocks.Stop(clocks.primary(), /*new_boot=*/false);
  ASSERT_TRUE(clocks.Attempt(Operator(clocks).Promote(clocks.dr(), false)).ok());
  clocks.RunFor(2s);
  clocks.Skew(clocks.dr(), {});
  clocks.RunFor(kNtpWait);
  EXPECT_FALSE(clocks.Serves(clocks.dr(), "token"));
  EXPECT_TRUE(clocks.Has(clocks.dr(), "lease"));
}

TEST(BootOfAStandby, ExpiresNothingEarlyThoughItsSourceWasBehind) {
  for (const auto& [before, at_boot] : {std::pair<Duration, Duration>{0h, 1h}, {-1h, 0h}}) {
    SCOPED_TRACE(before / 1h);
    Clocks clocks(TwoLogs(Topology::kChain));
    Site& far = clocks.site("far");
    for (Site& site : clocks.sites()) {
      clocks.Stop(site, /*new_boot=*/&site != &clocks.dr());
    }
    clocks.RunFor(21min);
    clocks.Skew(clocks.primary(), -20min);
    clocks.Skew(far, before);
    std::ranges::for_each(clocks.sites(), &Site::BootStopped);
    clocks.SetFor(clocks.primary(), "lease", 10min);
    clocks.RunFor(10s);
    clocks.Stop(clocks.primary(), /*new_boot=*/false);
    clocks.Stop(clocks.dr(), /*new_boot=*/false);
    clocks.Skew(far, at_boot);
    clocks.Restart(far, /*new_boot=*/true);
    clocks.Skew(far, {});
    clocks.RunFor(40s);
    ExpectTheLeaseToOutliveAPromotion(clocks, far);
  }
}

TEST(BootWithClocksBehind, OfAStandbyExpiresNothingEarlyAtARightBootAfterItsPromotion) {
  Clocks clocks;
  Site& dr = clocks.dr();
  clocks.Stop(clocks.primary(), /*new_boot=*/true);
  clocks.Stop(dr, /*new_boot=*/true);
  clocks.RunFor(10min);
  clocks.Skew(dr, -2h);
  clocks.primary().BootStopped();
  dr.BootStopped();
  clocks.RunFor(10s);
  clocks.Stop(clocks.primary(), /*new_boot=*/false);
  ASSERT_TRUE(clocks.Attempt(Operator(clocks).Promote(dr, false)).ok());
  clocks.SetFor(dr, "lease", 5min);
  clocks.Skew(dr, {});
  clocks.Restart(dr, /*new_boot=*/true);
  clocks.RunFor(kNtpWait);
  EXPECT_TRUE(clocks.Keeps(dr, "lease"));
}

TEST(BootWithClocksBehind, ExpiresNothingEarlyOnASiteThatCatchesUpInOneGo) {
  Clocks clocks(TwoLogs(Topology::kChain));
  clocks.world().fabric().Cut("dr", "far");
  clocks.Stop(clocks.primary(), /*new_boot=*/true);
  clocks.Stop(clocks.dr(), /*new_boot=*/false);
  clocks.RunFor(6min);
  clocks.Skew(clocks.primary(), -5min);
  clocks.primary().BootStopped();
  clocks.dr().BootStopped();
  clocks.SetFor(clocks.primary(), "lease", 5min);
  clocks.RunFor(5s);
  clocks.Stop(clocks.primary(), /*new_boot=*/false);
  clocks.world().fabric().Heal();
  clocks.RunFor(10s);
  ExpectTheLeaseToOutliveAPromotion(clocks, clocks.site("far"), /*may_doubt=*/false);
}

TEST(BootWithRightClocks, OfThePrimaryAfterItsStandbyShowsNoFalseLag) {
  Clocks clocks;
  clocks.Stop(clocks.primary(), /*new_boot=*/true);
  clocks.Restart(clocks.dr(), /*new_boot=*/true);
  clocks.RunFor(30s);
  clocks.primary().BootStopped();
  clocks.RunFor(5s);
  clocks.ExpectLagToShowACutLink();
}

TEST(BootWithClocksAhead, IsCorrectedByTheRightStandbyThoughTheWrongOneAnswersLast) {
  Clocks clocks(TwoLogs(Topology::kFanOut));
  clocks.SetFor(clocks.primary(), "lease", 1h);
  for (Site& site : clocks.sites()) {
    clocks.Stop(site, /*new_boot=*/true);
  }
  clocks.Skew(clocks.primary(), 2h);
  clocks.Skew(clocks.dr(), 2h);
  std::ranges::for_each(clocks.sites(), &Site::BootStopped);
  clocks.RunFor(20s);
  clocks.world().fabric().Cut("primary", "far");
  clocks.RunFor(kNtpWait);
  EXPECT_TRUE(clocks.Keeps(clocks.primary(), "lease"));
}

TEST(BootWithRightClocks, LengthensNoNewKeyBesideAPeerThatIsStillBehind) {
  Clocks clocks;
  for (Site& site : clocks.sites()) {
    clocks.Stop(site, /*new_boot=*/true);
    clocks.Skew(site, -1h);
  }
  std::ranges::for_each(clocks.sites(), &Site::BootStopped);
  clocks.RunFor(10s);
  clocks.Skew(clocks.primary(), {});
  clocks.Restart(clocks.primary(), /*new_boot=*/true);
  clocks.RunFor(3s);
  clocks.SetFor(clocks.primary(), "token", 10s);
  clocks.SetFor(clocks.primary(), "lease", kNtpWait + 10s);
  clocks.RunFor(kNtpWait);
  EXPECT_FALSE(clocks.Has(clocks.primary(), "token"));
  EXPECT_TRUE(clocks.Has(clocks.primary(), "lease"));
}

TEST(BootOfAStandby, AgainAfterItsPromotionServesNoKeyLate) {
  Clocks clocks;
  Site& dr = clocks.dr();
  clocks.Skew(dr, 1h);
  clocks.Restart(dr, /*new_boot=*/true);
  clocks.RunFor(5s);
  clocks.Stop(clocks.primary(), /*new_boot=*/false);
  clocks.RunFor(4s);
  clocks.Skew(dr, {});
  clocks.Restart(dr, /*new_boot=*/true);
  ASSERT_TRUE(clocks.Attempt(Operator(clocks).Promote(dr, false)).ok());
  clocks.SetFor(dr, "token", 5min);
  clocks.Stop(dr, /*new_boot=*/true);
  clocks.RunFor(5min);
  dr.BootStopped();
  clocks.RunFor(kNtpWait + 10s);
  EXPECT_FALSE(clocks.Serves(dr, "token"));
}

TEST(BootWithClocksAhead, ThenARestartJustAfterTheCorrectionServesNoKeyLate) {
  Clocks clocks;
  Site& site = clocks.primary();
  clocks.Stop(clocks.dr(), /*new_boot=*/false);
  clocks.Stop(site, /*new_boot=*/true);
  clocks.RunFor(5min);
  clocks.Skew(site, 2h);
  site.BootStopped();
  clocks.RunFor(5s);
  clocks.Skew(site, {});
  clocks.RunFor(4s);
  clocks.SetFor(site, "token", 1min);
  clocks.Restart(site, /*new_boot=*/false);
  clocks.RunFor(kNtpWait + 10s);
  EXPECT_FALSE(clocks.Has(site, "token"));
}

TEST(BootWithRightClocks, ExpiresNothingEarlyThoughThePeerHadGoneAsFarBehind) {
  Clocks clocks;
  Site& site = clocks.primary();
  clocks.Stop(site, /*new_boot=*/true);
  clocks.RunFor(110s);
  clocks.Skew(site, -100s);
  site.BootStopped();
  clocks.SetFor(site, "lease", kNtpWait + 60s);
  clocks.RunFor(5s);
  clocks.Skew(clocks.dr(), -100s);
  clocks.Restart(clocks.dr(), /*new_boot=*/true);
  clocks.Stop(clocks.dr(), /*new_boot=*/false);
  clocks.Skew(site, {});
  clocks.Restart(site, /*new_boot=*/true);
  clocks.RunFor(kNtpWait);
  EXPECT_TRUE(clocks.Keeps(site, "lease"));
}

TEST(BootOfAStandby, ServesNoKeyLateThoughBothSitesDatesOnceSteppedBack) {
  Clocks clocks;
  clocks.Skew(clocks.primary(), -1h);
  clocks.Skew(clocks.dr(), -1h);
  clocks.RunFor(45s);
  clocks.SetFor(clocks.primary(), "token", 200s);
  clocks.RunFor(1s);
  clocks.Stop(clocks.primary(), /*new_boot=*/false);
  clocks.Stop(clocks.dr(), /*new_boot=*/true);
  clocks.RunFor(5min);
  clocks.dr().BootStopped();
  clocks.RunFor(kNtpWait + 10s);
  ASSERT_TRUE(clocks.Attempt(Operator(clocks).Promote(clocks.dr(), false)).ok());
  EXPECT_FALSE(clocks.Serves(clocks.dr(), "token"));
}

TEST(BootWithRightClocks, DatesNewEntriesAfterTheOutage) {
  AfterAnOutage clocks(Topology::kAlone, "primary", {});
  ASSERT_TRUE(clocks.IsInDoubt(clocks.primary(), "token"));
  EXPECT_NEAR(clocks.Status(clocks.primary()).last_time_ms, WallNow(), 2000);
}

// Some neighbours boot with wrong clocks, while all the other nodes are paused.
void ExpectNoHarmFromBooting(size_t count, Duration skew, uint64_t seed) {
  SCOPED_TRACE(fmt::format("{} nodes, {} h, seed {}", count, skew / 1h, seed));
  Plan plan = TwoLogs();
  plan.sites[0].nodes = 9;
  Clocks clocks(plan, seed);
  Site& site = clocks.primary();
  clocks.SetFor(site, "lease", 1h);
  std::vector<Node*> booted;
  std::vector<Node*> paused;
  for (const auto& [id, member] : site.view().members) {
    (booted.size() < count ? booted : paused).push_back(&site.node(id));
  }
  for (Node* node : booted) {
    Clocks::Stop(*node, /*new_boot=*/true);
    node->machine.SetWallSkew(skew);
  }
  clocks.RunFor(3s);
  std::ranges::for_each(paused, [](Node* node) { node->machine.Pause(); });
  site.BootStopped();
  clocks.RunFor(1s + 700ms * seed);
  std::ranges::for_each(paused, [](Node* node) { node->machine.Resume(); });
  clocks.RunFor(20s);
  EXPECT_TRUE(clocks.Has(site, "lease"));
  clocks.RunFor(kLongNtpWait);
  EXPECT_TRUE(clocks.Has(site, "lease"));
  EXPECT_TRUE(clocks.Has(clocks.dr(), "lease"));
}

TEST_P(Jump, UnderWhichSomeNodesBootBesidePausedOnesExpiresNoKey) {
  for (const size_t count : {3, 5}) {
    for (uint64_t seed = 1; seed <= 2; ++seed) {
      ExpectNoHarmFromBooting(count, GetParam(), seed);
    }
  }
}

// Five nodes of a site's nine boot with their clocks at `skew`, and serve its logs. The other four,
// who are neighbours, are paused meanwhile and keep the old time.
class TwoTimes : public Clocks {
 public:
  struct Boot {
    Duration skew_before{};
    Duration outage{};
    Duration skew{};
  };

  TwoTimes(Topology topology, const std::string& name, Boot boot = {0s, 0s, -24h})
      : Clocks(NineNodes(topology, name)), site_(site(name)) {
    if (boot.skew_before != 0s) {
      Skew(site_, boot.skew_before);
      Restart(site_, /*new_boot=*/true);
      RunFor(kLongNtpWait);
    }
    SetFor(primary(), "lease", 1h);
    for (const auto& [id, member] : site_.view().members) {
      (booted_.size() < 5 ? booted_ : paused_).push_back(&site_.node(id));
    }
    std::ranges::for_each(paused_, [](Node* node) { node->machine.Pause(); });
    RunFor(20s);
    for (Node* node : booted_) {
      Stop(*node, /*new_boot=*/true);
      node->machine.SetWallSkew(boot.skew);
    }
    if (boot.outage != 0s) RunFor(boot.outage);
    site_.BootStopped();
    RunFor(15s);
  }

  void SetShortKeys() {
    SetFor(primary(), "meanwhile", 60s);
    SetFor(primary(), "token", 20s);
    RunFor(1s);
  }

  // If the five die, the logs' heirs never hear their time.
  void Resume(bool booted_die) {
    if (booted_die) std::ranges::for_each(booted_, [](Node* node) { node->machine.Crash(); });
    std::ranges::for_each(paused_, [](Node* node) { node->machine.Resume(); });
    RunFor(3s);
    site_.BootStopped();
    RunFor(30s);
  }

  // `may_doubt`: no peer has measured the gap, and the date is still wrong.
  void ExpectOnlyTheTokenToExpire(bool may_doubt = false) {
    EXPECT_TRUE(may_doubt ? Keeps(site_, "lease") : Has(site_, "lease"));
    EXPECT_TRUE(Has(site_, "meanwhile"));
    RunFor(15s);
    EXPECT_FALSE(Has(site_, "token"));
  }

 private:
  static Plan NineNodes(Topology topology, const std::string& name) {
    Plan plan = TwoLogs(topology);
    SitePlan& wide = *std::ranges::find(plan.sites, name, &SitePlan::name);
    wide.nodes = 9;
    wide.code = {1, 4};
    return plan;
  }

  Site& site_;
  std::vector<Node*> booted_;
  std::vector<Node*> paused_;
};

TEST(BootWithClocksBehind, ExpiresNothingEarlyWhenPausedNodesBringBackTheOldTime) {
  for (const Topology topology : {Topology::kAlone, Topology::kPair}) {
    for (const bool corrected : {false, true}) {
      for (const bool booted_die : {false, true}) {
        SCOPED_TRACE(fmt::format("topology {}, corrected {}, booted die {}",
                                 static_cast<int>(topology), corrected, booted_die));
        TwoTimes clocks(topology, "primary");
        if (corrected) Clocks::Skew(clocks.primary(), {});
        // After the trial, the old time can outvote the new.
        clocks.RunFor(booted_die ? 40s : kNtpWait);
        clocks.SetShortKeys();
        clocks.Resume(booted_die);
        clocks.ExpectOnlyTheTokenToExpire(/*may_doubt=*/topology == Topology::kAlone && !corrected);
      }
    }
  }
}

TEST(BootWithClocksBehind, ExpiresNothingEarlyAtAPromotionUnderTheOldTime) {
  TwoTimes clocks(Topology::kPair, "dr");
  clocks.SetShortKeys();
  Clocks::Stop(clocks.primary(), /*new_boot=*/false);
  clocks.Resume(/*booted_die=*/true);
  ASSERT_TRUE(clocks.Attempt(Operator(clocks).Promote(clocks.dr(), false)).ok());
  clocks.ExpectOnlyTheTokenToExpire();
}

void ExpectNoHarmFromTheOldTime(Topology topology, const std::string& name, TwoTimes::Boot boot) {
  for (const bool booted_die : {false, true}) {
    SCOPED_TRACE(fmt::format("{}, booted die {}", name, booted_die));
    TwoTimes clocks(topology, name, boot);
    clocks.RunFor(kLongNtpWait);
    clocks.SetShortKeys();
    if (topology == Topology::kPair) clocks.world().fabric().Cut("primary", "dr");
    clocks.Resume(booted_die);
    if (name == "dr")
      ASSERT_TRUE(clocks.Attempt(Operator(clocks).Promote(clocks.dr(), false)).ok());
    clocks.ExpectOnlyTheTokenToExpire();
  }
}

TEST(TheOldTime, ExpiresNothingEarlyThoughTheOutageHidTheBootsError) {
  ExpectNoHarmFromTheOldTime(Topology::kAlone, "primary", {.outage = 110s, .skew = -100s});
}

TEST(TheOldTime, ExpiresNothingEarlyThoughItIsAheadAndTheBootWasRight) {
  for (const char* name : {"primary", "dr"}) {
    ExpectNoHarmFromTheOldTime(Topology::kPair, name, {.skew_before = 100s});
  }
}

// The paused nodes have forgotten the peer's date, and their own boot seems to follow the last
// entry.
TEST(TheOldTime, DoesNotPassForALaterBoot) {
  ExpectNoHarmFromTheOldTime(Topology::kPair, "primary", {.skew_before = 2h, .outage = 7min});
}

TEST(TheOldTime, GivesWayOnEveryNodeEvenAfterTheTrial) {
  TwoTimes clocks(Topology::kAlone, "primary");
  clocks.RunFor(kLongNtpWait);
  clocks.Resume(/*booted_die=*/false);
  const WallMs booted_time_ms = WallNow() - 24h / 1ms;
  for (Node& node : clocks.primary().nodes()) {
    const auto entered = node.machine.Enter();
    EXPECT_NEAR(node.core->cluster().clock().Steady(), booted_time_ms, kClockToleranceMs);
  }
}

TEST(Clock, ASmallStepMovesTheDateAndNoDeadline) {
  Clocks clocks(TwoLogs(Topology::kAlone));
  Site& site = clocks.primary();
  clocks.SetFor(site, "lease", 95s);
  const Instant deadline = Now() + 95s;
  clocks.Skew(site, 800ms);
  clocks.RunFor(5s);
  clocks.Write();
  EXPECT_NEAR(clocks.Status(site).last_time_ms - WallNow(), 800, 100);
  clocks.RunFor(deadline - 100ms - Now());
  EXPECT_TRUE(clocks.Has(site, "lease"));
  clocks.RunFor(200ms);
  EXPECT_FALSE(clocks.Has(site, "lease"));
}

TEST(Clock, APrimaryBelowFullWidthShowsNoExpiredKey) {
  for (const auto& [owner_dies, marked] : {std::pair{false, false}, {true, false}, {true, true}}) {
    Plan plan = MakePlan(Topology::kAlone);
    plan.sites[0].nodes = 4;
    Clocks clocks(plan);
    Site& site = clocks.primary();
    clocks.SetFor(site, "token", 4s);
    clocks.SetFor(site, "lease", 1h);
    if (marked) clocks.RunFor(1s);
    Node& owner = clocks.Owner(site);
    if (owner_dies) owner.machine.Crash();
    int others = owner_dies ? 1 : 2;
    for (Node& node : site.nodes()) {
      if (&node != &owner && others-- > 0) node.machine.Crash();
    }
    clocks.RunFor(20s);
    const auto is_withheld = [&](const Bytes& key) {
      return clocks.Try(site, false, [key](Transaction& data) { data.Get(key); })
          .Is(Fault::kUnavailable);
    };
    EXPECT_TRUE(clocks.Has(site, "lease"));
    EXPECT_TRUE(is_withheld("token"));
    site.BootStopped();
    EXPECT_FALSE(clocks.Has(site, "token"));
    EXPECT_TRUE(clocks.Has(site, "lease"));
  }
}

TEST(Clock, TheLagOfAFormerPrimaryCountsFromThePromotion) {
  Clocks clocks;
  clocks.RunFor(50s);
  clocks.world().fabric().Cut("primary", "dr");
  Operator user(clocks);
  ASSERT_TRUE(clocks.Attempt(user.Promote(clocks.dr(), false)).ok());
  const Instant promoted = Now();
  for (int run = 0; run < 2; ++run) {
    clocks.RunFor(5s);
    EXPECT_NEAR(clocks.Status(clocks.dr()).peers["primary"].lag_ms.value(),
                (Now() - promoted) / 1ms, 1500);
    clocks.Restart(clocks.dr(), /*new_boot=*/false);
  }
}

}  // namespace
}  // namespace harbor::simulate
