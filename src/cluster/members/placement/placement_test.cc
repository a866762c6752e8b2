#include "cluster/members/placement/placement.h"

#include <gtest/gtest.h>

#include "cluster/members/placement/domains.h"
#include "cluster/members/placement/landing_streams.h"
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

  // Node i is on machine i % `machines`.
  void ShareMachines(size_t machines) {
    View view = cluster.view();
    for (auto& [id, member] : view.members) {
      member.machine = fmt::format("m{}", std::stoul(member.name.substr(1)) % machines);
    }
    cluster.Reset(std::move(view));
  }

  size_t CountMachines(std::span<const NodeId> nodes) const {
    std::set<std::string> machines;
    for (const NodeId node : nodes) {
      machines.insert(cluster.view().Find(node)->machine);
    }
    return machines.size();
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

TEST(Placement, GivesAMachineOneBlock) {
  Site site(180, 5);
  site.ShareMachines(15);
  for (uint64_t seed = 0; seed < 50; ++seed) {
    std::vector<NodeId> nodes = PlaceInGroup(site.cluster, seed);
    EXPECT_EQ(site.CountMachines(nodes), 14);
    nodes.back() = PlaceReplacement(site.cluster, std::span(nodes).first(13), seed);
    EXPECT_EQ(site.CountMachines(nodes), 14);
  }
  const std::vector<NodeId> wide = AddExtras(site.cluster, PlaceNearSelf(site.cluster), 2);
  EXPECT_EQ(wide.size(), 15);
  EXPECT_EQ(site.CountMachines(wide), 15);
}

TEST(Placement, TooFewMachinesAreAnError) {
  Site site(130, 13);
  site.ShareMachines(13);
  EXPECT_THROW(PlaceNearSelf(site.cluster), Error);
}

TEST(Placement, SpreadsLandingStreamsOverMachines) {
  Site site(48, 1);
  site.ShareMachines(4);
  View view = site.cluster.view();
  view.settings.logs = 64;
  view.settings.role = Role::kStandby;
  std::vector<NodeId> landers;
  std::ranges::transform(PlanStreamMoves(view, true), std::back_inserter(landers), &Move::to);
  EXPECT_EQ(landers.size(), 4);
  EXPECT_EQ(site.CountMachines(landers), 4);
}

TEST(MostBlocksOn, CountsAMachineOnceAndEachNodeThatNamesNone) {
  const auto on = [](const char* name, const char* machine) {
    return Member{.name = name, .domain = "rack", .machine = machine};
  };
  EXPECT_EQ(MostBlocksOn({on("a", "x"), on("b", "x"), on("c", "y")}, {10, 4}), 2);
  EXPECT_EQ(MostBlocksOn({on("a", "x"), on("x", ""), on("c", ""), on("c", "")}, {10, 4}), 3);
  EXPECT_EQ(MostBlocksOn({on("a", "x"), on("b", "y"), on("c", "z")}, {1, 2}), 2);
}

TEST(Placement, TooFewNodesOrRacksAreAnError) {
  EXPECT_THROW(PlaceInGroup(Site(0, 1).cluster, 1), Error);
  EXPECT_THROW(PlaceInGroup(Site(13, 13).cluster, 1), Error);
  EXPECT_THROW(PlaceInGroup(Site(30, 3).cluster, 1), Error);
}

}  // namespace
}  // namespace harbor
