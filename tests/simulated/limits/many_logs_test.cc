// Nodes with ten logs each, whose work is counted.

#include <gtest/gtest.h>

#include "cluster/members/placement/landing_streams.h"
#include "log/commit/collection.h"
#include "mirror/wire/messages.h"
#include "testkit/simulator/lost_etcd_fixture.h"

namespace harbor::simulate {
namespace {

constexpr size_t kNodes = 12;

Plan PairWith(size_t logs_a_node, size_t nodes = kNodes) {
  Plan plan = MakePlan();
  plan.logs = nodes * logs_a_node;
  plan.sites[0].nodes = plan.sites[1].nodes = nodes;
  plan.sites[1].ships_to.clear();
  plan.options.open_log = {};
  return plan;
}

class CountedPair : public Scenario {
 public:
  explicit CountedPair(Plan plan) : Scenario(std::move(plan)) {
    intercept = [this](const Message& message) {
      if (message.reply != nullptr) return Fate{.delay = delay};
      locates += message.method == Locate::kMethod;
      ++calls;
      reminders += message.method == Remind::kMethod;
      probes += message.method == Probe::kMethod;
      if (AppendsEntries(message)) {
        const auto append = Unpack<AppendBlocks>(message.request);
        if (!IsLandingStream(append.copy.log)) own_stripes.emplace(append.copy, append.offset);
      }
      const bool is_append = message.method == AppendBlocks::kMethod;
      return Fate{.lost = loses && loses(message),
                  .delay = delay + (is_append ? append_delay : 0ms)};
    };
    AwaitLogs();
  }

  void AwaitLogs() {
    for (Site& site : sites()) {
      const auto is_served = [&site](LogId log) { return site.Owner(log) != nullptr; };
      Await("every log", [&] { return std::ranges::all_of(logs(), is_served); });
    }
  }
  void CountFor(Duration time) {
    calls = reminders = probes = locates = 0;
    own_stripes.clear();
    RunFor(time);
  }

