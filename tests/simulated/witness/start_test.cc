// A primary whose nodes all start at once may have been put back to a snapshot.

#include "node/fencing/messages.h"
#include "testkit/simulator/lost_etcd_fixture.h"
#include "tests/simulated/witness/three_sites.h"

namespace harbor::simulate {
namespace {

class ColdStart : public testing::Test, protected ThreeSites {
 protected:
  void EndPactBehindCutOf(const std::string& site) {
    fabric().Cut("primary", site);
    scenario.Await("the pact's end", [this] { return !HasPact(); });
    RunFor(3s);
  }

  void CutPowerAndStart() {
    CutPower(AllOf(primary));
    primary.BootStopped();
    RunFor(30s);
  }

  void TakeSnapshot() {
    restore_disks_ = SnapshotOfDisks(primary);
    restore_etcd_ = primary.etcd().Backup();
    for (const LogId log : scenario.logs()) {
      kept_[log] = primary.Status(log).value().last;
    }
  }

  void TakeSnapshotBetweenPacts() {
    EndPactBehindCutOf("dr");
    TakeSnapshot();
    fabric().Heal();
    witness.AwaitFence(primary);
  }

  // Neither news nor entries cross afterwards, since either would stop it too.
  void PutBack() {
    restore_disks_();
    restore_etcd_();
    scenario.monitor().AllowGoingBack(primary);
    for (const auto& [log, last] : kept_) {
      primary.ledger(log).AllowGoingBack();
      primary.ledger(log).Fork(Epoch{Raw(primary.view().OwnerOf(log).epoch) + 1}, last);
    }
    scenario.intercept = [this](const Scenario::Message& message) {
      const bool crosses = (message.from.site == "primary") != (message.to.site == "primary");
      return Scenario::Fate{.lost = crosses && !crossing.contains(message.method)};
    };
    primary.BootStopped();
  }

  void PromoteAndPutBack() {
    Isolate("primary");
    Must(Promote(dr));
    ASSERT_EQ(witness.fenced_promotions(), 1);
    PutBack();
  }

  void ExpectNeverServed() {
    RunFor(30s);
    ExpectServes(primary, false);
  }

  std::set<std::string_view> crossing{"mirror.check_start", "mirror.no_pact", "mirror.call_off",
                                      RenewLease::kMethod, EndPact::kMethod};

 private:
  std::function<void()> restore_disks_;
  std::function<void()> restore_etcd_;
  std::map<LogId, Position> kept_;
};

TEST_F(ColdStart, APrimaryThatIsPutBackToBeforeItsPactStaysFenced) {
  TakeSnapshotBetweenPacts();
  PromoteAndPutBack();
  ExpectNeverServed();
  fabric().Heal();
  ExpectNeverServed();
  witness.Restart();
  ExpectNeverServed();
}

TEST_F(ColdStart, APrimaryThatIsPutBackEndsThePactThatItHasForgotten) {
  TakeSnapshotBetweenPacts();
  PutBack();
  RunFor(30s);
  Isolate("primary");
  RunFor(10s);
  ExpectServes(primary);
  MustFail(Promote(dr, kForce), "has ended its pact");
}

TEST_F(ColdStart, APrimaryThatIsPutBackToAnEarlierPactIsNotFreedByEndingThat) {
  TakeSnapshot();
  EndPactBehindCutOf("dr");
  fabric().Heal();
  witness.AwaitFence(primary);
  fabric().Cut("primary", Witnessed::kName);
  PutBack();
  RunFor(40s);
  ExpectServes(primary);
  Must(Promote(dr, kForce));
  ExpectNeverServed();
}

TEST_F(ColdStart, TheWitnessAloneIsEnoughThoughItStartedAfterTheLastPact) {
  EndPactBehindCutOf("dr");
  witness.Restart();
  RunFor(5s);
  CutPowerAndStart();
  ExpectServes(primary);
  Isolate("primary");
  RunFor(10s);
  ExpectServes(primary);
}

TEST_F(ColdStart, TheHeirAloneKeepsItServingOnALease) {
  EndPactBehindCutOf(Witnessed::kName);
  CutPowerAndStart();
  ExpectServes(primary);
  Isolate("primary");
  RunFor(5s);
  ExpectServes(primary, false);
}

TEST_F(ColdStart, TheHeirSpeaksForAWitnessThatHasRestartedToo) {
  CutPower(AllOf(primary));
  witness.Restart();
  primary.BootStopped();
  RunFor(10s);
  witness.AwaitFence(primary);
  ExpectServes(primary);
  crowd.Finish();
}

TEST_F(ColdStart, NodesThatRestartInTurnNeedNeither) {
  EndPactBehindCutOf("dr");
  Isolate("primary");
  for (Node& node : primary.nodes()) {
    primary.Boot(node);
    RunFor(15s);
  }
  ExpectServes(primary);
}

TEST_F(ColdStart, OnlyForceFreesAPrimaryThatReachesNeither) {
  EndPactBehindCutOf("dr");
  Isolate("primary");
  CutPowerAndStart();
  ExpectServes(primary, false);
  MustFail(witness.Remove(primary, false), "witness remove --force");
  Must(witness.Remove(primary, kForce));
  ExpectServes(primary);
}

}  // namespace
}  // namespace harbor::simulate
