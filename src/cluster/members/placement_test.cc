#include "cluster/members/placement.h"

#include <gtest/gtest.h>

#include "testkit/world/world.h"

namespace harbor {
namespace {

struct Site {
  Site(size_t nodes, size_t racks) {
    View view;
    view.settings.code = {10, 4};
    for (size_t i = 0; i < nodes; ++i) {
      const Member member{
          .name = fmt::format("n{}", i), .domain = std::to_string(i % racks), .up = true};
      view.members[member.id()] = member;
    }
    cluster.Reset(std::move(view));
  }

  void MarkSlow(std::initializer_list<int> numbers) {
    View view = cluster.view();
    for (const int number : numbers) {
      view.members.at(NodeIdOf(fmt::format("n{}", number))).slow = true;
    }
    cluster.Reset(std::move(view));
  }

  // Of 100 table extents.
  size_t ExtentsOnSlowNodes() const {
    const auto slow = [this](NodeId node) { return cluster.view().Find(node)->slow; };
    size_t count = 0;
    for (uint64_t seed = 0; seed < 100; ++seed) {
      if (std::ranges::any_of(PlaceInGroup(cluster, seed), slow)) ++count;
    }
    return count;
  }

  size_t MostInOneRack(std::span<const NodeId> nodes) const {
    std::map<std::string, size_t> in_rack;
    size_t most = 0;
    for (const NodeId node : nodes) {
      most = std::max(most, ++in_rack[cluster.view().Find(node)->domain]);
    }
    return most;
  }

  sim::World world;
  Cluster cluster{world.network(), world.meta(), NodeIdOf("n0"), {}};
};

TEST(Placement, FewGroupsSpreadARebuildEvenlyAndSurviveARackAndTwoNodes) {
  const Site site(200, 20);
  std::set<std::set<NodeId>> groups;
  for (uint64_t seed = 0; seed < 16'000; ++seed) {
    const std::vector<NodeId> nodes = PlaceInGroup(site.cluster, seed);
    ASSERT_LE(site.MostInOneRack(nodes), 2);
    groups.emplace(nodes.begin(), nodes.end());
  }
  EXPECT_LE(groups.size(), 1600);

  double skew = 0;
  for (const auto& [lost, member] : site.cluster.view().members) {
    std::map<NodeId, double> helpers;
    double reads = 0;
    double most = 0;
    for (const std::set<NodeId>& group : groups) {
      ASSERT_EQ(group.size(), 14);
      if (!group.contains(lost)) continue;
      reads += 13;
      for (const NodeId helper : group) {
        if (helper != lost) most = std::max(most, ++helpers[helper]);
      }
    }
    skew += most / (reads / 199) / 200;
  }
  EXPECT_LT(skew, 1.55);
}

TEST(Placement, FewRacksHoldAtMostFourBlocksEach) {
  const Site site(18, 4);
  for (uint64_t seed = 0; seed < 200; ++seed) {
    ASSERT_EQ(site.MostInOneRack(PlaceInGroup(site.cluster, seed)), 4);
  }
}

TEST(Placement, AvoidsSlowNodesOnlyWhileTheyAreFew) {
  Site site(20, 20);
  site.MarkSlow({0, 1, 2, 3});
  EXPECT_EQ(site.ExtentsOnSlowNodes(), 0);
  EXPECT_EQ(std::ranges::count(PlaceNearSelf(site.cluster), site.cluster.self()), 0);
  site.MarkSlow({4});
  EXPECT_GT(site.ExtentsOnSlowNodes(), 50);
}

TEST(Placement, UsesSlowNodesRatherThanCrowdARack) {
  // Thirteen racks of one node, and a large one.
  Site site(20, 20);
  View view = site.cluster.view();
  for (int i = 13; i < 20; ++i) {
    view.members.at(NodeIdOf(fmt::format("n{}", i))).domain = "large";
  }
  site.cluster.Reset(std::move(view));
  site.MarkSlow({0});
  EXPECT_EQ(site.ExtentsOnSlowNodes(), 0);
  site.MarkSlow({1});
  for (uint64_t seed = 0; seed < 100; ++seed) {
    ASSERT_LE(site.MostInOneRack(PlaceInGroup(site.cluster, seed)), 2);
  }
}

TEST(Placement, PrefersASlowNodeToOneThatFailed) {
  Site site(15, 15);
  site.MarkSlow({1});
  EXPECT_TRUE(AvoidsSlowNodes(site.cluster));
  site.cluster.NoteFailure(NodeIdOf("n2"));
  EXPECT_FALSE(AvoidsSlowNodes(site.cluster));
  EXPECT_EQ(std::ranges::count(PlaceNearSelf(site.cluster), NodeIdOf("n2")), 0);
}

TEST(Placement, UsesANodeThatWarmsUpOnlyIfItMust) {
  for (const size_t nodes : {14, 15}) {
    Site site(nodes, nodes);
    View view = site.cluster.view();
    view.members.at(site.cluster.self()).warming = true;
    site.cluster.Reset(std::move(view));
    EXPECT_EQ(std::ranges::count(PlaceNearSelf(site.cluster), site.cluster.self()), 15 - nodes);
  }
}

TEST(Placement, TooFewNodesOrRacksAreAnError) {
  EXPECT_THROW(PlaceInGroup(Site(0, 1).cluster, 1), Error);
  EXPECT_THROW(PlaceInGroup(Site(13, 13).cluster, 1), Error);
  EXPECT_THROW(PlaceInGroup(Site(30, 3).cluster, 1), Error);
}

}  // namespace
}  // namespace harbor
