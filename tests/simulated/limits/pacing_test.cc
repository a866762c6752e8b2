#include <gtest/gtest.h>

#include "mirror/wire/messages.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

// Starts a write every `gap` for 600 ms, and counts the requests meanwhile that `counts` picks.
size_t CountUnderLoad(Scenario& scenario, Duration gap, bool (*counts)(const Message&)) {
  Node& owner = scenario.Owner(scenario.primary());
  size_t count = 0;
  scenario.intercept = [&count, counts](const Message& message) {
    if (counts(message)) ++count;
    return Fate{};
  };
  for (const Instant end = Now() + 600ms; Now() < end; scenario.RunFor(gap)) {
    scenario.Begin(scenario.primary(), owner, Clients::Request::kBlindWrite);
  }
  scenario.Finish();
  return count;
}

TEST(Pacing, OverlappingWritesShareACommit) {
  Plan plan = QuietSite({1, 2}, 3);
  plan.options.open_log.commit_interval = 100ms;
  Scenario scenario(plan);
  scenario.Write();
  const size_t appends = CountUnderLoad(scenario, 200us, AppendsEntries);
  EXPECT_GE(appends, 3 * 5);
  EXPECT_LE(appends, 3 * 12);
}

TEST(Pacing, UnderARateLimitAQuietLogShipsOnceAnIntervalOnTheClocksTick) {
  Plan plan = MakePlan();
  plan.ship_bytes_per_second = kGiB;
  plan.options.mirror.batch_interval = 300ms;
  plan.large_value_bytes = 1000;
  Scenario scenario(plan);
  scenario.AwaitWatermark(scenario.Write());
  std::vector<Instant> sent;
  scenario.intercept = [&sent](const Message& message) {
    if (CrossesLink(message) && ShipsEntries(message)) sent.push_back(Now());
    return Fate{};
  };
  for (const Instant end = Now() + 3s; Now() < end; scenario.RunFor(70ms)) {
    scenario.Write();
  }
  ASSERT_GE(sent.size(), 9);
  for (size_t i = 2; i < sent.size(); ++i) {
    EXPECT_LE(std::chrono::abs(sent[i] - sent[1] - static_cast<int>(i - 1) * 300ms), 2ms);
  }
  scenario.Finish();
}

Plan BurstPlan() {
  Plan plan = MakePlan();
  plan.every_value_bytes = 200 * kKiB;
  plan.options.open_log.extent_bytes = 4 * kMiB;
  plan.engine.buffer_bytes = kGiB;
  return plan;
}

Duration WorstLagOfBurst(Scenario& scenario) {
  Duration worst{};
  std::deque<std::pair<Position, Instant>> uncovered;
  for (const Instant end = Now() + 6s; Now() < end; scenario.RunFor(50ms)) {
    uncovered.emplace_back(scenario.Write(), Now());
    while (uncovered.front().first <= scenario.Watermark()) {
      uncovered.pop_front();
    }
    worst = std::max(worst, Now() - uncovered.front().second);
  }
  return worst;
}

// Its commits could take 2 MiB each, if the source did not take their delay for a full link.
TEST(Pacing, ABurstKeepsUpWithASinkWhoseCommitsAreSlow) {
  Scenario scenario(BurstPlan());
  scenario.AwaitWatermark(scenario.Write(3));
  scenario.intercept = [](const Message& message) {
    return Fate{.delay = message.to.site == "dr" && AppendsEntries(message) ? 50ms : 0ms};
  };
  EXPECT_LT(WorstLagOfBurst(scenario), 500ms);
  scenario.Finish();
}

TEST(Pacing, ASlowerSinkKeepsUpWithASourceWhoseCommitsAreFull) {
  Plan plan = BurstPlan();
  plan.options.open_log.commit_bytes = plan.every_value_bytes;
  plan.options.open_log.tail_bytes = 16 * kMiB;
  Scenario scenario(plan);
  scenario.AwaitWatermark(scenario.Write(3));
  scenario.intercept = [](const Message& message) {
    return Fate{.delay = message.to.site == "dr" && AppendsEntries(message) ? 50ms : 0ms};
  };
  EXPECT_LT(WorstLagOfBurst(scenario), 500ms);
  scenario.Finish();
}

TEST(Pacing, ABurstKeepsUpThoughBusyNodesDelayEveryBatch) {
  Scenario scenario(BurstPlan());
  scenario.AwaitWatermark(scenario.Write(3));
  scenario.intercept = [](const Message& message) {
    return Fate{.delay = message.from.site != message.to.site ? 120ms : 0ms};
  };
  EXPECT_LT(WorstLagOfBurst(scenario), 500ms);
  scenario.Finish();
}

TEST(Pacing, ABacklogThatHasLeftMemoryShrinksBesideABurstThoughReadsAreSlow) {
  Plan plan = BurstPlan();
  plan.options.open_log.tail_bytes = 8 * kMiB;
  Scenario scenario(plan);
  scenario.AwaitWatermark(scenario.Write(3));
  scenario.world().fabric().Cut("primary", "dr");
  scenario.Write(60);
  scenario.world().fabric().Heal();
  scenario.intercept = [](const Message& message) {
    return Fate{.delay = message.method == ReadRanges::kMethod ? 80ms : 0ms};
  };
  WorstLagOfBurst(scenario);
  WorstLagOfBurst(scenario);
  EXPECT_LT(WorstLagOfBurst(scenario), 500ms);
  scenario.Finish();
}

TEST(Pacing, IdleLogsBeatOnceAnIntervalOnFourTicks) {
  Plan plan = QuietSite({1, 2}, 3);
  plan.logs = 8;
  plan.options.open_log.heartbeat_interval = 1s;
  Scenario scenario(InOwnStripes(plan));
  scenario.Write();
  scenario.RunFor(5s);
  std::map<LogId, size_t> appends;
  size_t off_the_ticks = 0;
  scenario.intercept = [&](const Message& message) {
    if (!AppendsEntries(message)) return Fate{};
    ++appends[Unpack<AppendBlocks>(message.request).copy.log];
    if (WallNow() % 250 > 10) ++off_the_ticks;
    return Fate{};
  };
  scenario.RunFor(10s);
  ASSERT_EQ(appends.size(), plan.logs);
  for (const auto& [log, count] : appends) {
    EXPECT_NEAR(count, 3 * 10, 3);
  }
  EXPECT_EQ(off_the_ticks, 0);
  scenario.Finish();
}

TEST(Pacing, LoneClientIsNotHeldBack) {
  Plan plan = QuietSite({1, 2}, 3);
  plan.options.open_log.commit_interval = 1s;
  Scenario scenario(plan);
  scenario.Write();
  const Instant start = Now();
  scenario.Write(10);
  EXPECT_LT(Now() - start, 1s);
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
