#include "mirror/link/link_room.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

class LinkRoomTest : public testing::Test {
 protected:
  LinkRoomTest() { Ship(1s, 40ms); }

  // A receipt comes every 4 ms.
  void Ship(Duration time, Duration trip) {
    for (const Instant end = now_ + time; now_ < end; now_ += 4ms) {
      room_.NoteReceipt(now_ - trip, trip, now_);
    }
  }
  Duration TimeUntilRoom(Duration trip = 40ms) {
    const Instant began = now_;
    while (!room_.HasRoom(now_)) {
      Ship(100ms, trip);
    }
    return now_ - began;
  }

  Instant now_{1h};
  LinkRoom room_;
};

TEST_F(LinkRoomTest, AStallIsNoQueue) {
  const Instant stopped_at = now_;
  now_ += 2s;
  for (Instant sent_at = stopped_at; sent_at < now_ - 100ms; sent_at += 4ms) {
    room_.NoteReceipt(sent_at, now_ - sent_at, now_);
  }
  EXPECT_TRUE(room_.HasRoom(now_));
}

TEST_F(LinkRoomTest, OneQuickReceiptShowsThatNoQueueStands) {
  for (int i = 0; i < 10; ++i) {
    Ship(150ms, 100ms);
    Ship(4ms, 45ms);
    EXPECT_TRUE(room_.HasRoom(now_));
  }
}

TEST_F(LinkRoomTest, ThePauseGrowsWhileTheQueueComesBack) {
  for (const Duration pause : {1s, 4s, 16s, 64s, 64s}) {
    Ship(pause == 1s ? 300ms : 50ms, 70ms);
    EXPECT_EQ(TimeUntilRoom(), pause);
  }
  Ship(11s, 40ms);
  Ship(300ms, 70ms);
  EXPECT_EQ(TimeUntilRoom(), 1s);
}

TEST_F(LinkRoomTest, ALongerLinkIsLearned) {
  Ship(1s, 300ms);
  EXPECT_FALSE(room_.HasRoom(now_));
  EXPECT_LE(TimeUntilRoom(300ms), 21s);
}

}  // namespace
}  // namespace harbor
