// Another cluster's files are copied among a node's blocks, without their folder's label.

#include "storage/blocks/copy_files.h"
#include "testkit/simulator/lost_etcd_fixture.h"

namespace harbor::simulate {
namespace {

using StrayFiles = LostEtcdTest;

// Its nodes have the same names, and its log has had more owners.
std::map<std::string, Bytes> DirectoriesOfAnotherCluster() {
  Scenario other(InOwnStripes(QuietSite({1, 2}, 3)), /*seed=*/2);
  for (int owners = 0; owners < 3; ++owners) {
    other.primary().Boot(other.Owner(other.primary()));
    other.Write();
  }
  other.RunFor(5s);
  sim::Drive& drive = other.primary().nodes().front().machine.drive();
  other.primary().nodes().front().machine.Crash();
  drive.LosePower(sim::Drive::Unsynced::kKept);
  const Bytes pointer = other.primary().etcd().Get(PointerKey(Scenario::kLog)).value;
  const std::string path = PathOf(UnpackMeta<Pointer>(pointer).directory.id);
  return {{path, drive.SyncedImage().files.at(path)}};
}

TEST_F(StrayFiles, GiveRecoverNoDirectory) {
  std::map<std::string, Bytes> strays = DirectoriesOfAnotherCluster();
  Start(InOwnStripes(QuietSite({1, 2}, 3)));
  const Position last = scenario_->Write(3);
  scenario_->RunFor(5s);
  CutPower(AllOf(*site_));
  sim::Drive& drive = site_->nodes().front().machine.drive();
  sim::Drive::Image image = drive.SyncedImage();
  image.files.merge(strays);
  drive.Restore(image);
  LoseEtcdAnd({});
  ASSERT_TRUE(TryToRecover().ok());
  EXPECT_GE(scenario_->ReadAll(*site_), last);
  scenario_->Finish();
}

}  // namespace
}  // namespace harbor::simulate
