// Nodes that stutter, have a slow path, fall silent or return.

#include "cluster/members/placement/health.h"

#include <gtest/gtest.h>

#include <ranges>

#include "cluster/members/upkeep/detector.h"
#include "cluster/members/upkeep/view_follower.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using Symptoms = std::map<size_t, Symptom>;

// One site with a log for each node.
class Fleet : public Scenario {
 public:
  explicit Fleet(size_t nodes, uint64_t seed = 1, Code code = {1, 2}, int cpu_percent = 0)
      : Scenario(PlanOf(code, nodes, cpu_percent), seed) {
    Await("every log", [this] {
      return std::ranges::all_of(logs(), [this](LogId log) { return primary().Owner(log); });
    });
    RunFor(3s);
    intercept = [this](const Message& message) {
      const auto delay = [&](const sim::Host& host) { return delays_[host.name]; };
      if (AppendsEntries(message)) ++appends_[message.to.name];
      const bool local = message.from.name == message.to.name;
      return Fate{.delay = local ? 0s : std::max(delay(message.from), delay(message.to))};
    };
  }

  Node& node(size_t index) { return primary().nodes().at(index); }
  Member member(size_t index) { return *primary().view().Find(node(index).id()); }
  void Delay(size_t index, Duration each_way) { delays_[node(index).name()] = each_way; }
  size_t TakeAppendsTo(size_t index) { return std::exchange(appends_[node(index).name()], 0); }

  // Stops and resumes it in turns of 20 to 150 ms.
  void Stutter(size_t index) {
    stuttering_.insert(index);
    Turn(index, /*pause=*/true);
  }
  // The same in turns of about 5 ms, out of step with its timers.
  void HalveSpeed(size_t index) {
    halved_.insert(index);
    Stutter(index);
  }
  void Steady() { stuttering_.clear(); }

  Symptoms Shunned() {
    const View view = primary().view();
    Symptoms shunned;
    for (size_t i = 0; i < primary().nodes().size(); ++i) {
      const Member& member = *view.Find(node(i).id());
      if (member.slow) shunned[i] = member.symptom;
    }
    return shunned;
  }

  size_t LogsOf(size_t index) {
    const View view = primary().view();
    return std::ranges::count_if(
        logs(), [&](LogId log) { return view.OwnerOf(log).node == node(index).id(); });
  }

  // Runs for that long, and says whether any member's record changed.
  bool RecordsChangeIn(Duration time) {
    const auto revisions = [this] {
      const View view = primary().view();
      MetaStore::Revision sum = 0;
      for (const auto& [id, member] : view.members) {
        sum += view.RevisionOf(MemberKey(member.name));
      }
      return sum;
    };
    const MetaStore::Revision before = revisions();
    RunFor(time);
    return revisions() != before;
  }

  Duration TimeUntil(const std::function<bool()>& condition) {
    const Instant start = Now();
    while (!condition() && Now() < start + 1min) {
      RunFor(5ms);
    }
    return Now() - start;
  }

  void Finish() {
    Steady();
    RunFor(200ms);
    Scenario::Finish();
  }

 private:
  static Plan PlanOf(Code code, size_t nodes, int cpu_percent) {
    Plan plan = QuietSite(code, nodes);
    plan.logs = nodes;
    plan.cpu_percent = cpu_percent;
    plan.large_value_bytes = 1000;
    return plan;
  }

  void Turn(size_t index, bool pause) {
    if (pause && !stuttering_.contains(index)) return;
    pause ? node(index).machine.Pause() : node(index).machine.Resume();
    const Duration stutter = 20ms + 1ms * static_cast<int64_t>(rng().Next() % 130);
    world().After(halved_.contains(index) ? 4700us : stutter,
                  [this, index, pause] { Turn(index, !pause); });
  }

  std::map<std::string, Duration> delays_;
  std::map<std::string, size_t> appends_;
  std::set<size_t> stuttering_;
  std::set<size_t> halved_;
};

