// A part of the link fails, and the nodes at its ends stay healthy within their sites.

#include <gtest/gtest.h>

#include "cluster/members/placement/landing_streams.h"
#include "mirror/wire/forwarding.h"
#include "mirror/wire/messages.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;
using Names = std::set<std::string>;

enum class Ways : uint8_t { kOutward, kInward, kBoth };

Plan PairOfLogs(bool lands = true) {
  Plan plan = MakePlan();
  plan.sites[1].nodes = 8;
  plan.logs = 5;
  plan.options.open_log.landing = lands;
  return plan;
}

class BusyPair : public Scenario {
 public:
  explicit BusyPair(Plan plan = PairOfLogs()) : Scenario(std::move(plan)) {
    RunFor(8s);
    clients().Start(50ms);
    RunFor(2s);
    owners_ = Owners();
  }

  void Cut(const std::string& near, const std::string& far, Ways ways = Ways::kBoth) {
    if (ways != Ways::kInward) world().fabric().CutOneWay(near, far);
    if (ways != Ways::kOutward) world().fabric().CutOneWay(far, near);
  }

  // Of any log.
  Duration WorstLagIn(Duration time) {
    int64_t worst_ms = 0;
    for (const Instant end = Now() + time; Now() < end; RunFor(20ms)) {
      for (const LogId log : logs()) {
        auto status = primary().Status(log);
        if (status) worst_ms = std::max(worst_ms, status->peers["dr"].lag_ms.value_or(0));
      }
    }
    return 1ms * worst_ms;
  }

  // Lag stays under 3 s, and is soon as usual. It outlasts the time for which landers alone count.
  void ExpectToStayCurrent() {
    EXPECT_LT(WorstLagIn(4s), 3s);
    EXPECT_LT(WorstLagIn(12s), 200ms);
  }

  // The nodes, of either site, that the primary's nodes blame.
  Names Blamed() {
    Names names;
    for (Node& node : primary().nodes()) {
      if (node.core == nullptr) continue;
      const auto entered = node.machine.Enter();
      for (const NodeStatus status = node.core->Status(); const auto& detour : *status.detours) {
        names.insert(detour.unreached.empty() ? node.name() : detour.unreached);
      }
    }
    return names;
  }

  bool HasMovedALog() { return Owners() != owners_; }

  void ExpectDetoursToEnd() {
    world().fabric().Heal();
    EXPECT_LT(WorstLagIn(8s), 1s);
    EXPECT_EQ(Blamed(), Names{});
    Finish();
  }

 private:
  std::vector<Epoch> Owners() {
    std::vector<Epoch> epochs;
    for (Site& site : sites()) {
      for (const View view = site.view(); const LogId log : logs()) {
        epochs.push_back(view.OwnerOf(log).epoch);
      }
    }
    return epochs;
  }

  std::vector<Epoch> owners_;
};

bool IsForwarded(const Message& message) {
  return message.method == ForwardToPeer::kMethod || message.method == ForwardToNode::kMethod;
}

class PartialCut : public testing::TestWithParam<std::tuple<Ways, bool>> {
 protected:
  Ways ways_ = std::get<0>(GetParam());
  BusyPair pair_{PairOfLogs(/*lands=*/std::get<1>(GetParam()))};
};
INSTANTIATE_TEST_SUITE_P(
    , PartialCut,
    testing::Combine(testing::Values(Ways::kOutward, Ways::kInward, Ways::kBoth), testing::Bool()));

TEST_P(PartialCut, OfAPrimarysNodeIsGoneAround) {
  const std::string node = pair_.Owner(pair_.primary()).name();
  pair_.Cut(node, "dr", ways_);
  pair_.ExpectToStayCurrent();
  EXPECT_EQ(pair_.Blamed(), Names{node});
  EXPECT_FALSE(pair_.HasMovedALog());
  pair_.ExpectDetoursToEnd();
}

TEST_P(PartialCut, OfAStandbysNodeIsGoneAround) {
  const std::string node = pair_.Owner(pair_.dr()).name();
  pair_.Cut(node, "primary", ways_);
  pair_.ExpectToStayCurrent();
  EXPECT_EQ(pair_.Blamed(), Names{node});
  EXPECT_FALSE(pair_.HasMovedALog());
  pair_.ExpectDetoursToEnd();
}

