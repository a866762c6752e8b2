// Outages that no clock of the site watched, and who measures them.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "testkit/simulator/clocks_fixture.h"
#include "testkit/simulator/console.h"
#include "testkit/simulator/lost_extents.h"

namespace harbor::simulate {
namespace {

using enum LogTime::Fate;

size_t TermsOf(Clocks& clocks) { return StateOf(clocks, clocks.primary()).history.terms.size(); }

// The primary has two keys, and is then off for ten minutes, which only the lease outlives.
class PowerCut : public Clocks {
 public:
  explicit PowerCut(Topology topology) : Clocks(TwoLogs(topology)) {
    SetFor(primary(), "token", 5min);
    SetFor(primary(), "lease", 20min);
    lease_ends_ = Now() + 20min;
    RunFor(1s);
    Stop(primary(), /*new_boot=*/true);
    RunFor(10min);
  }

  void BootPrimary(Duration skew) {
    Skew(primary(), skew);
    primary().BootStopped();
    RunFor(3s);
  }

  void ExpectExactExpiry(Site& site) {
    EXPECT_FALSE(Status(site).open_gaps);
    EXPECT_EQ(FateOf(site, "token"), kExpired);
    RunFor(lease_ends_ - 300ms - Now());
    EXPECT_EQ(FateOf(site, "lease"), kLive);
    RunFor(600ms);
    EXPECT_EQ(FateOf(site, "lease"), kExpired);
  }

