// Outages that no clock of the site watched, and who measures them.

#include <gtest/gtest.h>

#include "testkit/simulator/clocks_fixture.h"
#include "testkit/simulator/console.h"
#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/upgrades.h"

namespace harbor::simulate {
namespace {

using enum LogTime::Fate;

size_t TermsOf(Clocks& clocks) { return StateOf(clocks, clocks.primary()).history.terms.size(); }

// The primary has two keys, and is then off for ten minutes, which only the lease outlives.
class PowerCut : public Clocks {
 public:
  explicit PowerCut(Topology topology, bool has_ntp = false) : Clocks(TwoLogs(topology)) {
    SetSynchronized(primary(), has_ntp);
    if (has_ntp) RunFor(3s);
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

  // The lease is served until its deadline, and not after it. It expires ten minutes later.
  void ExpectErrorsFromTheDeadlineOn(Site& site) {
    EXPECT_FALSE(Serves(site, "token"));
    RunFor(lease_ends_ - 300ms - Now());
    EXPECT_EQ(FateOf(site, "lease"), kLive);
    RunFor(300ms);
    EXPECT_EQ(FateOf(site, "lease"), kInDoubt);
    RunFor(10min + 10s);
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

// They go on from the last date that they saved, and the owner's process restarts meanwhile.
TEST(Gap, HasNoBoundUntilNtpHasSetTheMachinesThatItHadSetBefore) {
  PowerCut cut(Topology::kAlone, /*has_ntp=*/true);
  Site& site = cut.primary();
  cut.SetSynchronized(site, false);
  cut.BootPrimary(-10min);
  EXPECT_EQ(cut.FateOf(site, "token"), kInDoubt);
  cut.Restart(site, /*new_boot=*/false);
  EXPECT_EQ(cut.FateOf(site, "token"), kInDoubt);
  EXPECT_TRUE(cut.Status(site).open_gaps.value().unbounded);

  cut.Skew(site, 0s);
  cut.SetSynchronized(site, true);
  cut.RunFor(2s);
  // The server is lost again, which leaves the clocks right.
  cut.SetSynchronized(site, false);
  cut.Restart(site, /*new_boot=*/false);
  cut.ExpectErrorsFromTheDeadlineOn(site);
}

TEST(Gap, IsBoundedThoughOneMachineAwaitsNtp) {
  PowerCut cut(Topology::kAlone, /*has_ntp=*/true);
  cut.primary().nodes().front().is_synchronized = false;
  cut.BootPrimary(0s);
  cut.ExpectErrorsFromTheDeadlineOn(cut.primary());
}

// A site that was off for two minutes, under right clocks, has the same bytes, and must serve it.
TEST(Gap, SeemsShorterIfAllClocksFellBehindAndClaimToBeRightUntilAnOperatorKnowsBetter) {
  PowerCut cut(Topology::kAlone, /*has_ntp=*/true);
  cut.BootPrimary(-8min);
  EXPECT_EQ(cut.FateOf(cut.primary(), "token"), kLive);
  ASSERT_TRUE(cut.BoundOutage(cut.primary(), 11min).ok());
  EXPECT_EQ(cut.FateOf(cut.primary(), "token"), kInDoubt);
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

TEST(Gap, MayBeAsLongAsThePeersClocksSay) {
  for (const Duration skew : {-8min, 8min}) {
    PowerCut cut(Topology::kPair);
    cut.Restart(cut.dr(), /*new_boot=*/true);
    cut.BootPrimary(skew);
    EXPECT_EQ(cut.FateOf(cut.primary(), "token"), kInDoubt);
    EXPECT_EQ(cut.FateOf(cut.primary(), "lease"), kLive);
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
}

void StopAll(Clocks& clocks) {
  for (Site& site : clocks.sites()) {
    Clocks::Stop(site, /*new_boot=*/true);
  }
}

void Promote(Clocks& clocks, Site& site) {
  Operator user(clocks);
  user.SetFarApart();
  user.Complete("promote", [&] { return user.Promote(site, /*consistent=*/false); });
}

// In a chain, the primary never hears "far".
TEST(Gap, IsNotShortenedByTheSkewOfThePromotedSite) {
  const std::pair<Topology, const char*> heirs[] = {{Topology::kPair, "dr"},
                                                    {Topology::kFanOut, "dr"},
                                                    {Topology::kFanOut, "far"},
                                                    {Topology::kChain, "far"}};
  for (const auto& [topology, name] : heirs) {
    for (const Duration skew : {-8min, 30min}) {
      SCOPED_TRACE(fmt::format("{} {} {}", Raw(topology), name, skew / 1min));
      Clocks clocks(TwoLogs(topology));
      Site& heir = clocks.site(name);
      clocks.Skew(heir, skew);
      clocks.Restart(heir, /*new_boot=*/true);
      clocks.SetFor(clocks.primary(), "token", 5min);
      clocks.SetFor(clocks.primary(), "lease", 1h);
      clocks.RunFor(5s);
      // A peer that agrees changes nothing, whichever was heard last.
      const size_t terms = TermsOf(clocks);
      clocks.RunFor(15s);
      EXPECT_EQ(TermsOf(clocks), terms);
      StopAll(clocks);
      clocks.RunFor(10min);
      heir.BootStopped();
      Promote(clocks, heir);
      EXPECT_EQ(clocks.FateOf(heir, "token"), kInDoubt);
      EXPECT_EQ(clocks.FateOf(heir, "lease"), kLive);
    }
  }
}

TEST(Gap, IsNotShortenedByTheSkewOfASiteThatInheritsIt) {
  Clocks clocks;
  Site& dr = clocks.dr();
  clocks.Skew(dr, -8min);
  clocks.Restart(dr, /*new_boot=*/true);
  clocks.SetFor(clocks.primary(), "token", 5min);
  clocks.RunFor(5s);
  StopAll(clocks);
  clocks.RunFor(10min);
  std::ranges::for_each(clocks.sites(), &Site::BootStopped);
  clocks.SetFor(clocks.primary(), "later", 1h);
  clocks.RunFor(5s);
  clocks.Stop(clocks.primary(), /*new_boot=*/false);
  clocks.Restart(dr, /*new_boot=*/false);
  Promote(clocks, dr);
  clocks.Do(dr, true, [](Transaction& data) { EXPECT_EQ(data.time().gaps.count(), 1); });
  EXPECT_EQ(clocks.FateOf(dr, "token"), kInDoubt);
}

TEST(Gap, APeersClocksAtTheEdgeOfTheToleranceBeginOneTerm) {
  for (const FormatLevel level : {FormatLevel::kSafeguards, FormatLevel::kNewest}) {
    Plan plan = TwoLogs();
    plan.ceiling = level;
    Clocks clocks(plan);
    const auto terms_after = [&](int64_t behind_ms) {
      clocks.Skew(clocks.dr(), -behind_ms * 1ms);
      clocks.RunFor(3s);
      return TermsOf(clocks);
    };
    const size_t at_first = terms_after(kClockToleranceMs - 200);
    for (const int64_t beyond_ms : {50, 0, -50, 50, -50, 0}) {
      EXPECT_EQ(terms_after(kClockToleranceMs + beyond_ms), at_first + 1) << beyond_ms;
    }
    EXPECT_EQ(terms_after(-50), at_first + 2);
  }
}

TEST(Gap, IsNotShortenedByADateThatTheMachinesHadLeftBeforeIt) {
  Clocks clocks(TwoLogs(Topology::kAlone));
  Site& site = clocks.primary();
  clocks.Skew(site, 4min);
  clocks.RunFor(40s);
  clocks.Skew(site, 0s);
  clocks.RunFor(5s);
  clocks.SetFor(site, "token", 3min);
  clocks.SetFor(site, "lease", 6min);
  clocks.Stop(site, /*new_boot=*/true);
  clocks.RunFor(5min);
  site.BootStopped();
  EXPECT_EQ(clocks.FateOf(site, "token"), kInDoubt);
  EXPECT_EQ(clocks.FateOf(site, "lease"), kLive);
}

// Its term can say only that some clocks differ.
TEST(Gap, FromBeforeFinalizingHasNoBoundIfClocksDifferedUntilAnOperatorGivesOneAfterIt) {
  Plan plan = TwoLogs();
  plan.ceiling = FormatLevel::kSafeguards;
  Clocks clocks(plan);
  Site& dr = clocks.dr();
  clocks.Skew(dr, -8min);
  clocks.SetFor(clocks.primary(), "token", 5min);
  clocks.SetFor(clocks.primary(), "lease", 1h);
  clocks.RunFor(10s);
  StopAll(clocks);
  clocks.RunFor(10min);
  dr.BootStopped();
  Promote(clocks, dr);
  EXPECT_TRUE(clocks.BoundOutage(dr, 11min).Is(Fault::kRefused));
  EXPECT_EQ(clocks.FateOf(dr, "lease"), kInDoubt);

  Install(dr, FormatLevel::kNewest);
  clocks.Restart(dr, /*new_boot=*/false);
  Operator(clocks).Complete("finalize", [&] { return Finalize(dr, /*force=*/true); });
  clocks.RunFor(5s);
  EXPECT_EQ(clocks.FateOf(dr, "lease"), kInDoubt);
  ASSERT_TRUE(clocks.BoundOutage(dr, 11min).ok());
  EXPECT_EQ(clocks.FateOf(dr, "token"), kInDoubt);
  EXPECT_EQ(clocks.FateOf(dr, "lease"), kLive);
}

// As 0.4.1's `settle-outage` sends it.
struct SettleGaps {
  static constexpr std::string_view kMethod = "log.settle_gaps";
  using Reply = Empty;

  LogId log{};
  SpellId spell{};
  HARBOR_FIELDS(log, spell);
};

TEST(Gap, IsNotSettledForAnEarlierReleasesVerb) {
  PowerCut cut(Topology::kAlone);
  cut.BootPrimary(2h);
  Console console(cut.primary());
  const SpellId spell = cut.Status(cut.primary()).open_gaps.value().spell;
  EXPECT_TRUE(cut.Attempt(console.CallOwner(SettleGaps{Clocks::kLog, spell})).Is(Fault::kRefused));
  EXPECT_TRUE(cut.Keeps(cut.primary(), "lease"));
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

TEST(Gap, UnderRightClocksNeedsNobody) {
  PowerCut cut(Topology::kAlone);
  cut.BootPrimary(0s);
  EXPECT_NEAR(cut.Status(cut.primary()).open_gaps.value().by_date_ms, 600'000, 3000);
  cut.Restart(cut.primary(), /*new_boot=*/false);
  cut.ExpectErrorsFromTheDeadlineOn(cut.primary());
}

TEST(Gap, IsBoundedRightlyOnceWrongClocksAreCorrected) {
  for (const Duration skew : {-2h, 2h}) {
    PowerCut cut(Topology::kAlone);
    Site& site = cut.primary();
    cut.BootPrimary(skew);
    EXPECT_EQ(cut.FateOf(site, "lease"), kInDoubt);
    cut.Skew(site, 0s);
    cut.RunFor(40s);
    cut.ExpectErrorsFromTheDeadlineOn(site);
  }
}

TEST(Bound, ChoosesBetweenTheValueAndAnErrorAndMayBeGivenAgain) {
  PowerCut cut(Topology::kAlone);
  Site& site = cut.primary();
  cut.BootPrimary(-2h);
  const std::tuple<Duration, LogTime::Fate, LogTime::Fate> cases[] = {
      {11min, kInDoubt, kLive}, {24h, kInDoubt, kInDoubt}, {0s, kLive, kLive}};
  for (const auto& [at_most, token, lease] : cases) {
    EXPECT_EQ(*cut.BoundOutage(site, at_most), 1);
    for (int restarts = 0; restarts < 2; ++restarts) {
      EXPECT_EQ(cut.FateOf(site, "token"), token);
      EXPECT_EQ(cut.FateOf(site, "lease"), lease);
      cut.Restart(site, /*new_boot=*/false);
    }
  }
}

TEST(Bound, SaysNothingOfTheNextOutage) {
  PowerCut cut(Topology::kAlone);
  Site& site = cut.primary();
  cut.BootPrimary(0s);
  ASSERT_TRUE(cut.BoundOutage(site, 0s).ok());
  cut.Stop(site, /*new_boot=*/true);
  cut.RunFor(6min);
  cut.BootPrimary(0s);
  EXPECT_EQ(cut.FateOf(site, "token"), kInDoubt);
  EXPECT_EQ(cut.FateOf(site, "lease"), kLive);
}

TEST(Bound, GivesWayToAPeerThatStayedUp) {
  PowerCut cut(Topology::kPair);
  cut.world().fabric().Cut("primary", "dr");
  cut.BootPrimary(2h);
  ASSERT_TRUE(cut.BoundOutage(cut.primary(), 0s).ok());
  cut.world().fabric().Heal();
  cut.RunFor(10s);
  EXPECT_EQ(*cut.BoundOutage(cut.primary(), 0s), 0);
  cut.ExpectExactExpiry(cut.primary());
}

TEST(Bound, IsGivenBeforeTheFirstEntryAfterAPromotionAndOutlastsARejoinAndASwitchover) {
  PowerCut cut(Topology::kPair);
  Site& old = cut.primary();
  cut.Skew(cut.dr(), 2h);
  cut.Restart(cut.dr(), /*new_boot=*/true);
  EXPECT_TRUE(cut.BoundOutage(cut.dr(), 11min).Is(Fault::kRefused));
  Operator user(cut);
  ASSERT_TRUE(cut.Attempt(user.Promote(cut.dr(), false)).ok());
  ASSERT_TRUE(cut.Status(cut.dr()).open_gaps);
  ASSERT_TRUE(cut.BoundOutage(cut.dr(), 11min).ok());
  EXPECT_EQ(cut.FateOf(cut.dr(), "token"), kInDoubt);
  EXPECT_EQ(cut.FateOf(cut.dr(), "lease"), kLive);

  cut.BootPrimary(3h);
  user.Complete("rejoin", [&] { return user.Rejoin(old, cut.dr(), /*reseed=*/false); });
  user.Complete("switchover", [&] { return user.Switchover(cut.dr(), old); });
  EXPECT_EQ(cut.FateOf(old, "token"), kInDoubt);
  EXPECT_EQ(cut.FateOf(old, "lease"), kLive);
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
    // The ruler follows nobody, and any other node may follow one with a lower id.
    const auto rank = [](Node* node) {
      Cluster& cluster = node->core->cluster();
      return std::pair(cluster.clock().fix().ruler != RulerId{}, cluster.self());
    };
    Node* follower = std::ranges::max(owners, {}, rank);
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
