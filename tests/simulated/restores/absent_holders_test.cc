// The nodes with a log's true directory are off, and etcd points to an earlier one.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster/members/placement/landing_streams.h"
#include "testkit/simulator/lost_etcd_fixture.h"
#include "testkit/simulator/lost_extents.h"

namespace harbor::simulate {
namespace {

constexpr std::string_view kWaiting = "may have a later directory";

Plan WithStreams(Plan plan) {
  plan.options.open_log.landing_bytes = LogOptions().landing_bytes;
  return plan;
}

class AbsentHolders : public LostEtcdTest {
 protected:
  Nodes DirectoryHolders() {
    const auto pointer = UnpackMeta<Pointer>(site_->etcd().Get(PointerKey(kLog)).value);
    Nodes nodes;
    for (const Holder& holder : pointer.directory.holders) {
      nodes.push_back(&site_->node(holder.node));
    }
    return nodes;
  }

  Nodes AllBut(const Nodes& left_out) {
    Nodes nodes = AllOf(*site_);
    std::erase_if(nodes, [&](Node* node) { return std::ranges::count(left_out, node) > 0; });
    return nodes;
  }

  Nodes ThreeBystanders() {
    const Nodes nodes = AllBut(HoldersOf(kLog));
    return {nodes.at(0), nodes.at(1), nodes.at(2)};
  }

  void Boot(const Nodes& nodes) {
    for (Node* node : nodes) {
      site_->Boot(*node);
    }
  }

  // The log moves to other nodes after a backup, and its first ones keep what they had, as if they
  // had been off meanwhile. Yields the last write.
  Position RestoreEtcdWithTrueHoldersOff(size_t but) {
    scenario_->Write(3);
    scenario_->RunFor(2s);
    const auto restore = site_->etcd().Backup();
    std::map<Node*, sim::Drive::Image> images;
    for (Node* node : HoldersOf(kLog)) {
      images[node] = node->machine.drive().SyncedImage();
      site_->SetDuty(*node, Duty::kDraining);
    }
    scenario_->RunFor(30s);
    const Position last = scenario_->Write(3);
    Nodes off = DirectoryHolders();
    off.resize(off.size() - but);
    CutPower(AllOf(*site_));
    restore();
    for (const auto& [node, image] : images) {
      node->machine.drive().Restore(image);
    }
    Boot(AllBut(off));
    return last;
  }

  // Of three nodes, the first keeps an image of its disk, and two added ones replace the others.
  Nodes ReplaceTwoOfThree() {
    Start(QuietSite({1, 2}, 3));
    scenario_->Write(3);
    scenario_->RunFor(2s);
    Nodes first = AllOf(*site_);
    image_ = first[0]->machine.drive().SyncedImage();
    CutPower({first[1], first[2]});
    site_->AddNode();
    site_->AddNode();
    return first;
  }

  void RollBackTheFirstAndLoseEtcd(const Nodes& first) {
    CutPower(AllOf(*site_));
    site_->etcd().Wipe();
    first[0]->machine.drive().Restore(*image_);
    Boot(first);
  }

  // A log's streams may be the first to miss them.
  void ExpectToAwaitNodes() {
    const bool lands = scenario_->plan().options.open_log.landing_bytes > 0;
    ExpectClosed(lands ? "is not open: waiting for primary-" : kWaiting);
  }

  void ExpectAllAfterAForcedRecover(std::string_view reason, Position last) {
    site_->BootStopped();
    ExpectClosed(reason);
    ASSERT_TRUE(TryToRecover(/*force=*/true).ok());
    EXPECT_GE(scenario_->ReadAll(*site_), last);
    scenario_->Finish();
  }

  void RestartABystander() { site_->Boot(*AllBut(DirectoryHolders()).front()); }

