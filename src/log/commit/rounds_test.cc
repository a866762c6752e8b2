#include "log/commit/rounds.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

constexpr Instant kStart(1h);

class RoundsTest : public testing::Test {
 protected:
  void Send(int sender, Duration at, Duration period = 6ms) {
    rounds_.Note(sender, Round::Of(site_time_ + at, period), kStart + at);
  }
  bool Awaits(Duration at) const { return kStart + at < rounds_.AwaitsUntil(); }

  Duration site_time_ = 6s;
  Rounds<int> rounds_;
};

TEST_F(RoundsTest, EndOnceAllThatAnnouncedTheTickHaveCome) {
  Send(0, 0ms);
  EXPECT_FALSE(Awaits(0ms));
  Send(1, 5ms);  // Being late once changes nothing.
  Send(2, 5ms, 12ms);
  Send(3, 5ms, 0ms);
  Send(0, 6ms);
  EXPECT_TRUE(Awaits(7ms));
  Send(1, 7ms);
  EXPECT_FALSE(Awaits(7ms));
}

TEST_F(RoundsTest, AwaitASilentSenderOnceAndForAThirdOfTheTick) {
  Send(0, 0ms);
  Send(1, 0ms);
  Send(0, 6ms);
  Send(0, 7ms);
  EXPECT_TRUE(Awaits(7900us));
  EXPECT_FALSE(Awaits(8ms));
  Send(0, 12ms);
  EXPECT_FALSE(Awaits(12ms));
}

TEST_F(RoundsTest, FollowSendersWhoseTimeHasGoneBack) {
  Send(0, 0ms);
  site_time_ = 0s;
  Send(0, 1200ms);
  Send(1, 1200ms);
  Send(0, 1206ms);
  EXPECT_TRUE(Awaits(1207ms));
}

}  // namespace
}  // namespace harbor
