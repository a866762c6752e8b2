// A log that cannot commit, or cannot apply, still ends every request.

#include <gtest/gtest.h>

#include "node/messages/log_messages.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using enum Clients::Request;

constexpr LogId kLog = Scenario::kLog;

Node& AnyButTheOwner(Scenario& scenario, Site& site) {
  return site.nodes()[&scenario.Owner(site) == &site.nodes().front() ? 1 : 0];
}

TEST(StuckLog, EndsTheWriteInDoubtAndRefusesTheOthers) {
  Scenario scenario(QuietSite({1, 2}, 3));
  Site& site = scenario.primary();
  scenario.Write();
  Node& owner = scenario.Owner(site);
  AnyButTheOwner(scenario, site).machine.LosePower();
  const Future<Position> started = scenario.Begin(site, owner, kBlindWrite);
  scenario.RunFor(2s);
  const Future<Position> queued = scenario.Begin(site, owner, kBlindWrite);
  scenario.RunFor(10s);
  ASSERT_TRUE(started.ready() && queued.ready());
  EXPECT_TRUE(scenario.Attempt(started.Get()).Is(Fault::kUnknownOutcome));
  EXPECT_TRUE(scenario.Attempt(queued.Get()).Is(Fault::kUnavailable));

  const Instant began = Now();
  EXPECT_TRUE(scenario.TryOnce(site, kReadInTurn).Is(Fault::kUnavailable));
  EXPECT_TRUE(scenario.Attempt(site.CallOwner(kLog, CheckpointLog{kLog})).Is(Fault::kUnavailable));
  EXPECT_LT(Now() - began, 1s);
  scenario.Finish();
}

TEST(StuckLog, IsOpenedForReadsIfItsEngineCannotGoOn) {
  Plan plan = MakePlan(Topology::kPair, {2, 2});
  plan.sites[1].nodes = 4;
  plan.options.open_log.landing = false;
  plan.engine.buffer_bytes = kKiB;
  Scenario scenario(plan);
  Site& dr = scenario.dr();
  scenario.AwaitWatermark(scenario.Write());
  scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = message.method == AppendBlocks::kMethod && !message.reply &&
                                  message.to.site == "dr" &&
                                  Unpack<AppendBlocks>(message.request).copy.kind ==
                                      StreamKind::kTable};
  };
  const Position covered = scenario.Write(100);
  scenario.AwaitWatermark(covered);
  ASSERT_LT(scenario.Status(dr).applied, covered);
  AnyButTheOwner(scenario, dr).machine.LosePower();
  scenario.intercept = nullptr;
  const Instant began = Now();
  EXPECT_GE(scenario.ReadAll(dr), covered);
  EXPECT_LT(Now() - began, 15s);
  scenario.Finish();
}

TEST(StuckLog, IsOpenedForReadsWhileOneDiskTakesNoWrites) {
  Scenario scenario(QuietSite({1, 2}, 3));
  Site& site = scenario.primary();
  const Position last = scenario.Write(3);
  sim::Drive& bad = AnyButTheOwner(scenario, site).machine.drive();
  bad.read_only = true;
  scenario.Owner(site).machine.Crash();
  site.BootStopped();
  scenario.RunFor(20s);
  EXPECT_GE(*scenario.TryOnce(site, kConfirmLast), last);
  bad.read_only = false;
  scenario.Finish();
}

// Disks that fail at once look quicker than one that works.
TEST(StuckLog, StaysWithAnOwnerThatSeemsSlow) {
  Scenario scenario(QuietSite({1, 2}, 4));
  Site& site = scenario.primary();
  scenario.Write();
  scenario.RunFor(10s);
  Node& owner = scenario.Owner(site);
  const std::vector<Node*> holders = scenario.Holders(site);
  holders[1]->machine.drive().read_only = holders[2]->machine.drive().read_only = true;
  scenario.Begin(site, owner, kBlindWrite);
  owner.machine.drive().sync_time = 100ms;
  scenario.Await("a shunned owner", [&] { return site.view().Find(owner.id())->slow; });
  scenario.RunFor(20s);
  EXPECT_EQ(site.Owner(kLog), &owner);
}

