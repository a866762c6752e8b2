// What a restored cluster is, and what it is until then.

#include "testkit/simulator/backup_fixture.h"

namespace harbor::simulate {
namespace {

using Request = Scenario::Request;

TEST(RestoringBackups, ATimeIsOneMomentAcrossLogs) {
  Backups run;
  run.Must(run.BackUp());
  // Each write begins once the one before it, in the other log, is answered.
  std::vector<Position> writes;
  const WallMs began_ms = WallNow();
  for (uint32_t i = 0; i < 200; ++i) {
    writes.push_back(AwaitAnswer(run, run.primary(), LogId{i % 2}, Request::kBlindWrite));
    if (i == 100) run.Owner(run.primary()).machine.Crash();
  }
  const WallMs ended_ms = WallNow();
  run.Must(run.BackUp());
  const BackupContents contents = run.Contents();
  std::set<size_t> prefixes;
  for (WallMs date_ms = began_ms; date_ms < ended_ms; date_ms += 7) {
    auto found = run.Attempt(FindRestorePoint(run.store, contents, {date_ms}, run.progress));
    auto in_history = run.Moment(run.dr(), {date_ms});
    ASSERT_EQ(found.ok(), in_history.ok());
    if (!found.ok()) continue;
    std::vector<bool> kept;
    for (size_t i = 0; i < writes.size(); ++i) {
      ASSERT_EQ(found->point.logs[i % 2].end, in_history->points[i % 2]);
      kept.push_back(writes[i] <= found->point.logs[i % 2].end.position);
    }
    ASSERT_TRUE(std::is_sorted(kept.rbegin(), kept.rend())) << date_ms;
    prefixes.insert(std::count(kept.begin(), kept.end(), true));
  }
  EXPECT_GT(prefixes.size(), 20);
}

TEST(RestoringBackups, NothingIsServedOrPromotedUntilEveryLogIsLoaded) {
  Backups run;
  run.Must(run.BackUp());
  const Backups::Mark other = run.Change(run.primary());
  const std::vector<Position> written = run.WriteToAll();
  run.Must(run.BackUp());
  run.Must(run.Restore({.logs = LogRange{0, 0}}));
  EXPECT_EQ(run.restored.logs_left, 1);
  for (const Request request : {Request::kRead, Request::kReadLog, Request::kBlindWrite}) {
    EXPECT_FALSE(run.TryOnce(run.fresh(), request).ok());
  }
  harbor::Site console = Backups::Console(run.fresh());
  EXPECT_TRUE(run.Attempt(Promote(console, {.force = true})).Is(Fault::kRefused));
  EXPECT_TRUE(run.Moment(run.fresh(), {}).Is(Fault::kRefused));
  EXPECT_FALSE(run.Read(run.fresh(), other).ok());
  EXPECT_TRUE(FailedWith(run.Attempt(run.Restore({{other.date_ms}})), Fault::kRefused, "another"));

  // The latest time is later by now, but the restore has chosen its own.
  const WallMs chosen_ms = run.restored.point.date_ms;
  run.WriteToAll();
  run.Must(run.BackUp());
  run.Must(run.Restore({.logs = LogRange{1, 1}}));
  EXPECT_EQ(run.restored.point.date_ms, chosen_ms);
  run.ExpectRestored(written);
}

TEST(RestoringBackups, AgentsMayStartTogetherAndARepeatChangesNothing) {
  Backups run;
  const std::vector<Position> written = run.WriteToAll(30);
  run.Must(run.BackUp({.bytes_per_second = 4000}));
  const Future<> first = Start(run.commands, run.Restore({.logs = LogRange{0, 0}}));
  const Future<> second = Start(run.commands, run.Restore());
  run.Must(run.Restore());
  EXPECT_TRUE(run.Attempt(first.Get()).ok());
  EXPECT_TRUE(run.Attempt(second.Get()).ok());
  const Backups::Mark later = run.Change(run.fresh());
  run.Must(run.Restore());
  EXPECT_EQ(run.ValueAt(run.fresh()), later.value);
  run.ExpectRestored(written);
}

TEST(RestoringBackups, ItGoesOnToTheSameTimeAfterEtcdIsLost) {
  Backups run;
  run.Must(run.BackUp());
  const Backups::Mark mark = run.Change(run.primary());
  run.Change(run.primary());
  run.Must(run.BackUp());
  run.Must(run.Restore({.time = {mark.date_ms}, .logs = LogRange{1, 1}}));
  run.fresh().etcd().Wipe();
  run.verbs.Complete("recover",
                     [&] { return run.verbs.Recover(run.fresh(), ListedNodes(run.fresh())); });
  EXPECT_TRUE(FailedWith(run.Attempt(run.Restore()), Fault::kRefused, "another"));
  run.Must(run.Restore({{mark.date_ms}}));
  EXPECT_EQ(run.ValueAt(run.fresh()), mark.value);
}

TEST(RestoringBackups, TheCopyKnowsNoPeerAndDeposesNobodyEvenIfTheyMeet) {
  Backups run;
  run.WriteToAll();
  run.Must(run.BackUp());
  for (Site* live : {&run.primary(), &run.dr()}) {
    EXPECT_TRUE(FailedWith(run.Attempt(run.RestoreInto(*live)), Fault::kRefused, "is in use"));
  }
  run.Must(run.Restore());
  EXPECT_TRUE(run.fresh().view().settings.peers.empty());
  run.fresh().ChangeSettings([&](Settings& settings) {
    settings.peers = {run.fresh().PeerFor("primary"), run.fresh().PeerFor("dr")};
  });
  run.primary().ChangeSettings(
      [&](Settings& settings) { settings.peers.push_back(run.primary().PeerFor("new")); });
  run.RunFor(20s);
  run.ExpectRestored();
  run.AwaitWatermark(run.Write());
  run.ReadAll(run.dr());
  EXPECT_FALSE(run.Watermark("new"));
}

TEST(RestoringBackups, AStandbyThatHasLostItsSourceComesBackWithAllThatItHad) {
  Backups run;
  const std::vector<Position> written = run.WriteToAll();
  run.world().fabric().Cut("primary", "dr");
  run.Must(run.BackUp());
  run.Must(run.Restore());
  EXPECT_FALSE(run.restored.point.is_one_moment);
  run.ExpectRestored(written);
}

TEST(RestoringBackups,
     DeadlinesThatHaveComeSinceGiveErrorsForTheTimeThatTheyHadLeftUnlessTheOperatorKeepsThem) {
  for (const bool keeps : {false, true}) {
    Backups run;
    run.SetFor(run.primary(), "gone", 1s);
    run.SetFor(run.primary(), "due", 1min);
    run.SetFor(run.primary(), "lasting", 1h);
    run.RunFor(3s);
    run.Must(run.BackUp());
    run.RunFor(2min);
    run.Must(run.Restore());
    EXPECT_FALSE(run.Has(run.fresh(), "gone"));
    EXPECT_EQ(run.FateOf(run.fresh(), "due"), LogTime::Fate::kInDoubt);
    EXPECT_TRUE(run.Has(run.fresh(), "lasting"));
    if (keeps) ASSERT_TRUE(run.BoundOutage(run.fresh(), 0s).ok());
    EXPECT_EQ(run.Serves(run.fresh(), "due"), keeps);
    run.RunFor(1min);
    EXPECT_FALSE(run.Has(run.fresh(), "due"));
    EXPECT_TRUE(run.Has(run.fresh(), "lasting"));
  }
}

TEST(RestoringBackups, AKeyThatExpiredWhileThereWasNoPrimaryStaysExpired) {
  Backups run;
  run.Must(run.BackUp());
  run.SetFor(run.primary(), "token", 10s);
  run.SetFor(run.primary(), "session", 1min);
  run.RunFor(1s);
  run.world().fabric().Cut("primary", "dr");
  run.RunFor(12s);
  const WallMs date_ms = WallNow();
  run.RunFor(1s);
  run.verbs.Complete("promote", [&] { return run.verbs.Promote(run.dr(), false); });
  run.Must(run.BackUp());
  run.Must(run.Restore({{date_ms}}));
  EXPECT_TRUE(run.Has(run.fresh(), "session"));
  ASSERT_TRUE(run.BoundOutage(run.fresh(), 0s).ok());
  EXPECT_FALSE(run.Has(run.fresh(), "token"));
}

TEST(RestoringBackups, AFilteredCopyComesBackAsOneThatWasPromoted) {
  Plan plan = WithNewSite();
  plan.sites[1].filter = plan.sites[2].filter = {{"a"}};
  Backups run(plan);
  run.WriteToAll(30);
  run.Must(run.BackUp({.bytes_per_second = 4000}));
  run.WriteToAll(30);
  run.Must(run.BackUp());
  run.Must(run.Restore());
  run.ReadAll(run.fresh());
  const Backups::Mark outside_the_filter = run.Change(run.fresh());
  EXPECT_EQ(run.ValueAt(run.fresh()), outside_the_filter.value);
}

}  // namespace
}  // namespace harbor::simulate
