// News of a promotion reaches every cluster that is in touch, in either direction.

#include <gtest/gtest.h>

#include "testkit/fakes/test_errors.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using enum Clients::Request;
using Message = Scenario::Message;
using Fate = Scenario::Fate;

class ReignNewsTest : public testing::Test {
 protected:
  void Begin(Topology topology) {
    scenario_.emplace(MakePlan(topology));
    user_.emplace(*scenario_);
    user_->SetFarApart();
    AwaitMirrored(*scenario_, site("primary"));
  }

  Site& site(std::string_view name) { return scenario_->site(name); }
  sim::Fabric& fabric() { return scenario_->world().fabric(); }
  Role RoleOf(std::string_view name) { return site(name).view().settings.role.shown(); }

  void Promote(std::string_view name) {
    user_->Complete("promote", [&] { return user_->Promote(site(name), false); });
  }

  Result<Promotion> PromoteUnforced(std::string_view name) {
    Site& standby = site(name);
    harbor::Site console(standby.name(), standby.admin().network(), standby.admin().meta());
    return scenario_->Attempt(harbor::Promote(console, {}));
  }

  void ExpectToYield(std::string_view name) {
    fabric().Heal();
    scenario_->RunFor(10s);
    EXPECT_EQ(RoleOf(name), Role::kDeposed);
  }

  std::optional<Scenario> scenario_;
  std::optional<Operator> user_;
};

TEST_F(ReignNewsTest, APrimaryWithNoPeersYields) {
  Begin(Topology::kPair);
  fabric().Cut("primary", "dr");
  user_->Complete("peer remove", [&] { return user_->RemovePeer(site("primary"), "dr"); });
  Promote("dr");
  ExpectToYield("primary");
}

TEST_F(ReignNewsTest, ItPassesThroughARelayThatIsAFork) {
  Begin(Topology::kChain);
  fabric().Cut("dr", "far");
  scenario_->AwaitWatermark(scenario_->Write());
  Promote("far");
  scenario_->Write(site("far"));
  ExpectToYield("primary");
}

TEST_F(ReignNewsTest, ItNeedsNoLogThatCanAnswer) {
  Begin(Topology::kPair);
  fabric().Cut("primary", "dr");
  Promote("dr");
  scenario_->intercept = [](const Message& message) {
    return Fate{.lost = message.method == Probe::kMethod};
  };
  ExpectToYield("primary");
}

TEST_F(ReignNewsTest, APrimaryThatHasHeardItServesNoReads) {
  Begin(Topology::kPair);
  fabric().Cut("primary", "dr");
  Promote("dr");
  scenario_->Write(site("dr"));
  ExpectToYield("primary");
  EXPECT_TRUE(scenario_->TryOnce(site("primary"), kRead).Is(Fault::kUnavailable));
  user_->Complete("rejoin", [&] { return user_->Rejoin(site("primary"), site("dr"), false); });
  scenario_->Finish(site("dr"));
}

TEST_F(ReignNewsTest, APrimaryThatCannotRecordItServesNoReadsEither) {
  Begin(Topology::kPair);
  fabric().Cut("primary", "dr");
  Promote("dr");
  site("primary").etcd().down = true;
  fabric().Heal();
  scenario_->RunFor(10s);
  EXPECT_TRUE(scenario_->TryOnce(site("primary"), kBlindWrite).Is(Fault::kReadOnly));
  EXPECT_TRUE(scenario_->TryOnce(site("primary"), kRead).Is(Fault::kUnavailable));
}

TEST_F(ReignNewsTest, APausedPrimaryGoesOnServingReads) {
  Begin(Topology::kPair);
  site("primary").ChangeSettings([](Settings& settings) { settings.role = Role::kDeposed; });
  scenario_->RunFor(10s);
  EXPECT_TRUE(scenario_->TryOnce(site("primary"), kRead).ok());
}

TEST_F(ReignNewsTest, ALaterPromotionOutranksSwitchoversThatItNeverHeardOf) {
  Begin(Topology::kFanOut);
  fabric().Cut("primary", "far");
  fabric().Cut("dr", "far");
  user_->Complete("switchover", [&] { return user_->Switchover(site("primary"), site("dr")); });
  user_->Complete("switchover", [&] { return user_->Switchover(site("dr"), site("primary")); });
  scenario_->RunFor(1s);
  Promote("far");
  ExpectToYield("primary");
  EXPECT_EQ(RoleOf("far"), Role::kPrimary);
}

TEST_F(ReignNewsTest, PromoteSeesAHealthyPrimaryBehindARelay) {
  Begin(Topology::kRing);
  EXPECT_TRUE(FailedWith(PromoteUnforced("far"), Fault::kRefused, "is a healthy primary"));
  for (Node& node : site("primary").nodes()) {
    node.machine.LosePower();
  }
  EXPECT_TRUE(FailedWith(PromoteUnforced("far"), Fault::kRefused, "fed only by a standby"));
  Promote("far");
}

class RemovedStandby : public ReignNewsTest {
 protected:
  RemovedStandby() {
    Begin(Topology::kFanOut);
    user_->Complete("peer remove", [&] { return user_->RemovePeer(site("primary"), "far"); });
  }

  void ExpectRefusalWhileDrLives() {
    scenario_->RunFor(10s);
    ASSERT_TRUE(FailedWith(PromoteUnforced("far"), Fault::kRefused, "is a healthy primary"));
    for (Node& node : site("dr").nodes()) {
      node.machine.LosePower();
    }
    EXPECT_TRUE(FailedWith(PromoteUnforced("far"), Fault::kRefused, "it was removed"));
    Promote("far");
  }
};

TEST_F(RemovedStandby, IsNotPromotedBesideTheHeirOfASwitchover) {
  user_->Complete("switchover", [&] { return user_->Switchover(site("primary"), site("dr")); });
  ExpectRefusalWhileDrLives();
}

TEST_F(RemovedStandby, IsNotPromotedBesideTheClusterThatDeposedItsSource) {
  Promote("dr");
  ExpectToYield("primary");
  ExpectRefusalWhileDrLives();
}

TEST_F(ReignNewsTest, ARebuiltPrimaryIsKnownByAPeerThatHasHadAnotherSourceSince) {
  Begin(Topology::kFanOut);
  Site& rebuilt = site("primary");
  for (Node& node : rebuilt.nodes()) {
    node.machine.LosePower();
    node.machine.drive().Wipe();
  }
  rebuilt.etcd().Wipe();
  Promote("far");
  user_->Complete("rejoin", [&] { return user_->Rejoin(site("dr"), site("far"), true); });
  const Position last = scenario_->Write(site("far"));
  scenario_->Await("the new source", [&] { return scenario_->Status(site("dr")).last >= last; });
  fabric().Cut("primary", "far");
  rebuilt.BootStopped();
  scenario_->RunFor(10s);
  EXPECT_EQ(RoleOf("primary"), Role::kStandby);
}

}  // namespace
}  // namespace harbor::simulate