void ExpectShunnedUntilCured(Fleet& fleet, const Symptoms& slow,
                             const std::function<void()>& cure) {
  fleet.RunFor(4s);
  EXPECT_EQ(fleet.Shunned(), slow);
  fleet.RunFor(2s);
  for (const auto& [index, symptom] : slow) {
    EXPECT_EQ(fleet.LogsOf(index), 0);
    fleet.TakeAppendsTo(index);
  }
  EXPECT_FALSE(fleet.RecordsChangeIn(40s));
  for (const auto& [index, symptom] : slow) {
    EXPECT_EQ(fleet.TakeAppendsTo(index), 0);
  }
  cure();
  fleet.Await("their return", [&] {
    return fleet.Shunned().empty() &&
           std::ranges::all_of(slow, [&](const auto& one) { return fleet.LogsOf(one.first) > 0; });
  });
  fleet.Finish();
}

// The operator's machine stands in for the node's other thread.
TEST(Health, ASilentNodeThatIsStillWorkingIsMarkedDownOnlyAfterTheLongestSilence) {
  Fleet fleet(5);
  Node& busy = fleet.node(0);
  const auto vouch_for = [&](Duration time) {
    for (const Instant end = Now() + time; Now() < end; fleet.RunFor(50ms)) {
      for (Node& node : fleet.primary().nodes() | std::views::drop(1)) {
        std::ignore = fleet.Attempt(fleet.primary().admin().network().Call(
            AnyoneAt(node.machine.address()), StillWorking{busy.id()}));
      }
    }
  };
  busy.machine.Pause();
  vouch_for(5s);
  EXPECT_TRUE(fleet.member(0).up);
  vouch_for(2s);
  EXPECT_FALSE(fleet.member(0).up);
  busy.machine.Resume();
  fleet.Finish();
}

TEST(Health, ANodeAtHalfSpeedIsShunnedUntilItIsQuickAgain) {
  Fleet fleet(20, 1, {1, 2}, /*cpu_percent=*/30);
  fleet.clients().Start(100ms);
  fleet.HalveSpeed(4);
  ExpectShunnedUntilCured(fleet, {{4, Symptom::kCpu}}, [&] { fleet.Steady(); });
}

TEST(Health, ALateNodeIsNotShunnedWhileItsFellowsWaitForCoresToo) {
  Fleet fleet(8);
  fleet.primary().core_wait = 2ms;
  fleet.Stutter(6);
  fleet.Delay(3, 20ms);
  EXPECT_FALSE(fleet.RecordsChangeIn(20s));
  fleet.primary().core_wait = 100us;
  fleet.RunFor(4s);
  EXPECT_EQ(fleet.Shunned(), (Symptoms{{3, Symptom::kNetwork}, {6, Symptom::kCpu}}));
  fleet.Finish();
}

TEST(Health, NobodyIsShunnedWhileAllAreAtHalfSpeed) {
  Fleet fleet(8, 1, {1, 2}, /*cpu_percent=*/30);
  for (size_t index = 0; index < 8; ++index) {
    fleet.HalveSpeed(index);
  }
  EXPECT_FALSE(fleet.RecordsChangeIn(90s));
  fleet.Finish();
}

TEST(Health, StutteringNodesAreShunnedUntilTheyStop) {
  Fleet fleet(20, 1, {10, 4});
  fleet.clients().Start(100ms);
  for (const size_t index : {2, 7, 11}) {
    fleet.Stutter(index);
  }
  ExpectShunnedUntilCured(fleet, {{2, Symptom::kCpu}, {7, Symptom::kCpu}, {11, Symptom::kCpu}},
                          [&] { fleet.Steady(); });
}

TEST(Health, ANodeOnASlowPathIsShunnedAndThoseThatItCallsAreNot) {
  Fleet fleet(8);
  fleet.clients().Start(100ms);
  fleet.Delay(3, 20ms);
  ExpectShunnedUntilCured(fleet, {{3, Symptom::kNetwork}}, [&] { fleet.Delay(3, 0s); });
}

TEST(Health, ASlowDiskIsFoundThoughNothingIsSentToIt) {
  Fleet fleet(8);
  fleet.node(5).machine.drive().sync_time = 60ms;
  EXPECT_LT(fleet.TimeUntil([&] { return !fleet.Shunned().empty(); }), 5s);
  ExpectShunnedUntilCured(fleet, {{5, Symptom::kDisk}},
                          [&] { fleet.node(5).machine.drive().sync_time = sim::Drive::kSyncTime; });
}

