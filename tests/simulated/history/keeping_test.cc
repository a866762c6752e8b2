// What history outlasts, and when it gives way.

#include "core/runtime/promise.h"
#include "log/format/past_states.h"
#include "storage/blocks/copy_files.h"
#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/past_fixture.h"

namespace harbor::simulate {
namespace {

using Mark = Pasts::Mark;

bool HasFullDisk(Site& site) {
  const View view = site.view();
  return std::ranges::any_of(view.members, [](const auto& node) { return node.second.Full(); });
}

void LeaveRoomFor(Pasts& run, uint64_t bytes) {
  for (Node& node : run.dr().nodes()) {
    sim::Drive& drive = node.machine.drive();
    drive.capacity = drive.UsedBytes() + run.plan().options.blocks.disk_reserve + bytes;
  }
}

TEST(KeepingHistory, AFirstPrimaryKeepsNoneUnlessAsked) {
  Pasts run;
  const Mark dropped = run.Change(run.primary());
  run.RunFor(2s);
  run.TrimAll(run.primary());
  EXPECT_EQ(run.Status(run.primary()).past.bytes, 0);
  Pasts::Keep(run.primary(), 1h);
  const Mark kept = run.Change(run.primary());
  run.Change(run.primary());
  run.TrimAll(run.primary());
  EXPECT_TRUE(run.Read(run.primary(), dropped).Is(Fault::kNotFound));
  EXPECT_TRUE(run.Remembers(run.primary(), {kept}));
}

TEST(KeepingHistory, ItIsThinnedAndAgesOutAndItsSpaceIsFreed) {
  Pasts run;
  Pasts::Keep(run.dr(), 10min);
  std::vector<Mark> marks = run.ChangeOften(55, 15s);
  const auto older_than = [](Duration age) {
    return [age](const Mark& mark) { return Pasts::AgeOf(mark).age > age; };
  };
  ASSERT_TRUE(older_than(13min)(marks[1]));
  EXPECT_TRUE(run.Read(run.dr(), marks[0]).Is(Fault::kNotFound));
  EXPECT_LE(StateOf(run, run.dr()).past.stretches.size(), 10);
  std::erase_if(marks, older_than(9min + 50s));
  EXPECT_TRUE(run.Remembers(run.dr(), marks));
  EXPECT_LE(run.Status(run.dr()).past.since_ms, marks[0].date_ms);
  EXPECT_TRUE(run.Read(run.dr(), PastTime{run.Status(run.dr()).past.since_ms}).ok());

  Pasts::Keep(run.dr(), 0s);
  run.RunFor(3s);
  EXPECT_EQ(run.Status(run.dr()).past.bytes, 0);
  AwaitRepaired(run, run.dr());
}

TEST(KeepingHistory, ABootWithClocksAMonthAheadAgesNothing) {
  Pasts run;
  const std::vector<Mark> marks = run.ChangeOften(2, 5s);
  const uint64_t bytes = run.Status(run.dr()).past.bytes;
  for (Site& site : run.sites()) {
    Pasts::Stop(site, /*new_boot=*/true);
    Pasts::Skew(site, 30 * 24h);
  }
  run.primary().BootStopped();
  run.dr().BootStopped();
  EXPECT_GE(run.Status(run.dr()).past.bytes, bytes);
  run.ChangeOften(2, 30s);
  EXPECT_TRUE(run.Remembers(run.dr(), marks));
}

TEST(KeepingHistory, ItSurvivesASwitchoverAndGoesOn) {
  Pasts run;
  Operator verbs(run);
  std::vector<Mark> marks = run.ChangeOften(2, 5s);
  verbs.Complete("switchover", [&] { return verbs.Switchover(run.primary(), run.dr()); });
  run.RunFor(2s);
  marks.push_back(run.Change(run.dr()));
  marks.push_back(run.Change(run.dr()));
  run.TrimAll(run.dr());
  run.TrimAll(run.primary());
  EXPECT_TRUE(run.Remembers(run.dr(), marks));
  EXPECT_EQ(*run.Read(run.dr(), Pasts::AgeOf(marks[0])), marks[0].value);
  EXPECT_TRUE(run.Remembers(run.primary(), {marks[2], marks[3]}));
}

TEST(KeepingHistory, ItSurvivesAPromotionAndARejoinWithoutTheWritesThatThoseDrop) {
  for (const bool consistent : {false, true}) {
    Pasts run;
    Operator verbs(run);
    Pasts::Keep(run.primary(), 1h);
    std::vector<Mark> marks = run.ChangeOften(2, 5s);
    run.TrimAll(run.primary());
    run.RunFor(5s);
    run.world().fabric().Cut("primary", "dr");
    run.RunFor(2s);
    marks.push_back({run.Change(run.primary()).date_ms, marks.back().value});
    verbs.Complete("promote", [&] { return verbs.Promote(run.dr(), consistent); });
    run.RunFor(2s);
    marks.push_back(run.Change(run.dr()));
    EXPECT_TRUE(run.Remembers(run.dr(), marks));

    run.world().fabric().Heal();
    verbs.Complete("rejoin", [&] { return verbs.Rejoin(run.primary(), run.dr(), false); });
    run.TrimAll(run.dr());
    EXPECT_TRUE(run.Remembers(run.dr(), marks));
    EXPECT_TRUE(run.Remembers(run.primary(), marks));
  }
}

TEST(KeepingHistory, AReseedBeginsItAnew) {
  Pasts run;
  Operator verbs(run);
  const Mark dropped = run.ChangeOften(2, 5s)[0];
  run.TrimAll(run.primary());
  verbs.Complete("rejoin", [&] { return verbs.Rejoin(run.dr(), run.primary(), true); });
  run.AwaitWatermark(run.Write());
  run.RunFor(3s);
  const std::vector<Mark> marks = run.ChangeOften(2, 5s);
  EXPECT_TRUE(run.Read(run.dr(), dropped).Is(Fault::kNotFound));
  EXPECT_TRUE(run.Remembers(run.dr(), marks));
}

TEST(KeepingHistory, ItGivesWayToAFloodBeforeAnyDiskIsFull) {
  Pasts run;
  run.ChangeOften(2, 5s);
  LeaveRoomFor(run, 2 * kMiB);
  // Each disk gets more than twice its room.
  for (int i = 0; i < 600; ++i) {
    run.Change(run.primary(), 16 * kKiB);
    ASSERT_FALSE(HasFullDisk(run.dr())) << i;
  }
  run.AwaitWatermark(run.Write());
}

TEST(KeepingHistory, AFloodStopsShippingButNotTheFloorAndThenThatPasses) {
  Pasts run;
  Pasts::Keep(run.dr(), 1h, 5min);
  const std::vector<Mark> marks = run.ChangeOften(2, 1s);
  LeaveRoomFor(run, 2 * kMiB);
  const auto is_held_up = [&] {
    return run.Status(run.primary()).peers["dr"].problem == "the peer's disks are full";
  };
  for (int i = 0; i < 300; ++i) {
    run.Change(run.primary(), 32 * kKiB);
  }
  run.RunFor(30s);
  EXPECT_TRUE(is_held_up());
  EXPECT_TRUE(run.Remembers(run.dr(), marks));
  run.RunFor(6min);
  run.AwaitWatermark(run.Write());
  EXPECT_TRUE(run.Read(run.dr(), marks[0]).Is(Fault::kNotFound));
}

TEST(KeepingHistory, RepairCarriesItThroughTheLossOfEveryDiskInTurn) {
  Pasts run;
  const std::vector<Mark> marks = run.ChangeOften(6, 30s, 20 * kKiB);
  for (Node& node : run.dr().nodes()) {
    node.machine.LosePower();
    node.machine.drive().Wipe();
    run.dr().Boot(node);
    run.RunFor(1s);
    AwaitRepaired(run, run.dr());
  }
  EXPECT_TRUE(run.Remembers(run.dr(), marks));
}

// Fails if the mirror is held up meanwhile.
void LoseAndScrub(Pasts& run, const CopyId& extent) {
  Lose(run.dr(), extent);
  run.AwaitWatermark(run.Write());
  Scope scope;
  const auto scrub = Start(scope, run.dr().CallOwner(Pasts::kLog, ScrubLog{Pasts::kLog}));
  for (int i = 0; i < 50; ++i) {
    const Position last = run.Write();
    run.RunFor(400ms);
    ASSERT_GE(run.Watermark(), last);
    ASSERT_FALSE(FindLost(run.dr(), Pasts::kLog));
  }
  EXPECT_FALSE(StateOf(run, run.dr()).extents.contains(extent));
}

Plan WithFewHeartbeats() {
  Plan plan = MakePlan();
  plan.options.open_log.heartbeat_interval = 20s;
  plan.engine.max_tables = 2;
  return plan;
}

TEST(KeepingHistory, ALostTableOfItsOwnCostsNothingWhileAnOlderStretchIsWhole) {
  Pasts run(WithFewHeartbeats());
  const std::vector<Mark> marks = run.ChangeOften(8, 40s);
  const DirectoryState state = StateOf(run, run.dr());
  const std::set<CopyId> own = PastOnlyExtents(state);
  CopyId table;
  for (const auto& [name, file] : state.past.stretches.back().differences) {
    if (file && !file->extents.empty() && own.contains(file->extents[0])) table = file->extents[0];
  }
  ASSERT_TRUE(own.contains(table));
  LoseAndScrub(run, table);
  EXPECT_TRUE(run.Remembers(run.dr(), marks));
}

TEST(KeepingHistory, LostEntriesOfItsOwnCostOnlyTheRestOfTheirStretch) {
  Pasts run(WithFewHeartbeats());
  const std::vector<Mark> marks = run.ChangeOften(8, 40s);
  const Position lost = run.Moment(run.dr(), {marks[2].date_ms})->points[0].position;
  LoseAndScrub(run, FindPastSegment(StateOf(run, run.dr()), lost)->extent);
  EXPECT_TRUE(run.Read(run.dr(), marks[2]).Is(Fault::kNotFound));
  EXPECT_TRUE(run.Remembers(run.dr(), {marks[0], marks[6], marks[7]}));
  EXPECT_GE(run.Status(run.dr()).past.since, lost);
}

TEST(KeepingHistory, ItOutlastsReadErrorsOnItsLastGoodDisk) {
  Plan plan = WithFewHeartbeats();
  plan.sites[1].code = {1, 2};
  plan.sites[1].nodes = 6;
  Pasts run(plan);
  const std::vector<Mark> marks = run.ChangeOften(8, 40s);
  const Position position = run.Moment(run.dr(), {marks[2].date_ms})->points[0].position;
  const DirectoryState state = StateOf(run, run.dr());
  const Extent extent = state.extents.at(FindPastSegment(state, position)->extent);
  sim::Drive* last_good = nullptr;
  for (const Holder& holder : extent.holders) {
    Node& node = run.dr().node(holder.node);
    if (last_good == nullptr && &node != &run.Owner(run.dr())) {
      last_good = &node.machine.drive();
    } else {
      node.machine.drive().FlipBit(PathOf(holder.copy), extent.length - 1);
    }
  }
  last_good->dead = true;
  Scope scope;
  const auto scrub = Start(scope, run.dr().CallOwner(Pasts::kLog, ScrubLog{Pasts::kLog}));
  run.RunFor(10s);
  last_good->dead = false;
  run.RunFor(1min);
  EXPECT_TRUE(run.Remembers(run.dr(), marks));
}

TEST(KeepingHistory, AnAcceptedLossOfTheNewestTableLeavesAllOfIt) {
  Pasts run(WithFewHeartbeats());
  std::vector<Mark> marks = run.ChangeOften(4, 40s);
  // So that the checkpoint before the table stays.
  run.dr().PausePeers(true);
  run.dr().ChangeSettings([](Settings& settings) { settings.peers.push_back({.name = "far"}); });
  run.RunFor(1s);
  marks.push_back(run.Change(run.primary()));
  run.Checkpoint(run.dr());
  CopyId newest;
  for (const auto& [name, file] : StateOf(run, run.dr()).files) {
    if (!file.extents.empty()) newest = std::max(newest, file.extents[0]);
  }
  Lose(run.dr(), newest);
  ASSERT_TRUE(Accept(run, run.dr(), Pasts::kLog, AcceptedLoss::kTail).ok());
  run.AwaitWatermark(run.Write());
  EXPECT_TRUE(run.Remembers(run.dr(), marks));
}

// Yields a mark before the loss, one that is lost, and one after it.
std::array<Mark, 3> LoseAChange(Pasts& run, AcceptedLoss loss) {
  Site& primary = run.primary();
  Pasts::Keep(primary, 24h);
  const Mark before = run.Change(primary);
  run.RunFor(2s);
  run.Checkpoint(primary);
  const DirectoryState state = StateOf(run, primary);
  const Mark lost = run.Change(primary);
  Lose(primary, state.open->id);
  const bool keeps_some = loss == AcceptedLoss::kTail;
  primary.ledger(Pasts::kLog).Fork(Epoch{}, keeps_some ? state.SealedEnd().position : 0);
  *Accept(run, primary, Pasts::kLog, loss);
  return {before, lost, run.Change(primary)};
}

TEST(KeepingHistory, ATimeWhoseEntriesWereGivenUpIsRefused) {
  for (const FormatLevel level : {FormatLevel{2}, FormatLevel::kSafeguards}) {
    for (const AcceptedLoss loss : {AcceptedLoss::kTail, AcceptedLoss::kWholeLog}) {
      SCOPED_TRACE(fmt::format("level {}, loss {}", Raw(level), Raw(loss)));
      Plan plan = InOwnStripes(MakePlan(Topology::kAlone));
      plan.logs = 2;
      plan.ceiling = level;
      Pasts run(plan);
      const auto [before, lost, after] = LoseAChange(run, loss);
      const auto cut = [&](const Mark& mark) {
        const CutLog request{Pasts::kLog, CutLog::By::kDate, mark.date_ms};
        return run.Attempt(run.primary().CallOwner(Pasts::kLog, request));
      };
      EXPECT_TRUE(cut(lost).Is(Fault::kNotFound));
      EXPECT_EQ(cut(before).ok(), loss == AcceptedLoss::kTail);
      EXPECT_TRUE(run.Remembers(run.primary(), {after}));
      // Standbys and backups have only the terms to go by.
      const DirectoryState state = StateOf(run, run.primary());
      EXPECT_TRUE(state.history.HasLossAfter(state.accepted_end.value()));
      const auto tells = [&](const Term& term) {
        return state.history.HasLossAfter(term.first - 1);
      };
      EXPECT_EQ(std::ranges::count_if(state.history.terms, tells), 1);
    }
  }
}

TEST(KeepingHistory, AKeyThatTheFilterLeavesOutIsRefusedAndNotMissing) {
  Plan plan = TwoLogs();
  plan.sites[1].filter = {{"a"}};
  plan.sites[1].ships_to.clear();
  Pasts run(plan);
  EXPECT_TRUE(FailedWith(run.Read(run.dr(), run.Change(run.primary())), Fault::kRefused, "filter"));
}

}  // namespace
}  // namespace harbor::simulate
