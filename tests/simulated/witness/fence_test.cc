// Promotions under a witness. Witnessed checks the fence itself, in every test.

#include "cli/operate/recover.h"
#include "core/runtime/racers.h"
#include "node/fencing/messages.h"
#include "testkit/simulator/console.h"
#include "testkit/simulator/lost_etcd_fixture.h"
#include "testkit/simulator/lost_extents.h"
#include "tests/simulated/witness/three_sites.h"

namespace harbor::simulate {
namespace {

constexpr const char* kWitness = Witnessed::kName;
constexpr bool kForce = true;

bool Leads(Site& site) { return site.view().settings.TakesWrites(); }

Result<Promotion> DryRun(ThreeSites& at) {
  Console console(at.dr);
  return at.scenario.Attempt(Promote(console, {.dry_run = true}));
}

TEST(Fence, AnOldPrimaryThatIsCutOffTakesNoWrites) {
  ThreeSites at;
  at.Isolate("primary");
  const Instant cut_at = Now();
  at.Must(at.Promote(at.dr));
  EXPECT_LT(Now() - cut_at, 10s);
  EXPECT_EQ(at.witness.fenced_promotions(), 1);
  at.ExpectServes(at.primary, false);
  at.ExpectServes(at.dr);
  at.RunFor(60s);

  // The old primary becomes the heir.
  at.fabric().Heal();
  at.Must(at.crowd.Rejoin(at.primary, at.dr, false));
  at.witness.AwaitFence(at.dr);
  at.Isolate("dr");
  at.Must(at.Promote(at.primary));
  EXPECT_EQ(at.witness.fenced_promotions(), 2);
  at.ExpectServes(at.dr, false);
  at.crowd.Finish();
}

TEST(Fence, HoldsForAConsistentPromotion) {
  ThreeSites at;
  at.Isolate("primary");
  at.Must(at.crowd.Promote(at.dr, false, /*consistent=*/true));
  at.ExpectServes(at.primary, false);
  at.crowd.Finish();
}

TEST(Fence, ADryRunTakesNoGrant) {
  ThreeSites at;
  at.Isolate("primary");
  EXPECT_TRUE(DryRun(at)->fence.is_fenced());
  at.fabric().Heal();
  at.fabric().Cut("primary", "dr");
  at.RunFor(2s);
  at.ExpectServes(at.primary);
  EXPECT_TRUE(DryRun(at)->fence.hears_primary);
}

TEST(Fence, APrimaryThatTheWitnessHearsIsDeposedOnlyByForce) {
  ThreeSites at;
  at.fabric().Cut("primary", "dr");
  at.MustFail(at.Promote(at.dr), "add --force");
  at.ExpectNoneRefused(at.primary);
  at.Must(at.Promote(at.dr, kForce));
  EXPECT_EQ(at.witness.fenced_promotions(), 1);
  at.scenario.Await("news by way of the witness", [&] { return !Leads(at.primary); }, 5s);
  at.crowd.Finish();
}

TEST(Fence, WithoutAGrantOnlyAnUnfencedPromotionGoesOn) {
  const std::vector<std::pair<const char*, std::function<void(ThreeSites&)>>> cases{
      {"does not answer", [](ThreeSites& at) { at.witness.machine().LosePower(); }},
      {"has made no pact", [](ThreeSites& at) { at.witness.Restart(); }},
      {"has ended its pact", [](ThreeSites& at) {
         at.fabric().Cut("primary", "dr");
         at.RunFor(15s);
       }}};
  for (const auto& [words, before_disaster] : cases) {
    SCOPED_TRACE(words);
    ThreeSites at;
    before_disaster(at);
    at.Isolate("primary");
    at.MustFail(at.Promote(at.dr), words);
    at.MustFail(at.Promote(at.dr, kForce), "--unfenced");
    EXPECT_TRUE(at.dr.view().settings.TakesEntries());
    at.Must(at.PromoteUnfenced(at.dr));
    at.witness.Restart();
    at.crowd.Finish();
  }
}

TEST(Fence, AWitnessThatIsSlowToStoreItsGrantIsAskedAgain) {
  ThreeSites at;
  at.Isolate("primary");
  std::optional<Instant> stall_ends;
  at.scenario.intercept = [&](const Scenario::Message& message) {
    if (message.method != AskWitness::kMethod || message.reply == nullptr) return Scenario::Fate{};
    const Instant now = at.scenario.world().scheduler().now();
    if (!stall_ends && Unpack<AskWitness>(message.request).claim) stall_ends = now + 7s;
    return Scenario::Fate{.delay = stall_ends && now < *stall_ends ? *stall_ends - now : 0s};
  };
  at.Must(at.Promote(at.dr));
  at.scenario.intercept = nullptr;
  EXPECT_TRUE(stall_ends.has_value());
  EXPECT_EQ(at.witness.fenced_promotions(), 1);
  at.ExpectServes(at.primary, false);
  at.crowd.Finish();
}

TEST(Fence, AnHeirThatNeverHeardOfItsPauseOrRemovalIsNotPromoted) {
  for (const bool removes : {false, true}) {
    ThreeSites at;
    at.fabric().Cut("primary", "dr");
    const Crowd::Verb remove = [&](Command& command) {
      return RemovePeer(command.Open(at.primary), "dr");
    };
    at.Must(removes ? remove : at.SetPaused("dr", true));
    at.Isolate("primary");
    at.MustFail(at.Promote(at.dr), "confirmed writes are lost too");
  }
}

TEST(Fence, NoPactIsMadeWithAnHeirThatMissedAPause) {
  ThreeSites at;
  at.scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = CrossesLink(message) && message.to.site != kWitness &&
                                  message.method != RenewLease::kMethod};
  };
  at.Must(at.SetPaused("dr", true));
  at.RunFor(2s);
  at.Must(at.SetPaused("dr", false));
  at.RunFor(90s);
  EXPECT_FALSE(at.HasPact());
  at.scenario.intercept = nullptr;
  at.witness.AwaitFence(at.primary);
}

