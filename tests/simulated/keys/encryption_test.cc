// Encryption at rest: missing keys, turning it on, rotation and retirement, each with faults.

#include "cli/operate/data_key.h"
#include "log/format/landed_ends.h"
#include "node/host/log_host.h"
#include "testkit/simulator/command.h"
#include "testkit/simulator/console.h"
#include "testkit/simulator/lost_etcd_fixture.h"
#include "testkit/simulator/site_keys.h"

namespace harbor::simulate {
namespace {

Plan PlanWith(bool encrypted, Topology topology = Topology::kAlone) {
  Plan plan = MakePlan(topology);
  plan.encrypted = encrypted;
  plan.engine.max_tables = 1;  // So each flush rewrites all, as RocksDB's Reclaim does.
  return plan;
}

class Encryption : public LostEtcdTest {
 protected:
  Result<> Run(const std::function<Task<>(harbor::Site&)>& verb) {
    Console console(*site_);
    return scenario_->Attempt(verb(console));
  }

  static Task<> Use(harbor::Site& console, KeyId key) { co_await UseDataKey(console, key); }

  KeyId Rotate() {
    const KeyId key = site_->keys().Add();
    *Run([key](auto& console) { return Use(console, key); });
    return key;
  }

  void Rewrite() {
    scenario_->Write(5);
    scenario_->RunFor(2s);
    *Run([](auto& console) { return RewriteLogs(console); });
    scenario_->Checkpoint(*site_);
    scenario_->RunFor(30s);
  }

  // Empty if it may be retired.
  std::string WhyNeeded(KeyId key) {
    const Result<> unused = Run([key](auto& console) { return RequireUnused(console, key); });
    return unused.ok() ? "" : unused.error().what();
  }

  KeyId OldestStored() {
    Console console(*site_);
    const KeyUses uses = *scenario_->Attempt(SurveyKeyUses(console));
    EXPECT_TRUE(uses.unknown.empty());
    return uses.users.begin()->first;
  }

  void RestartAll() {
    CutPower(AllOf(*site_));
    site_->BootStopped();
  }

