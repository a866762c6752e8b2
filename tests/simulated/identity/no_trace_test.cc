// Cases in which a site cannot tell its state from a harmless one. Each test demands the
// right answer, and is expected to fail. See journal/proofs-0.5.0.md.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "mirror/loss/recollection.h"
#include "testkit/simulator/lost_etcd_fixture.h"
#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"
#include "testkit/simulator/storage_audit.h"

namespace harbor::simulate {
namespace {

constexpr LogId kLog = Scenario::kLog;

Plan OneWayPair() {
  Plan plan = MakePlan();
  plan.sites[1].ships_to.clear();
  return plan;
}

// The primary has a snapshot from a time when it had no peer.
class LaterPeer : public testing::Test {
 protected:
  LaterPeer() {
    scenario_.AwaitWatermark(scenario_.Write());
    RemoveThePeer();
    scenario_.RunFor(15s);
    restore_disks_ = SnapshotOfDisks(site_);
    restore_etcd_ = site_.etcd().Backup();
    kept_ = scenario_.Status(site_).last;
    EXPECT_TRUE(scenario_.Attempt(user_.AddPeer(site_, site_.PeerFor("dr"))).ok());
    scenario_.AwaitWatermark(scenario_.Write(30));
  }

  void RemoveThePeer() {
    EXPECT_TRUE(scenario_.Attempt(user_.RemovePeer(site_, "dr")).ok());
    scenario_.Write();
  }

  void PutBack() {
    restore_disks_();
    restore_etcd_();
    site_.ledger(kLog).AllowGoingBack();
    site_.ledger(kLog).Fork(Epoch{Raw(site_.view().OwnerOf(kLog).epoch) + 1}, kept_);
    site_.BootStopped();
  }

  bool StopsThePrimary() {
    scenario_.RunFor(20s);
    const std::string state = scenario_.Describe();
    const bool is_named = state.find("cluster dr knows of others") != std::string::npos;
    EXPECT_EQ(is_named, site_.Owner(kLog) == nullptr) << state;
    return is_named;
  }

  Scenario scenario_{OneWayPair()};
  Site& site_ = scenario_.primary();
  Operator user_{scenario_};
  std::function<void()> restore_disks_;
  std::function<void()> restore_etcd_;
  Position kept_ = 0;
};

TEST_F(LaterPeer, StopsAPrimaryThatWasPutBack) {
  PutBack();
  EXPECT_TRUE(StopsThePrimary());
}

// Its word could be a lie. See journal/bugs/a-receiver-stops-a-log.md.
using OpenBugOfALaterPeer = LaterPeer;

TEST_F(OpenBugOfALaterPeer, OneThatOnlyReceivesStopsNoPrimaryThatWasPutBack) {
  scenario_.world().fabric().receivers = {{"primary", "dr"}};
  PutBack();
  const bool is_stopped = StopsThePrimary();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_stopped), "is_stopped");
}

TEST_F(LaterPeer, StopsNoPrimaryThatHasRemovedIt) {
  RemoveThePeer();
  EXPECT_FALSE(StopsThePrimary());
}

TEST_F(LaterPeer, StopsNoPrimaryThatAcceptedTheLossThoughTheForkIsForgotten) {
  std::optional<OfferEvidence> offer;
  scenario_.intercept = [&](const Scenario::Message& message) {
    if (message.method == OfferEvidence::kMethod) offer = Unpack<OfferEvidence>(message.request);
    return Scenario::Fate{};
  };
  PutBack();
  ASSERT_TRUE(StopsThePrimary());
  ASSERT_TRUE(Accept(scenario_, site_, kLog, AcceptedLoss::kTail).ok());
  scenario_.Write();
  EXPECT_FALSE(StopsThePrimary());
  scenario_.intercept = nullptr;

  // As after hundreds of handoffs, it remembers only a term that the primary never had.
  std::vector<Term>& terms = offer.value().own.history.terms;
  terms = {terms.back()};
  terms[0].first = offer->own.last;
  terms[0].id = TermId{1};
  EXPECT_TRUE(scenario_.Attempt(site_.CallOwner(kLog, *offer)).ok());
  EXPECT_FALSE(StopsThePrimary());
}

// The standby has forgotten the terms that they shared, so their fork may be later than the loss.
TEST(OpenBug, AnOldPeerStopsAPrimaryAgainForALossThatItAccepted) {
  Scenario scenario(OneWayPair());
  Site& site = scenario.primary();
  scenario.AwaitWatermark(scenario.Write());
  scenario.dr().ChangeSettings([](Settings& settings) { settings.history = HistoryPolicy{}; });
  scenario.RunFor(15s);
  const auto restore_disks = SnapshotOfDisks(site);
  const auto restore_etcd = site.etcd().Backup();
  const Position kept = scenario.Status(site).last;
  for (int terms = 0; terms < 290; ++terms) {
    site.Boot(scenario.Owner(site));
    scenario.Write();
  }
  for (int round = 0; round < 3; ++round) {
    scenario.AwaitWatermark(scenario.Write());
    scenario.Checkpoint(scenario.dr());
    scenario.RunFor(10s);
  }
  const History remembered = scenario.Attempt(ReadDirectory(scenario.dr(), kLog))->state.history;
  ASSERT_GT(remembered.terms.front().first, kept + 10) << scenario.Describe();
  restore_disks();
  restore_etcd();
  site.ledger(kLog).AllowGoingBack();
  site.ledger(kLog).Fork(Epoch{Raw(site.view().OwnerOf(kLog).epoch) + 1}, kept);
  site.BootStopped();
  scenario.RunFor(20s);
  ASSERT_TRUE(Accept(scenario, site, kLog, AcceptedLoss::kTail).ok());
  scenario.Write();
  scenario.RunFor(30s);
  const bool is_stopped = scenario.Describe().find("cluster dr knows") != std::string::npos;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_stopped), "is_stopped");
}

TEST(StatedLimit, AnOldPrimaryThatIsCutOffGoesOnTakingWrites) {
  Scenario scenario;
  scenario.AwaitWatermark(scenario.Write());
  scenario.world().fabric().Cut("primary", "dr");
  ASSERT_TRUE(scenario.Attempt(Operator(scenario).Promote(scenario.dr(), false)).ok());
  const auto written = scenario.TryOnce(scenario.primary(), Clients::Request::kBlindWrite);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(written.ok()), "written");
}

TEST(StatedLimit, ALogIsServedWithoutEntriesThatAllItsDisksForgot) {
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
TEST(StatedLimit, ACloneOfAStandbyConfirmsWhatTheOriginalLacks) {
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