TEST(Fence, ASwitchoverHandsThePactOver) {
  ThreeSites at;
  at.Must(at.crowd.Switchover(at.primary, at.dr));
  at.witness.AwaitFence(at.dr);
  at.witness.machine().LosePower();
  at.Must(at.crowd.Switchover(at.dr, at.primary));
  at.witness.Restart();
  at.witness.AwaitFence(at.primary);
  at.Isolate("primary");
  at.Must(at.Promote(at.dr));
  at.crowd.Finish();
}

TEST(Fence, AThirdSiteKnowsOfTheWitnessAndFencesNothing) {
  ThreeSites at(Topology::kFanOut);
  Site& far = at.scenario.site("far");
  at.Must(at.SetPaused("far", true));
  at.Must(at.SetPaused("far", false));
  EXPECT_TRUE(at.HasPact());
  at.MustFail(at.Promote(far, kForce), "far is not the primary's heir");
  at.Must(at.witness.Set(at.primary, "far"));
  at.witness.AwaitFence(at.primary);
  at.Isolate("primary");
  at.MustFail(at.Promote(at.dr), "dr is not the primary's heir");
  at.Must(at.Promote(far));
  at.ExpectServes(at.primary, false);
  at.crowd.Finish();
}

TEST(Fence, AnHeirThatMissedASwitchoverToAThirdSiteGetsNoGrant) {
  ThreeSites at(Topology::kFanOut);
  at.Isolate("dr");
  at.Must(at.crowd.Switchover(at.primary, at.scenario.site("far")));
  at.fabric().Heal();
  at.Isolate("primary");
  at.Isolate("far");
  at.MustFail(at.Promote(at.dr, kForce), "--unfenced");
}

// Nobody has ended the first primary's pact, and the third site has long been silent.
TEST(Fence, AnHeirThatMissedThePromotionOfAThirdSiteGetsNoGrant) {
  ThreeSites at(Topology::kFanOut);
  at.Isolate("primary");
  at.Isolate("dr");
  at.Must(at.PromoteUnfenced(at.scenario.site("far")));
  at.RunFor(5s);
  at.Isolate("far");
  at.RunFor(30s);
  at.fabric().Heal();
  at.Isolate("primary");
  at.Isolate("far");
  at.MustFail(at.Promote(at.dr, kForce), "--unfenced");
}

