// A small fault of a disk loses only what it touches.

#include <gtest/gtest.h>

#include "storage/blocks/journal_files.h"
#include "testkit/fakes/block_store_rig.h"
#include "testkit/fakes/test_bytes.h"

namespace harbor::one_store {
namespace {

constexpr size_t kPage = 4 * kKiB;

// Fills the journal's first page with another copy's bytes, and leaves Id(2) only in the second.
void CutPowerWithAppendsInTheJournal(Rig& rig) {
  *rig.Append(Id(1), 0, Bytes(kPage, 'x'));
  *rig.Append(Id(2), 0, "abc");
  *rig.Append(Id(2), 3, "def");
  rig.node.LosePower(Unsynced::kLost);
}

void ExpectServed(Rig& rig) {
  auto fenced = rig.Ask(FenceLog{Epoch{3}, Id(2)});
  ASSERT_TRUE(fenced.ok()) << fenced.error().what();
  EXPECT_EQ(fenced->length, 6);
  EXPECT_EQ(*rig.Read(Id(2)), "abcdef");
  EXPECT_EQ(*rig.Ask(ReadRanges{Id(2), {{2, 2}}}), "cd");
  EXPECT_EQ(rig.List().back().length, 6);
}

TEST(FaultyDisk, AnyDamageToTheJournalsFirstSectorLosesNoLaterAppend) {
  for (const size_t size : {16, 512}) {
    for (const bool zeros : {true, false}) {
      Rig rig;
      CutPowerWithAppendsInTheJournal(rig);
      rig.node.Start();
      const Bytes damage = zeros ? Bytes(size, '\0') : RandomBytes(rig.world.rng(), size);
      rig.node.disk()->Open(JournalPath(0), false)->Write(0, damage);
      rig.Start();
      ExpectServed(rig);
    }
  }
}

TEST(FaultyDisk, AnUnreadableSectorOfTheJournalLosesOnlyItsOwnAppendsAndIsMended) {
  for (const uint64_t offset : {size_t{0}, 7 * kPage}) {
    Rig rig;
    CutPowerWithAppendsInTheJournal(rig);
    rig.node.drive().BreakSector(JournalPath(0), offset);
    rig.Start();
    ExpectServed(rig);
    EXPECT_NO_THROW(rig.node.disk()->OpenToRead(JournalPath(0))->Read(0, 8 * kPage));
  }
}

TEST(FaultyDisk, ErrorsThatPassLoseNothingFromTheJournal) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Rig rig(seed);
    CutPowerWithAppendsInTheJournal(rig);
    rig.node.drive().error_chance = 0.1;
    rig.Start();
    rig.world.RunFor(60s);
    rig.node.drive().error_chance = 0;
    rig.world.RunFor(2s);
    ExpectServed(rig);
  }
}

TEST(FaultyDisk, AJournalThatCannotBeReplayedIsServedFromMemoryAndReplayedLater) {
  for (const bool full : {true, false}) {
    Rig rig;
    CutPowerWithAppendsInTheJournal(rig);
    sim::Drive& drive = rig.node.drive();
    drive.read_only = !full;
    if (full) drive.capacity = drive.UsedBytes();
    for (int starts = 0; starts < 2; ++starts) {
      rig.Start();
      ExpectServed(rig);
      rig.world.RunFor(3s);
      ExpectServed(rig);
    }
    drive.read_only = false;
    drive.capacity = sim::Drive::kCapacity;
    rig.world.RunFor(2s);
    EXPECT_EQ(drive.SyncedImage().files[PathOf(Id(2))], "abcdef");
    ExpectServed(rig);
  }
}

TEST(FaultyDisk, AWriteThatTheSystemLosesIsMadeAgainBeforeTheJournalIsReused) {
  for (const uint64_t copies : {1, 300}) {
    Rig rig;
    rig.options.journal_bytes = 64 * kKiB;
    rig.Start();
    for (uint64_t serial = 1; serial <= copies; ++serial) {
      *rig.Append(Id(serial), 0, "abc");
    }
    rig.node.drive().FailWriteback(PathOf(Id(copies)));
    for (uint64_t page = 0; page < 64; ++page) {
      *rig.Append(Id(1000), page * kPage, Bytes(kPage, 'x'));
    }
    rig.node.LosePower(Unsynced::kLost);
    rig.Start();
    EXPECT_EQ(*rig.Read(Id(copies)), "abc");
  }
}