 private:
  Instant lease_ends_;
};

TEST(Gap, IsMeasuredByAPeerThatStayedUpWhateverTheDates) {
  PowerCut cut(Topology::kPair);
  cut.Skew(cut.dr(), -3h);
  cut.Restart(cut.dr(), /*new_boot=*/false);
  cut.BootPrimary(2h);
  EXPECT_EQ(cut.FateOf(cut.dr(), "token"), kExpired);
  cut.ExpectExactExpiry(cut.primary());
}

TEST(Gap, IsMeasuredOnceThePeerIsBackInReachAndNoSooner) {
  PowerCut cut(Topology::kPair);
  cut.world().fabric().Cut("primary", "dr");
  cut.BootPrimary(2h);
  cut.SetFor(cut.primary(), "meanwhile", 8min);
  cut.RunFor(3min);
  EXPECT_EQ(cut.FateOf(cut.primary(), "lease"), kInDoubt);
  cut.Restart(cut.primary(), /*new_boot=*/false);
  cut.world().fabric().Heal();
  cut.RunFor(10s);
  EXPECT_EQ(cut.FateOf(cut.primary(), "meanwhile"), kLive);
  cut.ExpectExactExpiry(cut.primary());
}

TEST(Gap, IsMeasuredByAPausedPeerAndStaysSoOnceThatIsResumed) {
  PowerCut cut(Topology::kPair);
  cut.primary().PausePeers(true);
  cut.BootPrimary(0s);
  cut.RunFor(30s);
  EXPECT_EQ(cut.FateOf(cut.primary(), "token"), kExpired);
  cut.primary().PausePeers(false);
  cut.RunFor(10s);
  cut.ExpectExactExpiry(cut.primary());
}

// The second shows that the peer also learns the time of the spell that it has no entry of.
TEST(Gap, IsMeasuredByAPausedPeerAndSoIsTheNext) {
  PowerCut cut(Topology::kPair);
  cut.primary().PausePeers(true);
  cut.BootPrimary(0s);
  cut.RunFor(30s);
  EXPECT_EQ(cut.FateOf(cut.primary(), "token"), kExpired);
  cut.Stop(cut.primary(), /*new_boot=*/true);
  cut.RunFor(20s);
  cut.BootPrimary(0s);
  cut.ExpectExactExpiry(cut.primary());
}

TEST(OpenBug, ClocksThatFellBehindInAnUnwatchedOutageServeAKeyLate) {
  PowerCut cut(Topology::kAlone);
  cut.BootPrimary(-8min);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(cut.FateOf(cut.primary(), "token"), kLive), "kLive");
}

// The date follows them only after 30 s.
TEST(Gap, MayBeAsLongAsMachinesSayThatHaveJustBeenCorrected) {
  PowerCut cut(Topology::kAlone);
  cut.BootPrimary(-8min);
  cut.Skew(cut.primary(), 0s);
  cut.RunFor(2s);
  EXPECT_EQ(cut.FateOf(cut.primary(), "token"), kInDoubt);
  EXPECT_EQ(cut.FateOf(cut.primary(), "lease"), kLive);
}

TEST(Gap, MayBeAsLongAsThePeersClocksSayAndIsNotSettledAgainstThem) {
  for (const Duration skew : {-8min, 8min}) {
    PowerCut cut(Topology::kPair);
    cut.Restart(cut.dr(), /*new_boot=*/true);
    cut.BootPrimary(skew);
    EXPECT_EQ(cut.FateOf(cut.primary(), "token"), kInDoubt);
    EXPECT_EQ(cut.FateOf(cut.primary(), "lease"), kLive);
    EXPECT_TRUE(cut.SettleOutage(cut.primary()).Is(Fault::kRefused));
  }
}

TEST(Gap, MayBeAsLongAsEitherPeersClocksSay) {
  PowerCut cut(Topology::kFanOut);
  cut.Skew(cut.dr(), -8min);
  cut.Restart(cut.dr(), /*new_boot=*/true);
  cut.Restart(cut.site("far"), /*new_boot=*/true);
  cut.BootPrimary(-8min);
  cut.world().fabric().Cut("primary", "far");
  cut.RunFor(3s);
  EXPECT_EQ(cut.FateOf(cut.primary(), "token"), kInDoubt);
  EXPECT_TRUE(cut.SettleOutage(cut.primary()).Is(Fault::kRefused));
}

TEST(Gap, IsNotBoundedByADateThatThePromotedPeerDeniedBeforeIt) {
  for (const Duration skew : {-8min, 30min}) {
    Clocks clocks;
    Site& dr = clocks.dr();
    clocks.Skew(dr, skew);
    clocks.SetFor(clocks.primary(), "token", 5min);
    clocks.RunFor(10s);
    clocks.Stop(clocks.primary(), /*new_boot=*/true);
    clocks.Stop(dr, /*new_boot=*/true);
    clocks.RunFor(10min);
    dr.BootStopped();
    Operator user(clocks);
    user.Complete("promote", [&] { return user.Promote(dr, /*consistent=*/false); });
    EXPECT_EQ(clocks.FateOf(dr, "token"), kInDoubt);
    EXPECT_TRUE(clocks.SettleOutage(dr).Is(Fault::kRefused));
  }
}

TEST(Gap, IsNotBoundedByADateThatOneOfTwoPeersDenied) {
  for (const char* name : {"dr", "far"}) {
    for (const Duration skew : {-8min, 30min}) {
      Clocks clocks(TwoLogs(Topology::kFanOut));
      Site& denier = clocks.site(name);
      clocks.Skew(denier, skew);
      clocks.SetFor(clocks.primary(), "token", 5min);
      clocks.RunFor(5s);
      // The peer that agrees does not end the denial, whichever was heard last.
      const size_t terms = TermsOf(clocks);
      clocks.RunFor(15s);
      EXPECT_EQ(TermsOf(clocks), terms);
      for (Site& site : clocks.sites()) {
        clocks.Stop(site, /*new_boot=*/true);
      }
      clocks.RunFor(10min);
      denier.BootStopped();
      Operator user(clocks);
      user.Complete("promote", [&] { return user.Promote(denier, /*consistent=*/false); });
      EXPECT_EQ(clocks.FateOf(denier, "token"), kInDoubt);
      EXPECT_TRUE(clocks.SettleOutage(denier).Is(Fault::kRefused));
    }
  }
}

TEST(Gap, ADenialAtTheEdgeOfTheToleranceBeginsOneTermAndEndsWellInsideIt) {
  for (const int sign : {-1, 1}) {
    Clocks clocks;
    const auto terms_after = [&](int64_t beyond_ms) {
      clocks.Skew(clocks.dr(), sign * (kClockToleranceMs + beyond_ms) * 1ms);
      clocks.RunFor(3s);
      return TermsOf(clocks);
    };
    const size_t at_first = terms_after(-200);
    for (const int64_t beyond_ms : {50, 0, -50, 50, -50, 0}) {
      EXPECT_EQ(terms_after(beyond_ms), at_first + 1) << beyond_ms;
    }
    EXPECT_EQ(terms_after(-200), at_first + 2);
  }
}

TEST(Gap, IsNotSettledByADateThatThePeerDeniedToAnEarlierOwner) {
  Clocks clocks;
  Site& site = clocks.primary();
  clocks.Skew(clocks.dr(), 1h);
  clocks.RunFor(10s);
  clocks.world().fabric().Cut("primary", "dr");
  clocks.Restart(site, /*new_boot=*/false);
  clocks.SetFor(site, "lease", 30min);
  clocks.Restart(site, /*new_boot=*/true);
  clocks.SetFor(site, "later", 30min);
  EXPECT_TRUE(clocks.SettleOutage(site).Is(Fault::kRefused));
}

TEST(Gap, IsNotSettledByADateThatASilentPeerHadDeniedThoughAnotherAgrees) {
  for (const bool fails_over : {false, true}) {
    Clocks clocks(TwoLogs(Topology::kFanOut));
    Site& site = clocks.primary();
    const auto is_denied = [&] {
      return StateOf(clocks, site).history.terms.back().gaps.date_is_denied;
    };
    clocks.Skew(clocks.dr(), 1h);
    clocks.RunFor(10s);
    clocks.world().fabric().Cut("primary", "dr");
    if (fails_over) clocks.Restart(site, /*new_boot=*/false);
    clocks.RunFor(20s);
    EXPECT_TRUE(is_denied()) << fails_over;

    clocks.Skew(clocks.dr(), 0s);
    clocks.world().fabric().Heal();
    clocks.Await("the denial's end", [&] { return !is_denied(); });
  }
}

// "far" has denied the date, and is then lost.
class LostDenier : public testing::Test {
 protected:
  LostDenier() {
    Clocks::Skew(clocks.site("far"), 1h);
    clocks.RunFor(10s);
    Clocks::Stop(clocks.site("far"), /*new_boot=*/true);
  }

