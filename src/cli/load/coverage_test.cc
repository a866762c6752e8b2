#include "cli/load/coverage.h"

#include <gtest/gtest.h>

namespace harbor::load {
namespace {

TEST(Coverage, WorstLagIsTheAgeOfTheOldestUncoveredWrite) {
  Measurements measured;
  Coverage coverage(measured);
  coverage.Acknowledge(0, 5ms);
  coverage.Acknowledge(1, 18ms);
  coverage.Cover(1, 25ms);
  coverage.Cover(2, 41ms);
  coverage.Finish(50ms);
  EXPECT_EQ(measured.worst_lag_us, (std::vector<int64_t>{0, 5000, 15000, 12000, 22000, 0}));
  EXPECT_EQ(measured.seconds[0].lag.count(), 2);
  EXPECT_EQ(measured.seconds[0].lag.max(), 23ms);
}

TEST(Coverage, OneStuckLogGrowsBesideAHealthyOne) {
  Measurements measured;
  Coverage stuck(measured);
  Coverage healthy(measured);
  stuck.Acknowledge(0, 0ms);
  for (int i = 0; i < 2000; ++i) {
    healthy.Acknowledge(i, i * 1ms);
    healthy.Cover(i + 1, i * 1ms);
  }
  stuck.Finish(2s);
  healthy.Finish(2s);
  EXPECT_EQ(Duration(measured.worst_lag_us[100]), 1s);
  EXPECT_EQ(Duration(measured.worst_lag_us[200]), 2s);
  EXPECT_EQ(measured.seconds[0].lag.max(), 2s);
  EXPECT_EQ(stuck.covered_end(), 0);
}

TEST(Coverage, SkipsWritesThatWereNotAcknowledged) {
  Measurements measured;
  Coverage coverage(measured);
  coverage.Acknowledge(0, 1ms);
  coverage.Acknowledge(7, 1ms);
  coverage.Acknowledge(8, 1ms);
  coverage.Cover(2, 2ms);
  EXPECT_EQ(coverage.covered_end(), 8);
}

TEST(Coverage, ARelaysWatermarkCoversByPositionAndLeavesTheOwnersFigure) {
  Measurements measured;
  Coverage coverage(measured);
  coverage.NotePosition(100);
  coverage.Acknowledge(0, 1ms);
  coverage.Acknowledge(1, 1ms);
  coverage.NotePosition(105);
  coverage.Acknowledge(2, 5ms);
  // As from a server that tells none.
  coverage.NotePosition(std::nullopt);
  coverage.Acknowledge(3, 8ms);
  coverage.CoverThrough(99, 9ms);
  coverage.CoverThrough(104, 15ms);
  coverage.CoverThrough(200, 25ms);
  EXPECT_FALSE(coverage.awaits_position());
  coverage.Finish(30ms);
  EXPECT_EQ(measured.worst_any_lag_us, (std::vector<int64_t>{0, 9000, 15000, 22000}));
  EXPECT_EQ(measured.worst_lag_us, (std::vector<int64_t>{0, 9000, 19000, 29000}));
  EXPECT_EQ(coverage.covered_end(), 0);
}

TEST(PositionSamples, BoundsWritesBetweenSamples) {
  PositionSamples samples;
  samples.Add({10}, 100);
  samples.Add({30}, 125);
  EXPECT_EQ(samples.Covered(0, 50), 0);
  EXPECT_EQ(samples.Covered(0, 97), 7);
  EXPECT_EQ(samples.Covered(0, 103), 10);
  EXPECT_EQ(samples.Covered(0, 124), 29);
  EXPECT_EQ(samples.Covered(0, 200), 30);
}

TEST(PositionSamples, IgnoresADeposedOwner) {
  PositionSamples samples;
  samples.Add({10}, 100);
  samples.Add({30}, 90);
  EXPECT_EQ(samples.Covered(0, 100), 10);
}

TEST(Histogram, PercentilesRoundUpByLessThanTwoPercent) {
  Histogram histogram;
  for (int i = 1; i <= 100'000; ++i) {
    histogram.Add(Duration(i * 10));
  }
  for (const int percent : {1, 50, 99}) {
    EXPECT_GE(histogram.Percentile(percent), percent * 10ms);
    EXPECT_LT(histogram.Percentile(percent), percent * 10200us);
  }
  EXPECT_EQ(histogram.Percentile(100), 1s);
}

}  // namespace
}  // namespace harbor::load
