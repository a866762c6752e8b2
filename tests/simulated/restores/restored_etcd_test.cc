// etcd is restored from a backup whose pointers may be right, but whose other records are not.

#include "testkit/simulator/lost_etcd_fixture.h"

namespace harbor::simulate {
namespace {

using RestoredEtcd = LostEtcdTest;

TEST_F(RestoredEtcd, WithOlderSettingsStopsTheLogsUntilRecover) {
  Start(MakePlan());
  scenario_->AwaitWatermark(scenario_->Write(3));
  const auto restore = site_->etcd().Backup();
  site_->PausePeers(true);
  scenario_->RunFor(2s);
  const Position last = scenario_->Write(3);
  CutPower(AllOf(*site_));
  restore();
  site_->BootStopped();
  ExpectClosed("etcd is older than the disks");
  ASSERT_TRUE(TryToRecover().ok());
  EXPECT_GE(scenario_->ReadAll(*site_), last);
  EXPECT_TRUE(site_->view().settings.peers.at(0).paused);
}

TEST_F(RestoredEtcd, DoesNotTurnAwayTheNodesThatReplacedEvictedOnes) {
  Start(QuietSite({1, 2}, 6));
  scenario_->Write(3);
  const Nodes all = AllOf(*site_);
  const Nodes replaced(all.begin(), all.begin() + 3);
  for (Node* node : replaced) {
    node->machine.LosePower();
    node->machine.drive().Wipe();
    site_->SetDuty(*node, Duty::kEvicted);
    scenario_->RunFor(30s);
  }
  const auto restore = site_->etcd().Backup();
  site_->BootStopped();
  scenario_->RunFor(10s);
  for (Node* node : std::span(all).subspan(3)) {
    site_->SetDuty(*node, Duty::kDraining);
  }
  scenario_->RunFor(30s);
  const Position last = scenario_->Write(3);
  CutPower(all);
  restore();
  site_->BootStopped();
  ASSERT_TRUE(TryToRecover(/*force=*/true).ok());
  EXPECT_GE(scenario_->ReadAll(*site_), last);
}

}  // namespace
}  // namespace harbor::simulate
