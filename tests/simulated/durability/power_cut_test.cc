// A `3x` site loses power, and some of its nodes stay off.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr Code kCopies{1, 2};
// For all nodes to join, and the extents to take them on.
constexpr Duration kWidening = 15s;

void CutPower(Site& site) {
  for (Node& node : site.nodes()) {
    node.machine.LosePower();
  }
}

void BootAllBut(Site& site, std::span<Node* const> off) {
  for (Node& node : site.nodes()) {
    if (std::ranges::count(off, &node) == 0) site.Boot(node);
  }
}

struct Outage {
  size_t nodes;
  size_t off;
};

class PowerCutOfCopies : public testing::TestWithParam<Outage> {};
INSTANTIATE_TEST_SUITE_P(Sites, PowerCutOfCopies,
                         testing::Values(Outage{5, 1}, Outage{6, 2}, Outage{9, 2}),
                         [](const auto& test) { return std::to_string(test.param.nodes); });

TEST_P(PowerCutOfCopies, UnderLoadLeavesEveryLogWritable) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    Plan plan = QuietSite(kCopies, GetParam().nodes);
    plan.logs = 3;
    plan.options.open_log.extent_bytes = 4 * kKiB;
    Scenario scenario(plan, seed);
    Site& site = scenario.primary();
    scenario.RunFor(kWidening);
    std::vector<Node*> off = scenario.Holders(site);
    std::ranges::rotate(off, off.begin() + seed % off.size());
    off.resize(GetParam().off);
    scenario.clients().Start(1ms);
    scenario.RunFor(scenario.rng().Between(100ms, 300ms));
    CutPower(site);
    BootAllBut(site, off);
    for (const LogId log : scenario.logs()) {
      AwaitAnswer(scenario, site, log, Clients::Request::kReadThenWrite);
    }
    scenario.Finish();
  }
}

// The worst case: the last holder is late, two of the others forget, and as many as may stay off.
TEST_P(PowerCutOfCopies, LosesNoWriteThatTwoDisksForget) {
  Scenario scenario(QuietSite(kCopies, GetParam().nodes));
  Site& site = scenario.primary();
  scenario.RunFor(kWidening);
  scenario.Write(3);
  const std::vector<Node*> holders = scenario.Holders(site);
  std::map<Node*, sim::Drive::Image> images;
  for (Node* node : std::span(holders).first(kCopies.m)) {
    images[node] = node->machine.drive().SyncedImage();
  }
  scenario.intercept = [&](const Message& message) {
    return Fate{.lost = AppendsEntries(message) && message.to.name == holders.back()->name()};
  };
  site.etcd().down = true;  // So that there is no mark.
  const Position last = scenario.Write();
  CutPower(site);
  site.etcd().down = false;
  scenario.intercept = nullptr;
  for (const auto& [node, image] : images) {
    node->machine.drive().Restore(image);
  }
  BootAllBut(site, std::span(holders).subspan(kCopies.m, GetParam().off));
  EXPECT_GE(scenario.ReadAll(site), last);
  scenario.Finish();
}

TEST_P(PowerCutOfCopies, CostsNoWriteAWaitForADeadHolderOrForEtcd) {
  Scenario scenario(QuietSite(kCopies, GetParam().nodes));
  Site& site = scenario.primary();
  scenario.RunFor(kWidening);
  scenario.Write();
  Node& holder = *scenario.Holders(site)[1];
  site.etcd().down = true;
  holder.machine.LosePower();
  for (int i = 0; i < 100; ++i) {
    const Instant start = Now();
    scenario.Write();
    EXPECT_LT(Now() - start, 25ms);
    scenario.RunFor(200ms);
  }
  site.etcd().down = false;
  scenario.Finish();
}

// Six nodes lose power `gap` apart, and the last two stay off. `domains` has a letter for each.
// Yields the log's problem, which is empty if it takes writes.
std::string ProblemAfterAPowerCut(std::string_view domains, Duration gap) {
  Plan plan = QuietSite(kCopies, domains.size());
  for (size_t i = 0; i < domains.size(); ++i) {
    plan.sites[0].domains[fmt::format("primary-{}", i)] = domains[i];
  }
  Scenario scenario(plan);
  Site& site = scenario.primary();
  scenario.RunFor(kWidening);
  // The owner, which is the first holder, goes last.
  std::vector<Node*> order = scenario.Holders(site);
  for (Node& node : site.nodes()) {
    if (std::ranges::count(order, &node) == 0) order.push_back(&node);
  }
  std::ranges::reverse(order);
  scenario.clients().Start(1ms);
  scenario.RunFor(100ms);
  for (Node* node : order) {
    node->machine.Crash();
    if (gap > 0s) scenario.RunFor(gap);
  }
  CutPower(site);
  scenario.clients().Stop();
  BootAllBut(site, std::span(order).last(2));
  scenario.RunFor(30s);
  const bool writes = scenario.TryOnce(site, Clients::Request::kReadThenWrite).ok();
  const std::string problem = writes ? "" : scenario.Describe();
  scenario.Finish();
  return problem;
}

