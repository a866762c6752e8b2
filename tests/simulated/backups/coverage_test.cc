// What a successful run covered stays in the default restore, whatever other runs do.

#include <gtest/gtest-spi.h>

#include "cli/backup/lost_rounds.h"
#include "cli/backup/round_writer.h"
#include "core/base/checksum.h"
#include "log/format/step_back.h"
#include "testkit/simulator/backup_fixture.h"
#include "testkit/simulator/lost_etcd_fixture.h"
#include "testkit/simulator/lost_extents.h"
#include "tests/simulated/backups/old_form.h"

namespace harbor::simulate {
namespace {

// As a run does that is killed after its first log.
void StoreOnlyLogZero(Backups& run) {
  run.Must(LiveFor(4s, run.Follow({.logs = LogRange{0, 0}, .every = 1s})));
}

void PromoteDr(Backups& run) {
  run.world().fabric().Cut("primary", "dr");
  run.verbs.Complete("promote", [&] { return run.verbs.Promote(run.dr(), false); });
}

// Runs the second as if it had begun with the first, so that neither knows of the other.
void RunUnaware(Backups& run, Task<> first, const std::function<void()>& second) {
  auto objects = run.store.objects;
  run.Must(std::move(first));
  std::swap(objects, run.store.objects);
  second();
  run.store.objects.merge(objects);
}

TEST(CoveredWrites, ALaterReignWinsOverALaterDate) {
  Backups run;
  run.Must(run.BackUpFrom(run.primary()));
  PromoteDr(run);
  run.Write(50);
  run.Must(run.BackUpFrom(run.primary()));
  const Backups::Mark kept = run.Change(run.dr());
  RunUnaware(run, run.BackUp(),
             [&] { run.Must(run.BackUpFrom(run.primary(), {.new_base_after = 0s})); });
  EXPECT_TRUE(FailedWith(run.Attempt(run.BackUpFrom(run.primary())), Fault::kRefused, "promotion"));
  run.Must(run.Prune(0s));
  run.ExpectEntriesOf(run.dr());
  run.Must(run.Restore());
  EXPECT_EQ(run.restored.point.source.name, "dr");
  EXPECT_EQ(run.ValueAt(run.fresh()), kept.value);
}

void KillDuringTheBase(Backups& run, const BackupOptions& options) {
  run.commands.Spawn(run.BackUp(options));
  run.Await("a part of the base", [&] { return run.ChainsOf(Scenario::kLog) > 0; });
  run.commands.Cancel();
  ASSERT_FALSE(run.Contents().chains.at(Scenario::kLog).begin()->second.IsWhole());
}

void LeaveABaseUnfinished(Backups& run) {
  run.WriteToAll(50);
  KillDuringTheBase(run, {.every = 1s, .bytes_per_second = 100});
}

TEST(CoveredWrites, NoTimeComesFromADeposedPrimaryThatFinishedTheBaseFirst) {
  Backups run;
  ASSERT_NO_FATAL_FAILURE(LeaveABaseUnfinished(run));
  auto unfinished = run.store.objects;
  PromoteDr(run);
  run.Must(run.BackUpFrom(run.primary()));
  const Backups::Mark given_up = run.Change(run.primary());
  run.RunFor(2s);
  run.Must(run.BackUpFrom(run.primary()));
  run.Change(run.dr(), 200);
  run.RunFor(2s);
  std::swap(unfinished, run.store.objects);
  run.Must(run.BackUp());
  run.store.objects.merge(unfinished);
  EXPECT_TRUE(
      FailedWith(run.Attempt(run.Restore({.time = {given_up.date_ms}})), Fault::kNotFound, ""));
}

void FinishABaseTwice(Duration outage) {
  Backups run;
  ASSERT_NO_FATAL_FAILURE(LeaveABaseUnfinished(run));
  auto unfinished = run.store.objects;
  run.Must(run.BackUp());
  const Backups::Mark early = run.Change(run.primary());
  run.RunFor(2s);
  run.Must(run.BackUp());
  if (outage > 0s) {
    Clocks::Stop(run.primary(), /*new_boot=*/true);
    Clocks::Stop(run.dr(), /*new_boot=*/true);
    run.RunFor(outage);
    run.primary().BootStopped();
    run.dr().BootStopped();
    run.RunFor(10s);
  }
  run.Change(run.primary());
  run.RunFor(2s);
  std::swap(unfinished, run.store.objects);
  run.Must(run.BackUp());
  run.store.objects.merge(unfinished);
  ASSERT_GT(run.Contents().Furthest(Scenario::kLog)->base.ready_date_ms, early.date_ms);
  // The second command has to find those chains again.
  run.Must(run.Restore({.time = {early.date_ms}, .logs = LogRange{1, 1}}));
  run.Must(run.Restore());
  EXPECT_EQ(run.ValueAt(run.fresh()), early.value);
}

TEST(CoveredWrites, ATimeStaysThoughAnotherAgentFinishesItsBaseLater) { FinishABaseTwice(0s); }

TEST(CoveredWrites, ATimeStaysThoughAnotherAgentFinishesItsBaseAfterAnOutage) {
  FinishABaseTwice(10min);
}

TEST(CoveredWrites, ARunThatALaterReignOvertakesFails) {
  Backups run;
  run.Must(run.BackUpFrom(run.primary()));
  PromoteDr(run);
  run.Change(run.primary(), 10'000);
  const Future<> deposed =
      Start(run.commands, run.BackUpFrom(run.primary(), {.bytes_per_second = 1000}));
  run.Must(run.BackUp());
  EXPECT_TRUE(FailedWith(run.Attempt(deposed.Get()), Fault::kRefused, "promotion"));
}

TEST(CoveredWrites, ThoseOfAStoppedStandbyStayUntilAMomentHasThem) {
  for (const bool is_first_run : {false, true}) {
    Backups run;
    if (!is_first_run) run.Must(run.BackUp());
    const std::vector<Position> written = run.WriteToAll();
    run.world().fabric().Cut("primary", "dr");
    run.Must(run.BackUp());
    PromoteDr(run);
    StoreOnlyLogZero(run);
    run.Must(run.Prune(0s));
    run.Must(run.Restore({.logs = LogRange{1, 1}}));
    run.Must(run.Restore());
    run.ExpectRestored(written);
  }
}

TEST(CoveredWrites, TheEndsOfTwoStopsAreNotJoined) {
  Backups run;
  const std::vector<Position> first = run.WriteToAll();
  run.world().fabric().Cut("primary", "dr");
  run.Must(run.BackUp());
  run.world().fabric().Heal();
  const std::vector<Position> second = run.WriteToAll();
  run.world().fabric().Cut("primary", "dr");
  run.Must(LiveFor(8s, run.Follow({.logs = LogRange{0, 0}, .every = 1s})));
  run.Must(run.Restore());
  run.ExpectRestored(first);
  EXPECT_LT(run.restored.point.logs[0].end.position, second[0]);
}

TEST(CoveredWrites, ThoseOfTheOldPrimaryStayUntilAllLogsHavePassedThePromotion) {
  Backups run;
  run.Must(run.BackUpFrom(run.primary()));
  const std::vector<Position> written = run.WriteToAll();
  PromoteDr(run);
  RunUnaware(run, run.BackUpFrom(run.primary()), [&] { StoreOnlyLogZero(run); });
  run.Must(run.Verify());
  run.Must(run.Restore({.logs = LogRange{1, 1}}));
  run.Must(run.Restore());
  run.ExpectRestored(written);
}

TEST(CoveredWrites, TheyStayThoughAnotherAgentFinishesTheSameBaseLater) {
  Backups run;
  const std::vector<Position> written = run.WriteToAll(40);
  // Logs share the rate, so one large row of another could hold this one's first part back.
  ASSERT_NO_FATAL_FAILURE(
      KillDuringTheBase(run, {.logs = LogRange{0, 0}, .every = 200ms, .bytes_per_second = 200}));
  RunUnaware(run, run.BackUp(), [&] {
    run.RunFor(5s);
    StoreOnlyLogZero(run);
  });
  ASSERT_EQ(run.ChainsOf(Scenario::kLog), 1);
  const BackupContents contents = run.Contents();
  ASSERT_GT(contents.Furthest(Scenario::kLog)->base.ready_date_ms,
            contents.Furthest(LogId{1})->end_date_ms);
  run.Must(run.Restore({.logs = LogRange{1, 1}}));
  run.Must(run.Restore());
  run.ExpectRestored(written);
}

TEST(CoveredWrites, ATimeThatWasLostIsNotRestored) {
  Plan plan = WithNewSite(InOwnStripes(MakePlan(Topology::kAlone)));
  plan.logs = 2;
  Backups run(plan);
  Site& primary = run.primary();
  run.Change(primary);
  run.Must(run.BackUpFrom(primary));
  run.Checkpoint(primary);
  const DirectoryState state = StateOf(run, primary);
  const Backups::Mark lost = run.Change(primary);
  Lose(primary, state.open->id);
  primary.ledger(Scenario::kLog).Fork(Epoch{}, state.SealedEnd().position);
  *Accept(run, primary, Scenario::kLog, AcceptedLoss::kTail);
  const Backups::Mark after = run.Change(primary);
  run.Must(run.BackUpFrom(primary));
  ASSERT_EQ(run.ChainsOf(Scenario::kLog), 1);
  for (const auto& [from_ms, through_ms] : run.Contents().Restorable()) {
    EXPECT_TRUE(lost.date_ms < from_ms || through_ms < lost.date_ms);
  }
  run.ExpectEntriesOf(primary);
  ASSERT_TRUE(FailedWith(run.Attempt(run.Restore({{lost.date_ms}})), Fault::kNotFound, "time"));
  RewriteAsLevel2(run);
  ASSERT_TRUE(FailedWith(run.Attempt(run.Restore({{lost.date_ms}})), Fault::kNotFound, "time"));
  RewriteAs040(run);
  run.Must(run.Restore());
  EXPECT_EQ(run.ValueAt(run.fresh()), after.value);
}

TEST(CoveredWrites, AFollowerGoesOnAfterItsSiteWasOffForLong) {
  Backups run;
  run.commands.Spawn(run.Follow({.every = 10s}));
  run.RunFor(25s);
  CutPower(AllOf(run.dr()));
  run.RunFor(2min);
  run.dr().BootStopped();
  const std::vector<Position> written = run.WriteToAll();
  run.RunFor(1min);
  run.Must(run.Restore());
  run.ExpectRestored(written);
}

TEST(CoveredWrites, TheEndsOfAStoppedStandbyStandInForAFurtherChainThatIsBroken) {
  Backups run;
  const std::vector<Position> written = run.WriteToAll();
  run.world().fabric().Cut("primary", "dr");
  run.RunFor(5s);
  run.Must(run.BackUpFrom(run.primary()));
  std::erase_if(run.store.objects,
                [](const auto& one) { return one.first.starts_with(kPackFolder); });
  EXPECT_FALSE(run.Attempt(run.BackUp()).ok());
  run.Must(run.Restore({.ends = true}));
  run.ExpectRestored(written);
}

TEST(CoveredWrites, TheirSiteKnowsIfTheNewestRunIsLost) {
  Backups run;
  harbor::Site console = Backups::Console(run.dr());
  const auto problem = [&] {
    return run.Attempt(FindLostRounds(console, run.store, {0, run.plan().logs - 1}))->value_or("");
  };
  EXPECT_NE(problem().find("no record"), std::string::npos);
  run.Must(run.BackUp());
  const auto before = run.store.objects;
  run.WriteToAll();
  EXPECT_EQ(problem(), "");
  run.Must(run.BackUp());
  EXPECT_EQ(problem(), "");
  run.store.objects = before;
  EXPECT_TRUE(problem().starts_with("its newest rounds are lost"));
  run.Must(run.BackUp());
  EXPECT_EQ(problem(), "");
}

// With no cluster to ask. The store is then just what it was before that run.
TEST(StatedLimit, ABackupThatLostAllOfItsNewestRunPassesForAnOlderOne) {
  Backups run;
  run.Must(run.BackUp());
  const auto before = run.store.objects;
  run.WriteToAll();
  run.Must(run.BackUp());
  run.store.objects = before;
  const bool passes = run.Attempt(run.Verify()).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(passes), "passes");
}

TEST(CoveredWrites, TheHoldOfTheReleaseBeforeIsReplaced) {
  Backups run;
  run.WriteToAll();
  harbor::Site console = Backups::Console(run.dr());
  *run.Attempt(console.CallOwner(ReadBase{Scenario::kLog, Crc32c(run.store.url())}));
  ASSERT_EQ(StateOf(run, run.dr()).past.pins.size(), 1);
  run.Must(run.BackUp());
  EXPECT_EQ(StateOf(run, run.dr()).past.pins.size(), 1);
}

Plan WithFilteredDr() {
  Plan plan = WithNewSite();
  plan.sites[1].filter = {{"a"}};
  return plan;
}

TEST(CoveredWrites, NoChainGoesOnFromAFilteredCopyThatIsPromoted) {
  Backups run(WithFilteredDr());
  run.Must(run.BackUpFrom(run.primary()));
  run.WriteToAll();
  const Position end = run.Contents().Furthest(Scenario::kLog)->end.position;
  PromoteDr(run);
  run.RunFor(2s);
  run.Must(run.BackUp());
  EXPECT_EQ(run.ChainsOf(Scenario::kLog), 2);
  EXPECT_EQ(run.Contents().chains[Scenario::kLog].begin()->second.end.position, end);
}

// Adds DR's entries to the chains, as 0.4.0 did whatever its filter had been.
Task<> AddEntriesOfDr(Backups& run, Duration refused_for = {}) {
  harbor::Site console = Backups::Console(run.dr());
  co_await console.Refresh();
  RoundWriter writer(run.store, {"dr", console.settings().founder(), 2}, {0, 1});
  co_await writer.SaveAndLook();
  co_await Sleep(refused_for);
  for (const LogId log : run.logs()) {
    for (Chain chain = writer.chains().at(log).begin()->second;;) {
      const auto page = co_await console.CallOwner(ReadLogEntries{log, chain.end.position + 1});
      if (page.entries.empty()) break;
      const auto all = std::make_shared<const harbor::Run>(ParseRun(page.first, page.entries));
      const Chunk chunk =
          CompressedChunk(*Slice(all, 0, page.history.EndOfTerm(all->first, all->last)));
      const Term& term = page.history.TimesAt(chunk.first);
      const std::vector<Term> terms(term.id == chain.end.term ? 0 : 1, term);
      chain.end = {chunk.last, term.id};
      chain.end_date_ms = term.DateOf(chunk.last_time_ms);
      chain.reign = ReignOf(term);
      writer.Add(log, chain, {Pack(std::vector{chunk}), {chunk.last, chunk.last_time_ms}}, terms);
    }
  }
  co_await writer.Save();
}

void GoOnRegardless(Backups& run) {
  run.Must(AddEntriesOfDr(run));
  RewriteAsLevel2(run);
}

// Yields a change that the promoted DR made.
Backups::Mark PromoteAndGoOn(Backups& run) {
  run.RunFor(2s);
  PromoteDr(run);
  const Backups::Mark latest = run.Change(run.dr());
  run.RunFor(3s);
  GoOnRegardless(run);
  return latest;
}

// A filtered entry is stored just as a heartbeat is.
TEST(CoveredWrites, AChainThatWentOnFromAFilteredCopyIsRefusedThoughNoRunHasSeenThat) {
  Backups run(WithFilteredDr());
  run.Must(run.BackUpFrom(run.primary()));
  const Backups::Mark exact = run.Change(run.primary());
  run.Must(run.BackUpFrom(run.primary()));
  const Backups::Mark filtered = run.Change(run.primary());
  PromoteAndGoOn(run);
  for (const auto& wish : {BackupRestoreOptions{}, {.ends = true}, {{filtered.date_ms}}}) {
    EXPECT_TRUE(FailedWith(run.Attempt(run.Restore(wish)), Fault::kRefused, "dr had a filter"));
  }
  EXPECT_TRUE(FailedWith(run.Attempt(run.Verify()), Fault::kCorrupt, "dr had a filter"));
  run.Must(run.Restore({{exact.date_ms}}));
  EXPECT_EQ(run.ValueAt(run.fresh()), exact.value);
}

TEST(CoveredWrites, AChainThatWentOnFromAFilteredCopyStraightAfterItsOnlyRunIsRefused) {
  Backups run(WithFilteredDr());
  run.Must(run.BackUpFrom(run.primary()));
  run.Change(run.primary());
  PromoteDr(run);
  run.RunFor(3s);
  GoOnRegardless(run);
  EXPECT_TRUE(FailedWith(run.Attempt(run.Restore()), Fault::kRefused, "dr had a filter"));
}

TEST(CoveredWrites, ARoundThatOnlyBeganBeforeAFilteredPromotionShowsNothing) {
  Backups run(WithFilteredDr());
  run.Must(run.BackUpFrom(run.primary()));
  run.commands.Spawn(AddEntriesOfDr(run, 1min));
  run.RunFor(5s);
  PromoteDr(run);
  run.RunFor(1min);
  RewriteAsLevel2(run);
  EXPECT_TRUE(FailedWith(run.Attempt(run.Restore()), Fault::kRefused, "dr had a filter"));
}

TEST(CoveredWrites, AChainThatWentOnFromAWholeCopyIsRestoredOnceAnythingShowsThat) {
  for (const std::string_view proof : {"base", "later run", "operator"}) {
    SCOPED_TRACE(proof);
    Backups run;
    run.Must(run.BackUpFrom(proof == "base" ? run.dr() : run.primary()));
    run.RunFor(2s);
    const Backups::Mark latest = PromoteAndGoOn(run);
    if (proof == "later run") run.Must(run.BackUp());
    run.ExpectEntriesOf(run.dr());
    run.Must(run.Restore({.unfiltered = proof == "operator"}));
    EXPECT_EQ(run.ValueAt(run.fresh()), latest.value);
  }
}

TEST(CoveredWrites, AChainThatDidGoOnIsRefusedByNameOnceARunHasSeenThat) {
  Backups run(WithFilteredDr());
  run.Must(run.BackUpFrom(run.primary()));
  const Backups::Mark exact = run.Change(run.primary());
  run.Must(run.BackUpFrom(run.primary()));
  const Backups::Mark filtered = run.Change(run.primary());
  run.RunFor(2s);
  PromoteDr(run);
  run.RunFor(2s);
  GoOnRegardless(run);
  const std::string name = ManifestName(*run.Contents().rounds.begin());
  run.Must(run.BackUp());
  EXPECT_EQ(run.ChainsOf(Scenario::kLog), 2);
  ASSERT_TRUE(FailedWith(run.Attempt(run.Restore({{filtered.date_ms}})), Fault::kRefused, name));
  run.Must(run.Restore({{exact.date_ms}}));
  EXPECT_EQ(run.ValueAt(run.fresh()), exact.value);
}

// Whether a restore would take that time, with no word of the operator's.
bool FindsPoint(Backups& run, WallMs date_ms) {
  const BackupContents contents = run.Contents();
  auto found = run.Attempt(FindRestorePoint(run.store, contents, {date_ms}, run.progress));
  return found.ok() && !found->Doubt() && !found->doubt_of_loss;
}

// As a run of 0.4.0 stored it that was killed before any log had reached the promotion.
TEST(CoveredWrites, AChainThatWentOnFromAFilteredCopyAndStoppedShortOfItsPromotionIsRefused) {
  Backups run(WithFilteredDr());
  run.Must(run.BackUpFrom(run.primary()));
  const Backups::Mark filtered = run.Change(run.primary());
  run.RunFor(3s);
  GoOnRegardless(run);
  EXPECT_FALSE(FindsPoint(run, filtered.date_ms));
  PromoteDr(run);
  // No agent of this release saw it as a standby.
  EXPECT_TRUE(FailedWith(run.Attempt(run.BackUp()), Fault::kRefused, "--no-drill"));
  run.Must(run.BackUp({.is_no_drill = true}));
  EXPECT_FALSE(FindsPoint(run, filtered.date_ms));
}

// As a run of 0.4.0 stored it whose slow clock dated its first round before the promotion.
TEST(CoveredWrites, AChainThatWentOnFromAFilteredCopyInARoundWithAnEarlyDateIsRefused) {
  Backups run(WithFilteredDr());
  run.Must(run.BackUpFrom(run.primary()));
  run.Change(run.primary());
  run.RunFor(3s);
  GoOnRegardless(run);
  EXPECT_FALSE(FindsPoint(run, PromoteAndGoOn(run).date_ms));
}

TEST(CoveredWrites, AChainThatMovedToAWholeStandbyIsInDoubtOnlyIfItIsOldAndUnchecked) {
  Backups run;
  run.Must(run.BackUpFrom(run.primary()));
  const Backups::Mark moved = run.Change(run.primary());
  run.Must(run.BackUp());
  EXPECT_TRUE(FindsPoint(run, moved.date_ms));
  RewriteAsLevel2(run);
  EXPECT_FALSE(FindsPoint(run, moved.date_ms));
  run.Must(run.BackUpFrom(run.primary()));
  EXPECT_FALSE(FindsPoint(run, moved.date_ms));
  run.Must(run.BackUp());
  EXPECT_TRUE(FindsPoint(run, moved.date_ms));
}

TEST(CoveredWrites, AnOldChainGoesOnFromAnotherClusterWithNoDoubt) {
  Backups run;
  run.Must(run.BackUpFrom(run.primary()));
  RewriteAsLevel2(run);
  const Backups::Mark moved = run.Change(run.primary());
  run.Must(run.BackUp());
  std::erase_if(run.store.objects, [](const auto& one) { return one.first.ends_with(".whole"); });
  EXPECT_TRUE(FindsPoint(run, moved.date_ms));
}

// A backup of 0.4.0 whose primary has accepted a loss.
class UnnamedLoss : public testing::Test {
 protected:
  explicit UnnamedLoss(FormatLevel level = FormatLevel::kNewest,
                       void (*rewrite)(Backups&) = RewriteAs040)
      : run(PlanAt(level)) {
    Site& primary = run.primary();
    run.Change(primary);
    run.Must(run.BackUpFrom(primary));
    kept = run.Change(primary);
    run.Checkpoint(primary);
    const DirectoryState state = StateOf(run, primary);
    lost = run.Change(primary);
    Lose(primary, state.open->id);
    primary.ledger(Scenario::kLog).Fork(Epoch{}, state.SealedEnd().position);
    *Accept(run, primary, Scenario::kLog, AcceptedLoss::kTail);
    after = run.Change(primary);
    run.Must(run.BackUpFrom(primary));
    rewrite(run);
    run.ExpectEntriesOf(primary);
  }

