// etcd is restored from a backup while the nodes run on, so no takeover is there to notice.

#include "cli/operate/duties.h"
#include "cluster/members/site/old_etcd.h"
#include "testkit/simulator/lost_etcd_fixture.h"

namespace harbor::simulate {
namespace {

class EtcdRestoredLive : public LostEtcdTest {
 protected:
  // Yields what restores a backup from before a switchover and back.
  std::function<void()> BackUpAndDrill(const std::string& name) {
    Start(MakePlan(), name);
    scenario_->AwaitWatermark(scenario_->Write(3));
    auto restore = site_->etcd().Backup();
    EXPECT_TRUE(scenario_->Attempt(user_->Switchover(primary(), dr())).ok());
    EXPECT_TRUE(scenario_->Attempt(user_->Switchover(dr(), primary())).ok());
    return restore;
  }

  // Every node is booted after a backup, which may have them all marked down.
  void RestoreFromBeforeARestart(bool marked_down) {
    Start(MakePlan());
    scenario_->AwaitWatermark(scenario_->Write(3));
    CutPower(AllOf(*site_));
    for (Node& node : site_->nodes()) {
      const auto mark = [=](Member& member) { member.up = !marked_down; };
      ASSERT_TRUE(scenario_->Attempt(UpdateMember(site_->admin().meta(), node.name(), mark)).ok());
    }
    const auto restore = site_->etcd().Backup();
    site_->BootStopped();
    scenario_->Write(3);
    site_->PausePeers(true);
    site_->PausePeers(false);
    scenario_->RunFor(5s);
    restore();
  }

  void ExpectNoChangeOfPeersUntilRecover() {
    const uint64_t version = site_->view().settings.version;
    ExpectRefused(user_->RemovePeer(primary(), "dr"));
    EXPECT_EQ(site_->view().settings.version, version);
    ExpectRecoverToRebuild();
    scenario_->AwaitWatermark(scenario_->Write(3));
  }

  void DelayAnswersFor(Duration period) {
    scenario_->intercept = [until = Now() + period](const Scenario::Message& message) {
      const bool is_late = message.method == IsAheadOfEtcd::kMethod && Now() < until;
      return Scenario::Fate{.delay = is_late ? 2s : 0s};
    };
  }

  // Changes the primary's settings after a backup, and restores that at the first such message.
  void RestoreAtFirst(std::string_view method, bool reply) {
    Start(MakePlan());
    scenario_->AwaitWatermark(scenario_->Write(3));
    auto restore = site_->etcd().Backup();
    for (int i = 0; i < 8; ++i) {
      site_->PausePeers(i % 2 == 0);
    }
    scenario_->RunFor(2s);
    scenario_->intercept = [=](const Scenario::Message& message) mutable {
      const bool is_it = message.method == method && (message.reply != nullptr) == reply;
      if (is_it && restore) std::exchange(restore, nullptr)();
      return Scenario::Fate{};
    };
  }

  // Only one node hears of a change that a restore then undoes, and the backup has it marked down.
  void RestoreWhatOnlyADownNodeKnows(bool reaches_etcd) {
    Start(QuietSite({1, 2}, 5));
    scenario_->Write(3);
    Node& witness = site_->nodes().back();
    witness.machine.LosePower();
    scenario_->RunFor(10s);
    const auto restore = site_->etcd().Backup();
    for (const Node& node : site_->nodes()) {
      if (&node != &witness) site_->etcd().cut_off.insert(node.name());
    }
    site_->Boot(witness);
    scenario_->RunFor(5s);
    site_->etcd().cut_off.insert(witness.name());
    restore();
    site_->etcd().cut_off = {witness.name()};
    // Its revisions pass those that the node remembers.
    for (int i = 0; i < 1000; ++i) {
      site_->etcd().Apply({.put = {{"other", ""}}});
    }
    if (reaches_etcd) site_->etcd().cut_off.clear();
    scenario_->RunFor(10s);
    ASSERT_FALSE(site_->view().Find(witness.id())->up);
  }

  template <class T>
  void ExpectRefused(Task<T> verb) {
    const auto done = scenario_->Attempt(std::move(verb));
    ASSERT_FALSE(done.ok());
    EXPECT_NE(std::string_view(done.error().what()).find("older than"), std::string_view::npos)
        << done.error().what();
  }

  void ExpectRecoverToRebuild() {
    ASSERT_TRUE(TryToRecover().ok());
    EXPECT_EQ(site_->view().settings.generation, 1);
    scenario_->RunFor(5s);
  }

