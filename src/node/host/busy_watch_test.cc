#include "node/host/busy_watch.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

TEST(BusyJudge, IgnoresBursts) {
  BusyJudge judge(100);
  for (int second = 0; second < 60; ++second) {
    EXPECT_FALSE(judge.Note(second % 3 == 0 ? 99 : 10'000));
  }
}

TEST(BusyJudge, StaysBusyUntilTheLoadHasHalvedForAWhile) {
  BusyJudge judge(100);
  EXPECT_FALSE(judge.Note(100) || judge.Note(100));
  EXPECT_TRUE(judge.Note(100));
  for (int second = 0; second < 60; ++second) {
    EXPECT_TRUE(judge.Note(second % 10 == 0 ? 50 : 0));
  }
  EXPECT_FALSE(judge.Note(49));
}

}  // namespace
}  // namespace harbor