TEST(FaultyDisk, OneThatIsSlowToCountDoesNotPassItsLimitMeanwhile) {
  Rig rig;
  rig.options.disk_limit = 4 * kMiB;
  rig.Start();
  *rig.Append(TableId(1), 0, Bytes(3 * kMiB, 't'), Priority::kFlush);
  rig.node.drive().list_time = 1s;
  rig.Start();
  EXPECT_FALSE(rig.Append(TableId(2), 0, Bytes(kMiB, 't'), Priority::kFlush).ok());
  EXPECT_FALSE(rig.Append(Id(1), 0, Bytes(kMiB, 'l')).ok());
  EXPECT_TRUE(rig.Append(Id(2), 0, "a takeover").ok());
  EXPECT_LE(rig.node.drive().UsedBytes(), rig.options.disk_limit);
  rig.world.RunFor(10s);
  EXPECT_TRUE(rig.Append(TableId(3), 0, Bytes(kMiB / 2, 't'), Priority::kFlush).ok());
}

TEST(FaultyDisk, AReadOnlyDiskServesWhatItHas) {
  Rig rig;
  const Bytes stored = RandomBytes(rig.world.rng(), kMiB);
  *rig.Append(TableId(1), 0, stored);
  rig.node.drive().read_only = true;
  rig.world.RunFor(60s);
  ASSERT_TRUE(rig.Read(TableId(1)).ok());
  EXPECT_TRUE(*rig.Read(TableId(1)) == stored);
  EXPECT_EQ(rig.Ask(ReadCopies{{{TableId(1), {5, 9}}}})->at(0), stored.substr(5, 9));
  EXPECT_EQ(rig.List().size(), 1);
}

TEST(FaultyDisk, ATableThatIsKeptOpenShowsItsFaultsAndItsDeletion) {
  Rig rig;
  const Bytes stored = RandomBytes(rig.world.rng(), kMiB);
  *rig.Append(TableId(1), 0, stored, Priority::kFlush);
  const auto read = [&](uint64_t offset) {
    return rig.Ask(ReadCopies{{{TableId(1), {offset, 9}}}})->at(0);
  };
  EXPECT_EQ(read(5), stored.substr(5, 9));
  EXPECT_EQ(read(70'000), stored.substr(70'000, 9));
  EXPECT_EQ(read(kMiB), "");
  rig.node.drive().dead = true;
  EXPECT_EQ(read(5), "");
  rig.node.drive().dead = false;
  EXPECT_EQ(read(5), stored.substr(5, 9));
  *rig.Ask(DeleteCopies{kEpoch, {TableId(1)}});
  EXPECT_EQ(read(5), "");
}

void ExpectSwept(Rig& rig) {
  for (const StoredCopy& copy : rig.List()) {
    *rig.Ask(DeleteCopies{kEpoch, {copy.id}});
  }
  for (const auto& [path, file] : rig.node.drive().Files()) {
    EXPECT_FALSE(path.ends_with(".log")) << path;
  }
}

TEST(FaultyDisk, ADeletedCopyThatALateReplayBringsBackCanBeSwept) {
  Rig rig;
  CutPowerWithAppendsInTheJournal(rig);
  sim::Drive& drive = rig.node.drive();
  drive.capacity = drive.UsedBytes();
  rig.Start();
  *rig.Ask(DeleteCopies{kEpoch, {Id(2)}});
  drive.capacity = sim::Drive::kCapacity;
  rig.world.RunFor(2s);
  ExpectSwept(rig);
}

TEST(FaultyDisk, ACopyThatWasToGoBeforeTheDiskCouldBeListedCanBeSwept) {
  Rig rig;
  *rig.Append(Id(1), 0, "abc");
  rig.Start();
  rig.node.drive().error_chance = 1;
  rig.Start();
  *rig.Ask(DeleteCopies{kEpoch, {Id(1)}});
  rig.node.drive().error_chance = 0;
  rig.world.RunFor(30s);
  ExpectSwept(rig);
}

}  // namespace
}  // namespace harbor::one_store
