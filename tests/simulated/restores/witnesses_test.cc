// etcd is restored from a backup, or rebuilt from too little. No log may open on less than the
// disks know.

#include "cluster/members/placement/landing_streams.h"
#include "cluster/members/site/founders.h"
#include "core/runtime/promise.h"
#include "testkit/simulator/lost_etcd_fixture.h"

namespace harbor::simulate {
namespace {

using Witnesses = LostEtcdTest;

TEST_F(Witnesses, KeepARestoredEtcdFromRollingALogBack) {
  Start(QuietSite({1, 2}, 5));
  scenario_->Write(3);
  scenario_->RunFor(2s);
  const auto restore = site_->etcd().Backup();
  LeaveTwoBehind();
  const Position last = scenario_->Write(3);
  scenario_->RunFor(2s);
  CutPower(AllOf(*site_));
  restore();
  site_->BootStopped();
  ExpectClosed("etcd is older than the disks");
  ASSERT_TRUE(TryToRecover(/*force=*/true).ok());
  EXPECT_GE(scenario_->ReadAll(*site_), last);
  scenario_->Finish();
}

TEST_F(Witnesses, TellAPlainRecoverThatEtcdIsOld) {
  Start(QuietSite({1, 2}, 5));
  scenario_->Write(3);
  const auto restore = site_->etcd().Backup();
  LeaveTwoBehind();
  const Position last = scenario_->Write(3);
  CutPower(AllOf(*site_));
  restore();
  site_->BootStopped();
  ExpectClosed("etcd is older than the disks");
  ASSERT_TRUE(TryToRecover().ok());
  EXPECT_GE(scenario_->ReadAll(*site_), last);
}

TEST_F(Witnesses, AreHeardThoughTheOldHoldersNeverRestarted) {
  Start(QuietSite({1, 2}, 5));
  scenario_->Write(3);
  scenario_->RunFor(2s);
  const auto restore = site_->etcd().Backup();
  Nodes apart = scenario_->Holders(*site_);
  std::erase(apart, &scenario_->Owner(*site_));
  for (const LogId stream : ExistingStreams(site_->view())) {
    std::erase(apart, &site_->node(site_->view().OwnerOf(stream).node));
  }
  apart.resize(2);
  const auto is_apart = [&](const sim::Host& host) {
    return std::ranges::count(apart, host.name, &Node::name) > 0;
  };
  scenario_->intercept = [&](const Scenario::Message& message) {
    return Scenario::Fate{.lost = is_apart(message.from) || is_apart(message.to)};
  };
  site_->etcd().cut_off = {apart[0]->name(), apart[1]->name()};
  scenario_->Write(3);
  scenario_->RunFor(10s);
  const Position last = scenario_->Write(3);
  scenario_->RunFor(2s);
  for (Node* node : AllOf(*site_)) {
    if (std::ranges::count(apart, node) == 0) node->machine.LosePower();
  }
  restore();
  site_->etcd().cut_off.clear();
  scenario_->intercept = nullptr;
  site_->BootStopped();
  ExpectClosed("etcd is older than the disks");
  ASSERT_TRUE(TryToRecover(/*force=*/true).ok());
  EXPECT_GE(scenario_->ReadAll(*site_), last);
  scenario_->Finish();
}

TEST_F(Witnesses, KeepAnEtcdFromBeforeTheLogFromStartingItAfresh) {
  Start(QuietSite({1, 2}, 5));
  scenario_->Await("a cluster", [&] { return site_->view().members.size() == 5; });
  ASSERT_EQ(site_->etcd().Get(PointerKey(kLog)).revision, 0);
  const auto restore = site_->etcd().Backup();
  const Position last = scenario_->Write(3);
  CutPower(AllOf(*site_));
  restore();
  site_->BootStopped();
  ExpectClosed("etcd is older than the disks");
  ASSERT_TRUE(TryToRecover(/*force=*/true).ok());
  EXPECT_GE(scenario_->ReadAll(*site_), last);
  scenario_->Finish();
}

TEST_F(Witnesses, ThatRecoverMissedStopTheLogWhenTheyReturn) {
  Start(QuietSite({1, 2}, 3));
  const Position kept = scenario_->Write(3);
  scenario_->RunFor(2s);
  const Nodes on = AllOf(*site_);
  const sim::Drive::Image snapshot = on[0]->machine.drive().SyncedImage();
  const std::vector<Member> older_file = ListedNodes(*site_);
  CutPower({on[1], on[2]});
  site_->AddNode();
  site_->AddNode();
  scenario_->Write(3);
  scenario_->RunFor(10s);
  CutPower(AllOf(*site_));
  site_->etcd().Wipe();
  on[0]->machine.drive().Restore(snapshot);
  // Nothing in reach knows of the added nodes, so the log does go back for now.
  site_->ledger(kLog).AllowGoingBack();
  site_->ledger(kLog).Fork(Epoch{uint64_t{1} << kGenerationShift}, kept);
  for (Node* node : on) {
    site_->Boot(*node);
  }
  scenario_->RunFor(3s);
  ASSERT_TRUE(scenario_->Attempt(user_->Recover(*site_, older_file)).ok());
  scenario_->Owner(*site_);
  scenario_->RunFor(5s);
  site_->BootStopped();
  scenario_->RunFor(1s);
  EXPECT_EQ(site_->Owner(kLog), nullptr);
  ExpectClosed("`recover` missed some writes");

  // The next owner knows, and an operator can give those writes up.
  CutPower(on);
  for (Node* node : on) {
    site_->Boot(*node);
  }
  ExpectClosed("harbor accept-loss");
  std::vector<LogId> logs = ExistingStreams(site_->view());
  logs.push_back(kLog);
  for (const LogId log : logs) {
    const harbor::Owner owner = site_->view().OwnerOf(log);
    std::ignore = scenario_->Attempt(
        Call(site_->node(owner.node), AcceptLoss{log, owner.epoch, AcceptedLoss::kTail}));
  }
  scenario_->RunFor(60s);
  EXPECT_NE(site_->Owner(kLog), nullptr) << scenario_->Describe();
}

TEST_F(Witnesses, OfAnEpochThatARestoredEtcdGaveOutAgainAreNoGarbage) {
  Start(QuietSite({1, 2}, 3));
  const Position kept = scenario_->Write(3);
  scenario_->RunFor(2s);
  const Nodes first = AllOf(*site_);
  const Epoch next{Raw(site_->view().OwnerOf(kLog).epoch) + 1};
  const auto restore = site_->etcd().Backup();
  CutPower(first);
  std::map<Node*, sim::Drive::Image> images;
  for (Node* node : first) {
    images[node] = node->machine.drive().SyncedImage();
  }
  // One takeover puts the log on three new nodes.
  for (Node* node : first) {
    site_->SetDuty(*node, Duty::kDraining);
  }
  for (int i = 0; i < 3; ++i) {
    site_->AddNode();
  }
  scenario_->Await("an heir", [&] { return site_->view().OwnerOf(kLog).epoch >= next; });
  site_->BootStopped();
  scenario_->Write(20);
  scenario_->RunFor(30s);
  ASSERT_EQ(site_->view().OwnerOf(kLog).epoch, next);

  CutPower(AllOf(*site_));
  restore();
  site_->ledger(kLog).AllowGoingBack();
  site_->ledger(kLog).Fork(next, kept);
  for (Node* node : first) {
    node->machine.drive().Restore(images.at(node));
    site_->Boot(*node);
  }
  scenario_->Owner(*site_);
  ASSERT_EQ(site_->view().OwnerOf(kLog).epoch, next);
  scenario_->RunFor(5s);
  site_->BootStopped();
  ExpectClosed("etcd is older than the disks");

  for (const char* reason : {"it is back at", "it is as it ran on", "it is back at"}) {
    ASSERT_TRUE(TryToRecover(/*force=*/true).ok());
    ExpectClosed(reason);
  }
  const auto pointer = UnpackMeta<Pointer>(site_->etcd().Get(PointerKey(kLog)).value);
  for (const Holder& holder : pointer.directory.holders) {
    const Node* node = &site_->node(holder.node);
    EXPECT_EQ(std::ranges::count(first, node), 0);
  }
}

TEST_F(Witnesses, ThatAreOffKeepTheirTablesOnOtherNodes) {
  Start(QuietSite({1, 2}, 6));
  scenario_->Write(3);
  Node& owner = scenario_->Owner(*site_);
  Nodes others = AllOf(*site_);
  std::erase(others, &owner);
  CutPower({others[0]});
  scenario_->RunFor(5s);
  // As another claim of this epoch would have left it.
  const View view = site_->view();
  const CopyId table{kLog, view.OwnerOf(kLog).epoch, 1, StreamKind::kTable};
  const AppendBlocks append{table, view.Find(owner.id())->incarnation, 0, Priority::kFlush, "rows"};
  ASSERT_TRUE(scenario_->Attempt(Call(owner, append)).ok());
  const auto is_kept = [&] {
    return std::ranges::count(CopiesOn(owner, kLog, StreamKind::kTable), table) > 0;
  };
  scenario_->RunFor(60s);
  EXPECT_TRUE(is_kept());
  site_->BootStopped();
  scenario_->RunFor(60s);
  EXPECT_FALSE(is_kept());
}

TEST_F(Witnesses, RecoverKeepsTheDutiesThatARestoredEtcdLacks) {
  Start(QuietSite({1, 2}, 7));
  scenario_->Write(3);
  const auto restore = site_->etcd().Backup();
  const Nodes nodes = AllOf(*site_);
  const std::vector<Member> listed = ListedNodes(*site_);
  site_->SetDuty(*nodes[0], Duty::kDraining);
  site_->Destroy(*nodes[1]);
  site_->SetDuty(*nodes[1], Duty::kEvicted);
  scenario_->RunFor(1s);
  CutPower(nodes);
  restore();
  // Its revisions pass those that the nodes remember.
  for (int i = 0; i < 1000; ++i) {
    site_->etcd().Apply({.put = {{"other", ""}}});
  }
  site_->BootStopped();
  scenario_->RunFor(10s);
  ASSERT_TRUE(scenario_->Attempt(user_->Recover(*site_, listed, /*force=*/true)).ok());
  EXPECT_EQ(site_->view().Find(nodes[0]->id())->duty, Duty::kDraining);
  EXPECT_EQ(site_->view().Find(nodes[1]->id())->duty, Duty::kEvicted);
}

TEST_F(Witnesses, RecoverDoesNotStartAWipedLogEmpty) {
  Plan plan = QuietSite({1, 2}, 30);
  plan.logs = 6;
  Start(plan);
  scenario_->Write(3);
  scenario_->RunFor(5s);
  LoseEtcdAnd(HoldersOf(kLog));
  ASSERT_TRUE(TryToRecover().ok());
  ExpectClosed("accept-loss --empty");
  // The emptied nodes have joined by now, and look like any others.
  LoseEtcdAnd({});
  ASSERT_TRUE(TryToRecover().ok());
  ExpectClosed("accept-loss --empty");
}

TEST_F(Witnesses, RecoverDoesNotStartAGrantedStreamEmpty) {
  Start(MakePlan(), "dr");
  scenario_->clients().Start(20ms);
  scenario_->RunFor(5s);
  LoseEtcdAnd({});
  scenario_->RunFor(1s);
  for (Node* node : AllOf(*site_)) {
    Erase(*node, LogId{kFirstLandingStream});
  }
  ASSERT_TRUE(TryToRecover().ok());
  ExpectClosed("its landing streams are not open");
  const Result<Stall> stall = scenario_->Attempt(Operator::AwaitLogs(*site_));
  EXPECT_TRUE(stall.ok()) << "`recover` must say so, and not wait";
}

TEST_F(Witnesses, RecoverDoesNotFallBackToAnOldDirectory) {
  Start(QuietSite({1, 2}, 5));
  scenario_->Write(3);
  scenario_->RunFor(2s);
  const Nodes stale = LeaveTwoBehind();
  scenario_->Write(3);
  scenario_->RunFor(10s);
  LoseEtcdAnd({});
  scenario_->RunFor(1s);
  for (Node* node : AllOf(*site_)) {
    if (std::ranges::count(stale, node) == 0) Erase(*node, kLog, StreamKind::kDirectory);
  }
  ASSERT_TRUE(TryToRecover().ok());
  ExpectClosed("later than the last directory that is left");
}

TEST_F(Witnesses, ForcedRecoverKeepsEtcdsMark) {
  Start(QuietSite({1, 2}, 4));
  scenario_->Write(3);
  std::map<Node*, sim::Drive::Image> images;
  for (Node* node : AllOf(*site_)) {
    images[node] = node->machine.drive().SyncedImage();
  }
  const Position last = scenario_->Write(3);
  // A stream has a record for each write, and its mark is the first to stop the log.
  const Position mark = scenario_->plan().options.open_log.landing_bytes > 0 ? 6 : last;
  scenario_->RunFor(1s);
  CutPower(AllOf(*site_));
  for (const auto& [node, image] : images) {
    node->machine.drive().Restore(image);
  }
  site_->BootStopped();
  ASSERT_TRUE(TryToRecover(/*force=*/true).ok());
  ExpectClosed(fmt::format("etcd knows that {} was committed", mark));
}

TEST_F(Witnesses, AHalfMadeLogOrStreamIsNoLoss) {
  Start(MakePlan(), "dr");
  // Their first directories get a snapshot, and no record after it.
  scenario_->intercept = [&](const Scenario::Message& message) {
    if (message.method != AppendBlocks::kMethod || message.reply != nullptr)
      return Scenario::Fate{};
    const auto append = Unpack<AppendBlocks>(message.request);
    return Scenario::Fate{.lost = IsLandingStream(append.copy.log) && append.offset > 0};
  };
  scenario_->AwaitWatermark(scenario_->Write(3));
  ASSERT_FALSE(HoldersOf(LogId{kFirstLandingStream}).empty());
  LoseEtcdAnd({});
  scenario_->intercept = nullptr;
  ASSERT_TRUE(TryToRecover().ok());
  scenario_->Finish();
}

TEST_F(Witnesses, RecoverGoesRoundACopyThatCannotBeRead) {
  Start(QuietSite({1, 2}, 5));
  const Position last = scenario_->Write(3);
  const Node* bad = HoldersOf(kLog, StreamKind::kDirectory).front();
  site_->etcd().Wipe();
  scenario_->intercept = [&](const Scenario::Message& message) {
    return Scenario::Fate{.lost = message.method == ReadBlocks::kMethod &&
                                  message.to.name == bad->name()};
  };
  ASSERT_TRUE(TryToRecover().ok());
  EXPECT_GE(scenario_->ReadAll(*site_), last);
  scenario_->Finish();
}

TEST_F(Witnesses, RecoverKeepsDrainsAndEvictionsThroughAPowerCut) {
  Start(QuietSite({1, 2}, 9));
  const Position last = scenario_->Write(3);
  const Nodes nodes = AllOf(*site_);
  site_->SetDuty(*nodes[0], Duty::kDraining);
  site_->SetDuty(*nodes[1], Duty::kDraining);
  const std::vector<Member> listed = ListedNodes(*site_);
  for (Node* node : {nodes[2], nodes[3], nodes[4]}) {
    site_->Destroy(*node);
    site_->SetDuty(*node, Duty::kEvicted);
    scenario_->RunFor(30s);
  }
  site_->SetDuty(*nodes[1], Duty::kServing);
  scenario_->RunFor(1s);
  LoseEtcdAnd({});
  scenario_->RunFor(3s);
  ASSERT_TRUE(scenario_->Attempt(user_->Recover(*site_, listed)).ok());
  EXPECT_GE(scenario_->ReadAll(*site_), last);
  const View view = site_->view();
  EXPECT_EQ(view.Find(nodes[0]->id())->duty, Duty::kDraining);
  EXPECT_EQ(view.Find(nodes[1]->id())->duty, Duty::kServing);
  EXPECT_EQ(view.Find(nodes[2]->id())->duty, Duty::kEvicted);
}

TEST_F(Witnesses, RecoverFindsTheNodesThatAnOlderFileLacks) {
  Start(QuietSite({1, 2}, 3));
  scenario_->Write(3);
  const std::vector<Member> listed = ListedNodes(*site_);
  const Nodes first = AllOf(*site_);
  for (int i = 0; i < 6; ++i) {
    site_->AddNode();
  }
  scenario_->RunFor(10s);
  site_->SetDuty(*first[0], Duty::kDraining);
  site_->SetDuty(*first[1], Duty::kDraining);
  scenario_->RunFor(30s);
  const Position last = scenario_->Write(3);
  LoseEtcdAnd({});
  scenario_->RunFor(3s);
  ASSERT_TRUE(scenario_->Attempt(user_->Recover(*site_, listed)).ok());
  EXPECT_EQ(site_->view().members.size(), 9);
  EXPECT_GE(scenario_->ReadAll(*site_), last);
}

TEST_F(Witnesses, KeepEmptiedNodesFromFoundingAClusterBesideTheData) {
  Start(QuietSite({1, 2}, 5));
  scenario_->Write(3);
  Nodes emptied = AllOf(*site_);
  emptied.resize(3);
  CutPower(emptied);
  site_->etcd().Wipe();
  for (Node* node : emptied) {
    node->machine.drive().Wipe();
  }
  site_->BootStopped();
  scenario_->RunFor(20s);
  EXPECT_TRUE(site_->etcd().records().empty());
}

TEST_F(Witnesses, ThatAreSilentForAWhileStillKeepAClusterFromBeingFounded) {
  Start(QuietSite({1, 2}, 5));
  scenario_->Write(3);
  Nodes emptied = AllOf(*site_);
  emptied.resize(3);
  CutPower(emptied);
  site_->etcd().Wipe();
  for (Node* node : emptied) {
    node->machine.drive().Wipe();
  }
  scenario_->intercept = [until = Now() + 10s](const Scenario::Message& message) {
    return Scenario::Fate{.lost = message.method == "node.identity" && Now() < until};
  };
  site_->BootStopped();
  scenario_->RunFor(30s);
  EXPECT_TRUE(site_->etcd().records().empty());
}

TEST_F(Witnesses, CountADiskThatIsEmptiedWhileRecoverRunsAsMissing) {
  Start(QuietSite({3, 2}, 7));
  const Position last = scenario_->Write(3);
  LoseEtcdAnd({});
  scenario_->RunFor(3s);
  const Nodes nodes = AllOf(*site_);
  CutPower({nodes[0], nodes[1]});
  Scope command;
  const Future<> ended = harbor::Start(command, user_->Recover(*site_, ListedNodes(*site_)));
  scenario_->RunFor(1s);
  ASSERT_FALSE(ended.ready());
  nodes[2]->machine.Crash();
  nodes[2]->machine.drive().Wipe();
  site_->Boot(*nodes[2]);
  EXPECT_TRUE(scenario_->Attempt(ended.Get()).Is(Fault::kUnavailable));
  site_->BootStopped();
  ASSERT_TRUE(TryToRecover().ok());
  EXPECT_GE(scenario_->ReadAll(*site_), last);
}

// Empties etcd and three of five nodes, and starts those. Yields whether they serve.
bool ServesBesideVeterans(void (*stop)(sim::Machine&)) {
  Scenario scenario(QuietSite({1, 2}, 5));
  Site& site = scenario.primary();
  scenario.Write(3);
  const Nodes nodes = AllOf(site);
  for (Node* node : nodes) {
    stop(node->machine);
  }
  site.etcd().Wipe();
  site.ledger(Scenario::kLog).AllowGoingBack();
  site.ledger(Scenario::kLog).Fork(Epoch{}, 0);
  for (Node* node : std::span(nodes).first(3)) {
    node->machine.drive().Wipe();
    site.Boot(*node);
  }
  scenario.RunFor(5min);
  return site.Owner(Scenario::kLog) != nullptr;
}

TEST(Founders, WithNoPeerWaitForNodesThatStaySilent) {
  EXPECT_FALSE(ServesBesideVeterans([](sim::Machine& machine) { machine.LosePower(); }));
}

TEST(Founders, WithAnEmptyPeerWaitForNodesThatStaySilent) {
  Scenario scenario(MakePlan());
  Site& site = scenario.primary();
  scenario.Write(3);
  const Nodes nodes = AllOf(site);
  Nodes emptied = AllOf(scenario.dr());
  emptied.insert(emptied.end(), nodes.begin(), nodes.begin() + 3);
  CutPower(nodes);
  CutPower(AllOf(scenario.dr()));
  for (Node* node : emptied) {
    node->machine.drive().Wipe();
  }
  site.etcd().Wipe();
  scenario.dr().etcd().Wipe();
  scenario.dr().BootStopped();
  for (Node* node : std::span(nodes).first(3)) {
    site.Boot(*node);
  }
  scenario.RunFor(1min);
  EXPECT_TRUE(site.etcd().records().empty());
}

TEST(Founders, WaitForNodesThatRefuseConnections) {
  EXPECT_FALSE(ServesBesideVeterans([](sim::Machine& machine) { machine.Crash(); }));
}

// The first three of five nodes and etcd are emptied, and started while the other two are off.
class Refounding : public Witnesses {
 protected:
  void SetUp() override {
    Start(QuietSite({1, 2}, 5));
    last_ = scenario_->Write(3);
    nodes_ = AllOf(*site_);
    for (Node* node : nodes_) {
      node->machine.Crash();
    }
    site_->etcd().Wipe();
    site_->ledger(kLog).AllowGoingBack();
  }