  KeyId InUse() { return site_->view().settings.data_key.value_or(KeyId{}); }
};

TEST_F(Encryption, NodesWithNoRingOrAnothersStayOutAndHarmNothing) {
  Start(PlanWith(true));
  const Position last = scenario_->Write(20);
  scenario_->Checkpoint(*site_);
  EXPECT_EQ(OldestStored(), site_->keys().ring.newest());
  SiteKeys other("other");
  other.Add();
  for (const DataKeys& wrong : {DataKeys(), other.ring}) {
    for (const Node& node : site_->nodes()) {
      site_->keys().own_rings[node.name()] = wrong;
    }
    RestartAll();
    scenario_->RunFor(20s);
    for (const Node& node : site_->nodes()) {
      EXPECT_FALSE(node.machine.running());
    }
  }
  site_->keys().own_rings.clear();
  site_->BootStopped();
  EXPECT_GE(scenario_->ReadAll(*site_), last);
  scenario_->Finish();
}

TEST_F(Encryption, RecoverIsRefusedWithAnOldRingAndFindsTheKeyWithTheRightOne) {
  Start(PlanWith(true));
  scenario_->Write(10);
  const DataKeys old = site_->keys().ring;
  const KeyId key = Rotate();
  const Position last = scenario_->Write(10);
  LoseEtcdAnd({&site_->nodes()[0]});
  for (const DataKeys& wrong : {DataKeys(), old}) {
    site_->keys().own_rings[""] = wrong;
    EXPECT_TRUE(TryToRecover().Is(Fault::kRefused));
  }
  site_->keys().own_rings.clear();
  *TryToRecover();
  EXPECT_EQ(InUse(), key);
  EXPECT_GE(scenario_->ReadAll(*site_), last);
  scenario_->Finish();
}

TEST_F(Encryption, IsTurnedOnUnderLoadOnlyOnceEveryNodeThatIsUpHasTheKey) {
  Start(PlanWith(false));
  scenario_->Write(20);
  scenario_->clients().Start(20ms);
  const KeyId key = site_->keys().Add();
  site_->keys().own_rings[site_->nodes()[1].name()] = {};
  EXPECT_TRUE(Run([key](auto& console) { return Use(console, key); }).Is(Fault::kRefused));
  EXPECT_EQ(InUse(), KeyId{});
  site_->keys().own_rings.clear();
  *Run([key](auto& console) { return Use(console, key); });
  EXPECT_EQ(OldestStored(), KeyId{});
  Rewrite();
  EXPECT_EQ(OldestStored(), key);
  scenario_->clients().Stop();
  RestartAll();
  scenario_->Finish();
}

TEST_F(Encryption, ARotationThatIsKilledAtAnyStepLosesNothingAndFinishesWhenRunAgain) {
  Start(PlanWith(true));
  scenario_->Write(10);
  Node& off = site_->nodes().back();
  site_->keys().own_rings[off.name()] = site_->keys().ring;
  off.machine.LosePower();
  scenario_->RunFor(10s);
  scenario_->clients().Start(50ms);
  for (size_t steps = 0;; ++steps) {
    const KeyId key = site_->keys().Add();
    bool has_ended = false;
    {
      Command killed([&](Command& command) { return Use(command.Open(*site_), key); }, steps);
      scenario_->Await("the step", [&] { return killed.suspended() || killed.ended(); });
      has_ended = killed.ended();
    }
    scenario_->Write();
    *Run([key](auto& console) { return Use(console, key); });
    ASSERT_EQ(InUse(), key);
    if (has_ended) break;
  }
  scenario_->clients().Stop();
  site_->Boot(off);
  scenario_->RunFor(10s);
  EXPECT_FALSE(off.machine.running());
  site_->keys().own_rings.clear();
  RestartAll();
  scenario_->Finish();
}

TEST_F(Encryption, ANodeThatWasCutOffDuringARotationStopsUnlessItsRingHasTheKey) {
  Start(PlanWith(true));
  scenario_->Write(10);
  for (const bool has_key : {true, false}) {
    Node& node = site_->nodes().back();
    if (!has_key) site_->keys().own_rings[node.name()] = site_->keys().ring;
    scenario_->intercept = [&node](const Scenario::Message& message) {
      const bool is_cut = message.from.name == node.name() || message.to.name == node.name();
      return Scenario::Fate{.lost = is_cut};
    };
    scenario_->RunFor(20s);
    Rotate();
    scenario_->intercept = nullptr;
    scenario_->Write(10);
    scenario_->RunFor(60s);
    EXPECT_EQ(node.machine.running(), has_key);
  }
  site_->keys().own_rings.clear();
  scenario_->Finish();
}

TEST_F(Encryption, AKeyIsRetiredOnlyOnceNothingCanNeedIt) {
  Start(PlanWith(true, Topology::kPair));
  scenario_->Write(20);
  const KeyId first = site_->keys().ring.newest();
  EXPECT_TRUE(WhyNeeded(first).find("rotate") != std::string::npos);
  site_->PausePeers(true);
  scenario_->Write(20);
  Rotate();
  EXPECT_NE(WhyNeeded(first), "");
  // The peer still lacks entries that have the first key.
  Rewrite();
  EXPECT_NE(WhyNeeded(first), "");
  site_->PausePeers(false);
  scenario_->AwaitWatermark(scenario_->Write());
  Rewrite();
  EXPECT_EQ(WhyNeeded(first), "");

  Node& silent = site_->nodes().back();
  silent.machine.LosePower();
  scenario_->RunFor(20s);
  EXPECT_TRUE(WhyNeeded(first).find(silent.name()) != std::string::npos);
  site_->keys().ring.Retire(first);
  const Position last = scenario_->Write();
  LoseEtcdAnd({});
  *TryToRecover();
  EXPECT_GE(scenario_->ReadAll(*site_), last);
  scenario_->Finish();
}

TEST_F(Encryption, HistoryKeepsAKeyInUse) {
  Start(PlanWith(true, Topology::kPair), "dr");
  scenario_->AwaitWatermark(scenario_->Write(20));
  scenario_->Checkpoint(*site_);
  const KeyId first = site_->keys().ring.newest();
  Rotate();
  Rewrite();
  EXPECT_TRUE(WhyNeeded(first).find("history") != std::string::npos) << WhyNeeded(first);
  site_->ChangeSettings([](Settings& settings) { settings.history = HistoryPolicy{}; });
  Rewrite();
  EXPECT_EQ(WhyNeeded(first), "");
  site_->keys().ring.Retire(first);
  RestartAll();
  scenario_->Finish();
}

// They name keys, and the directory that holds them is stored again with each new data key.
TEST_F(Encryption, TheManifestsOfHistoryKeepTheKeyOfTheirTables) {
  Start(PlanWith(true));
  Rewrite();  // So that history begins with some files.
  site_->ChangeSettings([](Settings& settings) { settings.history = {24h / 1ms, 0}; });
  const KeyId first = site_->keys().ring.newest();
  Rotate();
  Rewrite();
  auto& host = dynamic_cast<LogHost&>(scenario_->Owner(*site_).core->logs());
  std::set<KeyId> keys;
  for (const PastStretch& stretch : host.Get(kLog).open_log.state().past.stretches) {
    for (const auto& [name, file] : stretch.differences) {
      if (!file || file->small.empty()) continue;
      keys.insert(file->key ? file->key->id : KeyId{});
      EXPECT_EQ(file->small.find(".table"), Bytes::npos);
    }
  }
  ASSERT_FALSE(keys.empty());
  EXPECT_EQ(*keys.begin(), first);
  scenario_->Finish();
}

TEST_F(Encryption, EntriesThatEtcdKeepsBelowFullWidthAreEncryptedAndHoldTheKey) {
  Plan plan = PlanWith(true);
  plan.expiring_share = 0;  // A log that takes no writes cannot expire a key.
  Start(std::move(plan));
  scenario_->Write(20);
  scenario_->RunFor(10s);
  const KeyId first = site_->keys().ring.newest();
  Rotate();
  const Position last = scenario_->Write(5);
  Node& owner = scenario_->Owner(*site_);
  Nodes others = AllOf(*site_);
  std::erase(others, &owner);
  others.pop_back();
  CutPower(others);
  scenario_->RunFor(30s);
  const auto pointer = UnpackMeta<Pointer>(site_->etcd().Get(PointerKey(kLog)).value);
  ASSERT_TRUE(pointer.ends);
  EXPECT_FALSE(pointer.ends->landed);
  EXPECT_TRUE(pointer.ends->sealed_landed);
  EXPECT_NE(WhyNeeded(first), "");
  site_->Boot(owner);
  EXPECT_GE(scenario_->ReadAll(*site_), last);
  scenario_->Finish();
}

}  // namespace
}  // namespace harbor::simulate
