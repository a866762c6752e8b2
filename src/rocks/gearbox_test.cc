#include "rocks/gearbox.h"

#include <gtest/gtest.h>

#include "rocks/tuning.h"

namespace harbor {
namespace {

constexpr uint64_t kTableBytes = 30 * kMiB;

int GearAfterFlushes(Gearbox& gearbox, int flushes, Duration apart) {
  int gear = 0;
  for (int i = 0; i < flushes; ++i) {
    gear = gearbox.OnFlush(kTableBytes, apart);
  }
  return gear;
}

TEST(Gearbox, FollowsTheRate) {
  Gearbox gearbox;
  EXPECT_EQ(GearAfterFlushes(gearbox, 50, 4s), 1);
  EXPECT_EQ(GearAfterFlushes(gearbox, 50, 2s), 2);
  EXPECT_EQ(GearAfterFlushes(gearbox, 50, 1s), 3);
  EXPECT_EQ(GearAfterFlushes(gearbox, 50, 100ms), Gearbox::kTopGear);
}

TEST(Gearbox, OutlastsAHiccupButNotALull) {
  Gearbox gearbox;
  GearAfterFlushes(gearbox, 50, 400ms);
  EXPECT_EQ(gearbox.OnFlush(kTableBytes, 2s), Gearbox::kTopGear);
  EXPECT_EQ(gearbox.OnFlush(kTableBytes, 60s), 1);
}

TEST(TopGear, IsLowerWithLargeRowsOrLittleMemory) {
  const rocksdb::Options usual = TunedOptions(256 * kMiB, 64 * kMiB, 1);
  EXPECT_EQ(TopGear(usual, 200), Gearbox::kTopGear);
  EXPECT_EQ(TopGear(usual, kMiB), 1);
  EXPECT_EQ(TopGear(TunedOptions(32 * kMiB, 16 * kMiB, 1), 200), 1);
}

}  // namespace
}  // namespace harbor