void ExpectReadsAfterAHandoffBelowFullWidth(const Plan& plan) {
  Scenario scenario(plan);
  Site& site = scenario.primary();
  scenario.RunFor(15s);
  const Position last = scenario.Write();
  // One write in five gives its keys a short life, and the first read after that commits their end.
  scenario.RunFor(2s);
  scenario.ReadAll(site);
  scenario.RunFor(10s);
  const std::vector<Node*> holders = scenario.Holders(site);
  Node& owner = scenario.Owner(site);
  holders[1]->machine.Crash();
  holders[2]->machine.Crash();
  site.Boot(*holders[3]);
  scenario.RunFor(20s);
  ASSERT_EQ(site.Owner(kLog), &owner);
  site.SetDuty(owner, Duty::kDraining);
  scenario.RunFor(20s);
  EXPECT_EQ(site.Owner(kLog), holders[3]) << scenario.Describe();
  if (site.Owner(kLog) == nullptr) return;
  EXPECT_GE(scenario.ReadAll(site), last);
  site.SetDuty(owner, Duty::kServing);
  scenario.Finish();
}

TEST(StuckLog, ThatIsIdleStaysReadableThroughAHandoff) {
  ExpectReadsAfterAHandoffBelowFullWidth(InOwnStripes(QuietSite({1, 2}, 4)));
}

TEST(StuckLog, NeedsNoStreamAfterAHandoffBelowFullWidth) {
  ExpectReadsAfterAHandoffBelowFullWidth(QuietSite({1, 2}, 4));
}

// Two of four nodes die and a third restarts, so the streams that they owned wait for them.
TEST(StuckLog, NeedsNoStreamAfterItsOwnerDiesBelowFullWidth) {
  for (const bool is_stored : {true, false}) {
    for (size_t survivor = 1; survivor < 4; ++survivor) {
      SCOPED_TRACE(fmt::format("{} {}", is_stored, survivor));
      Scenario scenario(QuietSite({1, 2}, 4));
      Site& site = scenario.primary();
      scenario.Write();
      scenario.RunFor(15s);
      const std::vector<Node*> holders = scenario.Holders(site);
      const Position last = scenario.Write(3);
      if (is_stored) scenario.RunFor(10s);
      for (Node* node : std::span(holders).subspan(1)) {
        node->machine.Crash();
      }
      site.Boot(*holders[survivor]);
      scenario.RunFor(20s);
      holders[0]->machine.Crash();
      scenario.RunFor(20s);
      site.Boot(*holders[0]);
      scenario.RunFor(20s);
      const ReadLogEntries request{.log = kLog, .from = last, .sure_only = true};
      ASSERT_TRUE(scenario.Attempt(site.CallOwner(kLog, request)).ok()) << scenario.Describe();
      EXPECT_GE(scenario.Status(site).last, last);
      scenario.Finish();
    }
  }
}

// Its ends are in etcd meanwhile, and must not cut off what it commits afterwards.
TEST(StuckLog, GoesOnWithItsOwnerAfterARest) {
  Scenario scenario(QuietSite({1, 2}, 3));
  Site& site = scenario.primary();
  scenario.Write();
  scenario.RunFor(5s);
  scenario.Write(3);
  const Epoch epoch = scenario.Status(site).epoch;
  AnyButTheOwner(scenario, site).machine.Crash();
  scenario.RunFor(20s);
  site.BootStopped();
  const Position last = scenario.Write();
  EXPECT_EQ(scenario.Status(site).epoch, epoch);
  for (Node& node : site.nodes()) {
    node.machine.LosePower();
  }
  site.BootStopped();
  EXPECT_GE(scenario.ReadAll(site), last);
  scenario.Finish();
}

bool HasEndsInEtcd(Site& site) {
  return UnpackMeta<Pointer>(site.etcd().Get(PointerKey(kLog)).value).ends.has_value();
}

