// A verb that is refused changes nothing, and only a promotion takes a primary's role away.

#include <gtest/gtest.h>

#include "cli/operate/peers.h"
#include "cli/operate/rivals.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

// "far" was seeded from "dr", and is then cut off for a drill.
class DrillCopy : public testing::Test {
 protected:
  DrillCopy() {
    user_.SetFarApart();
    AwaitMirrored(scenario_, scenario_.primary());
    user_.Complete("peer remove", [&] { return user_.RemovePeer(dr_, "far"); });
  }

  // Afterwards neither cluster calls the other, though the link is whole.
  void PromoteApart() {
    scenario_.world().fabric().Cut("dr", "far");
    user_.Complete("promote", [&] { return user_.Promote(far_, false); });
    user_.Complete("peer remove", [&] { return user_.RemovePeer(far_, "dr"); });
    // So that no call that the cut has held up arrives later.
    scenario_.intercept = [](const Scenario::Message& message) {
      return Scenario::Fate{.lost = message.from.site == "far" && CrossesLink(message)};
    };
    scenario_.world().fabric().Heal();
    scenario_.RunFor(10s);
    scenario_.intercept = nullptr;
  }

  Result<std::string> Add(Site& site, const std::string& peer, bool force) {
    harbor::Site console(site.name(), site.admin().network(), site.admin().meta());
    return scenario_.Attempt(AddPeer(console, site.PeerFor(peer), force));
  }

  bool ProductionGoesOn() {
    scenario_.RunFor(10s);
    return scenario_.primary().view().settings.TakesWrites();
  }

  std::optional<Rival> RivalOfFar() {
    harbor::Site console("far", far_.admin().network(), far_.admin().meta());
    return *scenario_.Attempt(FindRival(console));
  }

  Scenario scenario_{MakePlan(Topology::kChain)};
  Operator user_{scenario_};
  Site& dr_ = scenario_.dr();
  Site& far_ = scenario_.site("far");
};

TEST_F(DrillCopy, IsNotAddedAsAPeerEvenByForce) {
  PromoteApart();
  ASSERT_TRUE(ProductionGoesOn());
  const Bytes before = Pack(dr_.view().settings);
  EXPECT_TRUE(Add(dr_, "far", /*force=*/true).Is(Fault::kRefused));
  EXPECT_TRUE(ProductionGoesOn());
  EXPECT_EQ(Pack(dr_.view().settings), before);
}

TEST_F(DrillCopy, AddsProductionsStandbyOnlyByForceAndIsThenNamed) {
  PromoteApart();
  const Result<std::string> refused = Add(far_, "dr", /*force=*/false);
  ASSERT_TRUE(refused.Is(Fault::kRefused));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "would depose primary", refused.error().what());
  EXPECT_TRUE(ProductionGoesOn());
  EXPECT_TRUE(Add(far_, "dr", /*force=*/true).ok());
  EXPECT_FALSE(ProductionGoesOn());
  EXPECT_EQ(scenario_.primary().view().settings.leader, "far");
}

TEST_F(DrillCopy, NamesThePrimaryBehindItsSourceAsTheOneThatItWouldDepose) {
  ASSERT_TRUE(RivalOfFar());
  EXPECT_EQ(RivalOfFar()->name, "primary");
  EXPECT_TRUE(RivalOfFar()->is_healthy);
  scenario_.world().fabric().Cut("dr", "far");
  ASSERT_TRUE(RivalOfFar());
  EXPECT_EQ(RivalOfFar()->name, "primary");
  EXPECT_FALSE(RivalOfFar()->is_healthy);
}

TEST(Rejoin, ThatNeedsAReseedLeavesBothClustersAsTheyWere) {
  Scenario scenario;
  Operator user(scenario);
  scenario.AwaitWatermark(scenario.Write());
  user.Complete("peer remove", [&] { return user.RemovePeer(scenario.primary(), "dr"); });
  const Position held = scenario.Write(20);
  scenario.Await("a trim", [&] {
    scenario.Write();
    scenario.Checkpoint(scenario.primary());
    return scenario.Status(scenario.primary()).first > held;
  });
  const auto both = [&] {
    return Pack(scenario.primary().view().settings) + Pack(scenario.dr().view().settings);
  };
  const Bytes before = both();
  const Result<> refused = scenario.Attempt(user.Rejoin(scenario.dr(), scenario.primary(), false));
  ASSERT_TRUE(refused.Is(Fault::kRefused));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "--reseed", refused.error().what());
  EXPECT_EQ(both(), before);
}

}  // namespace
}  // namespace harbor::simulate
