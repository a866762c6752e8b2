#include "cli/operate/duties.h"

#include <gtest/gtest.h>

#include "core/runtime/promise.h"
#include "node/joining/checked_file.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

Task<> Drain(Site& site, const Node& node) {
  harbor::Site console(site.name(), site.admin().network(), site.admin().meta());
  co_await BeginDrain(console, node.name());
}

TEST(Duties, OfTwoDrainsThatLeaveTooFewNodesOneIsRefused) {
  Scenario scenario(QuietSite({1, 2}, 4));
  Site& site = scenario.primary();
  scenario.Write();
  // Each time they overlap in another way.
  for (int round = 0; round < 20; ++round) {
    Scope commands;
    const Future<> one = Start(commands, Drain(site, site.nodes()[0]));
    const Future<> other = Start(commands, Drain(site, site.nodes()[1]));
    const bool one_began = scenario.Attempt(one.Get()).ok();
    ASSERT_NE(one_began, scenario.Attempt(other.Get()).ok());
    site.SetDuty(site.nodes()[one_began ? 0 : 1], Duty::kServing);
  }
}

// A node is evicted, and its disk kept on a machine that is off. An empty one takes its name.
class ReplacedNode : public testing::Test {
 protected:
  ReplacedNode() {
    scenario_.Write();
    node_.machine.Crash();
    site_.SetDuty(node_, Duty::kEvicted);
    retired_ = &site_.BootTwin(node_);
    retired_->machine.Crash();
    node_.machine.drive().Wipe();
    site_.Boot(node_);
    scenario_.RunFor(5s);
  }

  void ExpectTheOldDiskToBeRefused() {
    site_.Boot(*retired_);
    scenario_.RunFor(5s);
    EXPECT_EQ(retired_->core, nullptr);
  }

  Scenario scenario_{QuietSite({1, 2}, 5)};
  Site& site_ = scenario_.primary();
  Node& node_ = site_.nodes()[0];
  Node* retired_;
};

TEST_F(ReplacedNode, DoesNotDisplaceItsReplacement) {
  ExpectTheOldDiskToBeRefused();
  EXPECT_NE(node_.core, nullptr);
}

TEST_F(ReplacedNode, DoesNotStandInWhileItsReplacementRestarts) {
  node_.machine.Crash();
  ExpectTheOldDiskToBeRefused();
  site_.Boot(node_);
  scenario_.RunFor(5s);
  EXPECT_NE(node_.core, nullptr);
}

// Stops the node, and leaves its folder as 0.2.0 would have.
void MakeOld(Scenario& scenario, Node& node) {
  const std::shared_ptr<Disk> disk = node.machine.disk();
  const Bytes identity = PackVersioned(
      1, std::tuple(scenario.primary().view().settings.id, node.name(), uint32_t{0}, false));
  *scenario.Attempt(node.machine.Call(WriteCheckedFile(disk, "identity", identity)));
  disk->Remove("roster");
  disk->SyncFolder(".");
  node.machine.Crash();
}

TEST(Duties, ALaterFolderThatLacksItsRosterReturnsAfterItsTwin) {
  Scenario scenario(QuietSite({1, 2}, 5));
  Site& site = scenario.primary();
  scenario.Write();
  Node& node = site.nodes()[0];
  node.machine.disk()->Remove("roster");
  node.machine.Crash();
  Node& twin = site.BootTwin(node);
  scenario.RunFor(5s);
  twin.machine.Crash();
  scenario.RunFor(20s);
  site.Boot(node);
  scenario.RunFor(20s);
  EXPECT_NE(node.core, nullptr);
}

// Those kept no trace of an eviction that had ended, and no roster.
TEST(Duties, ADiskThatWasReplacedUnderAnEarlierReleaseDisplacesNothing) {
  Scenario scenario(QuietSite({1, 2}, 5));
  Site& site = scenario.primary();
  scenario.Write();
  MakeOld(scenario, site.nodes()[0]);
  site.Boot(site.nodes()[0]);
  Node& retired = site.BootTwin(site.nodes()[0]);
  scenario.RunFor(5s);
  EXPECT_NE(site.nodes()[0].core, nullptr);
  EXPECT_EQ(retired.core, nullptr);
}

// A stopped site of three nodes that last ran 0.2.0. Each has a second folder at another address.
class TwoOldFolders : public testing::Test {
 protected:
  TwoOldFolders() {
    scenario_.Write();
    for (Node& node : site_.nodes()) {
      MakeOld(scenario_, node);
    }
    scenario_.RunFor(20s);
    const auto downgrade = [](Member& member) { member.release = 0; };
    for (Node& node : site_.nodes()) {
      sim::Machine& admin = site_.admin();
      *scenario_.Attempt(admin.Call(UpdateMember(admin.meta(), node.name(), downgrade)));
      site_.BootTwin(node).machine.Crash();
    }
  }

  // Returns how many of them join.
  size_t Start(std::deque<Node>& nodes, bool moved = false) {
    for (Node& node : nodes) {
      node.starts_with_moved = moved;
      site_.Boot(node);
    }
    scenario_.RunFor(60s);
    return std::ranges::count_if(nodes, [](const Node& node) { return node.core != nullptr; });
  }

  Result<Position> Ask(std::deque<Node>& nodes, Scenario::Request request) {
    for (Node& node : nodes) {
      if (!node.Find(Scenario::kLog)) continue;
      return scenario_.Attempt(scenario_.Begin(site_, node, request).Get());
    }
    return Error(Fault::kUnavailable, "no node serves the log");
  }

  void ExpectAWriteToOutlive(std::deque<Node>& joined, std::deque<Node>& others, bool moved) {
    const Position written = *Ask(joined, Scenario::Request::kReadThenWrite);
    EXPECT_EQ(Start(others, moved), 0);
    EXPECT_GE(*Ask(joined, Scenario::Request::kReadAll), written);
  }

  Scenario scenario_{QuietSite({1, 2}, 3)};
  Site& site_ = scenario_.primary();
};

TEST_F(TwoOldFolders, RetiredOnesTakeNoWritesThoughTheyStartFirst) {
  EXPECT_EQ(Start(site_.twins()), 0);
  EXPECT_EQ(Start(site_.nodes()), 3);
  ExpectAWriteToOutlive(site_.nodes(), site_.twins(), /*moved=*/false);
}

TEST_F(TwoOldFolders, NorDoRetiredOnesThatWereEmptied) {
  for (Node& retired : site_.twins()) {
    retired.machine.drive().Wipe();
  }
  EXPECT_EQ(Start(site_.twins()), 0);
  EXPECT_EQ(Start(site_.nodes()), 3);
}

TEST_F(TwoOldFolders, OriginalsDoNotDisplaceCopiesThatMoved) {
  EXPECT_EQ(Start(site_.twins(), /*moved=*/true), 3);
  ExpectAWriteToOutlive(site_.twins(), site_.nodes(), /*moved=*/false);
  for (Node& copy : site_.twins()) {
    copy.machine.Crash();
  }
  EXPECT_EQ(Start(site_.nodes()), 0) << "nor stand in for them";
  EXPECT_EQ(Start(site_.twins()), 3);
}

TEST_F(TwoOldFolders, CopiesThatMoveTooLateDisplaceNoRunningOriginals) {
  EXPECT_EQ(Start(site_.nodes()), 3);
  ExpectAWriteToOutlive(site_.nodes(), site_.twins(), /*moved=*/true);
}

}  // namespace
}  // namespace harbor::simulate
