// Damaged objects, and pruning.

#include "testkit/simulator/backup_fixture.h"
#include "testkit/simulator/lost_extents.h"

namespace harbor::simulate {
namespace {

using Objects = std::map<std::string, Bytes>;

constexpr BackupOptions kNewBase{.new_base_after = 0s};

// Two chains for each log. Yields a time in each.
std::vector<Backups::Mark> TakeTwoBases(Backups& run) {
  std::vector<Backups::Mark> marks;
  for (int base = 0; base < 2; ++base) {
    run.WriteToAll(20);
    run.Must(run.BackUp(kNewBase));
    marks.push_back(run.Change(run.primary()));
    run.RunFor(20s);
    run.Must(run.BackUp());
  }
  return marks;
}

enum class Harm : uint8_t { kDeleted, kEmptied, kCutShort, kFlipped, kSwapped };

void ExpectRefusal(size_t victim, Harm harm) {
  Backups run;
  for (int round = 0; round < 3; ++round) {
    run.WriteToAll();
    run.Must(run.BackUp());
  }
  const Objects sound = run.store.objects;
  // Three manifests, and then three packs.
  std::vector<std::string> names;
  for (const auto& [name, object] : sound) {
    if (!object.empty()) names.push_back(name);
  }
  ASSERT_EQ(names.size(), 6);
  const std::string& name = names[victim];
  Bytes& object = run.store.objects[name];
  if (harm == Harm::kEmptied) object.clear();
  if (harm == Harm::kCutShort) object.pop_back();
  if (harm == Harm::kFlipped) object[run.rng().Below(object.size())] ^= 1;
  if (harm == Harm::kSwapped) object = sound.at(names[victim / 3 * 3 + (victim + 1) % 3]);
  if (harm == Harm::kDeleted) run.store.objects.erase(name);
  EXPECT_TRUE(FailedWith(run.Attempt(run.Verify()), Fault::kCorrupt, name));
  EXPECT_TRUE(FailedWith(run.Attempt(run.Restore({.ends = true})), Fault::kCorrupt, name));
  EXPECT_FALSE(run.TryOnce(run.fresh(), Scenario::Request::kRead).ok());

  run.store.objects = sound;
  run.Must(run.Restore());
  run.ExpectRestored();
}

TEST(DamagedBackups, EachHarmToEachObjectIsRefusedByNameUntilItIsMended) {
  for (size_t victim = 0; victim < 6; ++victim) {
    for (uint8_t harm = 0; harm <= Raw(Harm::kSwapped); ++harm) {
      SCOPED_TRACE(fmt::format("object {}, harm {}", victim, harm));
      ExpectRefusal(victim, Harm{harm});
    }
  }
}

TEST(DamagedBackups, ANewBaseAndAPruneLeaveTheDamageBehind) {
  Backups run;
  run.Must(run.BackUp());
  run.Must(run.BackUp());
  run.store.objects.lower_bound(kManifestFolder)->second = "damaged";
  const std::vector<Position> written = run.WriteToAll();
  run.Must(run.BackUp(kNewBase));
  run.Must(run.Restore());
  run.ExpectRestored(written);
  run.Must(run.Prune(0s));
  run.Must(run.Verify());
}

TEST(DamagedBackups, TheNewestManifestIsMissedThoughItsSealIsLostToo) {
  Backups run;
  run.Must(run.BackUp());
  run.Must(run.BackUp());
  const RoundId newest = *run.Contents().rounds.rbegin();
  run.store.objects.erase(ManifestName(newest));
  run.store.objects.erase(SealName(newest));
  EXPECT_TRUE(FailedWith(run.Attempt(run.Verify()), Fault::kCorrupt, ManifestName(newest)));
  EXPECT_TRUE(FailedWith(run.Attempt(run.Restore()), Fault::kCorrupt, ManifestName(newest)));
}

TEST(DamagedBackups, ARunTakesNewBasesOnceTheStoreHasLostSomething) {
  // Of these, "/" is all of a round's objects.
  for (const std::string lost : {"packs/", ".manifest", "/"}) {
    Backups run;
    for (int round = 0; round < 3; ++round) {
      run.Must(run.BackUp());
    }
    const RoundId second = *std::next(run.Contents().rounds.begin());
    std::erase_if(run.store.objects, [&](const auto& object) {
      return RoundOf(object.first) == second && object.first.find(lost) != std::string::npos;
    });
    const std::vector<Position> written = run.WriteToAll();
    run.Must(run.BackUp());
    ASSERT_TRUE(run.Attempt(run.Restore()).ok()) << lost;
    run.ExpectRestored(written);
  }
}

TEST(DamagedBackups, ALostRoundOfOneOfTwoAgentsIsNoticedAndItsTimesAreNotListed) {
  Backups run;
  run.Must(run.BackUp());
  run.Must(run.BackUp({.logs = LogRange{0, 0}}));
  const RoundId lost = *run.Contents().rounds.rbegin();
  run.Must(run.BackUp({.logs = LogRange{1, 1}}));
  run.Must(run.BackUp());
  std::erase_if(run.store.objects, [&](const auto& one) { return RoundOf(one.first) == lost; });
  const WallMs lost_ms = WallNow();
  run.RunFor(2s);
  run.Must(run.BackUp());
  EXPECT_GT(run.Contents().Restorable().at(0).from_ms, lost_ms);
  run.Must(run.Restore());
}

TEST(DamagedBackups, ARunFailsUntilItsNewChainsHavePassedTheBrokenOnes) {
  Backups run;
  run.intercept = [](const Scenario::Message& message) {
    const bool is_shipped = message.method.starts_with("mirror.") && message.reply == nullptr;
    return Scenario::Fate{.lost = is_shipped};
  };
  run.RunFor(5s);
  run.Must(run.BackUpFrom(run.primary()));
  std::erase_if(run.store.objects, [](const auto& one) { return one.first.starts_with("packs"); });
  EXPECT_TRUE(FailedWith(run.Attempt(run.BackUp({.logs = LogRange{0, 0}})), Fault::kUnavailable,
                         "does not show"));
  run.intercept = nullptr;
  const std::vector<Position> written = run.WriteToAll();
  run.Must(run.BackUp());
  run.Must(run.Restore());
  run.ExpectRestored(written);
}

TEST(DamagedBackups, TheirSiteShowsNoTimeUntilItHasNewBases) {
  Backups run;
  run.WriteToAll();
  run.Must(run.BackUp());
  const auto shown_ms = [&] { return StateOf(run, run.dr()).past.pins.begin()->second.backup_ms; };
  ASSERT_GT(shown_ms(), 0);
  std::erase_if(run.store.objects, [](const auto& one) { return one.first.starts_with("packs"); });
  Start(run.commands, run.Follow({.every = 1s, .bytes_per_second = 20}));
  run.Await("no time", [&] { return shown_ms() == 0; });
}

TEST(DamagedBackups, AFollowerGetsPastTheLossOfItsNewestManifest) {
  Backups run;
  Start(run.commands, run.Follow({.every = 10s}));
  run.RunFor(35s);
  bool is_lost = false;
  run.store.before = [&](std::string_view call, auto) {
    if (call != "list" || std::exchange(is_lost, true)) return;
    const std::string& newest = std::prev(run.store.objects.lower_bound(kPackFolder))->first;
    run.store.objects.erase(ManifestName(RoundOf(newest).value()));
  };
  const std::vector<Position> written = run.WriteToAll();
  run.RunFor(1min);
  run.Must(run.Restore());
  run.ExpectRestored(written);
}

TEST(DamagedBackups, ARunOnASoundOneReadsFewObjectsAndOutlastsWrongListings) {
  Backups run;
  for (int round = 0; round < 10; ++round) {
    run.Must(run.BackUp());
  }
  int gets = 0;
  run.store.before = [&](std::string_view call, auto) { gets += call == "get"; };
  run.Must(run.BackUp());
  EXPECT_EQ(gets, 2);
  run.store.hides = [](const std::string& name) { return name.starts_with(kPackFolder); };
  run.Must(run.BackUp());
  EXPECT_EQ(run.ChainsOf(Scenario::kLog), 1);
}

// A pack stays until all of its logs are pruned, and later manifests leave pruned chains out.
TEST(DamagedBackups, WhatVerifyPassesOverIsNeededByNoRestore) {
  Backups run;
  run.Must(run.BackUp());
  run.Must(run.BackUp({.logs = LogRange{1, 1}, .new_base_after = 0s}));
  run.Must(run.BackUp());
  const BackupContents before = run.Contents();
  const Trail dropped =
      run.Attempt(FollowTrails(run.store, before,
                               {{LogId{1}, before.chains.at(LogId{1}).begin()->second}},
                               run.progress))
          ->at(0);
  run.Must(run.Prune(0s));
  const std::vector<Position> written = run.WriteToAll();
  run.Must(run.BackUp());
  run.store.objects.at(dropped.rows[0].object()).at(dropped.rows[0].place.offset) ^= 1;
  run.store.objects.erase(run.Contents().prunings.at(0));
  EXPECT_EQ(run.ChainsOf(LogId{1}), 1);
  run.Must(run.Verify());
  run.Must(run.Restore());
  run.ExpectRestored(written);
}

TEST(DamagedBackups, FilesThatACopyLeavesBesideTheObjectsAreNoDamage) {
  Backups run;
  TakeTwoBases(run);
  run.Must(run.Prune(0s));
  for (const auto& [name, object] : Objects(run.store.objects)) {
    run.store.objects[std::string(name).insert(name.find('/') + 1, "._")] = "stray";
  }
  run.Must(run.Verify());
}

TEST(PruningBackups, ItKeepsWhatIsAskedForAndMayBeKilled) {
  Backups run;
  const auto marks = TakeTwoBases(run);
  EXPECT_EQ(run.Contents().Restorable().size(), 1);
  const Objects all = run.store.objects;
  run.Must(run.Prune(30s));
  EXPECT_EQ(run.store.objects, all);
  for (bool killed = true; killed;) {
    int changes = 0;
    run.store.before = [&](std::string_view call, auto) {
      if ((call == "put" || call == "delete") && ++changes > 1) Fail(Fault::kIo, "killed");
    };
    killed = !run.Attempt(run.Prune(10s)).ok();
    run.store.before = nullptr;
    run.Must(run.Verify());
  }
  EXPECT_LT(run.store.objects.size(), all.size() - 5);
  EXPECT_TRUE(run.Attempt(run.Restore({{marks[0].date_ms}})).Is(Fault::kNotFound));
  run.Must(run.Restore({{marks[1].date_ms}}));
  EXPECT_EQ(run.ValueAt(run.fresh()), marks[1].value);
}

TEST(PruningBackups, NoFailedEmptyOrPartialListingCostsTheLatestTime) {
  Backups run;
  TakeTwoBases(run);
  const Objects all = run.store.objects;
  const WallMs latest_ms = run.Contents().Restorable().back().through_ms;
  run.store.hides = [](const std::string& name) { return name.starts_with(kManifestFolder); };
  run.Must(run.Prune(0s));  // The index still names them.
  run.store.hides = nullptr;
  run.Must(run.Verify());
  EXPECT_EQ(run.Contents().Restorable().back().through_ms, latest_ms);
  run.store.objects = all;
  run.store.hides = [](const std::string& name) { return !name.starts_with(kPackFolder); };
  EXPECT_TRUE(run.Attempt(run.Prune(0s)).Is(Fault::kNotFound));
  run.store.hides = nullptr;
  for (const std::string& folder : {kIndexFolder, kManifestFolder, kPackFolder, kPruningFolder}) {
    run.store.before = [&](auto, const std::string& name) {
      if (name == folder) Fail(Fault::kIo, "no listing");
    };
    EXPECT_TRUE(run.Attempt(run.Prune(0s)).Is(Fault::kIo));
  }
  run.store.before = nullptr;
  EXPECT_EQ(run.store.objects, all);
  for (int trial = 0; trial < 100; ++trial) {
    run.store.objects = all;
    run.store.hides = [&](auto) { return run.rng().Chance(0.6); };
    std::ignore = run.Attempt(run.Prune(0s));
    run.store.hides = nullptr;
    run.Must(run.Verify());
    ASSERT_EQ(run.Contents().Restorable().back().through_ms, latest_ms);
  }
}

TEST(PruningBackups, ADamagedBaseReplacesNothing) {
  Backups run;
  TakeTwoBases(run);
  auto& [name, pack] = *run.store.objects.rbegin();
  pack[0] ^= 1;
  const Objects all = run.store.objects;
  EXPECT_TRUE(FailedWith(run.Attempt(run.Prune(0s)), Fault::kCorrupt, name));
  EXPECT_EQ(run.store.objects, all);
}

TEST(PruningBackups, DamageInALogThatDropsNothingStopsItToo) {
  Backups run;
  run.Must(run.BackUp());
  run.Must(run.BackUp({.logs = LogRange{1, 1}}));
  const std::string name = run.store.objects.rbegin()->first;
  run.Must(run.BackUp({.logs = LogRange{0, 0}, .new_base_after = 0s}));
  run.Must(run.BackUp());
  run.store.objects.erase(name);
  const Objects all = run.store.objects;
  EXPECT_TRUE(FailedWith(run.Attempt(run.Prune(0s)), Fault::kCorrupt, name));
  EXPECT_TRUE(run.store.objects == all);
}

TEST(PruningBackups, ClocksThatWereBehindAgeNoBaseAndListNoTimes) {
  Backups run;
  run.Must(run.BackUp());
  const Backups::Mark mark = run.Change(run.primary());
  for (const Duration skew : {-960h, 0h}) {
    Backups::Skew(run.primary(), skew);
    Backups::Skew(run.dr(), skew);
    run.RunFor(kNtpWait);
    run.Must(run.BackUp());
    const std::vector<DateSpan> spans = run.Contents().Restorable();
    const auto is_listed = [&](WallMs date_ms) {
      return std::ranges::any_of(spans, [&](const DateSpan& span) {
        return span.from_ms <= date_ms && date_ms <= span.through_ms;
      });
    };
    EXPECT_TRUE(is_listed(mark.date_ms));
    EXPECT_FALSE(is_listed(mark.date_ms - 24h / 1ms));
  }
  run.Must(run.Prune(720h));
  run.Must(run.Restore({{mark.date_ms}}));
  EXPECT_EQ(run.ValueAt(run.fresh()), mark.value);
}

TEST(PruningBackups, ARestoreUnderWayEndsExactOrServesNothing) {
  for (const size_t chain : {0, 1}) {
    Backups run;
    const Backups::Mark mark = TakeTwoBases(run)[chain];
    run.Must(run.Restore({.time = {mark.date_ms}, .logs = LogRange{0, 0}}));
    run.Must(run.Prune(0s));
    EXPECT_EQ(run.pruned.chains, 2);
    const Result<> ended = run.Attempt(run.Restore({{mark.date_ms}}));
    if (chain == 0) {
      EXPECT_TRUE(FailedWith(ended, Fault::kNotFound, "no longer has"));
      EXPECT_FALSE(run.TryOnce(run.fresh(), Scenario::Request::kRead).ok());
    } else {
      EXPECT_EQ(run.ValueAt(run.fresh()), mark.value);
    }
  }
}

TEST(PruningBackups, AFollowerTurnsToTheBaseThatAnotherAgentTook) {
  Backups run;
  Start(run.commands, run.Follow());
  run.RunFor(10s);
  run.Must(run.BackUp(kNewBase));
  run.RunFor(10s);
  run.Must(run.Prune(0s));
  EXPECT_EQ(run.pruned.chains, 2);
  const std::vector<Position> written = run.WriteToAll();
  run.RunFor(5s);
  EXPECT_EQ(run.ChainsOf(Scenario::kLog), 1);
  run.Must(run.Restore());
  run.ExpectRestored(written);
}

}  // namespace
}  // namespace harbor::simulate
