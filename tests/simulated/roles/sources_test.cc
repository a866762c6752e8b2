// Of a standby's several sources, the primary comes first.

#include <gtest/gtest.h>

#include "mirror/wire/messages.h"
#include "testkit/simulator/crowd.h"
#include "testkit/simulator/lost_extents.h"

namespace harbor::simulate {
namespace {

// "far" gets its first copy from "dr", and is then added to the primary too.
class TwoSources : public testing::Test {
 protected:
  TwoSources() {
    primary_.ChangeSettings([&](Settings& own) { own.peers.push_back(primary_.PeerFor("far")); });
    scenario_.RunFor(3s);
  }

  void Remove(Site& site, const std::string& name) {
    site.ChangeSettings([&](Settings& own) {
      std::erase_if(own.peers, [&](const Peer& peer) { return peer.name == name; });
    });
    scenario_.RunFor(3s);
  }

  // Afterwards no data from the primary arrives.
  void RejoinFar(bool reseed) {
    scenario_.intercept = [](const Scenario::Message& message) {
      const bool is_data = IsOfBatch(message) || message.method == SeedRows::kMethod;
      return Scenario::Fate{.lost = is_data && message.from.site == "primary" &&
                                    message.to.site == "far"};
    };
    ASSERT_TRUE(crowd_.Run(crowd_.Rejoin(far_, primary_, reseed)).ok());
  }

  Scenario scenario_{MakePlan(Topology::kChain, {1, 2})};
  Site& primary_ = scenario_.primary();
  Site& far_ = scenario_.site("far");
  Crowd crowd_{scenario_};
};

TEST_F(TwoSources, AStaleStandbyDoesNotFillAReseedEvenIfThePrimaryIsSilent) {
  Remove(primary_, "dr");
  RejoinFar(/*reseed=*/true);
  scenario_.RunFor(20s);
  EXPECT_EQ(scenario_.Status(far_).last, 0);
  scenario_.world().fabric().Cut("primary", "far");
  scenario_.world().fabric().Cut("primary", "dr");
  scenario_.RunFor(1min);
  EXPECT_EQ(scenario_.Status(far_).last, 0);
  EXPECT_FALSE(crowd_.Run(crowd_.Promote(far_, /*force=*/false)).ok());
  scenario_.intercept = nullptr;
  crowd_.Finish();
}

TEST_F(TwoSources, AStandbyFillsAReseedThatThePrimaryHasLeftToIt) {
  RejoinFar(/*reseed=*/true);
  Remove(primary_, "far");
  const Position last = scenario_.Status(primary_).last;
  scenario_.Await("the copy", [&] { return scenario_.Status(far_).last >= last; });
  EXPECT_EQ(scenario_.Status(far_).source, "dr");
}

TEST_F(TwoSources, APromotedStandbyFillsAReseed) {
  RejoinFar(/*reseed=*/true);
  ASSERT_TRUE(crowd_.Run(crowd_.Promote(scenario_.dr(), /*force=*/true)).ok());
  const Position last = scenario_.Status(scenario_.dr()).last;
  scenario_.Await("the copy", [&] { return scenario_.Status(far_).last >= last; });
}

TEST_F(TwoSources, AStandbyDoesNotShipAgainTheForkThatARejoinDropped) {
  std::map<Node*, sim::Drive::Image> images;
  for (Node& node : primary_.nodes()) {
    images[&node] = node.machine.drive().SyncedImage();
  }
  primary_.etcd().down = true;
  scenario_.RunFor(1500ms);
  for (Node& node : primary_.nodes()) {
    node.machine.LosePower();
    node.machine.drive().Restore(images.at(&node));
  }
  primary_.etcd().down = false;
  scenario_.monitor().AllowGoingBack(primary_);
  primary_.BootStopped();
  ASSERT_TRUE(Accept(scenario_, primary_, Scenario::kLog, AcceptedLoss::kTail).ok());
  scenario_.Owner(primary_);
  const Position forked_end = scenario_.Status(far_).last;

  RejoinFar(/*reseed=*/false);
  scenario_.RunFor(10s);
  EXPECT_LT(scenario_.Status(far_).last, forked_end);
  far_.Boot(scenario_.Owner(far_));
  scenario_.RunFor(10s);
  EXPECT_LT(scenario_.Status(far_).last, forked_end) << "after a takeover";
  scenario_.intercept = nullptr;
  scenario_.AwaitWatermark(forked_end + 1, "far");
}

TEST_F(TwoSources, APromotionKeepsTheLogForThePrimaryThoughOnlyTheStandbyShippedOfLate) {
  scenario_.world().fabric().Cut("primary", "far");
  scenario_.RunFor(1min);
  scenario_.world().fabric().Cut("primary", "dr");
  ASSERT_TRUE(crowd_.Run(crowd_.Promote(far_, /*force=*/false)).ok());
  const Settings promoted = far_.view().settings;
  EXPECT_NE(promoted.FindPeer("primary"), nullptr);
  EXPECT_EQ(promoted.FindPeer("dr"), nullptr);
  crowd_.Finish();
}

TEST_F(TwoSources, TheSourceIsThePrimaryUntilThatRemovesThePeer) {
  EXPECT_EQ(scenario_.Status(far_).source, "primary");
  primary_.ChangeSettings([](Settings& own) { own.peers.back().paused = true; });
  scenario_.RunFor(20s);
  EXPECT_EQ(scenario_.Status(far_).source, "primary");
  Remove(primary_, "far");
  scenario_.RunFor(20s);
  EXPECT_EQ(scenario_.Status(far_).source, "dr");
}

}  // namespace
}  // namespace harbor::simulate