  void StartEmptied() {
    for (Node* node : std::span(nodes_).first(3)) {
      node->machine.drive().Wipe();
      site_->Boot(*node);
    }
  }

  Nodes nodes_;
  Position last_ = 0;
};

TEST_F(Refounding, LeavesTheDataToBeRecovered) {
  StartEmptied();
  scenario_->RunFor(1min);
  ASSERT_FALSE(HasMadeLogs(site_->view()));
  const ClusterId refounded = site_->view().settings.id;
  site_->BootStopped();
  scenario_->RunFor(10s);
  ASSERT_FALSE(HasMadeLogs(site_->view()));
  ASSERT_TRUE(TryToRecover().ok());
  EXPECT_NE(site_->view().settings.id, refounded);
  EXPECT_GE(scenario_->ReadAll(*site_), last_);
}

TEST_F(Refounding, WithoutTheAbsentNodesLeavesTwoClustersBetweenWhichRecoverDoesNotChoose) {
  site_->ledger(kLog).Fork(Epoch{}, 0);
  nodes_[3]->unlisted = nodes_[4]->unlisted = true;
  StartEmptied();
  scenario_->Write();
  site_->BootStopped();
  scenario_->RunFor(10s);
  const uint64_t version = site_->view().settings.version;
  for (const bool force : {false, true}) {
    const Result<> recovered = TryToRecover(force);
    ASSERT_TRUE(recovered.Is(Fault::kRefused)) << force;
    EXPECT_PRED_FORMAT2(testing::IsSubstring, "several clusters", recovered.error().what());
    EXPECT_PRED_FORMAT2(testing::IsSubstring, nodes_[4]->name(), recovered.error().what());
  }
  EXPECT_EQ(site_->view().settings.version, version);
}

TEST(Founders, OfAStandbyWaitToo) {
  for (const bool refuses : {false, true}) {
    Plan plan = MakePlan(Topology::kPair, {1, 2});
    plan.sites[1].nodes = 5;
    Scenario scenario(plan);
    Site& dr = scenario.dr();
    scenario.AwaitWatermark(scenario.Write());
    const Nodes nodes = AllOf(dr);
    for (Node* node : nodes) {
      refuses ? node->machine.Crash() : node->machine.LosePower();
    }
    dr.etcd().Wipe();
    for (Node* node : std::span(nodes).first(3)) {
      node->machine.drive().Wipe();
      dr.Boot(*node);
    }
    scenario.RunFor(2min);
    EXPECT_FALSE(HasMadeLogs(dr.view())) << refuses;
  }
}

}  // namespace
}  // namespace harbor::simulate
