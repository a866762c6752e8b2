// A large site whose nodes all start at once.

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <cmath>

#include "testkit/simulator/lost_etcd_fixture.h"

namespace harbor::simulate {
namespace {

TEST(LargeStart, NodesThatWaitedForEtcdDoNotAllTryAgainAtOnce) {
  constexpr int kNodes = 100;
  Scenario scenario(QuietSite({1, 2}, kNodes));
  Site& site = scenario.primary();
  scenario.Write();
  site.etcd().latency = 1min;
  for (Node& node : site.nodes()) {
    site.Boot(node);
  }
  scenario.RunFor(1s);
  site.etcd().latency = 1ms;
  const auto joined = [&] {
    return std::ranges::count_if(site.nodes(),
                                 [](const Node& node) { return node.core != nullptr; });
  };
  for (int second = 0; second < 30; ++second) {
    const auto before = joined();
    scenario.RunFor(1s);
    EXPECT_LT(joined() - before, kNodes / 3);
  }
  EXPECT_EQ(joined(), kNodes);
}

// What one event cost a site.
struct Cost {
  size_t connections = 0;  // Pairs of a caller and a callee.
  size_t etcd_calls = 0;
  size_t etcd_records = 0;                           // Sent by etcd.
  std::map<std::string, size_t, std::less<>> calls;  // Between nodes, by method.

  size_t all_calls() const {
    size_t sum = 0;
    for (const auto& [method, count] : calls) {
      sum += count;
    }
    return sum;
  }
};

// A site in ten racks.
Plan PlanFor(size_t nodes, NodeTreeShape relays) {
  Plan plan = QuietSite({1, 2}, nodes);
  plan.logs = std::min<size_t>(nodes, 4096);
  plan.options.relays = relays;
  for (size_t node = 0; node < nodes; ++node) {
    plan.sites[0].domains[plan.sites[0].NodeName(node)] = fmt::format("rack-{}", node % 10);
  }
  return plan;
}

// Counts the costs of its last site.
class CountedSite : public Scenario {
 public:
  explicit CountedSite(Plan plan) : Scenario(std::move(plan)) {
    intercept = [this](const Message& message) {
      if (message.reply != nullptr) return Fate{};
      cost_.connections += connected_.emplace(message.from.number, message.to.number).second;
      ++cost_.calls[std::string(message.method)];
      return Fate{};
    };
  }

  // Each event is counted for the same time, by when every log must be open.
  Cost Count(std::string_view event) {
    Site& site = sites().back();
    const sim::Etcd::Counts before = site.etcd().counts();
    RunFor(kWindow);
    const auto is_served = [&site](LogId log) { return site.Owner(log) != nullptr; };
    EXPECT_TRUE(std::ranges::all_of(logs(), is_served)) << event;
    cost_.etcd_calls = site.etcd().counts().calls - before.calls;
    cost_.etcd_records = site.etcd().counts().records - before.records;
    fmt::print("{} nodes, {}: {} connections, {} etcd calls, {} records, {} calls {}\n",
               site.nodes().size(), event, cost_.connections, cost_.etcd_calls, cost_.etcd_records,
               cost_.all_calls(), cost_.calls);
    connected_.clear();
    return std::exchange(cost_, {});
  }

  Cost Restart() {
    for (Node& node : primary().nodes()) {
      node.machine.Crash();
    }
    primary().BootStopped();
    return Count("restart");
  }

  Cost LoseANode() {
    Owner(primary()).machine.Crash();
    return Count("a death");
  }

  Cost LoseARack() {
    for (Node* node : primary().NodesIn("rack-3")) {
      node->machine.LosePower();
    }
    return Count("a rack's loss");
  }

 private:
  static constexpr Duration kWindow = 10s;

  Cost cost_;
  std::set<std::pair<size_t, size_t>> connected_;
};

struct Costs {
  Cost start, restart, death, rack;
};

Costs CostsOf(size_t nodes, NodeTreeShape relays, bool lands) {
  CountedSite site(lands ? PlanFor(nodes, relays) : InOwnStripes(PlanFor(nodes, relays)));
  return {site.Count("start"), site.Restart(), site.LoseANode(), site.LoseARack()};
}

// With LARGE_START_NODES=5000 it compares that many with 1,250, and takes long.
TEST(LargeStart, NothingGrowsMuchFasterThanTheSite) {
  constexpr size_t kFactor = 4;
  const char* asked = std::getenv("LARGE_START_NODES");
  const size_t nodes = asked != nullptr ? std::stoul(asked) : 240;
  // etcd's work levels off once every root has children.
  const NodeTreeShape relays = asked != nullptr ? CoreOptions().relays : NodeTreeShape{4, 8};
  const Costs plain = CostsOf(nodes / kFactor, relays, /*lands=*/false);
  for (const bool lands : {false, true}) {
    const Costs small = lands ? CostsOf(nodes / kFactor, relays, lands) : plain;
    const Costs large = CostsOf(nodes, relays, lands);
    const double most = std::pow(kFactor, 1.2);
    for (const auto event : {&Costs::start, &Costs::restart, &Costs::rack}) {
      const auto& [few, many] = std::tie(small.*event, large.*event);
      EXPECT_LE(many.connections, most * few.connections);
      EXPECT_LE(many.all_calls(), most * few.all_calls());
      EXPECT_LE(many.etcd_calls, most * few.etcd_calls);
      // Streams are no excuse for more of these.
      EXPECT_LE(many.etcd_records, most * (plain.*event).etcd_records);
    }
    // Only the roots go to etcd about one death.
    EXPECT_LE(large.death.etcd_calls, 2 * small.death.etcd_calls);
  }
}

// With LARGE_START_NODES=2000 it takes long, and its logs open too late after `recover`. See
// journal/many-logs.md.
TEST(LargeStart, ANodeOfALargerStandbyMakesFewMoreCallsOnADayOfDisasters) {
  const char* asked = std::getenv("LARGE_START_NODES");
  const auto costs_of = [asked](size_t nodes) {
    Plan plan = PlanFor(nodes, asked != nullptr ? CoreOptions().relays : NodeTreeShape{4, 8});
    plan.sites = {{"primary", {1, 2}, nodes / 4, {"dr"}}, {"dr", {1, 2}, nodes}};
    CountedSite pair(plan);
    Operator user(pair);
    Site& dr = pair.dr();
    pair.Count("start");
    CutPower(AllOf(pair.primary()));
    EXPECT_TRUE(pair.Attempt(user.Promote(dr, /*consistent=*/false)).ok());
    const Cost promotion = pair.Count("promotion");
    CutPower(AllOf(dr));
    dr.etcd().Wipe();
    dr.BootStopped();
    pair.RunFor(3s);
    EXPECT_TRUE(pair.Attempt(user.Recover(dr, ListedNodes(dr))).ok());
    return std::array{promotion, pair.Count("recover")};
  };
  const size_t nodes = asked != nullptr ? std::stoul(asked) : 128;
  const auto few = costs_of(nodes / 4);
  const auto many = costs_of(nodes);
  for (size_t event = 0; event < few.size(); ++event) {
    EXPECT_LE(many[event].all_calls(), std::pow(4, 1.2) * few[event].all_calls());
  }
}

}  // namespace
}  // namespace harbor::simulate
