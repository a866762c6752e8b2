// etcd is lost, and every copy of a log's last directory is rolled back. One node has later blocks,
// but is off during `recover`.

#include "cluster/members/placement/landing_streams.h"
#include "testkit/simulator/lost_etcd_fixture.h"
#include "testkit/simulator/storage_audit.h"

namespace harbor::simulate {
namespace {

constexpr std::string_view kMissed = "has blocks that are later than the directory";

// The parameter says whether the log had a new owner in the time that is lost.
class LaterBlocks : public LostEtcdTest, public testing::WithParamInterface<bool> {
 protected:
  using Images = std::map<Node*, sim::Drive::Image>;

  Images TakeImages() {
    Images images;
    for (Node* node : AllOf(*site_)) {
      images[node] = node->machine.drive().SyncedImage();
    }
    return images;
  }

  void BootTheOthersFrom(const Images& images) {
    CutPower(AllOf(*site_));
    for (Node* node : AllOf(*site_)) {
      if (node == late_) continue;
      node->machine.drive().Restore(images.at(node));
      site_->Boot(*node);
    }
  }

  void RecoverFromThePast(Code code, size_t nodes, bool lands = false, uint64_t seed = 1) {
    Plan plan = QuietSite(code, nodes);
    plan.options.open_log.directory_bytes = 1 * kMiB;
    plan.options.open_log.extent_bytes = 1 * kKiB;
    plan.options.open_log.retention = 24h;
    if (lands) plan.options.open_log.store_interval = 1us;
    user_.reset();
    scenario_.emplace(lands ? plan : InOwnStripes(plan), seed);
    user_.emplace(*scenario_);
    site_ = &scenario_->primary();
    kept_ = scenario_->Write(3);
    scenario_->RunFor(15s);
    const Images past = TakeImages();
    if (GetParam()) site_->Boot(scenario_->Owner(*site_));
    scenario_->RunFor(15s);
    last_ = scenario_->Write(60);
    const auto has_only_entries = [&](Node* node) {
      return CopiesOn(*node, kLog, StreamKind::kDirectory).empty() &&
             CopiesOn(*node, kLog, StreamKind::kLog).size() > 2;
    };
    const Nodes all = AllOf(*site_);
    late_ = all.at(std::ranges::find_if(all, has_only_entries) - all.begin());
    LoseEtcdAnd({});
    scenario_->RunFor(1s);
    blocks_ = CopiesOn(*late_, kLog, {});
    present_ = TakeImages();
    BootTheOthersFrom(past);
    ASSERT_TRUE(TryToRecover().ok());
  }

  void MakeRecoverDoubtALogWithStreams(uint64_t seed) {
    RecoverFromThePast({1, 2}, 12, /*lands=*/true, seed);
    site_->Boot(*late_);
    scenario_->RunFor(30s);
    ASSERT_TRUE(TryToRecover(/*force=*/true).ok());
    ExpectClosed("blocks that are later");
  }

  void ExpectTheLateNodeToStopTheLog() {
    site_->Boot(*late_);
    scenario_->RunFor(30s);
    ExpectClosed(kMissed);
    ASSERT_TRUE(TryToRecover(/*force=*/true).ok());
    ExpectClosed(kMissed);
    EXPECT_TRUE(std::ranges::includes(CopiesOn(*late_, kLog, {}), blocks_));
  }

  void RecoverFromTheTrueDisks() {
    BootTheOthersFrom(present_);
    site_->Boot(*late_);
    ASSERT_TRUE(TryToRecover(/*force=*/true).ok());
  }

  void GiveUpTheRest() {
    const harbor::Owner owner = site_->view().OwnerOf(kLog);
    std::ignore = scenario_->Attempt(
        Call(site_->node(owner.node), AcceptLoss{kLog, owner.epoch, AcceptedLoss::kTail}));
    scenario_->RunFor(60s);
  }

  Node* late_ = nullptr;
  std::vector<CopyId> blocks_;  // Of that node.
  Images present_;
  Position kept_ = 0;
  Position last_ = 0;
};
INSTANTIATE_TEST_SUITE_P(NewOwner, LaterBlocks, testing::Bool());

TEST_P(LaterBlocks, KeepALogClosedThatWaitedForTheirNode) {
  RecoverFromThePast({1, 2}, 12);
  ExpectClosed("may have a later directory");
  ExpectTheLateNodeToStopTheLog();
  RecoverFromTheTrueDisks();
  EXPECT_GE(scenario_->ReadAll(*site_), last_);
  scenario_->Finish();
}

TEST_P(LaterBlocks, StopAnOpenLogBeforeRepairDeletesThem) {
  RecoverFromThePast({4, 2}, 16);
  site_->ledger(kLog).AllowGoingBack();
  site_->ledger(kLog).Fork(Epoch{uint64_t{1} << kGenerationShift}, kept_);
  scenario_->Owner(*site_);
  scenario_->RunFor(5s);
  ExpectTheLateNodeToStopTheLog();
  RecoverFromTheTrueDisks();
  ExpectClosed("it is back at the writes that were missed");
  site_->ledger(kLog).Fork(site_->view().OwnerOf(kLog).epoch, kept_);
  GiveUpTheRest();
  EXPECT_GE(scenario_->ReadAll(*site_), last_);
}

TEST_P(LaterBlocks, AreDeletedOnceAnOperatorGivesThemUp) {
  RecoverFromThePast({1, 2}, 12);
  ExpectTheLateNodeToStopTheLog();
  site_->ledger(kLog).AllowGoingBack();
  site_->ledger(kLog).Fork(Epoch{uint64_t{1} << kGenerationShift}, kept_);
  GiveUpTheRest();
  EXPECT_NE(site_->Owner(kLog), nullptr) << scenario_->Describe();
  EXPECT_EQ(std::ranges::count(CopiesOn(*late_, kLog, {}), blocks_.back()), 0);
}

TEST_P(LaterBlocks, KeepALogWithStreamsClosedOnlyUntilTheTrueDisksReturn) {
  if (MakePlan().options.open_log.landing_bytes == 0) GTEST_SKIP();
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    MakeRecoverDoubtALogWithStreams(seed);
    RecoverFromTheTrueDisks();
    EXPECT_GE(scenario_->ReadAll(*site_), last_);
    scenario_->Finish();
  }
}

using LaterBlocksOfOneOwner = LaterBlocks;
INSTANTIATE_TEST_SUITE_P(SameOwner, LaterBlocksOfOneOwner, testing::Values(false));

TEST_P(LaterBlocksOfOneOwner, LeaveADoubtIfAStreamStillRunsOnFromThePast) {
  if (MakePlan().options.open_log.landing_bytes == 0) GTEST_SKIP();
  MakeRecoverDoubtALogWithStreams(/*seed=*/1);
  const DirectorySnapshot stream =
      *scenario_->Attempt(ReadDirectory(*site_, LogId{kFirstLandingStream + 1}));
  for (const Extent& extent : {stream.self, *stream.state.open, *stream.state.spare}) {
    for (const Holder& holder : std::span(extent.holders).first(3)) {
      Node& node = site_->node(holder.node);
      present_[&node] = node.machine.drive().SyncedImage();
    }
  }
  BootTheOthersFrom(present_);
  site_->Boot(*late_);
  scenario_->RunFor(120s);  // For repair.
  ASSERT_TRUE(TryToRecover(/*force=*/true).ok());
  ExpectClosed("ran on without the disks that have returned");
}

}  // namespace
}  // namespace harbor::simulate