TEST(Health, ALogThatSlowsWhoeverOwnsItIsNotChased) {
  Fleet fleet(8);
  fleet.clients().Start(100ms);
  std::set<size_t> ever_shunned;
  for (const Instant end = Now() + 100s; Now() < end; fleet.RunFor(50ms)) {
    const NodeId owner = fleet.primary().view().OwnerOf(Scenario::kLog).node;
    for (Node& node : fleet.primary().nodes()) {
      node.machine.drive().sync_time = node.id() == owner ? 60ms : sim::Drive::kSyncTime;
    }
    for (const auto& [index, symptom] : fleet.Shunned()) {
      ever_shunned.insert(index);
    }
  }
  EXPECT_EQ(ever_shunned.size(), 1);
  fleet.Finish();
}

TEST(Health, AnHeirThatWasSlowBeforeIsShunnedToo) {
  for (size_t second = 1; second < 8; ++second) {
    Fleet fleet(8);
    fleet.clients().Start(100ms);
    fleet.Stutter(0);
    fleet.RunFor(500ms);
    fleet.Stutter(second);
    fleet.RunFor(4s);
    EXPECT_EQ(fleet.Shunned(), (Symptoms{{0, Symptom::kCpu}, {second, Symptom::kCpu}}));
    fleet.Finish();
  }
}

TEST(Health, NobodyIsShunnedOrDownWhenAllStutterOrAllPathsAreSlow) {
  Fleet fleet(12);
  for (size_t index = 0; index < 12; ++index) {
    fleet.Stutter(index);
  }
  EXPECT_FALSE(fleet.RecordsChangeIn(30s));
  fleet.Steady();
  // At once, and far above the least silence.
  for (size_t index = 0; index < 12; ++index) {
    fleet.Delay(index, 400ms);
  }
  EXPECT_FALSE(fleet.RecordsChangeIn(20s));
  for (size_t index = 0; index < 12; ++index) {
    fleet.Delay(index, 1200ms);
  }
  EXPECT_FALSE(fleet.RecordsChangeIn(20s));
  fleet.Finish();
}

TEST(Health, ASaturatedClusterShunsOnlyANodeThatIsVerySlow) {
  Fleet fleet(8);
  fleet.clients().Start(100ms);
  fleet.primary().backlog_bytes = kMiB;
  fleet.Delay(3, 20ms);
  fleet.Stutter(6);
  EXPECT_FALSE(fleet.RecordsChangeIn(20s));
  fleet.node(5).machine.drive().sync_time = 900ms;
  fleet.RunFor(10s);
  EXPECT_EQ(fleet.Shunned(), (Symptoms{{5, Symptom::kDisk}}));
  fleet.node(5).machine.drive().sync_time = sim::Drive::kSyncTime;
  fleet.primary().backlog_bytes = 0;
  fleet.RunFor(4s);
  EXPECT_TRUE(fleet.Shunned().contains(3) && fleet.Shunned().contains(6));
  fleet.Finish();
}

TEST(Health, OneCongestedConnectionThatBreaksIsNoDeath) {
  for (size_t watcher = 1; watcher < 8; ++watcher) {
    Fleet fleet(8);
    const Instant breaks = Now() + 1200ms;
    fleet.intercept = [&](const Scenario::Message& message) {
      const bool stuck = message.reply != nullptr && message.method == Ping::kMethod &&
                         message.from.name == fleet.node(0).name() &&
                         message.to.name == fleet.node(watcher).name() && Now() < breaks;
      if (!stuck) return Scenario::Fate{};
      *message.reply = Error(Fault::kUnreachable, "Connection timed out");
      return Scenario::Fate{.delay = breaks - Now()};
    };
    EXPECT_FALSE(fleet.RecordsChangeIn(3s)) << watcher;
    fleet.Finish();
  }
}

TEST(Health, ASaturatedNodeMayBeSilentForTheWholeLimit) {
  Fleet fleet(8);
  fleet.primary().backlog_bytes = kMiB;
  fleet.RunFor(2s);
  fleet.node(3).machine.Pause();
  const Duration took = fleet.TimeUntil([&] { return !fleet.member(3).up; });
  EXPECT_GT(took, 1400ms);
  EXPECT_LT(took, 2s);
  fleet.node(3).machine.Resume();
  fleet.Finish();
}

