// The ledgers check every entry that an heir adopts, here and in the random runs.

#include <gtest/gtest.h>

#include "log/commit/warm_tails.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

Plan WarmSite(FormatLevel ceiling = FormatLevel::kNewest) {
  Plan plan = QuietSite({1, 2}, 6);
  plan.ceiling = ceiling;
  plan.options.open_log.warm_from_entries = 10;
  plan.engine.buffer_bytes = 64 * kMiB;
  return plan;
}

// Yields how many entries the heir did not have to replay.
uint64_t KillOwner(Scenario& scenario) {
  Site& site = scenario.primary();
  const uint64_t before = site.entries_adopted;
  const Position last = scenario.Status(site).last;
  scenario.Owner(site).machine.LosePower();
  EXPECT_GE(scenario.ReadAll(site), last);
  return site.entries_adopted - before;
}

TEST(WarmHeir, HasAllThatWasStoredAndSoHasItsOwnHeir) {
  Scenario scenario(WarmSite());
  for (int deaths = 0; deaths < 2; ++deaths) {
    const Position last = scenario.Write(30);
    scenario.RunFor(5s);
    scenario.Write(3);
    EXPECT_GE(KillOwner(scenario), last);
  }
  scenario.Finish();
}

TEST(WarmHeir, StartsAgainFromEachFlush) {
  Scenario scenario(WarmSite());
  const Position flushed = scenario.Write(30);
  scenario.RunFor(5s);
  scenario.Checkpoint(scenario.primary());
  const Position last = scenario.Write(20);
  scenario.RunFor(5s);
  EXPECT_EQ(KillOwner(scenario), last - flushed);
  scenario.Finish();
}

TEST(WarmHeir, ReplaysIfItHasNotHeardOfTheLastFlush) {
  Scenario scenario(WarmSite());
  scenario.Write(30);
  scenario.RunFor(5s);
  scenario.intercept = [](const Message& message) {
    return Fate{.lost = message.method == WarmEntries::kMethod};
  };
  scenario.Checkpoint(scenario.primary());
  scenario.Write(20);
  scenario.RunFor(5s);
  EXPECT_EQ(KillOwner(scenario), 0);
  scenario.Finish();
}

TEST(WarmHeir, IsFedFromTheStartAfterItRestarts) {
  Scenario scenario(WarmSite());
  std::string heir;
  scenario.intercept = [&](const Message& message) {
    if (message.method == WarmEntries::kMethod && !message.reply) heir = message.to.name;
    return Fate{};
  };
  scenario.Write(30);
  scenario.Await("an heir", [&] { return !heir.empty(); });
  scenario.RunFor(1s);
  scenario.primary().Boot(scenario.primary().node(NodeIdOf(heir)));
  scenario.RunFor(15s);
  const Position last = scenario.Write(5);
  scenario.RunFor(5s);
  EXPECT_EQ(KillOwner(scenario), last);
  scenario.Finish();
}

TEST(WarmHeir, CostsATailAtMostTwiceHoweverOftenTheHeirChanges) {
  Scenario scenario(WarmSite());
  std::string heir;
  uint64_t sent = 0;
  scenario.intercept = [&](const Message& message) {
    if (message.method != WarmEntries::kMethod || message.reply) return Fate{};
    heir = message.to.name;
    for (const Chunk& chunk : Unpack<WarmEntries>(message.request).chunks) {
      sent += chunk.last - chunk.first + 1;
    }
    return Fate{};
  };
  Position last = scenario.Write(100);
  scenario.Await("an heir", [&] { return !heir.empty(); });
  for (int restarts = 0; restarts < 4; ++restarts) {
    scenario.primary().Boot(scenario.primary().node(NodeIdOf(heir)));
    scenario.RunFor(15s);
    last = scenario.Write(1);
    scenario.RunFor(3s);
  }
  // The rest are single chunks, which showed that an heir had lost its tail.
  EXPECT_LE(sent, 2 * last + 10);

  const Position flushed = last;
  scenario.Checkpoint(scenario.primary());
  last = scenario.Write(20);
  scenario.RunFor(5s);
  EXPECT_EQ(KillOwner(scenario), last - flushed);
  scenario.Finish();
}

TEST(WarmHeir, GetsNothingBeforeTheLevelAllowsIt) {
  Scenario scenario(WarmSite(FormatLevel::kSafeguards));
  scenario.intercept = [](const Message& message) {
    EXPECT_NE(message.method, WarmEntries::kMethod);
    return Fate{};
  };
  scenario.Write(30);
  scenario.RunFor(5s);
  EXPECT_EQ(KillOwner(scenario), 0);
}

}  // namespace
}  // namespace harbor::simulate
