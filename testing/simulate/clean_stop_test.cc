#include <gtest/gtest.h>

#include "log/owner/formats.h"
#include "testing/simulate/scenario.h"

namespace harbor::simulate {
namespace {

Task<> LeaveAfter(Duration delay, Node& node, size_t& left) {
  co_await Sleep(delay);
  co_await node.core->Leave();
  ++left;
}

TEST(CleanStop, EveryLogOpensWithANodeMissing) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Plan plan = QuietSite({1, 2}, 4);
    plan.logs = 4;
    Scenario scenario(plan, seed);
    Site& site = scenario.primary();
    scenario.clients().Start(5ms);
    scenario.RunFor(5s);
    size_t left = 0;
    for (Node& node : site.nodes()) {
      node.machine.Spawn(LeaveAfter(scenario.rng().Between(0ms, 20ms), node, left));
    }
    scenario.Await("a stop", [&] { return left == site.nodes().size(); });
    for (Node& node : site.nodes()) {
      node.machine.LosePower();
    }
    for (size_t i = 0; i < site.nodes().size(); ++i) {
      if (i != seed % 4) site.Boot(site.nodes()[i]);
    }
    for (const LogId log : scenario.logs()) {
      AwaitAnswer(scenario, site, log, Clients::Request::kReadThenWrite);
    }
    scenario.Finish();
  }
}

// The process ends as soon as it has left, so the ends must be in etcd by then.
Task<> LeaveAndExpectEnds(Site& site, Node& node, std::vector<LogStatus> logs, bool& left) {
  co_await node.core->Leave();
  for (const LogStatus& log : logs) {
    EXPECT_TRUE(UnpackMeta<Pointer>(site.etcd().Get(PointerKey(log.id)).value).ends) << Raw(log.id);
  }
  left = true;
}

TEST(CleanStop, ALogThatLacksNodesRecordsItsEndsToo) {
  Plan plan = QuietSite({1, 2}, 4);
  plan.logs = 16;
  Scenario scenario(plan);
  Site& site = scenario.primary();
  scenario.clients().Start(5ms);
  scenario.RunFor(5s);
  Node& owner = scenario.Owner(site);
  const std::vector<LogStatus> logs = owner.core->Status().logs;
  ASSERT_GT(logs.size(), 1);
  for (Node& node : site.nodes()) {
    if (&node != &owner) node.machine.Crash();
  }
  scenario.RunFor(10s);
  site.etcd().latency = 100ms;
  bool left = false;
  owner.machine.Spawn(LeaveAndExpectEnds(site, owner, logs, left));
  scenario.Await("a stop", [&] { return left; });
}

}  // namespace
}  // namespace harbor::simulate
