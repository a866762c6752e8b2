// A standby below full width, whose last landing stripe reached only some of its holders.

#include <gtest/gtest.h>

#include "cluster/members/placement/landing_streams.h"
#include "node/host/comparison.h"
#include "storage/blocks/complete_copy.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using enum Clients::Request;
using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr Code kWide{10, 4};

Plan FourteenNodes() {
  Plan plan = MakePlan(Topology::kPair, kWide);
  plan.sites[1].nodes = kWide.width();
  plan.options.open_log.heartbeat_interval = 24h;
  plan.options.open_log.extent_bytes = 4 * kMiB;
  return plan;
}

class TornLanding : public testing::TestWithParam<size_t> {
 protected:
  // One write's landing stripe reaches the first `blocks` of `nodes_`, and the primary is lost.
  void Tear(size_t blocks) {
    for (int i = 0; i < 20; ++i) {
      scenario_.AwaitWatermark(confirmed_ = scenario_.Write());
    }
    scenario_.RunFor(3s);
    for (Node& node : dr_.nodes()) {
      nodes_.push_back(&node);
    }
    const View view = dr_.view();
    std::ranges::partition(nodes_, [&view](const Node* node) {
      return std::ranges::any_of(LogsAndStreams(view),
                                 [&](LogId log) { return view.OwnerOf(log).node == node->id(); });
    });
    const std::span missed = std::span(nodes_).subspan(blocks);
    scenario_.intercept = [missed](const Message& message) {
      return Fate{.lost = AppendsEntries(message) &&
                          (std::ranges::count(missed, message.to.name, &Node::name) > 0)};
    };
    scenario_.Begin(scenario_.primary(), scenario_.Owner(scenario_.primary()), kBlindWrite);
    scenario_.RunFor(150ms);
    for (Node& node : scenario_.primary().nodes()) {
      node.machine.LosePower();
    }
  }

  void CutPowerAndBoot(size_t count) {
    for (Node* node : nodes_) {
      node->machine.LosePower();
    }
    scenario_.intercept = nullptr;
    for (Node* node : std::span(nodes_).first(count)) {
      dr_.Boot(*node);
    }
  }

  void RecoverWithAllNodes(const std::vector<Member>& listed) {
    dr_.BootStopped();
    scenario_.RunFor(2s);
    Operator user(scenario_);
    user.Complete("recover", [&] { return user.Recover(dr_, listed); });
  }

  Scenario scenario_{FourteenNodes()};
  Site& dr_ = scenario_.dr();
  std::vector<Node*> nodes_;  // Of dr, with the owners first.
  Position confirmed_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Blocks, TornLanding, testing::Values(5, 6, 7, 9, 10, 13));

TEST_P(TornLanding, IsReadWithFourNodesOffAndThenOutlastsEtcdAndFourDisks) {
  Tear(GetParam());
  CutPowerAndBoot(kWide.k);
  scenario_.RunFor(30s);
  Result<Position> shown = scenario_.TryOnce(dr_, kReadAll);
  ASSERT_TRUE(shown.ok()) << shown.error().what();
  EXPECT_EQ(*shown, confirmed_ + (GetParam() >= 6 ? 1 : 0));

  const std::vector<Member> listed = ListedNodes(dr_);
  CutPowerAndBoot(0);
  dr_.etcd().Wipe();
  for (Node* node : std::span(nodes_).first(kWide.m)) {
    node->machine.drive().Wipe();
  }
  RecoverWithAllNodes(listed);
  EXPECT_GE(scenario_.ReadAll(dr_), *shown);
  scenario_.Finish();
}

TEST_F(TornLanding, IsWithheldOnlyUntilTheTenthHolderHasItsBlock) {
  Tear(7);
  CutPowerAndBoot(kWide.k);
  scenario_.intercept = [this](const Message& message) {
    return Fate{.lost = message.method == CompleteCopy::kMethod &&
                        message.to.name == nodes_[9]->name()};
  };
  scenario_.RunFor(40s);
  EXPECT_GT(scenario_.Status(dr_).last, confirmed_);
  EXPECT_TRUE(scenario_.TryOnce(dr_, kReadAll).Is(Fault::kUnavailable));
  scenario_.intercept = nullptr;
  scenario_.RunFor(10s);
  EXPECT_TRUE(scenario_.TryOnce(dr_, kReadAll).ok());
  scenario_.Finish();
}

TEST_F(TornLanding, IsNotVerifiedWhileItIsWithheld) {
  Tear(7);
  CutPowerAndBoot(kWide.k);
  scenario_.intercept = [this](const Message& message) {
    return Fate{.lost = message.method == CompleteCopy::kMethod &&
                        message.to.name == nodes_[9]->name()};
  };
  scenario_.RunFor(40s);
  harbor::Site console(dr_.name(), dr_.admin().network(), dr_.admin().meta());
  const auto pin = [&] { return scenario_.Attempt(console.CallOwner(PinState{Scenario::kLog})); };
  EXPECT_TRUE(pin().Is(Fault::kUnavailable));
  scenario_.intercept = nullptr;
  scenario_.RunFor(10s);
  EXPECT_TRUE(pin().ok());
  scenario_.Finish();
}

// Four holders are only cut off. So they can swear that they never took the stripe, and do so
// first.
TEST_F(TornLanding, ThatWasShownOutlastsEtcdThoughHoldersNeverTookIt) {
  Tear(kWide.k);
  const std::span away = std::span(nodes_).last(kWide.m);
  const auto is_away = [away](const std::string& name) {
    return std::ranges::count(away, name, &Node::name) > 0;
  };
  scenario_.intercept = [&](const Message& message) {
    return Fate{.lost = is_away(message.from.name) || is_away(message.to.name)};
  };
  for (const Node* node : away) {
    dr_.etcd().cut_off.insert(node->name());
  }
  for (Node* node : std::span(nodes_).first(kWide.k)) {
    node->machine.LosePower();
    dr_.Boot(*node);
  }
  scenario_.RunFor(30s);
  ASSERT_EQ(scenario_.ReadAll(dr_), confirmed_ + 1);

  const std::vector<Member> listed = ListedNodes(dr_);
  dr_.etcd().Wipe();
  dr_.etcd().cut_off.clear();
  scenario_.intercept = [&](const Message& message) {
    const bool is_slow = message.method == SalvageBlocks::kMethod && !is_away(message.to.name);
    return Fate{.delay = is_slow ? 20ms : 0ms};
  };
  RecoverWithAllNodes(listed);
  EXPECT_GT(scenario_.ReadAll(dr_), confirmed_);
  scenario_.Finish();
}

}  // namespace
}  // namespace harbor::simulate
