#include "cli/load/exposure.h"

#include <gtest/gtest.h>

namespace harbor::load {
namespace {

// One lane, whose write number n has position 101 + n until a test says otherwise.
class ExposureOfALog : public testing::Test {
 protected:
  void Acknowledge(uint64_t first, uint64_t end, Duration time) {
    for (uint64_t sequence = first; sequence < end; ++sequence) {
      lane_.Acknowledge(sequence, time);
    }
  }

  void Sample(Position last) { exposure_.NoteSample({lane_.acknowledged()}, last); }

  Duration Worst() {
    exposure_.Finish(1s);
    return measured_.exposure->seconds.at(0).max();
  }

  Measurements measured_;
  Coverage lane_{measured_};
  Exposure exposure_{measured_, 7, {&lane_}};
};

TEST_F(ExposureOfALog, EndsAtTheCommitAndNotAtTheWatermark) {
  Acknowledge(0, 10, 5ms);
  Sample(110);
  exposure_.NoteCommit(1, 110, 300ms);
  exposure_.NoteCommit(1, 100, 0ms);
  exposure_.NoteCommit(101, 110, 28ms);
  EXPECT_EQ(Worst(), 23ms);
  EXPECT_EQ(measured_.exposure->worst_us[2], 15'000);
  EXPECT_EQ(measured_.exposure->worst_log[2], 7);
  EXPECT_EQ(measured_.exposure->worst_us[3], 0);
}

TEST_F(ExposureOfALog, ACommitBeyondAGapCountsOnceTheGapIsFilled) {
  Acknowledge(0, 10, 5ms);
  Acknowledge(10, 20, 15ms);
  Sample(120);
  exposure_.NoteCommit(1, 100, 0ms);
  exposure_.NoteCommit(111, 120, 38ms);
  exposure_.NoteCommit(101, 110, 90ms);
  EXPECT_EQ(Worst(), 85ms);
  EXPECT_EQ(measured_.exposure->seconds[0].Percentile(1) / 1ms, 75);
}

TEST_F(ExposureOfALog, AHeartbeatIsNotTakenForAWriteIfRepliesHavePositions) {
  lane_.NotePosition(110);
  Acknowledge(0, 10, 5ms);
  Sample(110);
  lane_.NotePosition(116);
  Acknowledge(10, 15, 15ms);
  lane_.NotePosition(121);
  Acknowledge(15, 20, 25ms);
  exposure_.NoteCommit(1, 116, 40ms);
  Worst();
  EXPECT_EQ(measured_.exposure->at_end, 5);
}

TEST_F(ExposureOfALog, TheLastRepliesOfADeadOwnerNeedNoSample) {
  Acknowledge(0, 10, 5ms);
  Sample(110);
  Acknowledge(10, 20, 15ms);
  exposure_.NoteCommit(1, 110, 28ms);
  exposure_.NoteCommit(111, 120, 40ms);
  // Thirty writes of unknown outcome were committed.
  Acknowledge(50, 60, 500ms);
  Sample(160);
  exposure_.NoteCommit(121, 160, 520ms);
  EXPECT_EQ(Worst(), 25ms);
}

TEST_F(ExposureOfALog, WritesOfUnknownOutcomeDoNotStandForLaterOnes) {
  Acknowledge(0, 10, 5ms);
  Sample(110);
  exposure_.NoteCommit(1, 140, 28ms);
  Acknowledge(40, 50, 500ms);
  Sample(150);
  exposure_.NoteCommit(141, 150, 700ms);
  EXPECT_EQ(Worst(), 200ms);
}

TEST_F(ExposureOfALog, AWriteThatIsNeverCommittedCountsToTheEnd) {
  Acknowledge(0, 10, 5ms);
  Sample(110);
  exposure_.NoteCommit(1, 109, 28ms);
  EXPECT_EQ(Worst(), 995ms);
}

}  // namespace
}  // namespace harbor::load