TEST(PowerCutOfSix, AtOnceInEvenDomainsLeavesTheLogWritable) {
  EXPECT_EQ(ProblemAfterAPowerCut("abcdef", 0s), "");
  EXPECT_EQ(ProblemAfterAPowerCut("aabbcc", 0s), "");
}

// Why a log must wait for these two: the four that answer look as if the write had never been made.
TEST(PowerCutOfSix, LosesNoWriteThatAWholeDomainForgets) {
  Plan plan = QuietSite(kCopies, 6);
  for (size_t i = 0; i < 6; ++i) {
    plan.sites[0].domains[fmt::format("primary-{}", i)] = "aaabbc"[i];
  }
  Scenario scenario(plan);
  Site& site = scenario.primary();
  scenario.RunFor(kWidening);
  scenario.Write(3);
  std::map<Node*, sim::Drive::Image> images;
  for (Node* node : site.NodesIn("a")) {
    images[node] = node->machine.drive().SyncedImage();
  }
  std::vector<Node*> off = site.NodesIn("b");
  if (off.back() == &scenario.Owner(site)) std::ranges::reverse(off);
  const Node* late = std::exchange(off.back(), site.NodesIn("c").front());
  scenario.intercept = [&](const Message& message) {
    return Fate{.lost = AppendsEntries(message) && message.to.name == late->name()};
  };
  site.etcd().down = true;  // So that there is no mark.
  const Position last = scenario.Write();
  CutPower(site);
  site.etcd().down = false;
  scenario.intercept = nullptr;
  for (const auto& [node, image] : images) {
    node->machine.drive().Restore(image);
  }
  BootAllBut(site, off);
  scenario.RunFor(30s);
  site.BootStopped();
  EXPECT_GE(scenario.ReadAll(site), last);
  scenario.Finish();
}

struct UnevenCut {
  size_t nodes;
  Duration gap;
  bool silent;  // The nodes close no connections.
};

class PowerCutOfMany : public testing::TestWithParam<UnevenCut> {};
INSTANTIATE_TEST_SUITE_P(Sites, PowerCutOfMany,
                         testing::Values(UnevenCut{10, 5ms, false}, UnevenCut{10, 30ms, false},
                                         UnevenCut{10, 300ms, true}, UnevenCut{11, 1s, false},
                                         UnevenCut{16, 2ms, false}, UnevenCut{16, 100ms, true}));

TEST_P(PowerCutOfMany, OneByOneLeavesEveryLogWritableWithTheLastTwoOff) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    Plan plan = QuietSite(kCopies, GetParam().nodes);
    plan.logs = 3;
    Scenario scenario(plan, seed);
    Site& site = scenario.primary();
    scenario.RunFor(kWidening);
    std::vector<Node*> order{&scenario.Owner(site)};
    for (Node& node : site.nodes()) {
      if (&node == &scenario.Owner(site)) continue;
      order.insert(order.begin() + scenario.rng().Next() % order.size(), &node);
    }
    scenario.clients().Start(10ms);
    scenario.RunFor(100ms);
    for (Node* node : order) {
      GetParam().silent ? node->machine.LosePower() : node->machine.Crash();
      scenario.RunFor(GetParam().gap);
    }
    CutPower(site);
    scenario.clients().Stop();
    BootAllBut(site, std::span(order).last(2));
    scenario.RunFor(30s);
    for (const LogId log : scenario.logs()) {
      const std::optional<LogStatus> status = site.Status(log);
      EXPECT_TRUE(status && status->open && status->writable) << scenario.Describe();
    }
    scenario.Finish();
  }
}