  static Plan PlanAt(FormatLevel level) {
    Plan plan = WithNewSite(InOwnStripes(MakePlan(Topology::kAlone)));
    plan.ceiling = level;
    return plan;
  }

  Backups run;
  Backups::Mark kept, lost, after;
};

TEST_F(UnnamedLoss, ItsTimeIsRestoredOnlyOnTheOperatorsWord) {
  EXPECT_TRUE(FindsPoint(run, after.date_ms));
  ASSERT_TRUE(FailedWith(run.Attempt(run.Restore({{lost.date_ms}})), Fault::kRefused, "--no-loss"));
  run.Must(run.Restore({.time = {lost.date_ms}, .no_loss = true}));
  EXPECT_EQ(run.ValueAt(run.fresh()), kept.value);
}

// As taken from a standby that was raised to the floor while its primary still ran 0.4.0.
class UnnamedLossAtTheFloor : public UnnamedLoss {
 protected:
  UnnamedLossAtTheFloor() : UnnamedLoss(FormatLevel::kSafeguards, UnnameLosses) {}
};

TEST_F(UnnamedLossAtTheFloor, ItsTimeIsInDoubtUnless041BeganTheChain) {
  EXPECT_TRUE(FindsPoint(run, after.date_ms));
  EXPECT_FALSE(FindsPoint(run, lost.date_ms));
  std::erase_if(run.store.objects, [](const auto& one) { return one.first.ends_with(".floor"); });
  EXPECT_TRUE(FindsPoint(run, lost.date_ms));
}

// The restored cluster has got those terms as a standby would have.
TEST_F(UnnamedLoss, TheHistoryOfAnotherClusterRefusesItsTime) {
  Backups::Keep(run.fresh(), 24h);
  run.Must(run.Restore());
  const auto cut = [&](const Backups::Mark& mark) {
    const CutLog request{Scenario::kLog, CutLog::By::kDate, mark.date_ms};
    return run.Attempt(run.fresh().CallOwner(Scenario::kLog, request));
  };
  EXPECT_TRUE(FailedWith(cut(lost), Fault::kRefused, "in doubt"));
  EXPECT_TRUE(cut(after).ok());
}

// Yields how many times it has tried.
size_t ExpectListedTimesRestored(Backups& run) {
  size_t tried = 0;
  for (const auto& [from_ms, through_ms] : run.Contents().Restorable()) {
    for (WallMs date_ms = from_ms; date_ms <= through_ms; date_ms += 100, ++tried) {
      EXPECT_TRUE(FindsPoint(run, date_ms)) << date_ms;
    }
    EXPECT_TRUE(FindsPoint(run, through_ms)) << through_ms;
  }
  return tried;
}

TEST(ListedTimes, LeaveOutThoseAtWhichTheNodeThatKeptTheTimeDied) {
  Backups run;
  run.Must(run.BackUp());
  for (Node& node : run.primary().nodes()) {
    node.machine.Crash();
    run.RunFor(5s);
    run.primary().BootStopped();
    run.RunFor(3s);
  }
  run.Must(run.BackUp());
  EXPECT_GT(ExpectListedTimesRestored(run), 150);
}

TEST(ListedTimes, HaveThoseBetweenADisasterAndThePromotion) {
  Backups run;
  run.Must(run.BackUp());
  const Backups::Mark last = run.Change(run.primary());
  run.RunFor(2s);
  run.world().fabric().Cut("primary", "dr");
  run.RunFor(20s);
  PromoteDr(run);
  run.RunFor(3s);
  run.Must(run.BackUp());
  EXPECT_GT(ExpectListedTimesRestored(run), 200);
  EXPECT_TRUE(FindsPoint(run, last.date_ms));
}

}  // namespace
}  // namespace harbor::simulate
