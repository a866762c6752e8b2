// A primary that accepts a loss forks within its reign. Its backup follows the newer fork.

#include <gtest/gtest-spi.h>

#include "cli/backup/lost_rounds.h"
#include "testkit/simulator/backup_fixture.h"
#include "testkit/simulator/lost_extents.h"

namespace harbor::simulate {
namespace {

class GivenUpEntries : public testing::TestWithParam<FormatLevel> {
 protected:
  static Plan PlanAt(FormatLevel level) {
    Plan plan = InOwnStripes(WithNewSite());
    plan.ceiling = level;
    return plan;
  }

  // DR keeps all of the log that the primary loses, and so does the backup.
  explicit GivenUpEntries(Duration later_skew = {}) {
    run.WriteToAll(300);
    run.world().fabric().Cut("primary", "dr");
    run.RunFor(5s);
    run.Must(run.BackUp());
    Lose(run.primary(), StateOf(run, run.primary()).open->id);
    if (later_skew != Duration{}) {
      Clocks::Skew(run.primary(), later_skew);
      Clocks::Stop(run.primary(), /*new_boot=*/true);
      run.primary().BootStopped();
      run.RunFor(10s);
    }
    run.primary().ledger(Pasts::kLog).Fork(Epoch{}, 0);
    *Accept(run, run.primary(), Pasts::kLog, AcceptedLoss::kWholeLog);
    run.Do(run.primary(), true, [](Transaction& data) { data.SetString(Pasts::kKey, "new", 0); });
  }

  void ExpectNewForkRestored() {
    run.ExpectEntriesOf(run.primary());
    run.Must(run.Restore());
    EXPECT_EQ(run.ValueAt(run.fresh()), "new");
  }

  // The standby may give a base of what was given up, between two of the primary's.
  void PruneAfterRunsAtBothSites() {
    run.Must(run.BackUpFrom(run.primary()));
    std::ignore = run.Attempt(run.BackUp({.new_base_after = 0s}));
    run.Must(run.Prune(0s));
    run.Must(run.BackUpFrom(run.primary(), {.new_base_after = 0s}));
    run.RunFor(5s);
    run.Must(run.BackUpFrom(run.primary()));
    std::ignore = run.Attempt(run.BackUp({.new_base_after = 0s}));
    run.Must(run.Prune(0s));
    EXPECT_GT(run.pruned.chains, 0);
  }

  Backups run{PlanAt(GetParam())};
};

INSTANTIATE_TEST_SUITE_P(Levels, GivenUpEntries,
                         testing::Values(FormatLevel{2}, FormatLevel::kSafeguards));

TEST_P(GivenUpEntries, DoNotWinBecauseAllLogsOnceStoodStillThere) {
  run.Must(run.BackUpFrom(run.primary()));
  ExpectNewForkRestored();
}

TEST_P(GivenUpEntries, AStandbyThatKeepsThemDoesNotSetTheBackupBack) {
  run.Must(run.BackUpFrom(run.primary()));
  EXPECT_TRUE(run.Attempt(run.BackUp()).Is(Fault::kRefused));
  EXPECT_TRUE(run.Attempt(run.BackUp({.new_base_after = 0s})).Is(Fault::kRefused));
  ExpectNewForkRestored();
}

TEST_P(GivenUpEntries, AStandbyThatHasDroppedThemTakesNewBases) {
  run.world().fabric().Heal();
  run.Must(run.verbs.Rejoin(run.dr(), run.primary(), /*reseed=*/true));
  run.RunFor(5s);
  ASSERT_TRUE(run.Attempt(run.BackUp()).ok());
  ExpectNewForkRestored();
}

TEST_P(GivenUpEntries, DoNotHideTheLossOfALaterRun) {
  const auto before = run.store.objects;
  run.Must(run.BackUpFrom(run.primary()));
  run.store.objects = before;
  harbor::Site console = Backups::Console(run.primary());
  EXPECT_TRUE(*run.Attempt(FindLostRounds(console, run.store, {0, 0})));
}

TEST_P(GivenUpEntries, AreNotWhatAPruneKeeps) {
  PruneAfterRunsAtBothSites();
  ExpectNewForkRestored();
}

// The new fork has the earlier dates.
class GivenUpEntriesBySlowClocks : public GivenUpEntries {
 protected:
  GivenUpEntriesBySlowClocks() : GivenUpEntries(-1h) {}
};

INSTANTIATE_TEST_SUITE_P(Levels, GivenUpEntriesBySlowClocks,
                         testing::Values(FormatLevel{2}, FormatLevel::kSafeguards));

TEST_P(GivenUpEntriesBySlowClocks, AreNotRestored) {
  run.Must(run.BackUpFrom(run.primary()));
  ExpectNewForkRestored();
}

TEST_P(GivenUpEntriesBySlowClocks, AreNotTakenForTheEnds) {
  run.Must(run.BackUpFrom(run.primary()));
  run.ExpectEntriesOf(run.primary());
  run.Must(run.Restore({.ends = true}));
  EXPECT_EQ(run.ValueAt(run.fresh()), "new");
}

TEST_P(GivenUpEntriesBySlowClocks, AreNotWhatAPruneKeeps) {
  PruneAfterRunsAtBothSites();
  ExpectNewForkRestored();
}

using OpenBugOfGivenUpEntries = GivenUpEntriesBySlowClocks;

INSTANTIATE_TEST_SUITE_P(BeforeFinalizing, OpenBugOfGivenUpEntries,
                         testing::Values(FormatLevel{2}));

TEST_P(OpenBugOfGivenUpEntries, AStandbyThatKeepsThemIsNotRefused) {
  run.Must(run.BackUpFrom(run.primary()));
  const Result<> at_standby = run.Attempt(run.BackUp());
  // It is taken for a standby that lags.
  const std::string said = at_standby.ok() ? "" : at_standby.error().what();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(at_standby.Is(Fault::kRefused)) << said,
                          "has not come as far");
}

}  // namespace
}  // namespace harbor::simulate
