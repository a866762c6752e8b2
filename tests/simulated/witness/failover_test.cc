// Promotions that no operator makes or finishes. Witnessed checks the fence, the policy and the
// limit on loss, in every test.

#include "cluster/members/records/audit_trail.h"
#include "node/fencing/messages.h"
#include "testkit/simulator/console.h"
#include "testkit/simulator/lost_etcd_fixture.h"
#include "tests/simulated/witness/three_sites.h"

namespace harbor::simulate {
namespace {

using Mode = FailoverPolicy::Mode;

constexpr const char* kWitness = Witnessed::kName;

bool Leads(Site& site) { return site.view().settings.TakesWrites(); }
bool IsStandby(Site& site) { return site.view().settings.TakesEntries(); }

struct Automatic : ThreeSites {
  explicit Automatic(Topology topology = Topology::kPair, uint64_t seed = 1,
                     Mode mode = Mode::kAutomatic)
      : ThreeSites(topology, seed) {
    Must(witness.SetFailover(primary, mode));
    AwaitReady(primary, dr);
  }

  void AwaitReady(Site& leader, Site& heir) {
    scenario.Await("both sites' forecasts", [&] {
      return witness.FailoverObstacle(leader) == "" && witness.FailoverObstacle(heir) == "";
    });
  }
  void AwaitObstacle(Site& site, const char* words) {
    const auto is_named = [&] {
      return witness.FailoverObstacle(site).value_or("").find(words) != std::string::npos;
    };
    scenario.Await(words, is_named, 45s);
  }
  void AwaitWrite(Site& site, Duration limit) {
    const auto has_served = [&] { return witness.TakeTally(site).accepted > 0; };
    witness.TakeTally(site);
    scenario.Await("a command at " + site.name(), has_served, limit);
  }
  void ExpectNoFailover() {
    Isolate("primary");
    RunFor(60s);
    EXPECT_TRUE(IsStandby(dr));
  }
};

std::vector<std::string> AuditedAt(ThreeSites& at, Site& site) {
  Console console(site);
  std::vector<std::string> commands;
  auto stored = at.scenario.Attempt(console.meta().Watch(std::string(kAuditPrefix), 0));
  for (const AuditEvent& event : TrailIn(*stored)) {
    commands.push_back(event.command);
  }
  return commands;
}

TEST(Failover, FollowsADisasterAndThenNeedsARejoin) {
  for (const bool loses_power : {false, true}) {
    Automatic at;
    loses_power ? CutPower(AllOf(at.primary)) : at.Isolate("primary");
    at.AwaitWrite(at.dr, 10s);
    at.RunFor(1s);
    EXPECT_EQ(AuditedAt(at, at.dr), std::vector<std::string>{"failed over"});
    at.fabric().Heal();
    at.primary.BootStopped();
    at.RunFor(30s);
    at.Isolate("dr");
    at.RunFor(30s);
    EXPECT_FALSE(Leads(at.primary));
    at.ExpectServes(at.dr);

    at.fabric().Heal();
    at.Must(at.crowd.Rejoin(at.primary, at.dr, false));
    at.AwaitReady(at.dr, at.primary);
    at.Isolate("dr");
    at.AwaitWrite(at.primary, 10s);
    EXPECT_EQ(at.witness.failovers(), 2);
    at.crowd.Finish();
  }
}

TEST(Failover, ACutOfAFewSecondsCausesNone) {
  for (Duration cut = 1s; cut <= 6s; cut += 500ms) {
    SCOPED_TRACE(cut / 1ms);
    Automatic at(Topology::kPair, cut / 1ms);
    at.Isolate("primary");
    at.RunFor(cut);
    at.fabric().Heal();
    at.RunFor(4s);
    at.ExpectServes(at.primary);
    at.AwaitReady(at.primary, at.dr);
    EXPECT_EQ(at.witness.failovers(), 0);
  }
}

// Each bit cuts one link.
TEST(Failover, FollowsOnlyTheCutOfThePrimaryFromBoth) {
  for (size_t cuts = 0; cuts < 8; ++cuts) {
    SCOPED_TRACE(fmt::format("cuts {:03b}", cuts));
    Automatic at(Topology::kPair, cuts + 1);
    at.witness.TakeTally(at.primary);
    if ((cuts & 1) != 0) at.fabric().Cut("primary", "dr");
    if ((cuts & 2) != 0) at.fabric().Cut("primary", kWitness);
    if ((cuts & 4) != 0) at.fabric().Cut("dr", kWitness);
    at.RunFor(40s);
    EXPECT_EQ(Leads(at.dr), cuts == 3);
    if ((cuts & 3) != 3) at.ExpectNoneRefused(at.primary);
    if (cuts != 3) EXPECT_EQ(at.witness.FailoverObstacle(at.primary) == "", cuts == 0);
    at.crowd.Finish();
  }
}

TEST(Failover, SurvivesTheDeathOrPauseOfThePromotingNodeAtAnyTime) {
  for (Duration delay = 2s; delay < 10s && !HasFailure(); delay += 400ms) {
    for (const bool pauses : {false, true}) {
      SCOPED_TRACE(fmt::format("after {} ms, pauses {}", delay / 1ms, pauses));
      Automatic at(Topology::kPair, delay / 1ms);
      sim::Machine& promoter = at.scenario.Owner(at.dr).machine;
      at.Isolate("primary");
      at.RunFor(delay);
      pauses ? promoter.Pause() : promoter.Crash();
      at.scenario.Await("the failover", [&] { return Leads(at.dr); }, 10s);
      promoter.Resume();
      at.dr.BootStopped();
      at.RunFor(10s);
      at.ExpectServes(at.dr);
      EXPECT_EQ(at.witness.failovers(), 1);
      at.crowd.Finish();
    }
  }
}

TEST(Failover, ANodeThatFindsThePrimaryBackCallsOffWhatAnotherBegan) {
  Automatic at;
  at.Isolate("primary");
  at.scenario.Await("the closing", [&] { return !IsStandby(at.dr); });
  at.scenario.Owner(at.dr).machine.Crash();
  at.fabric().Heal();
  at.RunFor(4s);
  at.ExpectServes(at.primary);
  EXPECT_TRUE(IsStandby(at.dr));
}

TEST(Failover, IsFinishedIfThePrimaryIsBackOnlyForTheWitness) {
  Automatic at;
  at.Isolate("primary");
  at.scenario.Await("the closing", [&] { return !IsStandby(at.dr); });
  at.fabric().Heal();
  at.fabric().Cut("primary", "dr");
  at.scenario.Owner(at.dr).machine.Crash();
  at.AwaitWrite(at.dr, 10s);
}

void LoseAllButThePact(ThreeSites& at) {
  at.scenario.intercept = [](const Scenario::Message& message) {
    const bool is_of_pact = message.to.site == kWitness || message.method == RenewLease::kMethod;
    return Scenario::Fate{.lost = CrossesLink(message) && message.from.site == "primary" &&
                                  !is_of_pact};
  };
}

TEST(Failover, LosesNoMoreThanTheLimit) {
  for (Duration lag = 10s; lag <= 34s; lag += 3s) {
    SCOPED_TRACE(lag / 1s);
    Automatic at;
    LoseAllButThePact(at);
    at.RunFor(lag);
    at.Isolate("primary");
    at.RunFor(20s);
    if (lag <= 16s) EXPECT_TRUE(Leads(at.dr));
    if (lag >= 25s) EXPECT_TRUE(IsStandby(at.dr));
    at.scenario.intercept = nullptr;
  }
}

TEST(Failover, BothSitesSayWhatWouldPreventIt) {
  const std::vector<std::pair<const char*, std::function<void(ThreeSites&)>>> cases{
      {"more than the limit of 30 s", LoseAllButThePact},
      {"witness at", [](ThreeSites& at) { at.witness.machine().LosePower(); }},
      {"pact", [](ThreeSites& at) { at.Must(at.SetPaused("dr", true)); }},
      {"nodes", [](ThreeSites& at) {
         for (size_t i = 0; i < 3; ++i) {
           at.dr.nodes()[i].machine.LosePower();
         }
       }}};
  for (const auto& [words, harm] : cases) {
    SCOPED_TRACE(words);
    Automatic at;
    harm(at);
    at.AwaitObstacle(at.dr, words);
    at.RunFor(8s);
    EXPECT_NE(at.witness.FailoverObstacle(at.primary).value_or(""), "");
    at.ExpectNoFailover();
    at.scenario.intercept = nullptr;
  }
}

TEST(Failover, ThePrimaryKnowsIfTheHeirCannotReachTheWitness) {
  Automatic at;
  at.fabric().Cut("dr", kWitness);
  at.AwaitObstacle(at.primary, "no word from the heir");
  EXPECT_EQ(at.witness.Obstacle(at.primary), "");
}

TEST(Failover, AnHeirThatMissedTheChangeToManualStaysAStandby) {
  Automatic at;
  at.fabric().Cut("primary", "dr");
  at.Must(at.witness.SetFailover(at.primary, Mode::kManual));
  at.ExpectNoFailover();
}

TEST(Failover, OnlyTheHeirPromotesItself) {
  Automatic at(Topology::kFanOut);
  Site& far = at.scenario.site("far");
  at.AwaitObstacle(far, "not the primary's heir");
  at.Isolate("primary");
  at.RunFor(30s);
  EXPECT_TRUE(Leads(at.dr));
  EXPECT_TRUE(IsStandby(far));
  at.crowd.Finish();
}

TEST(Failover, TheModeThatReportsRecordsEachOutageOnceAndChangesNothing) {
  Automatic at(Topology::kPair, 1, Mode::kReport);
  for (const Duration cut : {4s, 60s, 20s}) {
    at.Isolate("primary");
    at.RunFor(cut);
    at.fabric().Heal();
    at.RunFor(2s);
    at.ExpectServes(at.primary);
    at.AwaitReady(at.primary, at.dr);
  }
  EXPECT_EQ(AuditedAt(at, at.dr),
            std::vector<std::string>(2, "would have failed over, but only reports"));
  EXPECT_EQ(at.dr.view().settings.demotions, 0);
}

// The heir lags by `lag` when the primary loses the witness too. Only the witness then comes back.
void LoseTheLinkAndBrieflyTheWitness(Automatic& at, Duration lag) {
  at.Must(at.witness.SetFailover(at.primary, Mode::kAutomatic, 15s));
  at.RunFor(6s);
  at.AwaitReady(at.primary, at.dr);
  at.fabric().Cut("primary", "dr");
  at.RunFor(lag);
  at.Isolate("primary");
  at.RunFor(9s);
  at.fabric().Heal();
  at.fabric().Cut("primary", "dr");
  at.RunFor(40s);
}

TEST(Failover, LeavesOneSiteServingIfTheHeirIsWellWithinTheLimitOrPastIt) {
  for (const Duration lag : {5500ms, 9500ms}) {
    SCOPED_TRACE(lag / 1ms);
    Automatic at;
    LoseTheLinkAndBrieflyTheWitness(at, lag);
    at.ExpectServes(lag == 5500ms ? at.dr : at.primary);
  }
}

// The heir is within the limit when it first looks, and past it once it has the grant.
TEST(Failover, ThatIsRefusedAfterItsGrantLeavesThePrimaryServing) {
  for (Duration lag = 6750ms; lag <= 8500ms; lag += 250ms) {
    SCOPED_TRACE(lag / 1ms);
    Automatic at;
    LoseTheLinkAndBrieflyTheWitness(at, lag);
    at.ExpectServes(IsStandby(at.dr) ? at.primary : at.dr);
    if (lag == 7500ms) EXPECT_EQ(at.dr.view().settings.demotions, 1);
  }
}

TEST(Failover, ThatIsRefusedAfterItsGrantLeavesThePactForAnOperator) {
  Automatic at;
  at.Must(at.witness.SetFailover(at.primary, Mode::kAutomatic, 15s));
  at.RunFor(6s);
  at.AwaitReady(at.primary, at.dr);
  at.fabric().Cut("primary", "dr");
  at.RunFor(7500ms);
  at.Isolate("primary");
  at.RunFor(40s);
  ASSERT_TRUE(IsStandby(at.dr));
  ASSERT_EQ(at.dr.view().settings.demotions, 1);
  at.Must(at.Promote(at.dr));
  EXPECT_EQ(at.witness.fenced_promotions(), 1);
}

// The heir is lost, and then all the primary's nodes restart. The witness runs throughout.
void StartColdWithoutTheHeir(Automatic& at) {
  CutPower(AllOf(at.dr));
  at.scenario.Await("the pact's end", [&] { return !at.HasPact(); });
  at.RunFor(3s);
  at.ExpectServes(at.primary);
  CutPower(AllOf(at.primary));
  at.primary.BootStopped();
  at.RunFor(40s);
}

void CallOffAFailover(Automatic& at) {
  at.Isolate("primary");
  at.scenario.Await("the closing", [&] { return !IsStandby(at.dr); });
  at.fabric().Heal();
  at.RunFor(10s);
  at.AwaitReady(at.primary, at.dr);
  EXPECT_TRUE(IsStandby(at.dr));
}

TEST(Failover, APrimaryThatSawNoneStartsColdWithoutItsHeir) {
  Automatic at;
  StartColdWithoutTheHeir(at);
  at.ExpectServes(at.primary);
}

TEST(Failover, AGrantThatWasCalledOffBlocksNoLaterColdStart) {
  Automatic at;
  CallOffAFailover(at);
  StartColdWithoutTheHeir(at);
  at.ExpectServes(at.primary);
}

// The command has its grant, and has yet to close the heir.
Command& SuspendAfterItsGrant(ThreeSites& at) {
  const auto is_granted = [&] {
    return at.witness.Obstacle(at.primary).value_or("").find("granted") != std::string::npos;
  };
  Command& promote = at.crowd.Begin(at.Promote(at.dr, ThreeSites::kForce), 1);
  while (!is_granted() && IsStandby(at.dr)) {
    promote.Resume(1);
    at.RunFor(1500ms);
  }
  return promote;
}

TEST(KilledPromote, ThatHadOnlyItsGrantGivesThatBackAndCannotUseIt) {
  ThreeSites at;
  Command& promote = SuspendAfterItsGrant(at);
  ASSERT_TRUE(IsStandby(at.dr));
  at.fabric().Cut("primary", "dr");
  at.RunFor(20s);
  at.ExpectServes(at.primary);
  EXPECT_TRUE(at.crowd.Resume(promote).Is(Fault::kRefused));
  EXPECT_TRUE(IsStandby(at.dr));
}

// Its limit on loss is no obstacle.
struct RestoredHeir : Automatic {
  RestoredHeir() {
    Must(witness.SetFailover(primary, Mode::kAutomatic, 10min));
    RunFor(6s);
    AwaitReady(primary, dr);
  }