TEST(Health, ANodeThatWaitsForCoresMayBeSilentForTheWholeLimit) {
  Fleet fleet(8);
  fleet.primary().core_wait = 2ms;
  fleet.RunFor(2s);
  fleet.node(3).machine.Pause();
  const Duration took = fleet.TimeUntil([&] { return !fleet.member(3).up; });
  EXPECT_GT(took, 1400ms);
  EXPECT_LT(took, 2s);
  fleet.node(3).machine.Resume();
  fleet.Finish();
}

TEST(Health, OnlyABoundedShareIsShunned) {
  Fleet fleet(24);
  for (size_t index = 0; index < 8; ++index) {
    fleet.Stutter(index);
  }
  fleet.RunFor(10s);
  EXPECT_EQ(fleet.Shunned().size(), MostShunned(fleet.primary().view()));
  EXPECT_LT(fleet.Shunned().rbegin()->first, 8);
  EXPECT_FALSE(fleet.RecordsChangeIn(10s));
  fleet.Finish();
}

TEST(Health, AReturningNodeGetsLogsOnlyOnceItHasBeenQuick) {
  Fleet fleet(6);
  for (const bool stutters : {false, true}) {
    fleet.node(1).machine.Crash();
    fleet.RunFor(2s);
    fleet.primary().Boot(fleet.node(1));
    fleet.TimeUntil([&] { return fleet.member(1).up; });
    EXPECT_TRUE(fleet.member(1).warming);
    if (stutters) fleet.Stutter(1);
    const Duration waited = fleet.TimeUntil([&] { return fleet.LogsOf(1) > 0; });
    EXPECT_GE(waited, stutters ? 1min : 1s);
    EXPECT_TRUE(stutters || waited < 3s);
  }
  fleet.Finish();
}

// More nodes than relays, so that some hear of a death through the node that died.
TEST(Detection, TheLogsOfAPausedOrKilledNodeAreSoonClaimed) {
  Fleet fleet(40);
  for (size_t index = 0; index < 12; ++index) {
    fleet.RunFor(11s + 37ms * static_cast<int64_t>(index));
    ASSERT_GT(fleet.LogsOf(index), 0);
    const bool killed = index % 3 == 2;
    killed ? fleet.node(index).machine.Crash() : fleet.node(index).machine.Pause();
    EXPECT_LE(fleet.TimeUntil([&] { return fleet.LogsOf(index) == 0; }), killed ? 40ms : 450ms);
    killed ? fleet.primary().Boot(fleet.node(index)) : fleet.node(index).machine.Resume();
  }
  fleet.Finish();
}

TEST(Detection, AnHeirDoesNotWaitForItsRelay) {
  Fleet fleet(40);
  fleet.intercept = [](const Scenario::Message& message) {
    const bool relayed = message.method == GetViewChanges::kMethod && message.reply != nullptr;
    return Scenario::Fate{.delay = relayed ? 80ms : 0ms};
  };
  for (size_t index = 0; index < 12; ++index) {
    fleet.RunFor(5s);
    ASSERT_GT(fleet.LogsOf(index), 0);
    fleet.node(index).machine.Crash();
    EXPECT_LE(fleet.TimeUntil([&] { return fleet.LogsOf(index) == 0; }), 40ms);
    fleet.primary().Boot(fleet.node(index));
  }
  fleet.Finish();
}

TEST(Detection, OneStalledPathOrAPauseOfAllIsNoDeath) {
  Fleet fleet(8);
  for (size_t other = 1; other < 8; ++other) {
    fleet.world().fabric().Cut(fleet.node(0).name(), fleet.node(other).name());
    EXPECT_FALSE(fleet.RecordsChangeIn(800ms));
    fleet.world().fabric().Heal();
    EXPECT_FALSE(fleet.RecordsChangeIn(11s));
  }
  for (Node& node : fleet.primary().nodes()) {
    node.machine.Pause();
  }
  fleet.RunFor(10s);
  for (Node& node : fleet.primary().nodes()) {
    node.machine.Resume();
    EXPECT_FALSE(fleet.RecordsChangeIn(100ms));
  }
  EXPECT_FALSE(fleet.RecordsChangeIn(5s));
  fleet.Finish();
}

}  // namespace
}  // namespace harbor::simulate