  Site& primary() { return scenario_->site("primary"); }
  Site& dr() { return scenario_->site("dr"); }
};

TEST_F(EtcdRestoredLive, RefusesASwitchoverUntilRecover) {
  BackUpAndDrill("primary")();
  const uint64_t version = site_->view().settings.version;
  ExpectRefused(user_->Switchover(primary(), dr()));
  // Or enough tries would make the old settings the latest.
  EXPECT_EQ(site_->view().settings.version, version);
  ExpectRecoverToRebuild();
  const Position last = scenario_->Write(3);
  ASSERT_TRUE(scenario_->Attempt(user_->Switchover(primary(), dr())).ok());
  EXPECT_GE(scenario_->ReadAll(dr()), last);
}

TEST_F(EtcdRestoredLive, RefusesAPromotionUntilRecover) {
  BackUpAndDrill("dr")();
  CutPower(AllOf(primary()));
  ExpectRefused(user_->Promote(dr(), /*consistent=*/false));
  ExpectRecoverToRebuild();
  ASSERT_TRUE(scenario_->Attempt(user_->Promote(dr(), /*consistent=*/false)).ok());
  EXPECT_EQ(dr().Owner(kLog)->Find(kLog)->settings().role, Role::kPrimary);
}

TEST_F(EtcdRestoredLive, RefusesADrainOrAnEviction) {
  BackUpAndDrill("dr")();
  harbor::Site console(dr().name(), dr().admin().network(), dr().admin().meta());
  const std::string node = dr().nodes().front().name();
  ExpectRefused(BeginDrain(console, node));
  ExpectRefused(RequireDispensable(console, {node}));
}

TEST_F(EtcdRestoredLive, RefusesADrainThoughTheNodesAnswerLate) {
  BackUpAndDrill("dr")();
  harbor::Site console(dr().name(), dr().admin().network(), dr().admin().meta());
  DelayAnswersFor(2s);
  ExpectRefused(BeginDrain(console, dr().nodes().front().name()));
}

TEST_F(EtcdRestoredLive, RefusesAnEvictionThoughTheNodesAnswerLate) {
  BackUpAndDrill("dr")();
  harbor::Site console(dr().name(), dr().admin().network(), dr().admin().meta());
  DelayAnswersFor(2s);
  ExpectRefused(RequireDispensable(console, {dr().nodes().front().name()}));
}

TEST_F(EtcdRestoredLive, IsToldOfByNodesThatRestartedSinceTheBackup) {
  RestoreFromBeforeARestart(/*marked_down=*/false);
  ExpectNoChangeOfPeersUntilRecover();
}

TEST_F(EtcdRestoredLive, IsToldOfByNodesThatTheBackupHasDown) {
  RestoreFromBeforeARestart(/*marked_down=*/true);
  ExpectNoChangeOfPeersUntilRecover();
}

TEST_F(EtcdRestoredLive, IsToldOfByADownNodeThoughTheOthersKnowNothing) {
  RestoreWhatOnlyADownNodeKnows(/*reaches_etcd=*/true);
  harbor::Site console(site_->name(), site_->admin().network(), site_->admin().meta());
  ExpectRefused(console.RefreshToChange());
  ExpectRecoverToRebuild();
}

TEST_F(EtcdRestoredLive, IsToldOfByADownNodeThatCannotReachIt) {
  RestoreWhatOnlyADownNodeKnows(/*reaches_etcd=*/false);
  harbor::Site console(site_->name(), site_->admin().network(), site_->admin().meta());
  ExpectRefused(console.RefreshToChange());
}

TEST_F(EtcdRestoredLive, IsNotChangedWhileNoNodeAnswers) {
  RestoreFromBeforeARestart(/*marked_down=*/false);
  CutPower(AllOf(*site_));
  const uint64_t version = site_->view().settings.version;
  EXPECT_TRUE(scenario_->Attempt(user_->RemovePeer(primary(), "dr")).Is(Fault::kUnavailable));
  EXPECT_EQ(site_->view().settings.version, version);
}

class EtcdRestoredInADrain : public EtcdRestoredLive, public testing::WithParamInterface<bool> {};

TEST_P(EtcdRestoredInADrain, EndsItAndRefusesToCancelIt) {
  Start(QuietSite({1, 2}, 5));
  scenario_->Write(3);
  harbor::Site console(site_->name(), site_->admin().network(), site_->admin().meta());
  const std::string name = scenario_->Owner(*site_).name();
  auto restore = site_->etcd().Backup();
  ASSERT_TRUE(scenario_->Attempt(BeginDrain(console, name)).ok());
  if (GetParam()) restore = site_->etcd().Backup();
  const auto restore_once_moved = [&](const std::string& /*left*/) {
    if (restore && site_->view().OwnerOf(kLog).node != NodeIdOf(name)) {
      std::exchange(restore, nullptr)();
    }
  };
  ExpectRefused(AwaitDrained(console, name, restore_once_moved));
  ASSERT_FALSE(restore);
  ExpectRefused(CancelDrain(console, name));
}

INSTANTIATE_TEST_SUITE_P(BackupHasTheDrain, EtcdRestoredInADrain, testing::Bool());

TEST_F(EtcdRestoredLive, ShowsInStatusThoughItsRevisionCaughtUpUnseen) {
  Start(QuietSite({1, 2}, 5));
  scenario_->Write(3);
  harbor::Site console(site_->name(), site_->admin().network(), site_->admin().meta());
  const Node& drained = site_->nodes().back();
  const auto restore = site_->etcd().Backup();
  ASSERT_TRUE(scenario_->Attempt(BeginDrain(console, drained.name())).ok());
  const auto status_tells = [&] {
    return *scenario_->Attempt(AskWhetherAheadOfEtcd(site_->admin().network(), site_->view()));
  };
  for (const bool restored : {false, true}) {
    scenario_->RunFor(1min);
    site_->etcd().down = true;
    scenario_->RunFor(9s);
    if (restored) restore();
    // As the owners' marks do.
    for (int i = 0; restored && i < 1000; ++i) {
      site_->etcd().Apply({.put = {{"other", ""}}});
    }
    site_->etcd().down = false;
    scenario_->RunFor(15s);
    EXPECT_EQ(status_tells(), restored ? Truth::kYes : Truth::kNo);
  }
  ExpectRecoverToRebuild();
  EXPECT_EQ(site_->view().Find(drained.id())->duty, Duty::kDraining);
}

// Its records of the nodes' earlier processes have higher revisions than any in the rebuilt etcd.
TEST_F(EtcdRestoredLive, ToBeforeARecoverStopsNoNode) {
  Start(QuietSite({1, 2}, 4));
  scenario_->Write(3);
  for (int i = 0; i < 1000; ++i) {
    site_->etcd().Apply({.put = {{"other", ""}}});
  }
  CutPower(AllOf(*site_));
  site_->BootStopped();
  scenario_->Write(3);
  const auto restore = site_->etcd().Backup();
  LoseEtcdAnd({});
  ASSERT_TRUE(TryToRecover().ok());
  const Position last = scenario_->Write(3);
  restore();
  scenario_->RunFor(15s);
  for (const Node& node : site_->nodes()) {
    EXPECT_NE(node.core, nullptr) << node.name();
  }
  ASSERT_TRUE(TryToRecover(/*force=*/true).ok());
  EXPECT_GE(scenario_->ReadAll(*site_), last);
}

struct FormerOwner {
  Result<Position> answer;  // Where it says that the log ends.
  Position acknowledged;    // By its heir.
};

// The one other holder that is left when a former owner wakes.
enum class Fellow : uint8_t { kNone, kSawTheHeir, kWasPausedToo };

FormerOwner AskAFormerOwner(Fellow fellow, Duration after_restore = 0s) {
  Scenario scenario(QuietSite({1, 2}, 5));
  Site& site = scenario.primary();
  scenario.Write(3);
  scenario.RunFor(15s);
  const auto restore = site.etcd().Backup();
  Node& old = scenario.Owner(site);
  Node& other = *scenario.Holders(site).back();
  std::vector<Node*> paused{&old};
  if (fellow == Fellow::kWasPausedToo) paused.push_back(&other);
  for (Node* node : paused) {
    node->machine.Isolate();
    node->machine.Pause();
  }
  scenario.Await("an heir",
                 [&] { return site.Owner(Scenario::kLog) && site.Owner(Scenario::kLog) != &old; });
  const Position acknowledged = scenario.Write();
  restore();
  if (after_restore > 0s) scenario.RunFor(after_restore);
  for (Node& node : site.nodes()) {
    if (&node != &old && (&node != &other || fellow == Fellow::kNone)) node.machine.Crash();
  }
  // The dead holders and etcd answer first.
  scenario.intercept = [&](const Scenario::Message& message) {
    return Scenario::Fate{.delay = message.from.name == other.name() ? 100ms : 0ms};
  };
  // Not through the ledger, which would end the test at a stale answer.
  const std::shared_ptr<ServedLog> served = old.Find(Scenario::kLog);
  for (Node* node : paused) {
    node->machine.Isolate(false);
    node->machine.Resume();
  }
  FormerOwner asked{scenario.Attempt(old.machine.Call(served->ConfirmLast())), acknowledged};
  scenario.intercept = nullptr;
  return asked;
}

TEST_F(EtcdRestoredLive, VouchesForNoFormerOwnerOnceItIsMarked) {
  for (const Fellow fellow : {Fellow::kNone, Fellow::kWasPausedToo}) {
    EXPECT_FALSE(AskAFormerOwner(fellow, /*after_restore=*/15s).answer.ok());
  }
}

TEST_F(EtcdRestoredLive, VouchesForNoFormerOwnerThatReachesNoOtherNode) {
  EXPECT_FALSE(AskAFormerOwner(Fellow::kNone).answer.ok());
}

TEST_F(EtcdRestoredLive, VouchesForNoFormerOwnerWhileOneHolderKnowsBetter) {
  EXPECT_FALSE(AskAFormerOwner(Fellow::kSawTheHeir).answer.ok());
}

TEST_F(EtcdRestoredLive, VouchesForNoFormerOwnerBesideAHolderThatWasPausedToo) {
  EXPECT_FALSE(AskAFormerOwner(Fellow::kWasPausedToo).answer.ok());
}

// Two of four nodes are long cut off. Then the owner is paused, and all the others die. With
// `has_heir`, they first acknowledge a write, and etcd is restored from before that.
FormerOwner AskTheLastOfFour(bool has_heir) {
  Scenario scenario(QuietSite({1, 2}, 4));
  Site& site = scenario.primary();
  scenario.RunFor(15s);
  Position acknowledged = scenario.Write(3);
  Node& old = scenario.Owner(site);
  std::vector<Node*> others = scenario.Holders(site);
  std::erase(others, &old);
  others.at(1)->machine.Isolate();
  others.at(2)->machine.Isolate();
  scenario.RunFor(30s);
  const std::shared_ptr<ServedLog> served = old.Find(Scenario::kLog);
  EXPECT_EQ(*scenario.Attempt(old.machine.Call(served->ConfirmLast())), acknowledged);
  old.machine.Isolate();
  old.machine.Pause();
  if (has_heir) {
    const auto restore = site.etcd().Backup();
    for (Node* node : others) {
      node->machine.Isolate(false);
    }
    scenario.Await("an heir", [&] {
      return site.Owner(Scenario::kLog) && site.Owner(Scenario::kLog) != &old;
    });
    acknowledged = scenario.Write();
    restore();
  }
  for (Node* node : others) {
    node->machine.Crash();
  }
  old.machine.Isolate(false);
  old.machine.Resume();
  return {scenario.Attempt(old.machine.Call(served->ConfirmLast())), acknowledged};
}

TEST_F(EtcdRestoredLive, VouchesForNoFormerOwnerWhoseHoldersWereLongDown) {
  FormerOwner old = AskTheLastOfFour(/*has_heir=*/true);
  EXPECT_FALSE(old.answer.ok()) << *old.answer << " after " << old.acknowledged;
}

TEST(EtcdThatRanOn, VouchesForTheLastOfFourHolders) {
  FormerOwner last = AskTheLastOfFour(/*has_heir=*/false);
  EXPECT_EQ(*last.answer, last.acknowledged);
}

// A site of five nodes, whose log is idle.
class EtcdThatRestarts : public testing::Test {
 protected:
  EtcdThatRestarts() { scenario_.RunFor(15s); }

