#include "log/commit/hedging.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

constexpr HedgeTimer::Rules kNoGuess{
    .first_delay = 250ms, .give_up_after = 4, .give_up_after_with_many_logs = 8};

TEST(HedgeTimer, BelievesTheFirstReceiptIfItHasNoGuess) {
  HedgeTimer timer(kNoGuess);
  EXPECT_EQ(timer.HedgeAfter(), 250ms);
  timer.NoteReceipt(600ms);
  EXPECT_EQ(timer.HedgeAfter(), 608ms);
  EXPECT_EQ(timer.GiveUpAfter(false), 4 * 608ms);
  EXPECT_EQ(timer.GiveUpAfter(true), 8 * 608ms);
}

TEST(HedgeTimer, BarelyHeedsOneStallButLearnsALongerTrip) {
  HedgeTimer timer(kNoGuess);
  timer.NoteReceipt(40ms);
  timer.NoteReceipt(10s);
  EXPECT_EQ(timer.HedgeAfter(), 50ms);
  for (int i = 0; i < 100; ++i) {
    timer.NoteReceipt(300ms);
  }
  EXPECT_GT(timer.HedgeAfter(), 300ms);
  EXPECT_LT(timer.HedgeAfter(), 310ms);
}

}  // namespace
}  // namespace harbor
