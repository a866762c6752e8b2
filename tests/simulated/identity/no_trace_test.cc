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

// The primary is put back whole to before it had its peer. Yields whether it stops.
bool StopsOnceItIsPutBackBesideALaterPeer(bool is_put_back) {
  Plan plan = MakePlan();
  plan.sites[1].ships_to.clear();
  Scenario scenario(plan);
  Site& site = scenario.primary();
  Operator user(scenario);
  scenario.AwaitWatermark(scenario.Write());
  EXPECT_TRUE(scenario.Attempt(user.RemovePeer(site, "dr")).ok());
  scenario.Write();
  scenario.RunFor(15s);
  const auto put_back = SnapshotOfDisks(site);
  const auto restore = site.etcd().Backup();
  const Position kept = scenario.Status(site).last;
  EXPECT_TRUE(scenario.Attempt(user.AddPeer(site, site.PeerFor("dr"))).ok());
  scenario.AwaitWatermark(scenario.Write(3));
  if (is_put_back) {
    put_back();
    restore();
    site.ledger(kLog).AllowGoingBack();
    site.ledger(kLog).Fork(Epoch{Raw(site.view().OwnerOf(kLog).epoch) + 1}, kept);
    site.BootStopped();
  } else {
    EXPECT_TRUE(scenario.Attempt(user.RemovePeer(site, "dr")).ok());
    scenario.Write();
  }
  scenario.RunFor(20s);
  const bool names_it = scenario.Describe().find("cluster dr knows of others") != std::string::npos;
  EXPECT_EQ(names_it, site.Owner(kLog) == nullptr) << scenario.Describe();
  return names_it;
}

TEST(LaterPeer, StopsAPrimaryThatWasPutBack) {
  EXPECT_TRUE(StopsOnceItIsPutBackBesideALaterPeer(/*is_put_back=*/true));
}

TEST(LaterPeer, StopsNoPrimaryThatHasRemovedIt) {
  EXPECT_FALSE(StopsOnceItIsPutBackBesideALaterPeer(/*is_put_back=*/false));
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
