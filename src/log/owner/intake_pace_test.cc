#include "log/owner/intake_pace.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

const Instant kStart = Instant() + 100s;

TEST(IntakePace, KeepsToTheRateInShortWaits) {
  IntakePace pace;
  Instant now = kStart;
  for (uint64_t commits = 0; commits <= 1000; ++commits) {
    const Instant allowed = pace.Next(now, commits * 10'000, 1'000'000);
    EXPECT_LE(allowed - now, 10ms);
    now = std::max(now, allowed) + 2ms;
  }
  EXPECT_NEAR((now - kStart) / 1ms, 10'000, 100);
}

TEST(IntakePace, DoesNotChargeForWhatCameBeforeTheLimit) {
  IntakePace pace;
  EXPECT_EQ(pace.Next(kStart, kGiB, 0), kStart);
  EXPECT_EQ(pace.Next(kStart, kGiB + 1000, 1'000'000), kStart + 1ms);
}

TEST(IntakePace, OneLargeCommitDoesNotStopTheLog) {
  EXPECT_LT(IntakePace().Next(kStart, 16 * kMiB, kMiB), kStart + 1s);
}

}  // namespace
}  // namespace harbor