  bool IsDeniedAt(Site& site) {
    clocks.RunFor(20s);
    return StateOf(clocks, site).history.terms.back().gaps.date_is_denied;
  }

  Clocks clocks{TwoLogs(Topology::kFanOut)};
};

TEST_F(LostDenier, ItsDenialOutlastsABootOfThePrimary) {
  clocks.Restart(clocks.primary(), /*new_boot=*/true);
  EXPECT_TRUE(IsDeniedAt(clocks.primary()));
}

// Promotes "far" after a power cut of the other sites, and tries to settle by the dates.
bool ChainsEndSettles(Clocks& clocks, bool boots_too) {
  Site& far = clocks.site("far");
  clocks.RunFor(20s);
  for (Site& site : clocks.sites()) {
    Clocks::Stop(site, /*new_boot=*/boots_too || &site != &far);
  }
  far.BootStopped();
  Operator user(clocks);
  user.SetFarApart();
  user.Complete("promote", [&] { return user.Promote(far, false); });
  clocks.SetFor(far, "later", 1h);
  return clocks.SettleOutage(far).ok();
}

// The primary, which never hears "far", opens the gap.
bool SettlesAnInheritedGap(bool boots_again) {
  Clocks clocks(TwoLogs(Topology::kChain));
  Clocks::Skew(clocks.site("far"), 10h);
  clocks.Restart(clocks.site("far"), /*new_boot=*/true);
  clocks.RunFor(10s);
  for (Site& site : clocks.sites()) {
    Clocks::Stop(site, /*new_boot=*/true);
  }
  std::ranges::for_each(clocks.sites(), &Site::BootStopped);
  clocks.SetFor(clocks.primary(), "other", 1h);
  return ChainsEndSettles(clocks, boots_again);
}

using OpenBugOfDenials = LostDenier;

TEST_F(OpenBugOfDenials, ASwitchoverEndsOne) {
  Operator user(clocks);
  user.Complete("switchover", [&] { return user.Switchover(clocks.primary(), clocks.dr()); });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(IsDeniedAt(clocks.dr())), "IsDeniedAt");
}

TEST_F(OpenBugOfDenials, ABranchForgetsThatOfASilentPeer) {
  Site& site = clocks.primary();
  Console console(site);
  const LogId branch =
      clocks.Attempt(clocks.drills().Create(site, console, "drill"))->LogFor(Clocks::kLog);
  ASSERT_TRUE(IsDeniedAt(site));
  const Gaps gaps = StateOf(clocks, site, branch).history.terms.back().gaps;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(gaps.date_is_denied), "date_is_denied");
}

TEST(Gap, IsNotSettledByDatesIfALaterOpenOneWasDenied) {
  EXPECT_FALSE(SettlesAnInheritedGap(/*boots_again=*/true));
}