TEST(Detours, PassBothEndsOfALogAndItsLander) {
  BusyPair pair;
  Site& dr = pair.dr();
  pair.Cut(pair.Owner(pair.primary()).name(), "dr");
  pair.Cut(pair.Owner(dr).name(), "primary");
  pair.Cut(dr.node(dr.view().OwnerOf(LogId{kFirstLandingStream}).node).name(), "primary");
  EXPECT_LT(pair.WorstLagIn(6s), 3s);
  EXPECT_LT(pair.WorstLagIn(12s), 200ms);
  pair.ExpectDetoursToEnd();
}

TEST(Detours, NeedOnlyOneNodeThatHasTheLink) {
  BusyPair pair;
  for (Node& node : pair.primary().nodes()) {
    if (&node != &pair.primary().nodes().back()) pair.Cut(node.name(), "dr");
  }
  pair.ExpectToStayCurrent();
  pair.ExpectDetoursToEnd();
}

TEST(Detours, OutliveTheNodesThatTheyGoThrough) {
  for (const std::string_view name : {"primary", "dr"}) {
    SCOPED_TRACE(name);
    BusyPair pair(PairOfLogs(/*lands=*/false));
    Site& site = pair.site(name);
    const std::string owner = pair.Owner(site).name();
    pair.Cut(owner, name == "dr" ? "primary" : "dr");
    std::string relay;
    pair.intercept = [&](const Message& message) {
      if (IsForwarded(message) && message.reply == nullptr) relay = message.to.name;
      return Fate{};
    };
    pair.RunFor(5s);
    site.node(NodeIdOf(relay)).machine.LosePower();
    EXPECT_LT(pair.WorstLagIn(5s), 3s);
    EXPECT_LT(pair.WorstLagIn(5s), 200ms);
    pair.Finish();
  }
}

TEST(Detours, AreKeptWhileThePathKeepsFailing) {
  BusyPair pair;
  const std::string node = pair.Owner(pair.primary()).name();
  pair.Cut(node, "dr");
  pair.RunFor(4s);
  for (int round = 0; round < 5; ++round) {
    pair.world().fabric().Heal();
    EXPECT_LT(pair.WorstLagIn(2s), 200ms);
    pair.Cut(node, "dr");
    EXPECT_LT(pair.WorstLagIn(2s), 200ms);
    EXPECT_EQ(pair.Blamed(), Names{node});
  }
  pair.ExpectDetoursToEnd();
}

TEST(Detours, AreNotTakenWhileTheWholeLinkIsCutOrAfterwards) {
  for (const Ways ways : {Ways::kOutward, Ways::kInward, Ways::kBoth}) {
    BusyPair pair;
    size_t forwarded = 0;
    pair.intercept = [&](const Message& message) {
      forwarded += IsForwarded(message) ? 1 : 0;
      return Fate{};
    };
    pair.Cut("primary", "dr", ways);
    pair.RunFor(12s);
    pair.world().fabric().Heal();
    pair.RunFor(6s);
    EXPECT_EQ(forwarded, 0);
    EXPECT_FALSE(pair.HasMovedALog());
    pair.Finish();
  }
}

TEST(Door, HandsOnOnlyWhatAPeerMayCallAndOnlyToItsOwnNodes) {
  BusyPair pair;
  const Address door = pair.dr().nodes()[0].machine.address();
  const Address behind = pair.dr().view().Find(pair.dr().nodes()[1].id())->link_address;
  const auto forward = [&](const Address& to, std::string_view method, Bytes body) {
    const ForwardToNode request{{to, std::string(method), std::move(body), Priority::kRead, 1000}};
    return pair.Attempt(pair.primary().admin().network().Call(door, request));
  };
  EXPECT_TRUE(forward(behind, Locate::kMethod, Pack(Locate{})).ok());
  EXPECT_TRUE(forward(behind, GetNodeStatus::kMethod, Pack(Empty{})).Is(Fault::kRefused));
  EXPECT_TRUE(forward(behind, ForwardToNode::kMethod, Pack(Empty{})).Is(Fault::kRefused));
  const Address outside = pair.primary().nodes()[0].machine.address();
  EXPECT_TRUE(forward(outside, Locate::kMethod, Pack(Locate{})).Is(Fault::kUnreachable));
  pair.Finish();
}

}  // namespace
}  // namespace harbor::simulate