  size_t calls = 0;
  size_t reminders = 0;
  size_t probes = 0;
  size_t locates = 0;
  std::set<std::pair<CopyId, uint64_t>> own_stripes;
  Duration delay{};  // Of every message, as between nodes that are short of cores.
  Duration append_delay{};
  std::function<bool(const Message&)> loses;
};

TEST(ManyLogs, TakeFewMoreCallsToEtcdToStartAndRestart) {
  const auto calls_with = [](size_t logs_a_node) {
    CountedPair pair(PairWith(logs_a_node));
    CutPower(AllOf(pair.primary()));
    pair.primary().BootStopped();
    pair.AwaitLogs();
    return pair.primary().etcd().counts().calls;
  };
  EXPECT_LE(calls_with(10), 2 * calls_with(1));
}

TEST(ManyLogs, ThatAreIdleSeldomStoreAndAddFewCalls) {
  const auto work_with = [](size_t logs_a_node) {
    CountedPair pair(PairWith(logs_a_node, 6));
    pair.RunFor(20s);
    pair.CountFor(16s);
    return std::pair(pair.own_stripes.size(), pair.calls);
  };
  const auto [stripes_of_one, calls_of_one] = work_with(1);
  const auto [stripes, calls] = work_with(10);
  EXPECT_LE(stripes, 1.5 * stripes_of_one);
  EXPECT_LE(calls, 2.5 * calls_of_one);
}

TEST(ManyLogs, OfANodeThatDiesGoToAsManyHeirsAtOnce) {
  CountedPair pair(PairWith(10));
  pair.RunFor(5s);
  for (Site& site : pair.sites()) {
    Node& victim = pair.Owner(site);
    std::vector<LogId> logs = pair.logs();
    std::erase_if(logs, [&](LogId log) { return site.Owner(log) != &victim; });
    ASSERT_EQ(logs.size(), 10U);
    victim.machine.Crash();
    pair.RunFor(200ms);
    std::set<Node*> heirs;
    for (const LogId log : logs) {
      heirs.insert(site.Owner(log));
    }
    EXPECT_FALSE(heirs.contains(nullptr));
    EXPECT_EQ(heirs.size(), logs.size());
  }
}

TEST(ManyLogs, ThatLoseAHolderLeaveEtcdToTheHeirsAndThenMoveTheirDirectories) {
  CountedPair pair(PairWith(10));
  pair.RunFor(5s);
  Site& site = pair.primary();
  const auto directories_on = [&](const Node& node) {
    return std::ranges::count_if(pair.logs(), [&](LogId log) {
      const auto pointer = UnpackMeta<Pointer>(site.etcd().Get(PointerKey(log)).value);
      return std::ranges::count(pointer.directory.holders, node.id(), &Holder::node) > 0;
    });
  };
  Node& victim = pair.Owner(site);
  const auto held = directories_on(victim);
  ASSERT_GT(held, 20);
  victim.machine.Crash();
  pair.RunFor(450ms);
  EXPECT_GE(directories_on(victim), held - 10);
  pair.RunFor(2s);
  EXPECT_EQ(directories_on(victim), 0);

  // One that loses two at once does not wait.
  const auto holders = [&] {
    return UnpackMeta<Pointer>(site.etcd().Get(PointerKey(LogId{0})).value).directory.holders;
  };
  const NodeId owner = pair.Owner(site).id();
  std::vector<Holder> lost = holders();
  std::erase_if(lost, [&](const Holder& holder) { return holder.node == owner; });
  site.node(lost.at(0).node).machine.Crash();
  site.node(lost.at(1).node).machine.Crash();
  pair.RunFor(700ms);
  EXPECT_EQ(std::ranges::count(holders(), lost[0].node, &Holder::node), 0);
  pair.Finish();
}

TEST(ManyLogs, MoveOnlyOnceThoughNodesDieTogetherAndEtcdIsSlow) {
  CountedPair pair(PairWith(10));
  pair.clients().Start(20ms);
  pair.RunFor(5s);
  Site& site = pair.primary();
  site.etcd().latency = 60ms;
  const View before = site.view();
  for (Node& node : site.nodes() | std::views::take(2)) {
    node.machine.Crash();
  }
  pair.AwaitLogs();
  pair.RunFor(4s);
  const View after = site.view();
  const auto handed_on = std::ranges::count_if(pair.logs(), [&](LogId log) {
    return Raw(after.OwnerOf(log).epoch) > Raw(before.OwnerOf(log).epoch) + 1;
  });
  EXPECT_EQ(handed_on, 0);
  pair.clients().Stop();
  pair.Finish();
}

TEST(ManyLogs, WhoseOwnersDoNotCollectAreRemindedEverMoreRarely) {
  CountedPair pair(PairWith(10, 6));
  pair.RunFor(5s);
  pair.loses = [](const Scenario::Message& message) { return message.method == Remind::kMethod; };
  pair.RunFor(4s);
  pair.CountFor(4s);
  EXPECT_GT(pair.reminders, 0U);
  // Each of a log's two streams sends one in 2 s.
  EXPECT_LE(pair.reminders, 5 * pair.logs().size());
}

TEST(ManyLogs, OfAStandbySeldomProbeThePrimary) {
  Plan plan = PairWith(10, 6);
  plan.sites[1].ships_to = {"primary"};
  CountedPair pair(plan);
  pair.RunFor(5s);
  pair.CountFor(4s);
  EXPECT_GE(pair.probes, pair.logs().size());
  EXPECT_LE(pair.probes, 3 * pair.logs().size());
}

TEST(ManyLogs, KeepToTheirStreamsWithLittleMemoryAndThroughAStall) {
  Plan plan = PairWith(10, 6);
  plan.options.open_log.all_tails_bytes = kMiB;
  plan.every_value_bytes = 100;
  CountedPair pair(plan);
  pair.append_delay = 10ms;
  pair.clients().Start(300us);
  pair.RunFor(4s);
  pair.CountFor(1s);
  pair.append_delay = 150ms;
  pair.RunFor(150ms);
  pair.append_delay = 10ms;
  pair.RunFor(850ms);
  // Each stores once a second at most, on both sites.
  EXPECT_LE(pair.own_stripes.size(), 4 * pair.logs().size());
  pair.clients().Stop();
  pair.Finish();
}

// A probe needs several round trips inside the peer, so it then takes seconds.
TEST(ManyLogs, ShipAfterARestartOfBusyNodesAndAskFewQuestions) {
  CountedPair pair(PairWith(5, 6));
  pair.RunFor(5s);
  for (Site& site : pair.sites()) {
    CutPower(AllOf(site));
    site.BootStopped();
  }
  pair.delay = 300ms;
  pair.CountFor(60s);
  EXPECT_LE(pair.locates, 4 * 60 * pair.logs().size());
  const auto has_watermark = [&pair](LogId log) {
    const auto status = pair.primary().Status(log);
    return status && status->peers.at("dr").watermark;
  };
  EXPECT_EQ(std::ranges::count_if(pair.logs(), has_watermark), pair.logs().size())
      << pair.Describe();
}

TEST(ManyLogs, ThatGetNoEntriesFromABusySourceAskItFewQuestions) {
  CountedPair pair(PairWith(5, 6));
  pair.RunFor(5s);
  pair.delay = 400ms;
  pair.loses = [](const Scenario::Message& message) {
    return CrossesLink(message) && message.from.site == "primary";
  };
  pair.RunFor(10s);
  pair.CountFor(20s);
  EXPECT_LE(pair.locates, 4 * 20 * pair.logs().size());
}

}  // namespace
}  // namespace harbor::simulate
