#include "mirror/link/trip_record.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

constexpr Instant kNow{1h};

TripRecord RecordOf(int trips, Duration trip) {
  TripRecord record;
  for (int i = 0; i < trips; ++i) {
    record.NoteTrip(trip, 45ms, kNow);
  }
  return record;
}

TEST(TripRecord, CountsAStallOnceHoweverManyBatchesItDelays) {
  TripRecord record;
  record.NoteOverdue(10ms, kNow);
  EXPECT_EQ(record.StalledShareOfTime(kNow), 0);
  for (Duration late = 80ms; late > 20ms; late -= 8ms) {
    record.NoteOverdue(late, kNow);
  }
  EXPECT_NEAR(record.StalledShareOfTime(kNow), 0.008, 1e-6);
  EXPECT_LT(record.StalledShareOfTime(kNow + 30s), 0.001);
}

TEST(TripRecord, IsQuickerOnlyByAClearLeadInRecentTrips) {
  const TripRecord slow = RecordOf(100, 70ms);
  EXPECT_TRUE(RecordOf(5, 50ms).IsQuickerThan(slow, kNow));
  EXPECT_FALSE(RecordOf(5, 65ms).IsQuickerThan(slow, kNow));
  EXPECT_FALSE(RecordOf(1, 50ms).IsQuickerThan(slow, kNow));
  EXPECT_FALSE(RecordOf(5, 50ms).IsQuickerThan(slow, kNow + 30s));
}

}  // namespace
}  // namespace harbor