  void Restart(size_t members) {
    for (size_t member = 0; member < members; ++member) {
      site_.etcd().Restart(member);
    }
  }

  void KillFellows(size_t count) {
    for (Node* node : scenario_.Holders(site_)) {
      if (node == &owner_ || count == 0) continue;
      node->machine.Crash();
      --count;
    }
  }

  bool Answers() {
    const auto served = owner_.Find(Scenario::kLog);
    return served && scenario_.Attempt(owner_.machine.Call(served->ConfirmLast())).ok();
  }

  Scenario scenario_{QuietSite({1, 2}, 5)};
  Site& site_ = scenario_.primary();
  Position written_ = scenario_.Write(3);
  Node& owner_ = scenario_.Owner(site_);
};

TEST_F(EtcdThatRestarts, VouchesWithinTheTolerance) {
  KillFellows(2);
  Restart(3);
  EXPECT_TRUE(Answers());
}

// The nodes that hold nothing of the log are enough for a stripe, so they must be asked too.
TEST(EtcdThatRestartsInALargeSite, VouchesWithinTheTolerance) {
  for (const auto& [code, nodes] : {std::pair{Code{1, 2}, 9}, {{10, 4}, 30}}) {
    Scenario scenario(QuietSite(code, nodes));
    Site& site = scenario.primary();
    scenario.Write(3);
    scenario.RunFor(15s);
    const std::vector<Node*> holders = scenario.Holders(site);
    Node& owner = scenario.Owner(site);
    for (Node* node : std::span(holders).last(code.m)) {
      node->machine.Crash();
    }
    for (size_t member = 0; member < sim::Etcd::kMembers; ++member) {
      site.etcd().Restart(member);
    }
    const auto served = owner.Find(Scenario::kLog);
    const auto answer = scenario.Attempt(owner.machine.Call(served->ConfirmLast()));
    EXPECT_TRUE(answer.ok()) << nodes << " nodes: " << answer.error().what();
  }
}

TEST_F(EtcdThatRestarts, VouchesOnceTheHoldersHaveSince) {
  Restart(3);
  scenario_.RunFor(1min);
  KillFellows(4);
  EXPECT_TRUE(Answers());
}

TEST_F(EtcdThatRestarts, VouchesIfItsMembersTakeTurns) {
  KillFellows(4);
  for (size_t member = 0; member < sim::Etcd::kMembers; ++member) {
    site_.etcd().Restart(member);
    EXPECT_TRUE(Answers());
    scenario_.RunFor(1s);
  }
}

TEST_F(EtcdThatRestarts, DoesNotVouchBesideEnoughSilentNodesToWriteUntilOneReturns) {
  KillFellows(3);
  Restart(2);
  EXPECT_FALSE(Answers());
  scenario_.RunFor(2min);
  EXPECT_FALSE(Answers());
  site_.Boot(*std::ranges::find(site_.nodes(), nullptr, &Node::core));
  scenario_.RunFor(10s);
  EXPECT_GE(scenario_.ReadAll(site_), written_);
}

TEST_F(EtcdRestoredLive, IsRuledOutWithoutWaitingForANodeThatIsDown) {
  Start(QuietSite({1, 2}, 5));
  scenario_->Write(3);
  Node& dead = site_->nodes().front();
  dead.machine.LosePower();
  scenario_->Await("its mark", [&] { return !site_->view().Find(dead.id())->up; });
  scenario_->intercept = [&](const Scenario::Message& message) {
    return Scenario::Fate{.lost = message.to.name == dead.name()};
  };
  harbor::Site console(site_->name(), site_->admin().network(), site_->admin().meta());
  const Instant began = Now();
  ASSERT_TRUE(scenario_->Attempt(console.RefreshToChange()).ok());
  EXPECT_LT(Now() - began, 500ms);
}

TEST_F(EtcdRestoredLive, StopsASwitchoverThatHasBegun) {
  RestoreAtFirst(DescribeLog::kMethod, /*reply=*/false);
  ExpectRefused(user_->Switchover(primary(), dr()));
  EXPECT_EQ(dr().view().settings.role, Role::kStandby);
}

TEST_F(EtcdRestoredLive, ShowsInALogsSettingsIfNoNodeHasToldOfIt) {
  RestoreAtFirst(IsAheadOfEtcd::kMethod, /*reply=*/true);
  ExpectRefused(user_->RemovePeer(primary(), "dr"));
}

TEST_F(EtcdRestoredLive, IsRebuiltThoughItsSettingsAreTheLatest) {
  Start(QuietSite({1, 2}, 5));
  scenario_->Write(3);
  const auto restore = site_->etcd().Backup();
  site_->Boot(scenario_->Owner(*site_));
  const Position last = scenario_->Write(3);
  scenario_->RunFor(10s);
  restore();
  scenario_->RunFor(10s);
  ExpectRecoverToRebuild();
  EXPECT_GE(scenario_->ReadAll(*site_), last);
}

}  // namespace
}  // namespace harbor::simulate
