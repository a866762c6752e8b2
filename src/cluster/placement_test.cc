#include "cluster/placement.h"

#include <gtest/gtest.h>

#include "sim/world.h"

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

TEST(Placement, TooFewNodesOrRacksAreAnError) {
  EXPECT_THROW(PlaceInGroup(Site(0, 1).cluster, 1), Error);
  EXPECT_THROW(PlaceInGroup(Site(13, 13).cluster, 1), Error);
  EXPECT_THROW(PlaceInGroup(Site(30, 3).cluster, 1), Error);
}

}  // namespace
}  // namespace harbor
