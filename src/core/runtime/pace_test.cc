#include "core/runtime/pace.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

const Instant kStart = Instant() + 100s;

TEST(Pace, KeepsToTheRateInShortWaits) {
  Pace pace(50ms, 250ms);
  Instant now = kStart;
  for (uint64_t commits = 0; commits <= 1000; ++commits) {
    pace.Charge(now, 10'000, 1'000'000);
    const Instant allowed = pace.next();
    EXPECT_LE(allowed - now, 10ms);
    now = std::max(now, allowed) + 2ms;
  }
  EXPECT_NEAR((now - kStart) / 1ms, 10'000, 100);
}

TEST(Pace, DoesNotChargeForWhatCameBeforeTheLimit) {
  Pace pace(50ms, 250ms);
  pace.Charge(kStart, kGiB, 0);
  EXPECT_EQ(pace.next(), kStart);
  pace.Charge(kStart, 1000, 1'000'000);
  EXPECT_EQ(pace.next(), kStart + 1ms);
}

TEST(Pace, OneLargeCommitDoesNotStopTheLog) {
  Pace pace(50ms, 250ms);
  pace.Charge(kStart, 16 * kMiB, kMiB);
  EXPECT_EQ(pace.next(), kStart + 250ms);
}

}  // namespace
}  // namespace harbor