  Position RecoverWithOneEmptiedAndOneDead(
      size_t nodes, const std::function<void()>& beforehand = [] {}) {
    user_.reset();
    Start(QuietSite({1, 2}, nodes));
    const Position last = scenario_->Write(3);
    scenario_->RunFor(15s);
    beforehand();
    Node& emptied = *LeaveTwoBehind().front();
    site_->etcd().Wipe();
    emptied.machine.drive().Wipe();
    site_->Boot(emptied);
    EXPECT_TRUE(TryToRecover().ok());
    scenario_->RunFor(20s);
    return last;
  }

  std::optional<sim::Drive::Image> image_;
};

TEST_F(AbsentHolders, AreAwaitedAfterEtcdIsRestored) {
  Start(QuietSite({1, 2}, 14));
  const Position last = RestoreEtcdWithTrueHoldersOff(/*but=*/0);
  ExpectToAwaitNodes();
  ExpectAllAfterAForcedRecover("etcd is older than the disks", last);
}

TEST_F(AbsentHolders, AreAwaitedIfTooFewOthersAreLeftToDecodeTheirDirectory) {
  Start(InOwnStripes(QuietSite({4, 2}, 24)));
  const Position last = RestoreEtcdWithTrueHoldersOff(/*but=*/3);
  ExpectToAwaitNodes();
  ExpectAllAfterAForcedRecover("etcd is older than the disks", last);
}

TEST_F(AbsentHolders, KeepALogWithStreamsClosedIfTooFewOthersAreLeftToDecodeTheirDirectory) {
  Start(WithStreams(QuietSite({4, 2}, 24)));
  const Position last = RestoreEtcdWithTrueHoldersOff(/*but=*/3);
  ExpectToAwaitNodes();
  ExpectAllAfterAForcedRecover("etcd is older than the disks", last);
}

class AbsentHoldersOfAStream : public AbsentHolders, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, AbsentHoldersOfAStream, testing::Range(1, 21));

TEST_P(AbsentHoldersOfAStream, AreNamedAndNoLossIsOffered) {
  scenario_.emplace(WithStreams(QuietSite({4, 2}, 24)), /*seed=*/GetParam());
  user_.emplace(*scenario_);
  site_ = &scenario_->primary();
  const Position last = RestoreEtcdWithTrueHoldersOff(/*but=*/3);
  for (int look = 0; look < 20; ++look) {
    scenario_->RunFor(500ms);
    for (const LogId log : LogsAndStreams(site_->view())) {
      ASSERT_FALSE(FindLost(*site_, log)) << FindLost(*site_, log)->problem;
    }
  }
  ExpectToAwaitNodes();
  ExpectAllAfterAForcedRecover("etcd is older than the disks", last);
}

TEST_F(AbsentHolders, AreAwaitedAfterARecoverFromARolledBackDisk) {
  const Nodes first = ReplaceTwoOfThree();
  const Position last = scenario_->Write(3);
  scenario_->RunFor(10s);
  RollBackTheFirstAndLoseEtcd(first);
  ASSERT_TRUE(TryToRecover().ok());
  ExpectClosed(kWaiting);
  Result<Stall> stall = scenario_->Attempt(Operator::AwaitLogs(*site_));
  ASSERT_TRUE(stall.ok());
  EXPECT_EQ(stall->nodes.size(), 2);
  ExpectAllAfterAForcedRecover("`recover` missed some writes", last);
}

TEST_F(AbsentHolders, AreHeardThoughTheirDirectoryNeverGotASpareExtent) {
  const Nodes first = ReplaceTwoOfThree();
  scenario_->Write(3);
  scenario_->RunFor(10s);
  // The next owner gets no log extent after its directory, and so has no edit to record.
  const Epoch epoch = site_->view().OwnerOf(kLog).epoch;
  std::set<Epoch> with_directory;
  scenario_->intercept = [&](const Scenario::Message& message) {
    if (message.method != AppendBlocks::kMethod || message.reply != nullptr)
      return Scenario::Fate{};
    const auto append = Unpack<AppendBlocks>(message.request);
    if (append.copy.log != kLog || append.copy.epoch <= epoch || append.offset > 0)
      return Scenario::Fate{};
    if (append.copy.kind == StreamKind::kDirectory) with_directory.insert(append.copy.epoch);
    return Scenario::Fate{.lost = append.copy.kind == StreamKind::kLog &&
                                  with_directory.contains(append.copy.epoch)};
  };
  site_->Boot(scenario_->Owner(*site_));
  const Position last = scenario_->Write(3);
  scenario_->RunFor(10s);
  scenario_->intercept = nullptr;
  RollBackTheFirstAndLoseEtcd(first);
  ASSERT_TRUE(TryToRecover().ok());
  ExpectAllAfterAForcedRecover("`recover` missed some writes", last);
}

TEST_F(AbsentHolders, AreGivenUpByEvictingThem) {
  Start(QuietSite({1, 2}, 14));
  const Position last = scenario_->Write(3);
  scenario_->RunFor(2s);
  const Nodes off = ThreeBystanders();
  CutPower(AllOf(*site_));
  Boot(AllBut(off));
  ExpectToAwaitNodes();
  site_->SetDuty(*off[0], Duty::kEvicted);
  EXPECT_GE(scenario_->ReadAll(*site_), last);
}

TEST_F(AbsentHolders, HoldUpNoTakeoverOnASiteThatKeptRunning) {
  Start(QuietSite({1, 2}, 14));
  const Position last = scenario_->Write(3);
  scenario_->RunFor(2s);
  const Nodes off = ThreeBystanders();
  CutPower(off);
  scenario_->RunFor(5s);
  LeaveTwoBehind();
  EXPECT_GE(scenario_->ReadAll(*site_), last);
}

TEST_F(AbsentHolders, HoldUpNoRecoverIfTheOthersKeptRunning) {
  Start(QuietSite({1, 2}, 7));
  const Position last = scenario_->Write(3);
  scenario_->RunFor(2s);
  LeaveTwoBehind();
  site_->etcd().Wipe();
  ASSERT_TRUE(TryToRecover().ok());
  EXPECT_GE(scenario_->ReadAll(*site_), last);
}

TEST_F(AbsentHolders, AreNamedAtOnceIfRecoverIsLeftBelowFullWidth) {
  Start(QuietSite({1, 2}, 3));
  scenario_->Write(3);
  Node& off = site_->nodes().back();
  CutPower({&off});
  site_->etcd().Wipe();
  ASSERT_TRUE(TryToRecover().ok());
  const Instant began = Now();
  Result<Stall> stall = scenario_->Attempt(Operator::AwaitLogs(*site_));
  ASSERT_TRUE(stall.ok()) << stall.error().what();
  EXPECT_LT(Now() - began, 20s);  // Two calls to the silent node time out.
  EXPECT_NE(stall->shortage.find("needs 3 live nodes"), std::string::npos) << stall->shortage;
  EXPECT_NE(stall->shortage.find(off.name()), std::string::npos) << stall->shortage;
  site_->BootStopped();
  EXPECT_EQ(scenario_->Attempt(Operator::AwaitLogs(*site_))->shortage, "");
}

TEST_F(AbsentHolders, HoldUpNoRecoverWithOneEmptiedAndOneDead) {
  for (const size_t nodes : {4, 5, 9}) {
    SCOPED_TRACE(nodes);
    const Position last = RecoverWithOneEmptiedAndOneDead(nodes);
    ASSERT_NE(site_->Owner(kLog), nullptr) << scenario_->Describe();
    EXPECT_GE(scenario_->ReadAll(*site_), last);
    scenario_->Finish();
  }
}

TEST_F(AbsentHolders, HoldUpNoRecoverForANodeThatRestartedOrJoinedEarlier) {
  for (const bool joins : {false, true}) {
    SCOPED_TRACE(joins);
    const Position last = RecoverWithOneEmptiedAndOneDead(9, [&] {
      if (joins) {
        site_->AddNode();
      } else {
        RestartABystander();
      }
      scenario_->RunFor(5s);
    });
    ASSERT_NE(site_->Owner(kLog), nullptr) << scenario_->Describe();
    EXPECT_GE(scenario_->ReadAll(*site_), last);
    scenario_->Finish();
  }
}

// Its owner outlives them, and begins a directory to which it cannot move the pointer.
TEST_F(AbsentHolders, HoldUpNoRecoverIfTwoDiedTogetherWithEtcd) {
  Start(QuietSite({1, 2}, 6));
  const Position last = scenario_->Write(3);
  scenario_->RunFor(15s);
  Node& owner = scenario_->Owner(*site_);
  Nodes dead = DirectoryHolders();
  std::erase(dead, &owner);
  dead.resize(2);
  site_->etcd().Wipe();
  CutPower(dead);
  scenario_->Begin(*site_, owner, Clients::Request::kBlindWrite);
  scenario_->RunFor(15s);
  dead[0]->machine.drive().Wipe();
  site_->Boot(*dead[0]);
  ASSERT_GT(CopiesOn(owner, kLog, StreamKind::kDirectory).size(), 1);
  ASSERT_TRUE(TryToRecover().ok());
  scenario_->RunFor(20s);
  ASSERT_NE(site_->Owner(kLog), nullptr) << scenario_->Describe();
  EXPECT_GE(scenario_->ReadAll(*site_), last);
  scenario_->Finish();
}

// Those three could have held a later directory.
TEST_F(AbsentHolders, AreAwaitedAfterARecoverIfTwoOthersMayHaveGoneBack) {
  RecoverWithOneEmptiedAndOneDead(9, [this] { RestartABystander(); });
  ExpectClosed(kWaiting);
}

TEST_F(AbsentHolders, AreGivenUpAfterARecoverWithAnEmptiedHolder) {
  Start(QuietSite({1, 2}, 5));
  const Position last = scenario_->Write(3);
  scenario_->RunFor(2s);
  const Nodes lost = LeaveTwoBehind();
  site_->etcd().Wipe();
  lost[0]->machine.drive().Wipe();
  site_->Boot(*lost[0]);
  ASSERT_TRUE(TryToRecover().ok());
  scenario_->RunFor(5s);
  site_->SetDuty(*lost[1], Duty::kEvicted);
  EXPECT_GE(scenario_->ReadAll(*site_), last);
}

// Below full width a log cannot move its directory, and so cannot renew its roll call.
bool IsReadAfterARecoverWithOneOfThreeOff(size_t restarts) {
  Scenario scenario(QuietSite({1, 2}, 3));
  Site& site = scenario.primary();
  scenario.Write(3);
  scenario.RunFor(15s);
  site.nodes().back().machine.LosePower();
  scenario.RunFor(20s);
  for (size_t node = 0; node < restarts; ++node) {
    site.Boot(site.nodes()[node]);
    scenario.RunFor(20s);
  }
  EXPECT_NE(site.Owner(Scenario::kLog), nullptr);
  site.etcd().Wipe();
  scenario.RunFor(3s);
  Operator user(scenario);
  EXPECT_TRUE(scenario.Attempt(user.Recover(site, ListedNodes(site), /*force=*/false)).ok());
  scenario.RunFor(20s);
  return site.Owner(Scenario::kLog) != nullptr;
}

TEST(OneOfThreeOff, HoldsUpNoRecoverIfAnotherHasRunThroughout) {
  EXPECT_TRUE(IsReadAfterARecoverWithOneOfThreeOff(/*restarts=*/0));
  EXPECT_TRUE(IsReadAfterARecoverWithOneOfThreeOff(/*restarts=*/1));
}

TEST(OpenBug, RecoverWaitsForANodeThatWasOffWhileTheOtherTwoRestarted) {
  const bool is_read = IsReadAfterARecoverWithOneOfThreeOff(/*restarts=*/2);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_read), "is_read");
}

}  // namespace
}  // namespace harbor::simulate
