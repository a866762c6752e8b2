#include "cluster/members/placement/landing_streams.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "cluster/members/records/load_map.h"

namespace harbor {
namespace {

class LandingStreams : public testing::Test {
 protected:
  void Start(size_t nodes, uint32_t logs) {
    view_ = {};
    view_.settings.logs = logs;
    view_.settings.role = Role::kPrimary;
    GrowTo(nodes);
  }

  void GrowTo(size_t nodes) {
    for (size_t i = view_.members.size(); i < nodes; ++i) {
      view_.members[Node(i)] = {.name = fmt::format("n{}", i), .up = true};
    }
    CarryOut();
  }

  static NodeId Node(size_t i) { return NodeIdOf(fmt::format("n{}", i)); }

  // Yields how many moves it took.
  size_t CarryOut() {
    for (size_t moves = 0; moves < 1000; ++moves) {
      std::vector<Move> plan = PlanStreamMoves(view_, true);
      if (plan.empty()) plan = PlanStreamSpread(view_);
      if (plan.empty()) return moves;
      view_.Merge({OwnerKey(plan[0].log), PackMeta(Owner{plan[0].to, Epoch{1}}), ++revision_});
    }
    ADD_FAILURE() << "the plan does not come to rest";
    return 0;
  }

  NodeId FirstLanderOf(NodeId node) { return view_.OwnerOf(StreamsOfNode(view_, node).at(0)).node; }