TEST(OpenBugOfDenialsInAChain, ItsEndSettlesAnInheritedGapAfterARestart) {
  const bool settles = SettlesAnInheritedGap(/*boots_again=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(settles), "settles");
}

TEST(OpenBugOfDenialsInAChain, ItsEndForgetsThatItsClocksWereCorrected) {
  Clocks clocks(TwoLogs(Topology::kChain));
  Clocks::Skew(clocks.site("far"), 10h);
  clocks.RunFor(20s);
  const bool settles = ChainsEndSettles(clocks, /*boots_too=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(settles), "settles");
}

TEST(Gap, IsSettledByDatesAtTheEndOfAChainOnlyIfItsClocksHadAgreed) {
  for (const Duration skew : {Duration(0s), Duration(10h)}) {
    Clocks clocks(TwoLogs(Topology::kChain));
    Site& far = clocks.site("far");
    Clocks::Skew(far, skew);
    clocks.Restart(far, /*new_boot=*/true);
    clocks.SetFor(clocks.primary(), "lease", 1h);
    clocks.RunFor(20s);
    for (Site& site : clocks.sites()) {
      Clocks::Stop(site, /*new_boot=*/true);
    }
    far.BootStopped();
    Operator user(clocks);
    user.SetFarApart();
    user.Complete("promote", [&] { return user.Promote(far, false); });
    clocks.SetFor(far, "later", 1h);
    EXPECT_EQ(clocks.SettleOutage(far).ok(), skew == 0s);
    clocks.SetFor(far, "later", 1h);
    EXPECT_TRUE(clocks.Keeps(far, "lease"));
  }
}

TEST(Gap, IsNotBoundedByADateThatTheMachinesDeniedBeforeIt) {
  Clocks clocks(TwoLogs(Topology::kAlone));
  Site& site = clocks.primary();
  clocks.Skew(site, 4min);
  clocks.RunFor(40s);
  clocks.Skew(site, 0s);
  clocks.RunFor(5s);
  clocks.SetFor(site, "token", 3min);
  clocks.Stop(site, /*new_boot=*/true);
  clocks.RunFor(5min);
  site.BootStopped();
  EXPECT_EQ(clocks.FateOf(site, "token"), kInDoubt);
}

TEST(Gap, DoesNotOpenAtAnyOfManySwitchovers) {
  Clocks clocks;
  Operator user(clocks);
  std::array sites{&clocks.primary(), &clocks.dr()};
  bool has_gap = false;
  for (int turn = 0; turn < 100 && !has_gap; ++turn) {
    user.Complete("switchover", [&] { return user.Switchover(*sites[0], *sites[1]); });
    std::swap(sites[0], sites[1]);
    clocks.RunFor(3s);
    has_gap = clocks.Status(*sites[0]).open_gaps.has_value();
  }
  EXPECT_FALSE(has_gap);
  clocks.Do(*sites[0], true, [](Transaction& data) { EXPECT_EQ(data.time().gaps.count(), 0); });
}

TEST(Gap, ThatIsForgottenStillCountsForAKeyThatOutlivedIt) {
  Clocks clocks;
  Site& site = clocks.primary();
  clocks.SetFor(site, "lease", 15min);
  const Instant ends = Now() + 15min;
  for (size_t outage = 0; outage < Gaps::kMostRemembered + 2; ++outage) {
    Clocks::Stop(site, /*new_boot=*/true);
    clocks.RunFor(10s);
    site.BootStopped();
    clocks.RunFor(10s);
  }
  clocks.RunFor(ends - 100ms - Now());
  EXPECT_EQ(clocks.FateOf(site, "lease"), kLive);
  clocks.RunFor(ends + 5s - Now());
  EXPECT_EQ(clocks.FateOf(site, "lease"), kExpired);
}

TEST(Gap, DoesNotOpenAtThePromotionOfAStandbyThatStayedUp) {
  PowerCut cut(Topology::kPair);
  cut.Skew(cut.dr(), 2h);
  cut.RunFor(40s);
  ASSERT_TRUE(cut.Attempt(Operator(cut).Promote(cut.dr(), false)).ok());
  cut.Do(cut.dr(), true, [](Transaction& data) { EXPECT_EQ(data.time().gaps.count(), 0); });
  cut.ExpectExactExpiry(cut.dr());
}

