#include "front/status/survey.h"

#include <gtest/gtest.h>

#include "front/status/report.h"
#include "front/status/reporter.h"
#include "testkit/fakes/fake_readings.h"
#include "testkit/world/world.h"

namespace harbor {
namespace {

using namespace fakes;

class SurveyTest : public testing::Test {
 protected:
  SurveyTest() {
    for (size_t i = 0; i < 40; ++i) {
      sim::Machine& machine = world_.AddMachine(NodeName(i));
      const auto entered = machine.Enter();
      Core& core =
          machine.Own(std::make_unique<FakeCore>(machine.network(), machine.meta(), made_up_, i));
      machine.Own(std::make_unique<Reporter>(core));
      machine.network().Serve(&core.server());
      machines_.push_back(&machine);
      cores_.push_back(&core);
      addresses_.push_back(machine.address());
    }
    StoreView();
  }

  void StoreView() {
    for (const auto& [key, record] : made_up_.view.records()) {
      world_.etcd().Apply({.put = {{key, record.value}}});
    }
  }

  Result<Survey> Ask() {
    return world_.Attempt(SurveyFromOutside(world_.network(), world_.meta(), addresses_));
  }

  sim::World world_;
  Survey made_up_ = HealthySurvey(Role::kPrimary, 40);
  std::vector<sim::Machine*> machines_;
  std::vector<Core*> cores_;
  std::vector<Address> addresses_;
};

TEST_F(SurveyTest, HungNodesCostOneTimeoutBetweenThem) {
  for (size_t i = 0; i < 10; ++i) {
    machines_[i]->Pause();
  }
  machines_[10]->Crash();
  const Report report = BuildReport(*Ask());
  EXPECT_LT(world_.elapsed(), 2s);
  EXPECT_EQ(report.nodes[0].state, NodeState::kSilent);
  EXPECT_EQ(report.nodes[10].state, NodeState::kDown);
  EXPECT_EQ(report.nodes[11].state, NodeState::kUp);
  EXPECT_EQ(report.peers.at("dr").lag.logs_unknown, 11u);
}

TEST_F(SurveyTest, NodeKnownToBeDownIsNotWaitedFor) {
  machines_[3]->LosePower();
  MarkDown(made_up_.view, 3);
  MarkDown(made_up_.view, 4);
  StoreView();
  const Report report = BuildReport(*Ask());
  EXPECT_LT(world_.elapsed(), 200ms);
  EXPECT_EQ(report.nodes[3].state, NodeState::kDown);
  EXPECT_EQ(report.nodes[4].state, NodeState::kSuspect);
}

TEST_F(SurveyTest, NoStripeIsWholeByAnOwnerThatHasYetToHearOfARestart) {
  ASSERT_EQ(BuildReport(*Ask()).stripes.degraded, 0u);
  Member restarted = made_up_.view.members.at(Node(3));
  restarted.incarnation = Incarnation{2};
  Put(made_up_.view, MemberKey(restarted.name), restarted);
  StoreView();
  cores_[3]->server().Identify({.node = Node(3), .incarnation = restarted.incarnation});
  cores_[3]->cluster().Reset(made_up_.view);
  const Report report = BuildReport(*Ask());
  ASSERT_EQ(report.nodes[3].state, NodeState::kUp);
  EXPECT_EQ(report.stripes.logs_unsurveyed, 39u);
  EXPECT_EQ(report.stripes.healthy, 10u);
  EXPECT_EQ(report.stripes.degraded, std::nullopt);
}

TEST_F(SurveyTest, NoStripeIsWholeUntilADeadNodeIsMarkedDown) {
  machines_[3]->Crash();
  EXPECT_EQ(BuildReport(*Ask()).stripes.healthy, std::nullopt);
}

TEST_F(SurveyTest, WithEtcdDownTheViewComesFromANodeThatIsLeft) {
  world_.etcd().down = true;
  for (size_t i = 0; i < 39; ++i) {
    machines_[i]->LosePower();
  }
  const Report report = BuildReport(*Ask());
  EXPECT_FALSE(report.etcd_answers);
  EXPECT_EQ(report.cluster, "east");
  EXPECT_EQ(report.logs[39].last, 100u);

  machines_[39]->Crash();
  EXPECT_TRUE(Ask().Is(Fault::kUnavailable));
}

TEST_F(SurveyTest, NodeReportsByItsOwnViewWhenEtcdIsDown) {
  for (const bool down : {false, true}) {
    world_.etcd().down = down;
    const Survey survey =
        world_.Run(SurveyFromNode(world_.network(), world_.meta(), made_up_.view));
    EXPECT_EQ(survey.etcd_answers, !down);
    EXPECT_EQ(survey.readings.size(), 40u);
  }
}

}  // namespace
}  // namespace harbor
