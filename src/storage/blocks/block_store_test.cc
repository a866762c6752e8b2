#include "storage/blocks/block_store.h"

#include <gtest/gtest.h>

#include "core/base/checksum.h"
#include "core/runtime/promise.h"
#include "storage/blocks/disk_space.h"
#include "storage/blocks/journal_files.h"
#include "testkit/fakes/block_store_rig.h"
#include "testkit/fakes/test_bytes.h"

namespace harbor::one_store {
namespace {

constexpr size_t kLarge = 20 * kKiB;  // Too large for the tests' journal.

TEST(BlockStore, AppendsInOrderAndIgnoresRepeats) {
  Rig rig;
  EXPECT_TRUE(rig.Read(Id(1)).Is(Fault::kNotFound));
  EXPECT_TRUE(rig.Append(Id(1), 3, "gap").Is(Fault::kRefused));
  EXPECT_TRUE(rig.Append(Id(1), 0, "").ok());
  EXPECT_EQ(*rig.Read(Id(1)), "");
  EXPECT_TRUE(rig.Append(Id(1), 0, "abc").ok());
  EXPECT_TRUE(rig.Append(Id(1), 3, "def").ok());
  EXPECT_TRUE(rig.Append(Id(1), 0, "XYZ").ok());
  EXPECT_TRUE(rig.Append(Id(1), 5, "overlap").Is(Fault::kRefused));
  EXPECT_TRUE(rig.Append(Id(1), 7, "gap").Is(Fault::kRefused));
  EXPECT_EQ(*rig.Read(Id(1)), "abcdef");
  EXPECT_EQ(*rig.Ask(ReadRanges{Id(1), {{4, 9}, {0, 1}, {UINT64_MAX, 9}}}), "efa");
}

TEST(BlockStore, SmallBulkAppendsTakeTurnsAndACommitPassesThem) {
  Rig rig;
  rig.options.journal_bytes = 2 * kMiB;
  rig.node.Crash();
  rig.Start();
  rig.node.drive().sync_time = 10ms;
  EXPECT_TRUE(rig.Append(Id(1), 0, "a").ok());
  Scope scope;
  std::vector<Future<Empty>> bulk;
  for (uint64_t table = 2; table < 34; ++table) {
    const AppendBlocks append{TableId(table), rig.incarnation, 0, Priority::kCompaction,
                              Bytes(32 * kKiB, 't')};
    bulk.push_back(harbor::Start(scope, rig.Send(append)));
  }
  rig.world.RunFor(2ms);
  EXPECT_TRUE(rig.Append(Id(1), 1, "b").ok());
  EXPECT_LE(std::ranges::count_if(bulk, &Future<Empty>::ready), 16);
  rig.world.RunFor(100ms);
  EXPECT_TRUE(std::ranges::all_of(bulk, &Future<Empty>::ready));
}

TEST(BlockStore, ReadsThatArriveTogetherEachGetTheirOwnAnswer) {
  Rig rig;
  const Bytes stored = RandomBytes(rig.world.rng(), 1000);
  *rig.Append(TableId(1), 0, stored);
  *rig.Append(TableId(2), 0, stored);
  rig.node.disk()->Remove(PathOf(TableId(2)));
  std::vector<Task<Bytes>> reads;
  for (uint64_t i = 0; i < 300; ++i) {
    reads.push_back(rig.Send(ReadRanges{TableId(i == 150 ? 2 : 1), {{i, 5}, {2 * i, 3}}}));
  }
  for (uint64_t i = 0; i < reads.size(); ++i) {
    Result<Bytes> read = rig.world.Attempt(std::move(reads[i]));
    if (i == 150) {
      EXPECT_TRUE(read.Is(Fault::kNotFound));
    } else {
      EXPECT_EQ(*read, stored.substr(i, 5) + stored.substr(2 * i, 3));
    }
  }
}

TEST(BlockStore, SumsOnlyWholeCellsThatAreIntact) {
  Rig rig;
  const TableLayout layout(TableId(1), {10, 4}, Layout::kLayeredCells, 4000);
  const Bytes copy = layout.Encode(RandomBytes(rig.world.rng(), 4000))[3];
  *rig.Append(TableId(1), 0, copy);
  const uint64_t size = layout.cell_bytes();
  const auto sum = [&](std::vector<ByteRange> ranges, CellFormat format) {
    return rig.Ask(ReadRanges{TableId(1), std::move(ranges), Priority::kRead, {{format, {1, 2}}}});
  };
  Bytes expected = copy.substr(0, size);
  AddScaled(expected, copy.substr(size, size), 2);
  const CellFormat format = layout.FormatOf(3);
  EXPECT_EQ(*sum({{0, size}, {size, size}}, format), expected);

  EXPECT_TRUE(sum({}, format).Is(Fault::kInvalid));
  EXPECT_TRUE(sum({{0, size}}, format).Is(Fault::kInvalid));
  EXPECT_TRUE(sum({{0, size}, {size, 3 * size}}, format).Is(Fault::kIo));
  EXPECT_TRUE(sum({{0, size}, {4 * size, size}}, format).Is(Fault::kIo));
  EXPECT_TRUE(sum({{0, size}, {1, size}}, format).Is(Fault::kIo));
  EXPECT_TRUE(sum({{0, size}, {size, size}}, layout.FormatOf(4)).Is(Fault::kIo));
  EXPECT_TRUE(sum({{0, size}, {size, size}}, CellFormat{}).Is(Fault::kIo));
}

TEST(BlockStore, ARestartedNodeNeverExtendsACopy) {
  Rig rig;
  *rig.Append(Id(1), 0, "abc");
  const Incarnation old = rig.incarnation;
  rig.Start();
  EXPECT_TRUE(rig.Ask(AppendBlocks{Id(2), old, 0, Priority::kCommit, "x"}).Is(Fault::kRefused));
  EXPECT_TRUE(rig.Ask(VouchForOwner{kLog, kEpoch, old}).Is(Fault::kRefused));
  EXPECT_TRUE(rig.Append(Id(1), 3, "def").Is(Fault::kRefused));
  EXPECT_EQ(*rig.Read(Id(1)), "abc");
}

TEST(BlockStore, ManyAppendsShareASync) {
  Rig rig;
  rig.node.drive().sync_time = 50ms;
  const Duration start = rig.world.elapsed();
  std::vector<Task<Empty>> appends;
  for (uint64_t i = 0; i < 100; ++i) {
    const AppendBlocks append{Id(i % 10), rig.incarnation, i / 10, Priority::kCommit, "x"};
    appends.push_back(rig.Send(append));
  }
  for (Task<Empty>& append : appends) {
    rig.world.Run(std::move(append));
  }
  EXPECT_LT(rig.world.elapsed() - start, 110ms);
}

// Fills several laps with a few appends to each of many copies. Yields the longest wait.
Duration AppendToManyCopies(Rig& rig, uint64_t copies, const Bytes& block, uint64_t rounds) {
  Duration longest{};
  for (uint64_t round = 0; round < rounds; ++round) {
    const Duration start = rig.world.elapsed();
    std::vector<Task<Empty>> appends;
    for (uint64_t serial = 0; serial < copies; ++serial) {
      const uint64_t offset = round * block.size();
      appends.push_back(
          rig.Send(AppendBlocks{Id(serial), rig.incarnation, offset, Priority::kCommit, block}));
    }
    for (Task<Empty>& append : appends) {
      rig.world.Run(std::move(append));
    }
    longest = std::max(longest, rig.world.elapsed() - start);
  }
  return longest;
}

TEST(BlockStore, AppendsDoNotWaitWhileManyCopiesAreSyncedAndStillSurvivePowerLoss) {
  constexpr uint64_t kCopies = 200;
  constexpr uint64_t kRounds = 150;
  Rig rig;
  rig.node.drive().sync_time = 20ms;
  EXPECT_LT(AppendToManyCopies(rig, kCopies, "x", kRounds), 100ms);
  rig.node.LosePower(Unsynced::kLost);
  rig.Start();
  for (uint64_t serial = 0; serial < kCopies; ++serial) {
    ASSERT_EQ(*rig.Read(Id(serial)), Bytes(kRounds, 'x'));
  }
}

TEST(BlockStore, TheJournalGrowsOnlyAsFarAsItsCopiesCallFor) {
  constexpr uint64_t kCopies = 50;
  Rig rig;
  rig.node.drive().sync_time = 20ms;
  AppendToManyCopies(rig, kCopies, Bytes(4 * kKiB, 'x'), 40);
  for (const size_t side : {0, 1}) {
    const uint64_t size = rig.node.drive().Files().at(JournalPath(side));
    EXPECT_GT(size, rig.options.journal_bytes);
    EXPECT_LE(size, kCopies * 16 * kKiB);
  }
}

TEST(BlockStore, HundredsOfCopiesAreSyncedOnceALapIfTheirFilesMayStayOpen) {
  constexpr uint64_t kCopies = 400;
  Rig rig;
  rig.options.extra_open_copies = kCopies;
  rig.Start();
  rig.node.drive().sync_time = 20ms;
  // The appends outrun the syncs, so the longest waits for one side to be freed.
  const Duration longest = AppendToManyCopies(rig, kCopies, Bytes(4 * kKiB, 'x'), 12);
  EXPECT_GT(longest, kCopies * 10ms);
  EXPECT_LT(longest, kCopies * 30ms);
}

TEST(BlockStore, SpacesTheSyncsOfSeveralLogsForAWhileAfterAStall) {
  Rig rig;
  rig.options.sync_interval = 100ms;
  rig.Start();
  uint64_t serial = 0;
  const auto time_appends = [&](uint32_t appends, uint32_t logs) {
    const Duration start = rig.world.elapsed();
    for (uint32_t i = 0; i < appends; ++i) {
      *rig.Append({LogId{i % logs}, kEpoch, ++serial, StreamKind::kLog}, 0, "x");
    }
    return rig.world.elapsed() - start;
  };
  EXPECT_LT(time_appends(40, 2), 1s);

  const Duration usual = std::exchange(rig.node.drive().sync_time, 2s);
  time_appends(1, 1);
  rig.node.drive().sync_time = usual;
  const Duration spaced = time_appends(40, 2);
  EXPECT_GE(spaced, 3s);
  EXPECT_LT(spaced, 3500ms);
  EXPECT_LT(time_appends(40, 1), 1s);

  rig.world.RunFor(2min);
  EXPECT_LT(time_appends(40, 2), 1s);
}

TEST(BlockStore, AFenceCountsAnAppendThatIsStillBeingWritten) {
  for (const size_t size : {size_t{10}, kLarge}) {
    Rig rig;
    rig.node.drive().sync_time = 100ms;
    const Bytes bytes(size, 'x');
    auto append = rig.Send(AppendBlocks{Id(1), rig.incarnation, 0, Priority::kCommit, bytes});
    rig.world.RunFor(10ms);
    EXPECT_EQ(rig.Ask(FenceLog{Epoch{3}, Id(1)})->length, size);
    EXPECT_EQ(*rig.Read(Id(1)), bytes);
    EXPECT_TRUE(rig.Append(Id(1), size, "late").Is(Fault::kFenced));
    EXPECT_TRUE(rig.Append(Id(2), 0, "new").Is(Fault::kFenced));
    EXPECT_TRUE(rig.Ask(VouchForOwner{kLog, kEpoch, rig.incarnation}).Is(Fault::kFenced));
    EXPECT_TRUE(rig.Ask(FenceLog{kEpoch, Id(1)}).Is(Fault::kFenced));
    EXPECT_EQ(rig.Ask(FenceLog{Epoch{3}, Id(2)})->length, std::nullopt);
    EXPECT_TRUE(rig.Append(Id(1, Epoch{3}), 0, "successor").ok());
  }
}

TEST(BlockStore, EarlierGenerationsAreRefused) {
  Rig rig;
  *rig.Append(Id(1), 0, "abc");
  rig.store->RequireGeneration(1);
  EXPECT_TRUE(rig.Append(Id(1), 3, "def").Is(Fault::kFenced));
  EXPECT_TRUE(rig.Ask(FenceLog{Epoch{9}, Id(1)}).Is(Fault::kFenced));
  EXPECT_TRUE(rig.Ask(VouchForOwner{kLog, kEpoch, rig.incarnation}).Is(Fault::kFenced));
  EXPECT_TRUE(rig.Ask(DeleteCopies{kEpoch, {Id(1)}}).Is(Fault::kFenced));
  EXPECT_EQ(rig.Ask(FenceLog{Epoch{uint64_t{1} << kGenerationShift}, Id(1)})->length, 3);
}

TEST(BlockStore, ADeletedCopyStaysDeleted) {
  Rig rig;
  const uint64_t empty = rig.store->usage().disk_bytes;
  *rig.Append(Id(1), 0, "abc");
  *rig.Append(Id(1, Epoch{3}), 0, "later");
  *rig.Ask(DeleteCopies{kEpoch, {Id(1), Id(2), Id(1, Epoch{3})}});
  EXPECT_EQ(rig.store->usage().disk_bytes, empty + 5);
  EXPECT_TRUE(rig.Append(Id(1), 3, "def").Is(Fault::kRefused));
  EXPECT_TRUE(rig.Append(Id(1), 0, "abc").Is(Fault::kRefused));
  EXPECT_TRUE(rig.Append(Id(2), 0, "slow").Is(Fault::kRefused));
  rig.Start();
  ASSERT_EQ(rig.List().size(), 1);
  EXPECT_EQ(*rig.Read(Id(1, Epoch{3})), "later");
}

TEST(BlockStore, FilesRemovedOrCutUnderItAreNoticedButNeverShortenAFence) {
  Rig rig;
  for (const uint64_t serial : {1, 2, 3}) {
    *rig.Append(Id(serial), 0, "abcdef");
    rig.node.disk()->Remove(PathOf(Id(serial)));
  }
  rig.node.disk()->Open(PathOf(Id(3)), true)->Write(0, "ab");
  EXPECT_TRUE(rig.Read(Id(1)).Is(Fault::kNotFound));
  const std::vector<StoredCopy> listed = rig.List();
  ASSERT_EQ(listed.size(), 1);
  EXPECT_EQ(listed[0].length, 2);
  for (const uint64_t serial : {1, 2, 3}) {
    EXPECT_TRUE(rig.Append(Id(serial), 6, "g").Is(Fault::kRefused));
  }
  EXPECT_EQ(rig.Ask(FenceLog{Epoch{3}, Id(1)})->length, 6);
}

TEST(BlockStore, TablesAtRestAreReadListedCountedAndDeleted) {
  for (const bool restart : {false, true}) {
    Rig rig;
    const uint64_t empty = rig.store->usage().disk_bytes;
    for (const uint64_t serial : {1, 3, 4}) {
      *rig.Append(TableId(serial), 0, "abcdef");
    }
    *rig.Append(Id(2), 0, "log");
    restart ? rig.Start() : rig.world.RunFor(rig.options.rest_after + 2s);
    EXPECT_EQ(rig.store->usage().disk_bytes, empty + 21);
    EXPECT_EQ(*rig.Read(TableId(1)), "abcdef");
    EXPECT_TRUE(rig.Read(TableId(9)).Is(Fault::kNotFound));
    EXPECT_TRUE(rig.Append(TableId(1), 6, "g").Is(Fault::kRefused));

    *rig.Ask(DeleteCopies{kEpoch, {TableId(3), TableId(9)}});
    EXPECT_EQ(rig.store->usage().disk_bytes, empty + 15);
    rig.node.disk()->Remove(PathOf(TableId(4)));
    const std::vector<StoredCopy> expected = {{TableId(1), 6}, {Id(2), 3}};
    EXPECT_EQ(Pack(rig.List()), Pack(expected));
    EXPECT_EQ(rig.store->usage().disk_bytes, empty + 9);
  }
}

TEST(BlockStore, ALateRepeatDoesNotShortenATableAtRest) {
  Rig rig;
  *rig.Append(TableId(1), 0, "abc");
  *rig.Append(TableId(1), 3, "def");
  rig.world.RunFor(rig.options.rest_after + 2s);
  EXPECT_TRUE(rig.Append(TableId(1), 0, "abc").Is(Fault::kRefused));
  EXPECT_EQ(*rig.Read(TableId(1)), "abcdef");
  EXPECT_TRUE(rig.Append(TableId(2), 0, "new").ok());
}

TEST(DiskSpace, TheReserveFollowsTheDataUnlessItIsSet) {
  const auto reserve = [](BlockStoreOptions options, uint64_t used) {
    DiskSpace space(options);
    space.Correct(space.used(), used);
    return space.reserve();
  };
  EXPECT_EQ(reserve({}, kGiB), 512 * kMiB);
  EXPECT_EQ(reserve({}, 16 * kGiB), 2 * kGiB);
  EXPECT_EQ(reserve({}, 8000 * kGiB), 88 * kGiB);
  EXPECT_EQ(reserve({.disk_limit = 100 * kMiB}, 0), 50 * kMiB);
  EXPECT_EQ(reserve({.disk_reserve = kMiB}, 8000 * kGiB), kMiB);
}

TEST(DiskSpace, ASmallFixedReserveStillHasRoomForAMergeOfAFewFlushes) {
  DiskSpace space({.disk_limit = 200 * kMiB, .disk_reserve = 8 * kMiB, .flush_bytes = 4 * kMiB});
  space.SetDeviceFree(kGiB);
  EXPECT_EQ(space.reserve(), 8 * kMiB);
  while (space.fullness() == Fullness::kRoomy) {
    space.Take(kMiB);
  }
  EXPECT_EQ(space.fullness(), Fullness::kFull);
  EXPECT_TRUE(space.Admits(Priority::kCompaction, 24 * kMiB));
}

TEST(DiskSpace, CompactionsThatTakeAllTheyMayLeaveRoomForDeletesAndThenForAFlush) {
  DiskSpace space({.disk_reserve = 64 * kMiB});
  space.SetDeviceFree(kGiB);
  while (space.Admits(Priority::kCompaction, kKiB)) {
    space.Take(kKiB);
  }
  EXPECT_EQ(space.fullness(), Fullness::kShort);
  uint64_t deletes = 0;
  for (; space.fullness() < Fullness::kExhausted; deletes += kKiB) {
    space.Take(kKiB);
  }
  EXPECT_EQ(deletes, 4 * kMiB);
  EXPECT_TRUE(space.Admits(Priority::kFlush, deletes));
}

TEST(BlockStore, AWipedCopyIsNotMadeAgainByALaterAppend) {
  Rig rig;
  *rig.Append(Id(1), 0, Bytes(kLarge, 'a'));
  *rig.Append(Id(2), 0, "small");
  rig.node.drive().Wipe();
  rig.world.RunFor(2s);
  EXPECT_FALSE(rig.Append(Id(1), kLarge, Bytes(kLarge, 'b')).ok());
  EXPECT_FALSE(rig.Append(Id(2), 5, "more").ok());
  *rig.Append(Id(3), 0, "fresh");
  rig.node.LosePower(Unsynced::kLost);
  rig.Start();
  EXPECT_EQ(rig.List().size(), 1);
  EXPECT_EQ(*rig.Read(Id(3)), "fresh");
}

TEST(BlockStore, TheReserveIsNotForRepairAndItsLastPartOnlyForCommits) {
  Rig rig;
  rig.options.disk_limit = 2 * kMiB;
  rig.Start();
  *rig.Append(Id(1), 0, Bytes(900 * kKiB, 'a'), Priority::kRepair);
  EXPECT_EQ(rig.store->usage().fullness, Fullness::kRoomy);
  const Bytes more(400 * kKiB, 'b');
  EXPECT_TRUE(rig.Append(Id(2), 0, more, Priority::kRepair).Is(Fault::kNoSpace));
  EXPECT_TRUE(rig.Append(Id(2), 0, more, Priority::kCompaction).ok());
  EXPECT_EQ(rig.store->usage().fullness, Fullness::kShort);
  const Bytes nearly_all(rig.store->usage().free_bytes - 50 * kKiB, 'c');
  EXPECT_TRUE(rig.Append(Id(3), 0, nearly_all, Priority::kFlush).Is(Fault::kNoSpace));
  EXPECT_TRUE(rig.Append(Id(3), 0, nearly_all, Priority::kCompaction).Is(Fault::kNoSpace));
  EXPECT_TRUE(rig.Append(Id(3), 0, nearly_all).ok());
  EXPECT_EQ(rig.store->usage().fullness, Fullness::kExhausted);
  EXPECT_TRUE(rig.Append(Id(4), 0, more).Is(Fault::kNoSpace));
  *rig.Ask(DeleteCopies{kEpoch, {Id(1), Id(2)}});
  EXPECT_EQ(rig.store->usage().fullness, Fullness::kRoomy);
  EXPECT_TRUE(rig.Append(Id(4), 0, more).ok());
}

TEST(BlockStore, AFullDeviceCanBeRestartedReadAndEmptied) {
  Rig rig;
  *rig.Append(Id(1), 0, Bytes(2 * kMiB, 'a'));
  *rig.Append(Id(2), 0, "kept");
  rig.node.drive().capacity = rig.node.drive().UsedBytes();
  EXPECT_TRUE(rig.Append(Id(2), 4, "lost").Is(Fault::kNoSpace));
  EXPECT_GE(rig.store->usage().fullness, Fullness::kFull);
  rig.Start();
  EXPECT_TRUE(rig.Read(Id(2))->starts_with("kept"));
  *rig.Ask(DeleteCopies{kEpoch, {Id(1)}});
  rig.world.RunFor(2s);
  EXPECT_EQ(rig.store->usage().fullness, Fullness::kRoomy);
  EXPECT_TRUE(rig.Append(Id(3), 0, "again").ok());
  EXPECT_TRUE(rig.Ask(FenceLog{kEpoch, Id(2)}).ok());
}

TEST(BlockStore, ListsACopyThatALateReplayBringsBack) {
  Rig rig;
  *rig.Append(Id(1), 0, "journaled");
  rig.node.LosePower(sim::Drive::Unsynced::kLost);
  rig.node.drive().capacity = 0;
  rig.Start();
  *rig.Ask(DeleteCopies{kEpoch, {Id(1)}});
  ASSERT_TRUE(rig.Ask(ListCopies{Id(1).log})->copies.empty());
  rig.node.drive().capacity = sim::Drive::kCapacity;
  rig.world.RunFor(2s);
  ASSERT_TRUE(rig.node.drive().Files().contains(PathOf(Id(1))));
  EXPECT_EQ(rig.store->Logs(), std::vector{Id(1).log});
  EXPECT_EQ(rig.Ask(ListCopies{Id(1).log})->copies.size(), 1);
}

// Leaves "efgh" in the copy's tail.
void AppendUntilTheFileLags(Rig& rig) {
  for (const char* bytes : {"ab", "cd", "ef", "gh"}) {
    *rig.Append(Id(1), bytes[0] - 'a', bytes);
  }
  ASSERT_EQ(rig.node.drive().Files().at(PathOf(Id(1))), 4);
}

TEST(BlockStore, AppendsThatWaitInMemoryAreReadListedAndSurviveAKill) {
  for (const bool kill : {false, true}) {
    Rig rig;
    AppendUntilTheFileLags(rig);
    EXPECT_EQ(*rig.Ask(ReadRanges{Id(1), {{3, 2}, {6, 9}, {0, 1}}}), "degha");
    EXPECT_EQ(rig.List().at(0).length, 8);
    if (kill) {
      rig.node.Crash();
      ASSERT_EQ(rig.node.drive().Files().at(PathOf(Id(1))), 4);
    }
    kill ? rig.Start() : rig.world.RunFor(2s);
    EXPECT_EQ(rig.node.drive().Files().at(PathOf(Id(1))), 8);
    EXPECT_EQ(*rig.Read(Id(1)), "abcdefgh");
  }
}

TEST(BlockStore, AppendsThatNoLongerFitTheirFileAreKeptUntilTheyDo) {
  Rig rig;
  AppendUntilTheFileLags(rig);
  rig.node.drive().capacity = rig.node.drive().UsedBytes();
  rig.world.RunFor(2s);
  EXPECT_TRUE(rig.Append(Id(1), 8, "ij").Is(Fault::kNoSpace));
  for (uint64_t serial = 2; serial < 50; ++serial) {
    (void)rig.Append(Id(serial), 0, Bytes(4 * kKiB, 'x'));  // Enough to reuse the journal.
  }
  EXPECT_EQ(*rig.Read(Id(1)), "abcdefgh");
  rig.node.LosePower(Unsynced::kLost);
  rig.node.drive().capacity = sim::Drive::kCapacity;
  rig.Start();
  EXPECT_TRUE(rig.Read(Id(1))->starts_with("abcdefgh"));
}

TEST(BlockStore, AppendsThatWaitInMemoryLeaveNoHoleInAFileThatWasCut) {
  Rig rig;
  AppendUntilTheFileLags(rig);
  rig.node.disk()->Remove(PathOf(Id(1)));
  rig.node.disk()->Open(PathOf(Id(1)), true)->Write(0, "a");
  EXPECT_EQ(*rig.Read(Id(1)), "a");
  rig.world.RunFor(2s);
  EXPECT_EQ(rig.node.drive().Files().at(PathOf(Id(1))), 1);
  EXPECT_EQ(rig.Ask(FenceLog{Epoch{3}, Id(1)})->length, 8);
}

TEST(BlockStore, AFailingDiskNeitherAcknowledgesNorVouches) {
  Rig rig;
  *rig.Append(Id(1), 0, "abc");
  rig.node.drive().error_chance = 1;
  EXPECT_FALSE(rig.Append(Id(1), 3, "def").ok());
  EXPECT_FALSE(rig.Ask(VouchForOwner{kLog, kEpoch, rig.incarnation}).ok());
  rig.node.drive().error_chance = 0;
  EXPECT_FALSE(rig.Append(Id(1), 3, "def").ok());
  EXPECT_TRUE(rig.Append(Id(2), 0, "new").ok());
  EXPECT_TRUE(rig.Ask(VouchForOwner{kLog, kEpoch, rig.incarnation}).ok());
}

TEST(BlockStore, AnUnreplayedJournalMakesAFenceUnknownRatherThanShort) {
  Rig rig;
  *rig.Append(Id(1), 0, "abc");
  rig.node.LosePower(Unsynced::kLost);
  rig.node.drive().error_chance = 1;
  rig.Start();
  EXPECT_TRUE(rig.Ask(FenceLog{Epoch{3}, Id(1)}).Is(Fault::kIo));
  rig.node.drive().error_chance = 0;
  rig.world.RunFor(2s);
  EXPECT_EQ(rig.Ask(FenceLog{Epoch{3}, Id(1)})->length, 3);
}

TEST(BlockStore, ADamagedJournalAndStrayFilesDoNotStopAStart) {
  Rig rig;
  *rig.Append(Id(1), 0, "abc");
  rig.node.drive().FlipBit(JournalPath(0), 5);
  rig.node.disk()->Remove(JournalPath(1));
  rig.node.disk()->Open("blocks/notes.txt", true);
  rig.node.disk()->Open("blocks/5/2-1.log.bak", true);
  rig.Start();
  EXPECT_EQ(rig.List().size(), 1);
  EXPECT_EQ(*rig.Read(Id(1)), "abc");
}

TEST(BlockStore, ADamagedGroupInTheJournalLosesNoLaterOne) {
  Rig rig;
  *rig.Append(Id(1), 0, "first");
  *rig.Append(Id(2), 0, "second");
  rig.node.LosePower(Unsynced::kLost);
  rig.node.drive().FlipBit(JournalPath(0), 5);
  rig.Start();
  EXPECT_EQ(*rig.Read(Id(2)), "second");
}

TEST(BlockStore, AScrubbedCopyNoLongerDependsOnTheJournal) {
  Rig rig;
  *rig.Append(Id(1), 0, "first");
  rig.node.drive().FlipBit(JournalPath(0), 20);
  ASSERT_EQ(*rig.Ask(ReadBlocks{Id(1), 0, 5, Priority::kScrub}), "first");
  *rig.Append(Id(1), 5, " second");
  rig.node.LosePower(Unsynced::kLost);
  rig.Start();
  EXPECT_EQ(*rig.Read(Id(1)), "first second");
}

TEST(BlockStore, AScrubPassesNoBytesThatAFailedAppendLeftUnsynced) {
  Rig rig;
  const Bytes large(2 * kMiB, 'x');
  std::vector<CopyId> passed;
  for (uint64_t serial = 1; serial <= 40; ++serial) {
    rig.node.drive().error_chance = 0.3;
    const bool failed = !rig.Append(Id(serial), 0, large).ok();
    rig.node.drive().error_chance = 0;
    if (failed) passed.push_back(Id(serial));
  }
  rig.node.Crash();
  rig.Start();
  std::erase_if(passed, [&](const CopyId& copy) {
    Result<Bytes> read = rig.Ask(ReadBlocks{copy, 0, kKiB, Priority::kScrub});
    return !read.ok() || read->size() < kKiB;
  });
  ASSERT_FALSE(passed.empty());
  rig.node.LosePower(Unsynced::kLost);
  rig.Start();
  for (const CopyId& copy : passed) {
    EXPECT_EQ(rig.Ask(ReadBlocks{copy, 0, kKiB})->size(), kKiB);
  }
}

TEST(BlockStore, AJournalOfAnotherVersionIsRefused) {
  Rig rig;
  Bytes group = EncodeGroup(1, {});
  group[16] = 2;
  const uint32_t checksum = Crc32c(BytesView(group).substr(4));
  std::memcpy(group.data(), &checksum, sizeof checksum);
  rig.node.disk()->Open(JournalPath(0), false)->Write(0, group);
  EXPECT_THROW(rig.Start(), Error);
}

struct Writer {
  CopyId id;
  Bytes sent;
  size_t acknowledged = 0;
};

// Keeps up to three appends of mixed sizes in flight, until one fails.
Task<> KeepAppending(Rig& rig, Writer& writer) {
  sim::Rng& rng = rig.world.rng();
  Gather<Empty> appends;
  for (int i = 0; i < 60 || appends.pending() > 0; ++i) {
    if (i < 60) {
      const Bytes bytes = RandomBytes(rng, rng.Chance(0.1) ? kLarge : rng.Below(3000));
      const AppendBlocks append{writer.id, rig.incarnation, writer.sent.size(), Priority::kCommit,
                                bytes};
      writer.sent += bytes;
      appends.Add(writer.sent.size(), rig.Send(append));
      if (appends.pending() < 3) continue;
    }
    const auto answer = co_await appends.Next();
    if (!answer->result.ok()) break;
    writer.acknowledged = std::max(writer.acknowledged, answer->tag);
  }
}

TEST(BlockStore, AcknowledgedBytesSurviveErrorsAndPowerLossAtAnyStep) {
  size_t checked = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Rig rig(seed);
    sim::Rng& rng = rig.world.rng();
    rig.node.drive().error_chance = rng.OneOf({0.0, 0.0, 0.02});
    rig.node.LosePowerAfter(rng.Below(500));
    std::vector<Writer> writers = {{Id(1)}, {Id(2)}, {Id(3)}};
    Scope running;
    for (Writer& writer : writers) {
      running.Spawn(KeepAppending(rig, writer));
    }
    ASSERT_TRUE(rig.world.RunUntil([&] { return running.size() == 0; }));
    rig.node.LosePower();
    rig.node.drive().error_chance = 0;

    // The replay itself may be cut short.
    rig.node.Start();
    rig.node.LosePowerAfter(rng.Below(40));
    RpcServer unused;
    (void)rig.world.Attempt(
        rig.node.Call(BlockStore::Open(rig.node.disk(), unused, Incarnation{99}, rig.options)));
    rig.node.LosePower();
    rig.node.drive().SetTripwire(SIZE_MAX, [] {});
    rig.Start();

    for (const Writer& writer : writers) {
      if (writer.acknowledged == 0) continue;
      ASSERT_TRUE(rig.Read(writer.id)->starts_with(writer.sent.substr(0, writer.acknowledged)))
          << seed;
      checked += writer.acknowledged;
    }
  }
  EXPECT_GT(checked, 30 * kMiB);
}

}  // namespace
}  // namespace harbor::one_store
