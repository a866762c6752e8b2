// etcd and a log's first holders go back to before its true holders were added, and those are off.
// All that knows of the lost time is a node that has no directory of the log.

#include <gtest/gtest-spi.h>

#include "cluster/members/site/etcd_memory.h"
#include "testkit/simulator/lost_etcd_fixture.h"

namespace harbor::simulate {
namespace {

constexpr std::string_view kOld = "etcd is older than the disks";

class Bystander : public LostEtcdTest {
 protected:
  Bystander() {
    Start(QuietSite({1, 2}, 3));
    kept_ = scenario_->Write(3);
    first_ = AllOf(*site_);
    bystander_ = &site_->AddNode();
    scenario_->Await("it to join", [&] { return site_->view().Find(bystander_->id()) != nullptr; });
    site_->SetDuty(*bystander_, Duty::kDraining);
    scenario_->RunFor(30s);
    restore_ = site_->etcd().Backup();
    next_epoch_ = Epoch{Raw(site_->view().OwnerOf(kLog).epoch) + 1};
    for (Node* node : first_) {
      images_[node] = node->machine.drive().SyncedImage();
      added_.push_back(&site_->AddNode());
    }
    scenario_->RunFor(10s);
    for (Node* node : first_) {
      site_->SetDuty(*node, Duty::kDraining);
    }
    scenario_->RunFor(30s);
    last_ = scenario_->Write(3);
  }

  void RecoverAndWrite() {
    ASSERT_TRUE(TryToRecover(/*force=*/true).ok());
    scenario_->RunFor(10s);
    last_ = scenario_->Write(3);
  }

  void RestoreEtcd() {
    restore_();
    // Its revisions pass those that the bystander remembers.
    for (int i = 0; i < 1000; ++i) {
      site_->etcd().Apply({.put = {{"other", ""}}});
    }
  }

  void GoBack() {
    CutPower(first_);
    CutPower(added_);
    RestoreEtcd();
    for (Node* node : first_) {
      node->machine.drive().Restore(images_.at(node));
      site_->Boot(*node);
    }
  }

  // With the bystander out of reach too, the log does go back for now.
  void GoBackUnseen() {
    site_->ledger(kLog).AllowGoingBack();
    site_->ledger(kLog).Fork(next_epoch_, kept_);
    GoBack();
    scenario_->Owner(*site_);
    scenario_->RunFor(20s);
  }

  void ExpectNoAnswerUntilRecover() {
    for (const Instant end = Now() + 10s; Now() < end; scenario_->RunFor(5ms)) {
      ASSERT_EQ(site_->Owner(kLog), nullptr);
    }
    ExpectClosed(kOld);
    site_->BootStopped();
    ASSERT_TRUE(TryToRecover().ok());
    EXPECT_GE(scenario_->ReadAll(*site_), last_);
  }

  Nodes first_;
  Nodes added_;
  Node* bystander_;
  std::map<Node*, sim::Drive::Image> images_;
  std::function<void()> restore_;
  Epoch next_epoch_;
  Position kept_;
  Position last_;
};

TEST_F(Bystander, ThatRanThroughoutKeepsTheLogClosed) {
  GoBack();
  ExpectNoAnswerUntilRecover();
}

// See journal/bugs/a-past-with-no-trace-in-reach-is-served.md.
using OpenBugOfABystander = LostEtcdTest;

TEST_F(OpenBugOfABystander, ItIsNotHeededAfterAForcedRecover) {
  Start(QuietSite({1, 2}, 3));
  const Position kept = scenario_->Write(3);
  scenario_->RunFor(30s);
  const auto restore_disks = SnapshotOfDisks(*site_);
  Node& bystander = site_->AddNode();
  scenario_->Await("it to join", [&] { return site_->view().Find(bystander.id()) != nullptr; });
  site_->SetDuty(bystander, Duty::kDraining);
  const auto restore_etcd = site_->etcd().Backup();
  const Epoch next_epoch{Raw(site_->view().OwnerOf(kLog).epoch) + 1};
  site_->Boot(scenario_->Owner(*site_));
  const Position last = scenario_->Write(3);
  scenario_->RunFor(30s);
  restore_disks();
  restore_etcd();
  site_->ledger(kLog).AllowGoingBack();
  site_->ledger(kLog).Fork(next_epoch, kept);
  site_->BootStopped();
  ExpectClosed(kOld);
  std::ignore = TryToRecover(/*force=*/true);
  scenario_->RunFor(30s);
  auto read = scenario_->TryOnce(*site_, Scenario::Request::kReadAll);
  const bool is_short = read.ok() && *read < last;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_short), "is_short");
}

TEST_F(Bystander, ThatCannotReachEtcdKeepsTheLogClosed) {
  site_->etcd().cut_off = {bystander_->name()};
  GoBack();
  ExpectNoAnswerUntilRecover();
}

TEST_F(Bystander, ThatHasRestartedKeepsTheLogClosed) {
  CutPower({bystander_});
  GoBack();
  site_->Boot(*bystander_);
  ExpectNoAnswerUntilRecover();
}

TEST_F(Bystander, ThatSawARecoverMarksEtcdUnasked) {
  RecoverAndWrite();
  CutPower(first_);
  CutPower(added_);
  restore_();
  scenario_->RunFor(20s);
  EXPECT_TRUE(IsMarkedAsRestored(site_->view()));
}

TEST_F(Bystander, ThatSawARecoverAndCannotReachEtcdKeepsTheLogClosed) {
  RecoverAndWrite();
  site_->etcd().cut_off = {bystander_->name()};
  GoBack();
  ExpectNoAnswerUntilRecover();
}

TEST_F(Bystander, ThatSawARecoverAndStartsLateStopsTheLog) {
  RecoverAndWrite();
  CutPower({bystander_});
  GoBackUnseen();
  site_->Boot(*bystander_);
  ExpectClosed(kOld);
}

TEST_F(Bystander, ThatWasPausedStopsTheLog) {
  bystander_->machine.Pause();
  GoBackUnseen();
  bystander_->machine.Resume();
  ExpectClosed(kOld);
}

TEST_F(Bystander, ThatWasPausedMarksEtcdThoughItsWatchShowsNothing) {
  for (const Node& node : site_->nodes()) {
    if (&node != bystander_) site_->etcd().cut_off.insert(node.name());
  }
  scenario_->RunFor(10s);
  bystander_->machine.Pause();
  scenario_->RunFor(20s);
  RestoreEtcd();
  bystander_->machine.Resume();
  scenario_->RunFor(5s);
  EXPECT_TRUE(IsMarkedAsRestored(site_->view()));
}

TEST_F(Bystander, ThatStartsLateStopsTheLogAndKeepsItsNewerCopies) {
  const View view = site_->view();
  const CopyId newer{kLog, view.OwnerOf(kLog).epoch, 1, StreamKind::kLog};
  const AppendBlocks append{newer, view.Find(bystander_->id())->incarnation, 0, Priority::kCommit,
                            "entries"};
  ASSERT_TRUE(scenario_->Attempt(Call(*bystander_, append)).ok());
  CutPower({bystander_});
  GoBackUnseen();
  // To a later epoch, all that it does not need is garbage.
  while (site_->view().OwnerOf(kLog).epoch <= newer.epoch) {
    site_->Boot(scenario_->Owner(*site_));
    scenario_->RunFor(10s);
  }
  site_->Boot(*bystander_);
  scenario_->RunFor(60s);
  EXPECT_EQ(CopiesOn(*bystander_, kLog, StreamKind::kLog), std::vector{newer});
  ExpectClosed(kOld);
}

}  // namespace
}  // namespace harbor::simulate
