// A primary that accepts a loss forks within its reign. Its backup follows the newer fork.

#include "cli/backup/lost_rounds.h"
#include "testkit/simulator/lost_extents.h"
#include "tests/simulated/backups/old_form.h"

namespace harbor::simulate {
namespace {

// What stored the backup.
enum class Form : uint8_t { kPresent, kLevel2, kRelease040 };

class GivenUpEntries : public testing::TestWithParam<Form> {
 protected:
  // DR keeps all of the log that the primary loses, and so does the backup.
  explicit GivenUpEntries(Duration later_skew = {}) {
    run.WriteToAll(300);
    run.world().fabric().Cut("primary", "dr");
    run.RunFor(5s);
    run.Must(run.BackUp());
    Age();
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

  // Gives what is stored so far the form, as far as agents can go on with it.
  void Age() {
    if (GetParam() != Form::kPresent) RewriteAsLevel2(run);
  }

  void ExpectNewForkRestored(BackupRestoreOptions options = {}) {
    if (GetParam() == Form::kRelease040) RewriteAs040(run);
    run.ExpectEntriesOf(run.primary());
    run.Must(run.Restore(options));
    EXPECT_EQ(run.ValueAt(run.fresh()), "new");
  }

  // The standby may give a base of what was given up, between two of the primary's.
  void PruneAfterRunsAtBothSites() {
    run.Must(run.BackUpFrom(run.primary()));
    std::ignore = run.Attempt(run.BackUp({.new_base_after = 0s}));
    Age();
    run.Must(run.Prune(0s));
    run.Must(run.BackUpFrom(run.primary(), {.new_base_after = 0s}));
    run.RunFor(5s);
    run.Must(run.BackUpFrom(run.primary()));
    std::ignore = run.Attempt(run.BackUp({.new_base_after = 0s}));
    Age();
    run.Must(run.Prune(0s));
    EXPECT_GT(run.pruned.chains, 0);
  }

  Backups run{InOwnStripes(WithNewSite())};
};

INSTANTIATE_TEST_SUITE_P(Forms, GivenUpEntries,
                         testing::Values(Form::kPresent, Form::kLevel2, Form::kRelease040));

TEST_P(GivenUpEntries, DoNotWinBecauseAllLogsOnceStoodStillThere) {
  run.Must(run.BackUpFrom(run.primary()));
  Age();
  ExpectNewForkRestored();
}

TEST_P(GivenUpEntries, AStandbyThatKeepsThemDoesNotSetTheBackupBack) {
  run.Must(run.BackUpFrom(run.primary()));
  Age();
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

INSTANTIATE_TEST_SUITE_P(Forms, GivenUpEntriesBySlowClocks,
                         testing::Values(Form::kPresent, Form::kLevel2, Form::kRelease040));

TEST_P(GivenUpEntriesBySlowClocks, AreNotRestored) {
  run.Must(run.BackUpFrom(run.primary()));
  Age();
  ExpectNewForkRestored();
}

TEST_P(GivenUpEntriesBySlowClocks, AreNotTakenForTheEnds) {
  run.Must(run.BackUpFrom(run.primary()));
  Age();
  ExpectNewForkRestored({.ends = true});
}

TEST_P(GivenUpEntriesBySlowClocks, AreNotWhatAPruneKeeps) {
  PruneAfterRunsAtBothSites();
  ExpectNewForkRestored();
}

TEST_P(GivenUpEntriesBySlowClocks, AStandbyThatKeepsThemIsRefused) {
  run.Must(run.BackUpFrom(run.primary()));
  Age();
  EXPECT_TRUE(FailedWith(run.Attempt(run.BackUp()), Fault::kRefused, "after a loss"));
}

TEST_P(GivenUpEntriesBySlowClocks, AreNotRestoredInPlaceOfANewForkThatIsDamaged) {
  const RoundId last_before = *run.Contents().rounds.rbegin();
  run.Must(run.BackUpFrom(run.primary()));
  run.RunFor(2s);
  run.Must(run.BackUpFrom(run.primary()));
  Age();
  const RoundId began = run.Contents().chains.at(Pasts::kLog).rbegin()->first;
  ASSERT_GT(began, last_before);
  run.store.objects.erase(ManifestName(began));
  for (const bool ends : {false, true}) {
    const Result<> restored = run.Attempt(run.Restore({.ends = ends}));
    EXPECT_TRUE(FailedWith(restored, Fault::kCorrupt, ManifestName(began)));
    if (GetParam() == Form::kPresent) continue;
    EXPECT_TRUE(FailedWith(restored, Fault::kCorrupt, "which of log 0's chains is the latest"));
  }
}

}  // namespace
}  // namespace harbor::simulate
