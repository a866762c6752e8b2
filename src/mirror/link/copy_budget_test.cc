#include "mirror/link/copy_budget.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

constexpr size_t kBatch = 10'000;

class Copies : public testing::Test {
 protected:
  // A receipt every 10 ms.
  void ConfirmFor(Duration time, Duration on_link, Duration held = 2ms) {
    for (const Instant end = now_ + time; now_ < end;) {
      budget_.NoteReceipt({kBatch, on_link + held, on_link}, now_ += 10ms);
    }
  }
  size_t SpendAll() {
    size_t copies = 0;
    while (budget_.Spend({kBatch}, now_)) {
      ++copies;
    }
    return copies;
  }

  CopyBudget budget_;
  Instant now_{1h};
};

TEST_F(Copies, BehindAQueueComeToABurstByTheRateAndThenToATwentiethOfWhatIsConfirmed) {
  ConfirmFor(1s, 40ms);
  ConfirmFor(10s, 600ms);
  EXPECT_EQ(SpendAll(), 13);
  ConfirmFor(2s, 600ms);
  EXPECT_EQ(SpendAll(), 10);
}

TEST_F(Copies, AreRepaidInFullByReceiptsThatFindNoQueue) {
  ConfirmFor(10s, 40ms);
  EXPECT_EQ(SpendAll(), 13);
  ConfirmFor(50ms, 40ms);
  EXPECT_EQ(SpendAll(), 5);
}

TEST_F(Copies, DoNotGoEarlyWhileBothLandersMostlyStallTogether) {
  for (int i = 0; i < 10; ++i) {
    budget_.NoteOvertaken(now_);
    budget_.NoteBothOverdue(now_);
  }
  EXPECT_FALSE(budget_.IsWorthEarlyCopies(0.05, now_));
  EXPECT_TRUE(budget_.IsWorthEarlyCopies(0.05, now_ + 2min));
  for (int i = 0; i < 10; ++i) {
    budget_.NoteOvertaken(now_);
  }
  EXPECT_TRUE(budget_.IsWorthEarlyCopies(0.05, now_));
}

TEST_F(Copies, GoOnEverMoreRarelyWhileNothingIsConfirmed) {
  ConfirmFor(10ms, 40ms);
  ASSERT_TRUE(budget_.Spend({150 * kKiB}, now_));
  std::vector<Duration> allowed_after;
  for (Duration time{}; time < 2s; time += 10ms) {
    if (budget_.Spend({kBatch}, now_ + time)) allowed_after.push_back(time);
  }
  EXPECT_EQ(allowed_after, (std::vector<Duration>{160ms, 480ms, 1120ms}));
}

TEST_F(Copies, OfABacklogOnAFullLinkWaitUntilTheyAreVeryLate) {
  ConfirmFor(1s, 40ms);
  EXPECT_TRUE(budget_.Spend({kBatch, now_ - 50ms, 2s}, now_));
  ConfirmFor(1s, 300ms);
  ConfirmFor(10ms, 40ms);
  EXPECT_FALSE(budget_.Spend({kBatch, now_ - 400ms, 2s}, now_));
  EXPECT_TRUE(budget_.Spend({kBatch, now_ - 600ms, 2s}, now_));
  EXPECT_TRUE(budget_.Spend({kBatch, now_ - 50ms, 50ms}, now_));
}

TEST_F(Copies, LearnAQueueInAFewReceiptsAndForgetItAtOnce) {
  ConfirmFor(10ms, 40ms);
  ConfirmFor(100ms, 400ms);
  EXPECT_GT(budget_.LateAlikeUntil(), 400ms);
  ConfirmFor(10ms, 40ms);
  EXPECT_EQ(budget_.LateAlikeUntil(), 45ms);
}

TEST_F(Copies, HaveNoRoomBehindAQueueOrSlowCommitsOrABacklog) {
  ConfirmFor(1s, 40ms);
  EXPECT_TRUE(budget_.HasRoom(200ms));
  EXPECT_FALSE(budget_.HasRoom(1s));
  ConfirmFor(130ms, 55ms);
  EXPECT_FALSE(budget_.HasRoom(0s));
  ConfirmFor(1s, 40ms, 60ms);
  EXPECT_TRUE(budget_.HasRoom(0s));
  ConfirmFor(300ms, 40ms, 160ms);
  EXPECT_FALSE(budget_.HasRoom(0s));
}

TEST_F(Copies, TakeNeitherAStallNorALongerLinkForAQueue) {
  ConfirmFor(1s, 40ms);
  now_ += 300ms;
  for (Duration trip = 340ms; trip > 100ms; trip -= 10ms) {
    budget_.NoteReceipt({kBatch, trip, trip}, now_);
    EXPECT_TRUE(budget_.HasRoom(0s));
  }
  ConfirmFor(2min, 90ms);
  EXPECT_TRUE(budget_.HasRoom(0s));
}

TEST_F(Copies, GoEarlyOnlyToTheWorstLandersWhileTheLinkIsOftenFull) {
  ConfirmFor(1s, 40ms);
  EXPECT_FALSE(budget_.IsWorthEarlyCopies(0, now_));
  EXPECT_TRUE(budget_.IsWorthEarlyCopies(0.005, now_));
  for (int i = 0; i < 10; ++i) {
    ConfirmFor(200ms, 70ms);
    ConfirmFor(2s, 40ms);
  }
  EXPECT_FALSE(budget_.IsWorthEarlyCopies(0.005, now_));
  EXPECT_TRUE(budget_.IsWorthEarlyCopies(0.05, now_));
  ConfirmFor(1min, 55ms);
  ConfirmFor(30s, 40ms);
  EXPECT_TRUE(budget_.IsWorthEarlyCopies(0.005, now_));
}

}  // namespace
}  // namespace harbor
