#include "cli/operate/duties.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "core/runtime/promise.h"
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

// Those kept no trace of an eviction that had ended, and no roster.
TEST(Duties, ADiskThatWasReplacedUnderAnEarlierReleaseDisplacesNothing) {
  Scenario scenario(QuietSite({1, 2}, 5));
  Site& site = scenario.primary();
  scenario.Write();
  Node& retired = site.BootTwin(site.nodes()[0]);
  retired.machine.disk()->Remove("roster");
  scenario.RunFor(5s);
  EXPECT_NE(site.nodes()[0].core, nullptr);
  EXPECT_EQ(retired.core, nullptr);
}

TEST(Duties, ADiskThatWasReplacedUnderAnEarlierReleaseYieldsThoughItIsUpgradedFirst) {
  Scenario scenario(QuietSite({1, 2}, 5));
  Site& site = scenario.primary();
  scenario.Write();
  Node& replacement = site.nodes()[0];
  replacement.machine.disk()->Remove("roster");
  replacement.machine.Crash();
  scenario.RunFor(20s);
  Node& other = site.nodes()[1];
  const auto downgrade = [](Member& member) { member.release = 0; };
  *scenario.Attempt(other.machine.Call(
      UpdateMember(other.core->cluster().meta(), replacement.name(), downgrade)));
  Node& retired = site.BootTwin(replacement);
  scenario.Await("the retired disk",
                 [&] { return site.view().Find(replacement.id())->release == kRelease; });
  site.Boot(replacement);
  for (int starts = 0; starts < 2; ++starts) {
    scenario.RunFor(5s);
    EXPECT_NE(replacement.core, nullptr);
    ASSERT_EQ(retired.core, nullptr);
    site.Boot(retired);
  }
}

// Other folders with the names of all three nodes run this release first, and take a write.
Result<Position> ReadAfterADisplacementAtTheUpgrade(size_t displaced) {
  Scenario scenario(QuietSite({1, 2}, 3));
  Site& site = scenario.primary();
  scenario.Write();
  for (Node& node : site.nodes()) {
    node.machine.disk()->Remove("roster");
    node.machine.Crash();
  }
  scenario.RunFor(20s);
  const auto downgrade = [](Member& member) { member.release = 0; };
  for (Node& node : site.nodes()) {
    *scenario.Attempt(site.admin().Call(UpdateMember(site.admin().meta(), node.name(), downgrade)));
    site.BootTwin(node);
  }
  const auto ask = [&](Scenario::Request request) {
    scenario.RunFor(60s);
    Result<Position> answer = Error(Fault::kUnavailable, "no node serves the log");
    for (auto* nodes : {&site.nodes(), &site.twins()}) {
      for (Node& node : *nodes) {
        if (!node.Find(Scenario::kLog)) continue;
        answer = scenario.Attempt(scenario.Begin(site, node, request).Get());
      }
    }
    return answer;
  };
  *ask(Scenario::Request::kReadThenWrite);
  for (size_t i = 0; i < displaced; ++i) {
    site.Boot(site.nodes()[i]);
  }
  return ask(Scenario::Request::kReadAll);
}

TEST(Duties, WritesOutliveOneFolderThatIsDisplacedAtTheUpgrade) {
  const Result<Position> read = ReadAfterADisplacementAtTheUpgrade(1);
  EXPECT_TRUE(read.ok()) << read.error().what();
}

TEST(OpenBug, WritesStayOnFoldersThatAreDisplacedAtTheUpgrade) {
  const Result<Position> read = ReadAfterADisplacementAtTheUpgrade(3);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(read.ok()) << read.error().what(), "no node serves");
}

}  // namespace
}  // namespace harbor::simulate