TEST(PowerCutAfterADip, IsOutwaitedAsTheFirstWas) {
  for (const Duration dip : {3s, 15s}) {
    Scenario scenario(QuietSite(kCopies, 10));
    Site& site = scenario.primary();
    scenario.RunFor(kWidening);
    std::vector<Node*> order{&scenario.Owner(site)};
    for (Node& node : site.nodes()) {
      if (&node != order.back()) order.insert(order.begin(), &node);
    }
    const auto crash_for = [&](size_t nodes, Duration time) {
      for (Node* node : std::span(order).first(nodes)) {
        node->machine.Crash();
      }
      scenario.RunFor(time);
    };
    scenario.clients().Start(10ms);
    crash_for(6, dip);
    site.BootStopped();
    scenario.RunFor(25s);
    ASSERT_EQ(&scenario.Owner(site), order.back());
    crash_for(7, 4s);
    CutPower(site);
    scenario.clients().Stop();
    BootAllBut(site, std::span(order).last(2));
    scenario.RunFor(30s);
    EXPECT_TRUE(scenario.TryOnce(site, Clients::Request::kReadThenWrite).ok())
        << scenario.Describe();
    scenario.Finish();
  }
}

// Yields the longest that a write takes, once so many of twelve nodes have been lost at once.
Duration LongestWriteAfterLosing(size_t lost) {
  Scenario scenario(QuietSite(kCopies, 12));
  Site& site = scenario.primary();
  scenario.RunFor(kWidening);
  scenario.Write();
  const Node& owner = scenario.Owner(site);
  for (Node& node : site.nodes()) {
    if (&node != &owner && lost > 0 && lost--) node.machine.Crash();
  }
  Duration longest{};
  for (int i = 0; i < 20; ++i) {
    const Instant start = Now();
    scenario.Write();
    scenario.Checkpoint(site);
    longest = std::max(longest, Now() - start);
    if (i > 0) EXPECT_LT(Now() - start, 1s);
    scenario.RunFor(1s);
  }
  scenario.Finish();
  return longest;
}

TEST(LossOfMany, HoldsWritesUpOnceAndOnlyIfFewerThanSixAreLeft) {
  EXPECT_LT(LongestWriteAfterLosing(6), 1s);
  EXPECT_LT(LongestWriteAfterLosing(8), 11s);
}

TEST(PowerCutOfFour, LosesNoWriteThatTwoDisksForget) {
  for (const bool is_one_late : {false, true}) {
    Scenario scenario(QuietSite(kCopies, 4));
    Site& site = scenario.primary();
    scenario.RunFor(kWidening);
    scenario.Write(3);
    scenario.RunFor(5s);
    const std::vector<Node*> holders = scenario.Holders(site);
    std::map<Node*, sim::Drive::Image> images;
    for (Node* node : std::span(holders).first(kCopies.m)) {
      images[node] = node->machine.drive().SyncedImage();
    }
    scenario.intercept = [&](const Message& message) {
      return Fate{.lost = is_one_late && AppendsEntries(message) &&
                          message.to.name == holders.back()->name()};
    };
    const Position last = scenario.Write();
    if (!is_one_late) scenario.RunFor(100ms);
    CutPower(site);
    scenario.intercept = nullptr;
    for (const auto& [node, image] : images) {
      node->machine.drive().Restore(image);
    }
    BootAllBut(site, std::span(holders).subspan(kCopies.m, 1));
    scenario.RunFor(30s);
    site.BootStopped();
    EXPECT_GE(scenario.ReadAll(site), last);
    scenario.Finish();
  }
}

TEST(OpenBug, ALogWaitsAfterAPowerCutThatTakesNodesOneByOne) {
  const std::string problem = ProblemAfterAPowerCut("abcdef", 30ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(problem, ""), "waiting for");
}

TEST(OpenBug, ALogWaitsAfterAPowerCutOfFourWithOneOff) {
  Scenario scenario(QuietSite(kCopies, 4));
  Site& site = scenario.primary();
  scenario.RunFor(kWidening);
  scenario.Write(3);
  const std::vector<Node*> holders = scenario.Holders(site);
  CutPower(site);
  BootAllBut(site, std::span(holders).last(1));
  scenario.RunFor(20s);
  const std::optional<LogStatus> status = site.Status(Scenario::kLog);
  const bool is_writable = status && status->writable;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_writable) << scenario.Describe(), "waiting for");
}

TEST(OpenBug, ALogWaitsAfterAPowerCutOfFiveWithTwoOff) {
  const std::string problem = ProblemAfterAPowerCut("abcde", 0s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(problem, ""), "waiting for");
}

TEST(OpenBug, ALogWaitsAfterAPowerCutOfUnevenDomains) {
  for (const std::string_view domains : {"aaabbc", "aaaabc"}) {
    const std::string problem = ProblemAfterAPowerCut(domains, 0s);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(problem, ""), "waiting for");
  }
}

}  // namespace
}  // namespace harbor::simulate