TEST(Fence, TheDrillOfAnHeirThatOnlyReceivesNeverStopsThePrimary) {
  ThreeSites at;
  at.fabric().receivers.emplace("primary", "dr");
  at.RunFor(3s);
  at.Must(at.PromoteUnfenced(at.dr, kForce));
  at.RunFor(15s);
  at.Must(at.crowd.Rejoin(at.dr, at.primary, false));
  at.RunFor(3s);
  at.fabric().receivers.clear();
  at.witness.AwaitFence(at.primary);
  at.ExpectNoneRefused(at.primary);
}

// Each bit cuts one direction of one link.
TEST(Fence, HoldsForEverySubsetOfCuts) {
  constexpr std::array kSites{"primary", "dr", kWitness};
  constexpr std::array<Duration, 5> kLengths{1s, 4s, 9s, 12s, 60s};
  size_t fenced = 0;
  for (size_t cuts = 0; cuts < 64 && !HasFailure(); ++cuts) {
    SCOPED_TRACE(fmt::format("cuts {:06b}", cuts));
    ThreeSites at(Topology::kPair, cuts + 1);
    for (size_t bit = 0; bit < 6; ++bit) {
      const char* one = kSites[bit / 2];
      const char* other = kSites[(bit / 2 + 1) % 3];
      if ((cuts >> bit & 1) == 0) continue;
      bit % 2 == 0 ? at.fabric().CutOneWay(one, other) : at.fabric().CutOneWay(other, one);
    }
    at.RunFor(kLengths[cuts % kLengths.size()]);
    const bool reaches_either = (cuts & 0b000011) == 0 || (cuts & 0b110000) == 0;
    if (reaches_either) at.ExpectNoneRefused(at.primary);
    std::ignore = at.crowd.Run(at.Promote(at.dr, kForce));
    at.RunFor(6s);
    fenced += at.witness.fenced_promotions();
    at.crowd.Finish();
  }
  EXPECT_GE(fenced, 8);
}

// Suspends a forced promotion beside a healthy primary after each number of steps in turn.
void AtEachStep(const std::function<void(ThreeSites&, Command&)>& meanwhile,
                Topology topology = Topology::kPair) {
  size_t steps = 1;
  for (; !testing::Test::HasFailure(); ++steps) {
    SCOPED_TRACE(fmt::format("suspended after {} steps", steps));
    ThreeSites at(topology);
    Command& promote = at.crowd.Begin(at.Promote(at.dr, kForce), steps);
    at.RunFor(100ms);
    if (promote.ended()) break;
    meanwhile(at, promote);
    at.RunFor(5s);
    at.crowd.Finish();
  }
  EXPECT_GT(steps, 10);
}

// News would stop the old primary, and hide a hole in the fence.
void ResumeBehindACut(ThreeSites& at, Command& promote) {
  at.Isolate("primary");
  std::ignore = at.crowd.Resume(promote);
}

TEST(HeldUpFence, SurvivesAMinutesPause) {
  AtEachStep([](ThreeSites& at, Command& promote) {
    at.RunFor(60s);
    ResumeBehindACut(at, promote);
  });
}

TEST(HeldUpFence, SurvivesTheDeathOfTheWitnessAndOfBothNodesInCharge) {
  AtEachStep([](ThreeSites& at, Command& promote) {
    at.witness.Restart();
    for (Site* site : {&at.primary, &at.dr}) {
      at.scenario.Owner(*site).machine.Crash();
      site->BootStopped();
    }
    at.RunFor(5s);
    ResumeBehindACut(at, promote);
  });
}

TEST(HeldUpFence, IsFinishedByAnotherRun) {
  AtEachStep([](ThreeSites& at, Command& promote) {
    at.crowd.Kill(promote);
    at.Isolate("primary");
    at.Must(at.Promote(at.dr));
    EXPECT_EQ(at.witness.fenced_promotions(), 1);
  });
}