  View view_;
  MetaStore::Revision revision_ = 0;
};

TEST_F(LandingStreams, LeaveNoisyMachinesForCalmOnesAndStayApart) {
  Start(400, 400);
  LoadMap map;
  const auto publish = [&](auto noise_of_machine) {
    for (size_t node = 0; node < 400; ++node) {
      map.nodes[Node(node)] = {.machine = node % 100, .millicores = 4000};
      map.nodes[Node(node)].noise = noise_of_machine(node % 100);
    }
    view_.Merge({std::string(kLoadMapKey), PackMeta(map), ++revision_});
    return CarryOut();
  };
  publish([](size_t) { return 0; });
  const size_t moves = publish([](size_t machine) { return machine % 4; });
  EXPECT_GT(moves, 5);
  EXPECT_LT(moves, 20);
  std::set<uint64_t> machines;
  for (const LogId stream : ExistingStreams(view_)) {
    const NodeCores& lander = map.nodes.at(view_.OwnerOf(stream).node);
    EXPECT_LE(lander.noise, 1);
    EXPECT_TRUE(machines.insert(lander.machine).second);
  }
  // Not for one step, nor where all are noisy.
  EXPECT_EQ(publish([](size_t machine) { return machine % 4 == 0 ? 1 : 2; }), 0);
  EXPECT_EQ(publish([](size_t) { return 3; }), 0);
}

TEST_F(LandingStreams, FollowNodesAndNotLogs) {
  for (const uint32_t logs : {400, 4096}) {
    Start(400, logs);
    EXPECT_EQ(ExistingStreams(view_).size(), 25);
    std::map<LogId, size_t> senders;
    for (const auto& [node, member] : view_.members) {
      const std::vector<LogId> streams = StreamsOfNode(view_, node);
      EXPECT_NE(view_.OwnerOf(streams.at(0)).node, view_.OwnerOf(streams.at(1)).node);
      EXPECT_LE(++senders[streams[0]], 32);
    }
  }
  Start(3, 1);
  EXPECT_EQ(ExistingStreams(view_).size(), 2);
}

// The machine that loses a stream then has the fewest, which must not draw it back.
TEST_F(LandingStreams, LeaveTheMachineOfAShunnedNode) {
  Start(64, 64);
  for (size_t i = 0; i < 64; ++i) {
    Member& member = view_.members.at(Node(i));
    member.domain = fmt::format("host{}", i % 4);
    member.address = fmt::format("{}:{}", member.domain, i);
  }
  for (const LogId stream : ExistingStreams(view_)) {
    Member& lander = view_.members.at(view_.OwnerOf(stream).node);
    lander.slow = true;
    CarryOut();
    EXPECT_NE(view_.Find(view_.OwnerOf(stream).node)->domain, lander.domain);
    lander.slow = false;
  }
}

TEST_F(LandingStreams, NoneIsNamedBeforeItExists) {
  view_.settings.logs = 8;
  EXPECT_TRUE(StreamsOfNode(view_, Node(0)).empty());
}

TEST_F(LandingStreams, ADeathChangesNoChoiceAndGrowthChangesFew) {
  Start(160, 4096);
  const View before = view_;
  const auto changed = [&] {
    return std::ranges::count_if(before.members, [&](const auto& one) {
      return StreamsOfNode(before, one.first) != StreamsOfNode(view_, one.first);
    });
  };
  view_.members.at(FirstLanderOf(Node(0))).up = false;
  EXPECT_EQ(CarryOut(), 1);
  EXPECT_EQ(changed(), 0);
  GrowTo(176);
  EXPECT_GT(changed(), 0);
  EXPECT_LT(changed(), 48);
}

TEST_F(LandingStreams, BusyNodesGetTheirOwnAndLaterOnesTakeThoseOver) {
  Start(32, 320);
  for (size_t first = 0; first < 32; first += 8) {
    for (size_t i = 0; i < 32; ++i) {
      view_.members.at(Node(i)).busy = i / 8 == first / 8;
    }
    EXPECT_LE(CarryOut(), 8);
    for (size_t i = first; i < first + 8; ++i) {
      EXPECT_EQ(FirstLanderOf(Node(i)), Node(i));
    }
    EXPECT_LE(ExistingStreams(view_).size(), 2 + 8);
  }
}

// A burst of writes leaves a stream on every node.
TEST_F(LandingStreams, ASharedOneMovesOnlyOnceAmongUnusedOnes) {
  Start(40, 410);
  for (const bool busy : {true, false}) {
    for (auto& [node, member] : view_.members) {
      member.busy = busy;
    }
    CarryOut();
  }
  view_.members.at(FirstLanderOf(Node(0))).up = false;
  EXPECT_EQ(CarryOut(), 1);
}

TEST_F(LandingStreams, ANodesTwoEndOnDifferentMachines) {
  // The last has more streams than machines.
  for (const auto& [nodes, machines] : {std::pair(3, 3), {12, 4}, {64, 64}, {180, 5}}) {
    Start(nodes, 4096);
    for (int i = 0; i < nodes; ++i) {
      view_.members.at(Node(i)).machine = fmt::format("m{}", i % machines);
      view_.members.at(Node(i)).up = i == 0;
    }
    CarryOut();
    for (const bool busy : {false, true}) {
      for (auto& [node, member] : view_.members) {
        member.up = true;
        member.busy = busy;
      }
      const size_t moves = CarryOut();
      EXPECT_LT(moves, ExistingStreams(view_).size());
      const auto machine_of = [&](LogId one) {
        return view_.Find(view_.OwnerOf(one).node)->machine;
      };
      for (const auto& [node, member] : view_.members) {
        const std::vector<LogId> streams = StreamsOfNode(view_, node);
        ASSERT_NE(machine_of(streams.at(0)), machine_of(streams.at(1))) << nodes << " nodes";
      }
    }
  }
}

TEST_F(LandingStreams, ThoseOfEarlierReleasesAreStillPossible) {
  for (const uint32_t logs : {1, 2, 33, 400, 16384}) {
    const LogId last{kFirstLandingStream + std::max(2u, (logs + 15) / 16) - 1};
    EXPECT_EQ(std::ranges::count(LogsAndPossibleStreams(logs), last), 1);
    EXPECT_TRUE(IsLandingStream(last));
  }
}

}  // namespace
}  // namespace harbor
