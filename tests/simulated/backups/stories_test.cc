// Agents, prunes and restores that are killed at random, under load and every kind of fault.

#include "testkit/simulator/backup_fixture.h"
#include "testkit/simulator/faults.h"
#include "testkit/simulator/seed_range.h"

namespace harbor::simulate {
namespace {

Plan DrawSites(sim::Rng& rng) {
  Plan plan = WithNewSite();
  plan.logs = 3;
  plan.options.open_log.extent_bytes = rng.OneOf<size_t>({500, 16 * kKiB});
  plan.options.open_log.flush_interval = rng.OneOf<Duration>({1s, 10min});
  plan.options.open_log.tail_bytes = rng.OneOf<size_t>({1, kMiB});
  plan.engine.buffer_bytes = 8 * kKiB;
  return plan;
}

std::optional<LogRange> DrawLogs(sim::Rng& rng) {
  return rng.OneOf<std::optional<LogRange>>({std::nullopt, LogRange{0, 1}, LogRange{1, 2}});
}

Task<> DrawAgent(Backups& run) {
  sim::Rng& rng = run.rng();
  if (rng.Chance(0.2)) return run.Prune(rng.OneOf<Duration>({0s, 5s}));
  BackupOptions options{.logs = DrawLogs(rng),
                        .every = rng.OneOf<Duration>({200ms, 1s}),
                        .bytes_per_second = rng.OneOf<uint64_t>({0, 20'000})};
  if (rng.Chance(0.3)) options.new_base_after = 3s;
  return rng.Chance(0.5) ? run.BackUp(options) : run.Follow(options);
}

void TellStory(uint64_t seed) {
  sim::Rng draw(seed);
  Backups run(DrawSites(draw), seed);
  sim::Rng& rng = run.rng();
  if (rng.Chance(0.7)) Backups::Keep(run.dr(), 0s);
  Faults faults(run);
  const auto storm = [&](int commands, const std::function<Task<>()>& next) {
    run.store.before = [&rng](auto...) {
      if (rng.Chance(0.01)) Fail(Fault::kUnreachable, "the store is down");
    };
    faults.Start();
    for (; commands > 0; --commands) {
      run.commands.Spawn(LiveFor(rng.Between(0ms, rng.OneOf<Duration>({200ms, 8s})), next()));
      run.RunFor(rng.Between(0ms, 2000ms));
    }
    run.commands.Cancel();
    run.store.before = nullptr;
    faults.Heal();
    run.clients().Stop();
  };

  run.clients().Start(30ms);
  storm(20, [&] { return DrawAgent(run); });
  const std::vector<Position> written = run.WriteToAll(1);
  run.verbs.Complete("a backup", [&] { return run.BackUp(); });
  run.Must(run.Verify());

  storm(8, [&] { return run.Restore({.logs = DrawLogs(rng)}); });
  run.verbs.Complete("the restore", [&] { return run.Restore(); });
  run.ExpectRestored(written);
}

TEST(BackupStories, WhatIsRestoredIsExactAndHasAllThatTheLastRunFound) {
  for (const uint64_t seed : SeedRange("BACKUP_SEEDS", 20)) {
    SCOPED_TRACE(seed);
    EXPECT_NO_THROW(TellStory(seed));
  }
}

// In these, the last run begins while the primary's nodes follow several clocks.
TEST(BackupStories, ARunEndsOnlyOnceItsLogsHaveOneMoment) {
  for (const uint64_t seed : {36, 43, 49}) {
    TellStory(seed);
  }
}

}  // namespace
}  // namespace harbor::simulate
