// The known issues in which a site cannot tell its state from a harmless one. Each test demands the
// right answer, and is expected to fail. See journal/no-fix-exists.md.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

constexpr LogId kLog = Scenario::kLog;

// Yields a function that stops the site, and puts its nodes' disks back as they are now.
std::function<void()> SnapshotOfDisks(Site& site) {
  std::map<Node*, sim::Drive::Image> images;
  for (Node& node : site.nodes()) {
    images[&node] = node.machine.drive().SyncedImage();
  }
  return [images] {
    for (const auto& [node, image] : images) {
      node->machine.LosePower();
      node->machine.drive().Restore(image);
    }
  };
}

TEST(OpenBug, AnOldPrimaryThatIsCutOffGoesOnTakingWrites) {
  Scenario scenario;
  scenario.AwaitWatermark(scenario.Write());
  scenario.world().fabric().Cut("primary", "dr");
  ASSERT_TRUE(scenario.Attempt(Operator(scenario).Promote(scenario.dr(), false)).ok());
  const auto written = scenario.TryOnce(scenario.primary(), Clients::Request::kBlindWrite);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(written.ok()), "written");
}

TEST(OpenBug, ALogIsServedWithoutEntriesThatAllItsDisksForgot) {
  Scenario scenario(InOwnStripes(QuietSite({1, 2}, 3)));
  Site& site = scenario.primary();
  scenario.Write();
  scenario.RunFor(3s);
  const auto put_back = SnapshotOfDisks(site);
  const Position acknowledged = scenario.Write();
  put_back();
  site.ledger(kLog).AllowGoingBack();
  site.ledger(kLog).Fork(Epoch{Raw(site.view().OwnerOf(kLog).epoch) + 1}, acknowledged - 1);
  site.BootStopped();
  EXPECT_NONFATAL_FAILURE(
      EXPECT_FALSE(scenario.RunUntil([&] { return site.Owner(kLog) != nullptr; }, 20s)), "Owner");
}

// The clone runs on from the moment of cloning, while the original is out of reach.
TEST(OpenBug, ACloneOfAStandbyConfirmsWhatTheOriginalLacks) {
  Scenario scenario;
  Site& dr = scenario.dr();
  scenario.AwaitWatermark(scenario.Write());
  scenario.RunFor(3s);
  const auto original_disks = SnapshotOfDisks(dr);
  const auto original_etcd = dr.etcd().Backup();
  const Position confirmed = scenario.Write();
  scenario.AwaitWatermark(confirmed);
  scenario.world().fabric().Cut("primary", "dr");
  dr.ledger(kLog).AllowGoingBack();
  original_disks();
  original_etcd();
  dr.BootStopped();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(scenario.Status(dr).last, confirmed), "confirmed");
}

}  // namespace
}  // namespace harbor::simulate
