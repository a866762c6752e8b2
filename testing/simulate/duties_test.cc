#include "cli/operate/duties.h"

#include <gtest/gtest.h>

#include "core/runtime/promise.h"
#include "testing/simulate/scenario.h"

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

}  // namespace
}  // namespace harbor::simulate