  // Yields what puts it back, and starts it.
  std::function<void()> TakeSnapshot() { return TakeSnapshot(SnapshotOfDisks(dr)); }
  std::function<void()> TakeSnapshot(const std::function<void()>& disks) {
    std::map<LogId, Position> kept;
    for (const LogId log : scenario.logs()) {
      kept[log] = dr.Status(log).value().last;
    }
    return [this, kept, disks, etcd = dr.etcd().Backup()] {
      disks();
      etcd();
      scenario.monitor().AllowGoingBack(dr);
      for (const auto& [log, last] : kept) {
        dr.ledger(log).AllowGoingBack();
        dr.ledger(log).Fork(Epoch{Raw(dr.view().OwnerOf(log).epoch) + 1}, last);
      }
      dr.BootStopped();
    };
  }

  void ExpectRefusal() {
    RunFor(60s);
    EXPECT_FALSE(Leads(dr));
    if (!Leads(dr)) AwaitObstacle(dr, "since its nodes restarted");
  }
};

TEST(Failover, AnHeirThatWasPutBackWaitsForAnOperator) {
  RestoredHeir at;
  const auto put_back = at.TakeSnapshot();
  at.RunFor(3s);
  at.Isolate("primary");
  put_back();
  at.ExpectRefusal();
}

TEST(Failover, AnHeirThatWasPutBackToAFailoverThatWasCalledOffDoesNotFinishIt) {
  RestoredHeir at;
  at.Isolate("primary");
  at.scenario.Await("the closing", [&] { return !IsStandby(at.dr); });
  at.RunFor(1s);
  const auto put_back = at.TakeSnapshot();
  at.fabric().Heal();
  at.RunFor(10s);
  at.AwaitReady(at.primary, at.dr);
  at.Isolate("primary");
  put_back();
  at.ExpectRefusal();
}

TEST(Failover, AnHeirThatWasPutBackUsesNoPactThatItHadEnded) {
  RestoredHeir at;
  const auto put_back = at.TakeSnapshot();
  at.fabric().Cut("primary", kWitness);
  at.scenario.Await("the pact's end", [&] { return !at.HasPact(); });
  at.RunFor(3s);
  at.Isolate("primary");
  put_back();
  at.RunFor(10s);
  at.MustFail(at.Promote(at.dr), "has ended its pact");
}

void LoseAllBetweenTheSitesButThePact(ThreeSites& at) {
  at.scenario.intercept = [](const Scenario::Message& message) {
    const bool is_of_pact = message.from.site == kWitness || message.to.site == kWitness ||
                            message.method == RenewLease::kMethod ||
                            message.method == EndPact::kMethod;
    return Scenario::Fate{.lost = CrossesLink(message) && !is_of_pact};
  };
}

// The primary then serves without a lease, and only the heir knew of that.
void ForgetAnEndThatTheWitnessMissed(RestoredHeir& at, const std::function<void()>& put_back) {
  at.Isolate(kWitness);
  at.scenario.Await("the pact's end", [&] { return !at.HasPact(); });
  at.RunFor(3s);
  put_back();
  at.fabric().Heal();
  at.fabric().Cut("primary", kWitness);
}

TEST(Failover, AnHeirThatWasPutBackUsesNoPactThatItEndedWithoutTheWitness) {
  RestoredHeir at;
  ForgetAnEndThatTheWitnessMissed(at, at.TakeSnapshot());
  at.Isolate("primary");
  at.RunFor(10s);
  at.ExpectServes(at.primary);
  // The judge would end the test at the first write after the promotion.
  CutPower(AllOf(at.primary));
  at.MustFail(at.Promote(at.dr), "may have forgotten");
  at.Must(at.PromoteUnfenced(at.dr));
}

TEST(Failover, AnHeirThatWasPutBackAndHasCaughtUpUsesNoSuchPactEither) {
  RestoredHeir at;
  // It confirms nothing after the snapshot, so the primary has no loss to tell it of.
  LoseAllBetweenTheSitesButThePact(at);
  at.RunFor(1s);
  ForgetAnEndThatTheWitnessMissed(at, at.TakeSnapshot());
  at.scenario.intercept = nullptr;
  at.RunFor(10s);
  at.Isolate("primary");
  at.RunFor(15s);
  EXPECT_TRUE(IsStandby(at.dr));
  at.ExpectServes(at.primary);
}

// One node is cut off from before the pact's end until the rest of the heir has been put back.
bool UsesAnEndedPactAfterANodeReturns(bool is_put_back_too) {
  RestoredHeir at;
  LoseAllBetweenTheSitesButThePact(at);
  at.RunFor(1s);
  Node& absent = at.dr.nodes().front();
  std::map<Node*, sim::Drive::Image> images;
  for (Node& node : at.dr.nodes()) {
    if (is_put_back_too || &node != &absent) images[&node] = node.machine.drive().SyncedImage();
  }
  const auto put_back = at.TakeSnapshot([&images] {
    for (const auto& [node, image] : images) {
      node->machine.LosePower();
      node->machine.drive().Restore(image);
    }
  });
  absent.machine.Isolate();
  ForgetAnEndThatTheWitnessMissed(at, put_back);
  at.scenario.intercept = nullptr;
  at.RunFor(5s);
  absent.machine.Isolate(false);
  at.RunFor(10s);
  at.Isolate("primary");
  at.ExpectServes(at.primary);
  EXPECT_FALSE(at.HasPact());
  // The judge would end the test at the first write after the promotion.
  CutPower(AllOf(at.primary));
  at.RunFor(15s);
  return Leads(at.dr);
}

TEST(Failover, ANodeThatWasCutOffAndPutBackTooVouchesForNoPact) {
  EXPECT_FALSE(UsesAnEndedPactAfterANodeReturns(/*is_put_back_too=*/true));
}

TEST(Failover, ANodeThatWasCutOffAndRanOnVouchesForNoPactEither) {
  EXPECT_FALSE(UsesAnEndedPactAfterANodeReturns(/*is_put_back_too=*/false));
}

TEST(Failover, AnHeirThatWasPutBackAndHasANewPactStillNeedsWhatItConfirmed) {
  RestoredHeir at;
  const auto put_back = at.TakeSnapshot();
  at.RunFor(3s);
  const Pact old = *at.primary.view().settings.pact;
  LoseAllBetweenTheSitesButThePact(at);
  put_back();
  at.scenario.Await("the pact's end", [&] { return at.primary.view().settings.pact != old; });
  at.witness.AwaitFence(at.primary);
  at.Isolate("primary");
  at.RunFor(15s);
  EXPECT_TRUE(IsStandby(at.dr));
  at.AwaitObstacle(at.dr, "all that it confirmed");
  at.scenario.intercept = nullptr;
}

TEST(Failover, AnHeirWhoseNodesRestartOneByOneKeepsItsPact) {
  Automatic at;
  const Pact pact = *at.primary.view().settings.pact;
  for (Node& node : at.dr.nodes()) {
    node.machine.Crash();
    at.dr.BootStopped();
    at.RunFor(2s);
  }
  at.AwaitReady(at.primary, at.dr);
  EXPECT_EQ(*at.primary.view().settings.pact, pact);
  at.Isolate("primary");
  at.AwaitWrite(at.dr, 10s);
}

TEST(Failover, AnHeirWhoseEtcdRestartsMemberByMemberKeepsItsPact) {
  Automatic at;
  const Pact pact = *at.primary.view().settings.pact;
  for (size_t member = 0; member < 3; ++member) {
    at.dr.etcd().Restart(member);
    at.RunFor(3s);
  }
  at.AwaitReady(at.primary, at.dr);
  EXPECT_EQ(*at.primary.view().settings.pact, pact);
  at.Isolate("primary");
  at.dr.etcd().Restart(0);
  at.AwaitWrite(at.dr, 10s);
}

TEST(Failover, AnHeirWhoseEtcdRestartsAtOnceGetsANewPact) {
  Automatic at;
  const Pact old = *at.primary.view().settings.pact;
  for (size_t member = 0; member < 3; ++member) {
    at.dr.etcd().Restart(member);
  }
  at.scenario.Await("the pact's end", [&] { return at.primary.view().settings.pact != old; });
  at.witness.AwaitFence(at.primary);
  at.AwaitReady(at.primary, at.dr);
  at.Isolate("primary");
  at.AwaitWrite(at.dr, 10s);
}

TEST(Failover, AnHeirThatLostPowerIsReadyAgainOnceItHasHeardThePrimary) {
  RestoredHeir at;
  CutPower(AllOf(at.dr));
  at.dr.BootStopped();
  at.RunFor(10s);
  at.AwaitReady(at.primary, at.dr);
  at.Isolate("primary");
  at.AwaitWrite(at.dr, 10s);
  at.crowd.Finish();
}

void KillInItsWait(ThreeSites& at, const Crowd::Verb& verb) {
  Command& promote = at.crowd.Begin(verb, 1);
  while (IsStandby(at.dr)) {
    promote.Resume(1);
    at.RunFor(50ms);
  }
  at.crowd.Kill(promote);
}

TEST(KilledPromote, IsFinishedByANodeIfThePrimaryStaysAway) {
  ThreeSites at;
  at.Isolate("primary");
  KillInItsWait(at, at.Promote(at.dr));
  at.RunFor(30s);
  at.ExpectServes(at.dr);
  EXPECT_EQ(at.witness.fenced_promotions(), 1);
  EXPECT_EQ(AuditedAt(at, at.dr), std::vector<std::string>{"finished an interrupted promotion"});
  at.crowd.Finish();
}

TEST(KilledPromote, IsCalledOffByANodeIfThePrimaryAnswers) {
  for (const bool consistent : {false, true}) {
    ThreeSites at;
    KillInItsWait(at, at.crowd.Promote(at.dr, ThreeSites::kForce, consistent));
    at.RunFor(22s);
    at.ExpectServes(at.primary);
    EXPECT_TRUE(IsStandby(at.dr));
  }
}

TEST(KilledPromote, IsLeftToTheOperatorIfItWasToBeConsistent) {
  Automatic at;
  at.Isolate("primary");
  KillInItsWait(at, at.crowd.Promote(at.dr, ThreeSites::kForce, /*consistent=*/true));
  at.RunFor(60s);
  EXPECT_TRUE(at.dr.view().settings.role.Is<roles::Promoting>());
}

// The primary then reaches one of the others, for a moment.
TEST(BrokenPact, EndsOnceEitherSiteIsInReach) {
  for (const char* unreached : {"dr", kWitness}) {
    SCOPED_TRACE(unreached);
    ThreeSites at;
    at.Isolate("primary");
    at.Must(at.witness.Remove(at.primary, ThreeSites::kForce));
    at.fabric().Heal();
    at.fabric().Cut("primary", unreached);
    at.scenario.Await("its end", [&] { return !at.primary.view().settings.broken_pact; }, 10s);
    at.Isolate("primary");
    if (at.dr.view().settings.witness) at.MustFail(at.Promote(at.dr), "has ended its pact");
    at.ExpectServes(at.primary);
  }
}

TEST(BrokenPact, IsNotGrantedAfterTheSameWitnessIsAddedAgain) {
  ThreeSites at;
  at.Isolate("primary");
  at.Must(at.witness.Remove(at.primary, ThreeSites::kForce));
  at.scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = message.method == EndPact::kMethod};
  };
  at.fabric().Heal();
  at.fabric().Cut("primary", kWitness);
  at.Must(at.witness.Set(at.primary, "dr"));
  at.Isolate("primary");
  at.MustFail(at.Promote(at.dr), "has ended its pact");
  at.scenario.intercept = nullptr;
}

}  // namespace
}  // namespace harbor::simulate