TEST(HeldUpFence, RacesAPause) {
  AtEachStep([](ThreeSites& at, Command& promote) {
    const bool is_paused = at.crowd.Run(at.SetPaused("dr", true)).ok();
    const bool had_led = Leads(at.dr);
    ResumeBehindACut(at, promote);
    EXPECT_FALSE(is_paused && !had_led && Leads(at.dr));
  });
}

TEST(HeldUpFence, RacesASwitchoverToAThirdSite) {
  AtEachStep(
      [](ThreeSites& at, Command& promote) {
        Site& far = at.scenario.site("far");
        std::ignore = at.crowd.Run(at.crowd.Switchover(at.primary, far));
        at.Isolate("far");
        ResumeBehindACut(at, promote);
        EXPECT_FALSE(Leads(far) && Leads(at.dr));
      },
      Topology::kFanOut);
}

TEST(Fence, APromotionThatIsCalledOffGivesThePrimaryItsLeaseBack) {
  ThreeSites at;
  at.Isolate("primary");
  Command& promote = at.crowd.Begin(at.Promote(at.dr), 1);
  while (at.dr.view().settings.TakesEntries()) {
    promote.Resume(1);
    at.RunFor(50ms);
  }
  at.fabric().Heal();
  at.RunFor(15s);
  at.ExpectServes(at.primary, false);
  EXPECT_TRUE(at.crowd.Resume(promote).Is(Fault::kRefused));
  at.RunFor(1s);
  at.ExpectServes(at.primary);
  at.witness.AwaitFence(at.primary);
  at.crowd.Finish();
}

TEST(Fence, HoldsForNodesThatWerePausedThroughIt) {
  ThreeSites at;
  at.Isolate("primary");
  for (Node& node : at.primary.nodes()) {
    node.machine.Pause();
  }
  at.Must(at.Promote(at.dr));
  at.RunFor(60s);
  for (Node& node : at.primary.nodes()) {
    node.machine.Resume();
  }
  at.RunFor(20s);
  at.crowd.Finish();
}

TEST(Fence, HoldsForALogThatHasLostItsDirectory) {
  ThreeSites at;
  at.Isolate("primary");
  at.Must(at.Promote(at.dr));
  CutPower(AllOf(at.primary));
  for (Node& node : at.primary.nodes()) {
    node.machine.drive().Wipe();
  }
  at.scenario.monitor().AllowGoingBack(at.primary);
  at.primary.BootStopped();
  at.primary.ledger(Scenario::kLog).AllowGoingBack();
  ASSERT_TRUE(Accept(at.scenario, at.primary, Scenario::kLog, AcceptedLoss::kWholeLog).ok());
  at.ExpectServes(at.primary, false);
}

TEST(Fence, HoldsForRenewalsThatArriveLate) {
  ThreeSites at;
  at.scenario.intercept = [](const Scenario::Message& message) {
    const bool renews = message.method == RenewLease::kMethod && message.reply != nullptr;
    const bool is_cut = message.from.site != message.to.site &&
                        (message.from.site == "primary" || message.to.site == "primary");
    return Scenario::Fate{.lost = is_cut && message.method != RenewLease::kMethod,
                          .delay = renews ? 3s : 0s};
  };
  at.RunFor(4s);
  at.Must(at.Promote(at.dr, kForce));
  at.ExpectServes(at.primary, false);
  at.scenario.intercept = nullptr;
  at.crowd.Finish();
}

// The primary is renewed until the last moment, and hears no news.
void PromoteBesideSlowClocks(ThreeSites& at, int percent) {
  for (Node& node : at.primary.nodes()) {
    node.machine.loop().SetBootRate(percent);
  }
  at.scenario.intercept = [&at](const Scenario::Message& message) {
    if (!at.dr.view().settings.TakesEntries() && message.from.site == "dr") at.Isolate("primary");
    return Scenario::Fate{};
  };
  at.Must(at.Promote(at.dr, kForce));
  at.scenario.intercept = nullptr;
  at.RunFor(5s);
}

