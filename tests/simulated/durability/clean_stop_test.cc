#include <gtest/gtest.h>

#include "cluster/members/placement/landing_streams.h"
#include "log/format/formats.h"
#include "node/host/log_host.h"
#include "testkit/simulator/scenario.h"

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

// A site that stops while one node writes a new directory, of which only some messages arrive.
class StopInADirectory {
 public:
  explicit StopInADirectory(size_t messages) : messages_(messages) {
    scenario.RunFor(10s);
    last_ = scenario.Write(3);
    const Bytes pointer = site.etcd().Get(PointerKey(Scenario::kLog)).value;
    const CopyId old = UnpackMeta<Pointer>(pointer).directory.id;
    scenario.intercept = [this, old](const Scenario::Message& message) {
      if (message.method != AppendBlocks::kMethod) return Scenario::Fate{};
      const CopyId copy = Unpack<AppendBlocks>(message.request).copy;
      if (copy.kind != StreamKind::kDirectory || copy.log != Scenario::kLog)
        return Scenario::Fate{};
      return Scenario::Fate{.lost = copy == old ? old_is_dead : ++seen_ > messages_};
    };
  }

  static LogHost& HostOf(Node& node) { return dynamic_cast<LogHost&>(node.core->logs()); }

  // Yields false if the directory needed no more messages than those.
  bool StopAndStartWithANodeMissing() {
    if (!scenario.RunUntil([this] { return seen_ > messages_; }, 10s)) return false;
    Node& owner = site.node(site.view().OwnerOf(Scenario::kLog).node);
    *scenario.Attempt(owner.machine.Call(HostOf(owner).Stop()));
    for (const LogId stream : ExistingStreams(site.view())) {
      Node& lander = site.node(site.view().OwnerOf(stream).node);
      *scenario.Attempt(lander.machine.Call(HostOf(lander).Stop()));
    }
    for (Node& node : site.nodes()) {
      node.machine.LosePower();
    }
    scenario.intercept = nullptr;
    for (size_t i = 0; i < site.nodes().size(); ++i) {
      if (i != messages_ % 4) site.Boot(site.nodes()[i]);
    }
    EXPECT_GE(scenario.ReadAll(site), last_);
    scenario.Finish();
    return true;
  }

  Scenario scenario{QuietSite({1, 2}, 4)};
  Site& site = scenario.primary();
  bool old_is_dead = false;

 private:
  const size_t messages_;
  size_t seen_ = 0;
  Position last_ = 0;
};

// A snapshot and two records, to and from three holders or more.
constexpr size_t kMessagesOfADirectory = 18;

TEST(CleanStop, ALogWhoseDirectoryIsMovingOpensWithANodeMissing) {
  for (size_t messages = 0;; ++messages) {
    SCOPED_TRACE(messages);
    StopInADirectory stop(messages);
    // The move carries the edit that seals the open extent.
    stop.old_is_dead = true;
    LogHost& host = StopInADirectory::HostOf(stop.scenario.Owner(stop.site));
    LogWriter& writer = *host.Get(Scenario::kLog).open_log.writer;
    writer.Abandon(writer.open().id);
    if (stop.StopAndStartWithANodeMissing()) continue;
    EXPECT_GE(messages, kMessagesOfADirectory);
    break;
  }
}

TEST(CleanStop, AnHeirThatCannotFinishItsTakeoverRecordsTheEnds) {
  for (size_t messages = 0;; ++messages) {
    SCOPED_TRACE(messages);
    StopInADirectory stop(messages);
    size_t left = 0;
    Node& owner = stop.scenario.Owner(stop.site);
    owner.machine.Spawn(LeaveAfter(0s, owner, left));
    if (stop.StopAndStartWithANodeMissing()) continue;
    EXPECT_GE(messages, kMessagesOfADirectory);
    break;
  }
}

}  // namespace
}  // namespace harbor::simulate
