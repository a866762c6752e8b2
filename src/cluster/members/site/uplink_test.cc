#include "cluster/members/site/uplink.h"

#include <gtest/gtest.h>

#include "testkit/world/world.h"

namespace harbor {
namespace {

class Uplinks : public testing::Test {
 protected:
  static constexpr NodeTreeShape kShape{.roots = 3, .fanout = 4};

  Uplinks() {
    for (int number = 0; number < 100; ++number) {
      const std::string name = std::to_string(number);
      view_.members[NodeIdOf(name)] = {.name = name, .address = name + ":1", .up = true};
      listed_.push_back({name + ":1", {.node = NodeIdOf(name)}});
    }
  }

  // Of each node that is up and no root, once it has left so many.
  std::map<NodeId, NodeId> Relays(const View& known, int left = 0) {
    std::map<NodeId, NodeId> relays;
    for (const auto& [id, member] : view_.members) {
      const Cluster cluster(world_.network(), world_.meta(), id, known);
      Uplink uplink(cluster, listed_, kShape);
      if (!member.up || uplink.IsRoot()) continue;
      for (int i = 0; i < left; ++i) {
        uplink.Leave(*uplink.Relay());
      }
      relays[id] = uplink.Relay()->party.node;
    }
    return relays;
  }

  sim::World world_;
  View view_;
  std::vector<Callee> listed_;
};

TEST_F(Uplinks, AreTheSameBeforeJoiningAndShareTheWork) {
  const std::map<NodeId, NodeId> relays = Relays(view_);
  EXPECT_EQ(relays, Relays(View{}));
  EXPECT_EQ(relays.size(), 100 - kShape.roots);
  for (const auto& [id, member] : view_.members) {
    EXPECT_LE(std::ranges::count(std::views::values(relays), id), kShape.fanout);
  }
}

TEST_F(Uplinks, ADeathMovesOnlyItsOwnChildren) {
  const std::map<NodeId, NodeId> before = Relays(view_);
  auto& [dead, member] = *std::next(view_.members.begin(), 5);
  member.up = false;
  for (const auto& [node, relay] : Relays(view_)) {
    EXPECT_EQ(relay != before.at(node), before.at(node) == dead);
  }
}

TEST_F(Uplinks, LeadToAnEarlierNodeThatIsUpWhateverFails) {
  for (int round = 0; round < 30; ++round) {
    for (auto& [id, member] : view_.members) {
      member.up = world_.rng().Chance(0.5);
    }
    for (const auto& [node, relay] : Relays(view_, round % 8)) {
      EXPECT_LT(relay, node);
      EXPECT_TRUE(view_.Find(relay)->up);
    }
  }
}

}  // namespace
}  // namespace harbor
