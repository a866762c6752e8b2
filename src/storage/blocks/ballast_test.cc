#include "storage/blocks/ballast.h"

#include <gtest/gtest.h>

#include "core/runtime/promise.h"
#include "testkit/fakes/block_store_rig.h"

namespace harbor::one_store {
namespace {

class BallastTest : public testing::Test {
 protected:
  BallastTest() {
    drive_.capacity = 8 * kMiB;
    for (uint64_t table = 0; table < 4; ++table) {
      EXPECT_TRUE(AddTable(table, kMiB / 2, Priority::kFlush));
    }
    RunFor(3s);
  }

  bool AddTable(uint64_t serial, size_t bytes, Priority priority) {
    return rig_.Append(TableId(serial), 0, Bytes(bytes, 't'), priority).ok();
  }
  void Remove(std::vector<CopyId> ids) {
    EXPECT_TRUE(rig_.Ask(DeleteCopies{ids.front().epoch, std::move(ids)}).ok());
  }
  void RunFor(Duration time) { rig_.world.Run(Pause(time)); }
  uint64_t DeviceFree() const { return drive_.capacity - drive_.UsedBytes(); }

  Rig rig_;
  sim::Drive& drive_ = rig_.node.drive();
};

TEST_F(BallastTest, KeepsRoomToCompactFromAProgramThatWritesUntilTheDiskIsFull) {
  while (DeviceFree() > 0) {
    drive_.capacity -= std::min(DeviceFree(), 50 * kKiB);
    RunFor(500ms);
  }
  RunFor(4s);
  EXPECT_EQ(rig_.store->usage().fullness, Fullness::kShort);
  EXPECT_TRUE(rig_.Append(Id(1), 0, Bytes(kMiB / 16, 'd')).ok());
  EXPECT_TRUE(AddTable(10, kMiB / 4, Priority::kCompaction));
}

TEST_F(BallastTest, KeepsRoomToCompactFromAProgramThatWritesSlowlyAndPauses) {
  drive_.capacity = drive_.UsedBytes() + kMiB;
  for (int writes = 1; DeviceFree() > 0; ++writes) {
    drive_.capacity -= std::min(DeviceFree(), 4 * kKiB);
    RunFor(writes % 50 == 0 ? 10s : 500ms);
  }
  RunFor(4s);
  EXPECT_TRUE(rig_.Append(Id(1), 0, Bytes(kMiB / 16, 'd')).ok());
  EXPECT_TRUE(AddTable(10, kMiB / 4, Priority::kCompaction));
}

TEST_F(BallastTest, OutlastsASlowProgramThoughTheNodeWantsTheRoom) {
  drive_.capacity = drive_.UsedBytes() + kMiB / 8;
  AddTable(10, kMiB / 4, Priority::kCompaction);
  while (DeviceFree() > 0) {
    drive_.capacity -= std::min(DeviceFree(), 4 * kKiB);
    RunFor(500ms);
  }
  RunFor(4s);
  EXPECT_TRUE(AddTable(11, kMiB / 4, Priority::kCompaction));
}

TEST_F(BallastTest, OutlastsASlowProgramAcrossARestart) {
  drive_.capacity = drive_.UsedBytes() + kMiB / 8;
  rig_.node.LosePower();
  rig_.Start();
  while (DeviceFree() > 0) {
    drive_.capacity -= std::min(DeviceFree(), 4 * kKiB);
    RunFor(500ms);
  }
  RunFor(4s);
  EXPECT_TRUE(AddTable(11, kMiB / 4, Priority::kCompaction));
}

TEST_F(BallastTest, GivesWayToAMergeThatDoesNotFitInWhatAnotherProgramLeft) {
  drive_.capacity = drive_.UsedBytes() + kMiB / 8;
  RunFor(10s);
  AddTable(10, kMiB / 4, Priority::kCompaction);  // The first attempt may be refused.
  RunFor(4s);
  EXPECT_TRUE(AddTable(11, kMiB / 4, Priority::kCompaction));
}

TEST_F(BallastTest, LendsItsRoomToOneMergeAfterAnotherBesideAProgramThatNeverStops) {
  const auto let_it_take_all = [&] {
    for (int turn = 0; turn < 10; ++turn) {
      drive_.capacity = drive_.UsedBytes();
      RunFor(500ms);
    }
  };
  for (uint64_t serial = 10; serial < 30; ++serial) {
    let_it_take_all();
    ASSERT_TRUE(AddTable(serial, kMiB / 4, Priority::kCompaction)) << serial;
    let_it_take_all();
    ASSERT_TRUE(rig_.Ask(DeleteCopies{TableId(serial).epoch, {TableId(serial)}}).ok());
  }
}

// Nodes that share the disk would lose the room that they are using.
TEST(Ballast, IsNotMadeOnADiskThatIsNearlyFull) {
  Rig rig;
  sim::Drive& drive = rig.node.drive();
  drive.capacity = drive.UsedBytes() + 7 * kMiB / 2;
  ASSERT_TRUE(rig.Append(TableId(0), 0, Bytes(2 * kMiB, 't'), Priority::kFlush).ok());
  rig.world.Run(Pause(5s));
  EXPECT_GT(drive.capacity - drive.UsedBytes(), 5 * kMiB / 4);
}

TEST_F(BallastTest, IsSpentBeforeTheNodeTakesRoomThatEtcdMayNeed) {
  for (uint64_t serial = 10; rig_.store->usage().fullness == Fullness::kRoomy; ++serial) {
    ASSERT_TRUE(AddTable(serial, 64 * kKiB, Priority::kFlush));
    RunFor(100ms);
    ASSERT_GT(DeviceFree(), kMiB / 4 * 3);
  }
}

TEST_F(BallastTest, OutlastsASlowProgramWhileMergesComeAndGo) {
  drive_.capacity = drive_.UsedBytes() + kMiB;
  for (uint64_t serial = 10; serial < 110; ++serial) {
    ASSERT_TRUE(AddTable(serial, kMiB / 16, Priority::kCompaction));
    ASSERT_TRUE(AddTable(serial + 1000, kMiB / 16, Priority::kCompaction));
    ASSERT_TRUE(AddTable(serial + 2000, kMiB / 16, Priority::kCompaction));
    drive_.capacity -= std::min(DeviceFree(), 16 * kKiB);
    RunFor(500ms);
    Remove({TableId(serial), TableId(serial + 1000), TableId(serial + 2000)});
  }
  drive_.capacity = drive_.UsedBytes();
  RunFor(2s);
  EXPECT_TRUE(AddTable(5, kMiB / 4, Priority::kCompaction));
}

// Nodes that share the disk count on that room, and could not use it in this one's file.
TEST_F(BallastTest, IsRefilledOnlyAfterTheFreeRoomThatAMergeTook) {
  for (uint64_t serial = 10; drive_.Files().at("reserve") > 0; ++serial) {
    ASSERT_TRUE(AddTable(serial, 32 * kKiB, Priority::kFlush));
    RunFor(100ms);
  }
  const uint64_t free = DeviceFree();
  ASSERT_TRUE(AddTable(5, kMiB / 4, Priority::kCompaction));
  Remove({TableId(5)});
  EXPECT_GE(DeviceFree(), free - 8 * kKiB);
}

TEST_F(BallastTest, TakesBackWhatItHadLentBeforeARestart) {
  drive_.capacity = drive_.UsedBytes();
  ASSERT_TRUE(AddTable(10, kMiB / 2, Priority::kCompaction));
  rig_.node.Crash();
  rig_.Start();
  RunFor(2s);
  Remove({TableId(0)});
  drive_.capacity = drive_.UsedBytes();
  RunFor(2s);
  EXPECT_GE(drive_.Files().at("reserve"), kMiB / 2);
}

TEST_F(BallastTest, IsFoundAgainAfterARestartOnAFullDisk) {
  rig_.node.LosePower();
  drive_.capacity = drive_.UsedBytes();
  rig_.Start();
  RunFor(4s);
  EXPECT_TRUE(AddTable(10, kMiB / 4, Priority::kCompaction));
}

TEST_F(BallastTest, CostsTheNodeItselfNoRoomAndReturnsWithTheRoom) {
  const uint64_t stored = rig_.store->usage().disk_bytes;
  EXPECT_GT(drive_.UsedBytes(), stored + kMiB / 2);
  uint64_t serial = 10;
  while (AddTable(serial++, 64 * kKiB, Priority::kFlush)) {
    RunFor(500ms);
  }
  EXPECT_GT(rig_.store->usage().disk_bytes, drive_.capacity - kMiB / 4);
  drive_.capacity *= 2;
  RunFor(3s);
  EXPECT_GT(drive_.UsedBytes(), rig_.store->usage().disk_bytes + kMiB / 2);
}

}  // namespace
}  // namespace harbor::one_store