TEST(Gap, IsSettledByTheOperatorByTheDatesAndThatLasts) {
  PowerCut cut(Topology::kAlone);
  cut.BootPrimary(0s);
  EXPECT_EQ(cut.FateOf(cut.primary(), "token"), kInDoubt);
  EXPECT_NEAR(cut.Status(cut.primary()).open_gaps.value().by_date_ms, 600'000, 3000);
  ASSERT_TRUE(cut.SettleOutage(cut.primary()).ok());
  cut.Restart(cut.primary(), /*new_boot=*/false);
  cut.ExpectExactExpiry(cut.primary());
}

TEST(Gap, ThatTheDatesDenyIsSettledOnlyByALength) {
  PowerCut cut(Topology::kAlone);
  Site& site = cut.primary();
  cut.BootPrimary(-2h);
  EXPECT_TRUE(cut.SettleOutage(site).Is(Fault::kRefused));
  EXPECT_EQ(cut.FateOf(site, "lease"), kInDoubt);
  ASSERT_TRUE(cut.SettleOutage(site, 10min / 1ms).ok());
  EXPECT_EQ(cut.FateOf(site, "token"), kExpired);
  EXPECT_EQ(cut.FateOf(site, "lease"), kLive);
}

TEST(Gap, IsNotSettledByADateThatTheMachinesDeny) {
  PowerCut cut(Topology::kAlone);
  Site& site = cut.primary();
  cut.BootPrimary(2h);
  cut.Skew(site, 0s);
  for (const Duration wait : {0s, 8s}) {
    cut.RunFor(wait);
    EXPECT_TRUE(cut.SettleOutage(site).Is(Fault::kRefused));
    EXPECT_TRUE(cut.Keeps(site, "lease"));
  }
  cut.RunFor(40s);
  ASSERT_TRUE(cut.SettleOutage(site).ok());
  cut.ExpectExactExpiry(site);
}

TEST(Gap, IsNotSettledByADateThatTheMachinesDeniedBeforeIt) {
  Clocks clocks(TwoLogs(Topology::kAlone));
  Site& site = clocks.primary();
  clocks.Skew(site, -2h);
  clocks.RunFor(40s);
  clocks.Skew(site, 0s);
  clocks.RunFor(10s);
  clocks.SetFor(site, "lease", 1h);
  clocks.Restart(site, /*new_boot=*/true);
  clocks.RunFor(3s);
  EXPECT_TRUE(clocks.SettleOutage(site).Is(Fault::kRefused));
  EXPECT_TRUE(clocks.Keeps(site, "lease"));
  ASSERT_TRUE(clocks.SettleOutage(site, 0).ok());
  EXPECT_EQ(clocks.FateOf(site, "lease"), kLive);
}

TEST(Gap, CountsTheWaitForAPromotionOnce) {
  PowerCut cut(Topology::kPair);
  cut.Restart(cut.dr(), /*new_boot=*/true);
  cut.RunFor(6min);
  ASSERT_TRUE(cut.Attempt(Operator(cut).Promote(cut.dr(), false)).ok());
  ASSERT_TRUE(cut.SettleOutage(cut.dr(), 16min / 1ms).ok());
  cut.RunFor(3min);
  EXPECT_EQ(cut.FateOf(cut.dr(), "lease"), kLive);
  cut.RunFor(1min);
  EXPECT_EQ(cut.FateOf(cut.dr(), "lease"), kExpired);
}

TEST(Gap, TwoInARowAreMeasuredTogetherByAPeerThatHeardNeither) {
  PowerCut cut(Topology::kPair);
  cut.world().fabric().Cut("primary", "dr");
  cut.BootPrimary(2h);
  cut.SetFor(cut.primary(), "between", 1min);
  cut.Stop(cut.primary(), /*new_boot=*/true);
  cut.RunFor(2min);
  cut.BootPrimary(3h);
  cut.world().fabric().Heal();
  cut.RunFor(10s);
  EXPECT_FALSE(cut.Serves(cut.primary(), "between"));
  cut.ExpectExactExpiry(cut.primary());
}

TEST(Gap, IsShownAndSettledBeforeTheFirstEntryAfterAPromotion) {
  PowerCut cut(Topology::kPair);
  cut.Restart(cut.dr(), /*new_boot=*/true);
  ASSERT_TRUE(cut.Attempt(Operator(cut).Promote(cut.dr(), false)).ok());
  ASSERT_TRUE(cut.Status(cut.dr()).open_gaps);
  ASSERT_TRUE(cut.SettleOutage(cut.dr()).ok());
  EXPECT_EQ(cut.FateOf(cut.dr(), "token"), kExpired);
  EXPECT_EQ(cut.FateOf(cut.dr(), "lease"), kLive);
}

TEST(Gap, ThatNobodyMeasuresExpiresNothingEarlyAndEverythingInTheEnd) {
  PowerCut cut(Topology::kAlone);
  cut.BootPrimary(2h);
  cut.RunFor(19min);
  EXPECT_EQ(cut.FateOf(cut.primary(), "token"), kExpired);
  EXPECT_EQ(cut.FateOf(cut.primary(), "lease"), kInDoubt);
  cut.RunFor(1min);
  EXPECT_EQ(cut.FateOf(cut.primary(), "lease"), kExpired);
}

// Each change of steady clock would leave a gap.
TEST(SteadyClock, IsBegunOnceByNodesThatBootTogether) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    Plan plan = TwoLogs(Topology::kAlone);
    plan.sites[0].nodes = 40;
    Clocks clocks(plan, seed);
    for (uint32_t boots = 0; boots <= 1; ++boots) {
      clocks.Do(clocks.primary(), true,
                [&](Transaction& data) { EXPECT_EQ(data.time().gaps.count(), boots); });
      clocks.Restart(clocks.primary(), /*new_boot=*/true);
      clocks.RunFor(5s);
    }
  }
}