// An heir that finds its ends in etcd need fence only one holder, so the others still vouch.
TEST(StuckLog, ThatRestsAnswersNoReadBesideAnHeir) {
  Scenario scenario(InOwnStripes(QuietSite({1, 2}, 6)));
  Site& site = scenario.primary();
  scenario.Write();
  Node& old = scenario.Owner(site);
  std::vector<Node*> others;
  for (Node& node : site.nodes()) {
    if (&node != &old) others.push_back(&node);
  }
  others[3]->machine.Crash();
  others[4]->machine.Crash();
  scenario.RunFor(15s);
  scenario.Write();
  const std::set<std::string> side{old.name(), others[0]->name(), others[1]->name()};
  others[0]->machine.Pause();
  others[1]->machine.Pause();
  scenario.Await("a rest", [&] { return HasEndsInEtcd(site); });

  bool is_cut = false;
  scenario.intercept = [&](const Scenario::Message& message) {
    const bool moves = message.method == AppendBlocks::kMethod && message.from.name == old.name();
    const bool crosses = side.contains(message.from.name) != side.contains(message.to.name);
    return Scenario::Fate{.lost = moves || (is_cut && crosses)};
  };
  others[0]->machine.Resume();
  others[1]->machine.Resume();
  scenario.RunFor(2s);
  ASSERT_TRUE(HasEndsInEtcd(site));
  const std::shared_ptr<ServedLog> served = old.Find(kLog);
  is_cut = true;
  site.etcd().cut_off = side;
  site.BootStopped();
  scenario.Await("an heir", [&] { return site.Owner(kLog) && site.Owner(kLog) != &old; });
  const Position acknowledged = scenario.Write();
  Result<Position> answer = scenario.Attempt(old.machine.Call(served->ConfirmLast()));
  EXPECT_FALSE(answer.ok()) << *answer << " after " << acknowledged;
  site.etcd().cut_off.clear();
  scenario.Finish();
}

TEST(StuckLog, RestsAgainIfItsMoveFailsAfterThePointerHasMoved) {
  Scenario scenario(QuietSite({1, 2}, 3));
  Site& site = scenario.primary();
  const Position last = scenario.Write(3);
  Node& owner = scenario.Owner(site);
  Node& fickle = AnyButTheOwner(scenario, site);
  fickle.machine.Crash();
  scenario.Await("a rest", [&] { return HasEndsInEtcd(site); });
  scenario.intercept = [&](const Scenario::Message& message) {
    return Scenario::Fate{.lost = message.to.name == fickle.name() && !HasEndsInEtcd(site)};
  };
  site.Boot(fickle);
  scenario.Await("a move", [&] { return !HasEndsInEtcd(site); });
  fickle.machine.Crash();
  scenario.intercept = nullptr;
  scenario.RunFor(30s);
  EXPECT_TRUE(HasEndsInEtcd(site));
  site.Boot(owner);
  scenario.RunFor(20s);
  const ReadLogEntries request{.log = kLog, .from = last, .sure_only = true};
  EXPECT_TRUE(scenario.Attempt(site.CallOwner(kLog, request)).ok()) << scenario.Describe();
  scenario.Finish();
}

TEST(StuckLog, IsClaimedByAnotherIfItsHeirCannotReachEtcd) {
  for (size_t cut = 0; cut < 5; ++cut) {
    Scenario scenario(QuietSite({1, 2}, 5));
    Site& site = scenario.primary();
    scenario.Write();
    scenario.RunFor(10s);
    Node& owner = scenario.Owner(site);
    if (&owner == &site.nodes()[cut]) continue;
    site.etcd().cut_off = {site.nodes()[cut].name()};
    owner.machine.LosePower();
    scenario.Await("an heir", [&] { return site.Owner(kLog) != nullptr; }, 20s);
    scenario.Write();
  }
}

TEST(StuckLog, IsNotHandedToANodeThatCannotReachEtcd) {
  for (size_t cut = 0; cut < 5; ++cut) {
    Scenario scenario(QuietSite({1, 2}, 5));
    Site& site = scenario.primary();
    scenario.Write();
    scenario.RunFor(10s);
    Node& owner = scenario.Owner(site);
    if (&owner == &site.nodes()[cut]) continue;
    site.etcd().cut_off = {site.nodes()[cut].name()};
    site.SetDuty(owner, Duty::kDraining);
    scenario.Await("an heir", [&] { return site.Owner(kLog) && site.Owner(kLog) != &owner; }, 20s);
    scenario.Write();
  }
}

}  // namespace
}  // namespace harbor::simulate
