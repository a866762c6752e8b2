#include "cli/migrate/room.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>
#include <vector>

namespace harbor::migrate {
namespace {

size_t GrowRounds(Room& room) {
  for (int i = 0; i < 20; ++i) {
    const Room::Round round(room, room.round_bytes());
  }
  return room.round_bytes();
}

TEST(Room, RoundsStartSmallAndStayWithinWhatIsFree) {
  Room room;
  EXPECT_LE(room.round_bytes(), 64 * kKiB);
  EXPECT_EQ(GrowRounds(room), Room::kMostRoundBytes);
  room.SetFree(32 * kMiB);
  EXPECT_EQ(room.round_bytes() * Room::kReaders, 8 * kMiB);
}

TEST(Room, ManyDropsInOneScanHalveTheRoundsOnce) {
  Room room;
  for (size_t i = 0; i < Room::kReaders; ++i) {
    Room::Round(room, kMiB).NoteDrop();
  }
  room.Restart();
  EXPECT_TRUE(room.is_limited());
  EXPECT_EQ(GrowRounds(room), Room::kMostRoundBytes / 2);
}

TEST(Room, RoundsThatAreTooLargeGoOneAtATime) {
  Room room;
  room.SetFree(kMiB);
  std::atomic<int> inside = 0;
  std::vector<std::jthread> readers;
  while (readers.size() < Room::kReaders) {
    readers.emplace_back([&] {
      for (int i = 0; i < 50; ++i) {
        const Room::Round round(room, kMiB);
        EXPECT_EQ(++inside, 1);
        std::this_thread::yield();
        --inside;
      }
    });
  }
}

}  // namespace
}  // namespace harbor::migrate