// A call that is slow one way only puts its caller's time off by half of that, and nothing shows in
// which direction.
TEST(SteadyClock, OrdersDependentWritesAcrossNodesWhoseTimesAreApart) {
  for (const bool is_ahead : {true, false}) {
    Clocks clocks(TwoLogs(Topology::kAlone));
    Site& site = clocks.primary();
    const std::array owners{site.Owner(LogId{0}), site.Owner(LogId{1})};
    const auto steady = [](Node* node) {
      const auto entered = node->machine.Enter();
      return node->core->cluster().clock().FineSteady();
    };
    const auto id = [](Node* node) { return node->core->cluster().self(); };
    Node* follower = std::ranges::max(owners, {}, id);
    clocks.intercept = [&](const Scenario::Message& message) {
      const bool is_reply = message.reply != nullptr;
      const bool is_slow = message.method == "node.clock" && is_reply != is_ahead &&
                           (is_reply ? message.to : message.from).name == follower->machine.name();
      return Scenario::Fate{.delay = is_slow ? 40ms : 0ms};
    };
    clocks.RunFor(5min);
    ASSERT_GT(std::chrono::abs(steady(owners[0]) - steady(owners[1])), 15ms);

    WallMs last_ms = 0;
    for (uint32_t write = 0; write < 20; ++write) {
      const LogId log{write % 2};
      Node& owner = *site.Owner(log);
      WallMs time_ms = 0;
      const auto job = std::make_shared<FunctionJob>([&](Transaction& data) {
        time_ms = data.time().now_ms;
        data.SetString("key", "", 0);
      });
      const Position position = *clocks.Attempt(owner.machine.Call(Perform(owner, job, true, log)));
      time_ms -= clocks.monitor().LeadAt(site, log, position);
      EXPECT_GE(time_ms, last_ms) << write;
      last_ms = time_ms;
    }
    clocks.intercept = nullptr;
  }
}

// The peer's answer may come while the term that records the gap is being committed.
TEST(Gap, HoldsUpNoWriteIfClientsReadWhileItIsMeasured) {
  for (const Duration sync_time : {30ms, 70ms, 150ms}) {
    Clocks clocks;
    Site& site = clocks.primary();
    clocks.SetFor(site, "lock", 30s);
    const Duration due = clocks.world().elapsed() + 30s;
    Clocks::Stop(site, /*new_boot=*/true);
    clocks.RunFor(20s);
    for (Node& node : site.nodes()) {
      node.machine.drive().sync_time = sync_time;
    }
    site.BootStopped();
    clocks.AwaitOpeningAsPrimary(site);
    const Future<Position> write =
        clocks.Begin(site, *site.Owner(Scenario::kLog), Clients::Request::kBlindWrite);
    for (int reads = 0; reads < 100; ++reads) {
      std::ignore = clocks.Begin(site, *site.Owner(Scenario::kLog), Clients::Request::kReadAll);
      clocks.RunFor(5ms);
    }
    clocks.RunFor(3s);
    ASSERT_TRUE(write.ready()) << sync_time / 1ms;
    clocks.RunFor(due - 500ms - clocks.world().elapsed());
    EXPECT_TRUE(clocks.Has(site, "lock"));
    clocks.RunFor(1s);
    EXPECT_FALSE(clocks.Has(site, "lock"));
  }
}

}  // namespace
}  // namespace harbor::simulate
