// etcd is lost or put back while a primary's newest writes are only in landing streams.

#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/stream_commit_fixture.h"

namespace harbor::simulate {
namespace {

class LandedWrites : public StreamCommitTest {
 protected:
  void Recover(bool force = false) {
    scenario_->RunFor(3s);
    Operator user(*scenario_);
    *scenario_->Attempt(user.Recover(site(), ListedNodes(site()), force));
  }

  void MoveStream(LogId stream) {
    const Epoch before = site().view().OwnerOf(stream).epoch;
    site().Boot(LanderOf(stream));
    scenario_->Await("a new lander", [&] { return site().view().OwnerOf(stream).epoch > before; });
    scenario_->RunFor(5s);
  }
};
INSTANTIATE_TEST_SUITE_P(Codes, LandedWrites, BothCodes());

TEST_P(LandedWrites, AreRecoveredWithoutEtcdAndMDisksOfTheirStream) {
  Start();
  const Position last = WriteToStream();
  const std::vector<Node*> holders = HoldersOf(streams_[0]);
  CutAllPower();
  site().etcd().Wipe();
  for (Node* node : std::span(holders).first(GetParam().m)) {
    node->machine.drive().Wipe();
  }
  site().BootStopped();
  Recover();
  EXPECT_GE(scenario_->ReadAll(site()), last);
  scenario_->Finish();
}

TEST_P(LandedWrites, AreMissedAfterRecoverIfNothingIsLeftOfTheirStream) {
  Start();
  WriteToStream();
  const std::string folder = fmt::format("blocks/{}/", Raw(streams_[0]));
  for (Node& node : site().nodes()) {
    node.machine.Crash();
    node.machine.drive().LosePower(sim::Drive::Unsynced::kKept);
    sim::Drive::Image image = node.machine.drive().SyncedImage();
    std::erase_if(image.files, [&](const auto& file) {
      return file.first.starts_with("blocks/journal") || file.first.starts_with(folder);
    });
    node.machine.drive().Restore(image);
  }
  site().etcd().Wipe();
  site().BootStopped();
  Recover();
  scenario_->RunFor(20s);
  EXPECT_EQ(site().Owner(kLog), nullptr);
  ASSERT_TRUE(Accept(*scenario_, site(), streams_[0], AcceptedLoss::kWholeLog).ok());
  scenario_->RunFor(20s);
  EXPECT_EQ(site().Owner(kLog), nullptr);
  EXPECT_TRUE(FindLost(site(), kLog)) << scenario_->Describe();
}

TEST_P(LandedWrites, AreMissedAfterRecoverIfTheirStreamIsFromBeforeTheirGrant) {
  Start();
  const LogId stream = streams_[0];
  std::map<std::string, sim::Drive::Image> earlier;
  for (Node& node : site().nodes()) {
    site().Boot(node);  // This moves its journal into the files.
    site().etcd().cut_off.insert(node.name());
  }
  scenario_->RunFor(5s);
  for (Node& node : site().nodes()) {
    earlier[node.name()] = node.machine.drive().SyncedImage();
  }
  site().etcd().cut_off.clear();
  for (int i = 0; i < 4; ++i) {
    scenario_->Write();
    scenario_->RunFor(3s);
  }
  WriteToStream();

  const std::string folder = fmt::format("blocks/{}/", Raw(stream));
  const auto is_streams = [&](const auto& file) { return file.first.starts_with(folder); };
  for (Node& node : site().nodes()) {
    node.machine.Crash();
    node.machine.drive().LosePower(sim::Drive::Unsynced::kKept);
    sim::Drive::Image image = node.machine.drive().SyncedImage();
    std::erase_if(image.files, [&](const auto& file) {
      return file.first.starts_with("blocks/journal") || is_streams(file);
    });
    std::ranges::copy_if(earlier[node.name()].files, std::inserter(image.files, image.files.end()),
                         is_streams);
    node.machine.drive().Restore(image);
  }
  site().etcd().Wipe();
  site().BootStopped();
  Recover();
  scenario_->RunFor(20s);
  EXPECT_EQ(site().Owner(kLog), nullptr);
  EXPECT_TRUE(FindLost(site(), kLog)) << scenario_->Describe();
}

// Only the stream's pointer is out of date.
TEST_P(LandedWrites, AreNotLostToAnEtcdFromBeforeTheirStreamMoved) {
  Start();
  const std::function<void()> restore = site().etcd().Backup();
  MoveStream(streams_[0]);
  const Position last = WriteToStream();
  CutAllPower();
  restore();
  site().BootStopped();
  scenario_->RunFor(20s);
  EXPECT_EQ(site().Owner(kLog), nullptr);
  Recover(/*force=*/true);
  EXPECT_GE(scenario_->ReadAll(site()), last);
  scenario_->Finish();
}

TEST_P(LandedWrites, AreNotLostToAnEtcdFromBeforeTheirLogMoved) {
  Start();
  const std::function<void()> restore = site().etcd().Backup();
  site().Boot(scenario_->Owner(site()));
  for (int i = 0; i < 3; ++i) {
    scenario_->Write();
    scenario_->RunFor(2s);
  }
  const Position last = WriteToStream();
  CutAllPower();
  restore();
  site().BootStopped();
  scenario_->RunFor(20s);
  EXPECT_EQ(site().Owner(kLog), nullptr);
  Recover(/*force=*/true);
  EXPECT_GE(scenario_->ReadAll(site()), last);
  scenario_->Finish();
}

TEST_P(LandedWrites, AreAllKeptByARecoverBesideRunningOwners) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    Start(WithSpareNodes(3), seed);
    scenario_->clients().Start(10ms);
    site().etcd().Wipe();
    Recover();
    EXPECT_GT(Writes(), 100);
    scenario_->Finish();
  }
}

}  // namespace
}  // namespace harbor::simulate