TEST(Fence, HoldsIfThePrimarysClocksAreNinePercentSlow) {
  ThreeSites at;
  PromoteBesideSlowClocks(at, 91);
  EXPECT_EQ(at.witness.fenced_promotions(), 1);
}

// This also shows that Witnessed would notice a hole.
TEST(Fence, FailsIfThePrimarysClocksStandStillButNothingIsConfirmed) {
  ThreeSites at;
  EXPECT_THROW(PromoteBesideSlowClocks(at, 0), Violation);
  at.scenario.intercept = nullptr;
  at.scenario.world().RunFor(5s);
  const std::shared_ptr<ServedLog> old = at.primary.Owner(LogId{0})->Find(LogId{0});
  const Position watermark = old->Watermark("dr").value();
  EXPECT_LT(watermark, old->committed());
  EXPECT_EQ(at.dr.Owner(LogId{0})->Find(LogId{0})->TermAt(watermark), old->TermAt(watermark));
}

void Rebuild(ThreeSites& at, Site& site) {
  at.RunFor(3s);
  at.Must([&](Command& command) {
    const Settings initial{.name = site.name(), .code = site.plan().code, .logs = 3};
    return Finish(Recover(command.Open(site), initial, ListedNodes(site), /*force=*/false));
  });
}

TEST(Fence, OutlastsTheLossOfEitherEtcd) {
  for (const char* name : {"primary", "dr"}) {
    SCOPED_TRACE(name);
    ThreeSites at;
    Site& site = at.scenario.site(name);
    site.etcd().Wipe();
    at.RunFor(5s);
    at.ExpectNoneRefused(at.primary);
    Rebuild(at, site);
    at.RunFor(20s);
    at.witness.AwaitFence(at.primary);
    at.Isolate("primary");
    at.Must(at.Promote(at.dr));
    at.RunFor(5s);
    at.crowd.Finish();
  }
}

TEST(Fence, AnHeirRemembersTheEndOfAPactWhateverBecomesOfItsEtcd) {
  for (const bool is_restored : {false, true}) {
    SCOPED_TRACE(is_restored);
    ThreeSites at;
    const auto put_back = at.dr.etcd().Backup();
    at.fabric().Cut("primary", kWitness);
    at.scenario.Await("the pact's end", [&] { return !at.HasPact(); });
    at.Isolate("primary");
    CutPower(AllOf(at.dr));
    is_restored ? put_back() : at.dr.etcd().Wipe();
    at.dr.BootStopped();
    EXPECT_FALSE(at.crowd.Run(at.Promote(at.dr, kForce)).ok());
    Rebuild(at, at.dr);
    at.MustFail(at.Promote(at.dr, kForce), "has ended its pact");
  }
}

TEST(Fence, OutlastsAnEtcdThatIsPutBackAfterThePromotion) {
  for (const char* name : {"primary", "dr"}) {
    SCOPED_TRACE(name);
    ThreeSites at;
    at.Must(at.witness.Remove(at.primary, false));
    auto put_back = at.primary.etcd().Backup();
    at.Must(at.witness.Set(at.primary, "dr"));
    at.witness.AwaitFence(at.primary);
    Site& site = at.scenario.site(name);
    if (&site == &at.dr) put_back = at.dr.etcd().Backup();
    // Only questions about the pact cross, so that no news stops the old primary.
    at.scenario.intercept = [](const Scenario::Message& message) {
      const bool is_of_pact =
          message.method == RenewLease::kMethod || message.method == EndPact::kMethod;
      return Scenario::Fate{.lost =
                                message.from.site != message.to.site && !is_of_pact &&
                                (message.from.site == "primary" || message.to.site == "primary")};
    };
    at.Must(at.Promote(at.dr, kForce));
    put_back();
    at.RunFor(30s);
    at.ExpectServes(at.primary, false);
    CutPower(AllOf(site));
    site.BootStopped();
    at.RunFor(60s);
    at.scenario.intercept = nullptr;
  }
}

}  // namespace
}  // namespace harbor::simulate
