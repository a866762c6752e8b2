#include "node/health/precedent.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

class PrecedentTest : public testing::Test {
 protected:
  void Pass(Duration time, Duration disk_wait) {
    for (const Instant end = now_ + time; now_ < end; now_ += 250ms) {
      own_.Add(Symptom::kDisk, disk_wait);
      precedents_.Review(now_);
    }
  }
  void Inherit(uint32_t repeats = 0) {
    precedents_.Receive({Symptom::kDisk, 100ms / 1us, repeats}, now_);
  }
  bool Excused(Symptom symptom = Symptom::kDisk) { return precedents_.Excuses(symptom, now_); }

  Instant now_{};
  Delays own_;
  Precedents precedents_{own_};
};

TEST_F(PrecedentTest, ADelayThatCameWithTheLogIsExcusedAndPassedOn) {
  Pass(10s, 1ms);
  Inherit();
  Pass(5s, 1ms);
  EXPECT_FALSE(precedents_.Bequest());
  Pass(30s, 200ms);
  EXPECT_TRUE(Excused());
  EXPECT_FALSE(Excused(Symptom::kCpu));
  EXPECT_EQ(precedents_.Bequest().value().delay_us, 100ms / 1us);
}

TEST_F(PrecedentTest, SoIsOneThatBeganWithTheTakeover) {
  Pass(250ms, 100ms);
  Inherit();
  Pass(2s, 100ms);
  EXPECT_TRUE(Excused());
}

TEST_F(PrecedentTest, SoIsOneThatFollowsALoneDelayOfSecondsAgo) {
  Pass(250ms, 30ms);
  Pass(2s, 1ms);
  Pass(250ms, 100ms);
  Inherit();
  Pass(2s, 100ms);
  EXPECT_TRUE(Excused());
}

TEST_F(PrecedentTest, AFarLongerDelayIsNot) {
  Inherit();
  Pass(2s, 500ms);
  EXPECT_FALSE(Excused());
}

TEST_F(PrecedentTest, NorIsOneFromBeforeTheLog) {
  Pass(1s, 100ms);
  Inherit();
  Pass(2s, 100ms);
  EXPECT_FALSE(Excused());
}

TEST_F(PrecedentTest, NorIsOneThatBeganTwoPeriodsBeforeTheLog) {
  Pass(500ms, 100ms);
  Inherit();
  Pass(2s, 100ms);
  EXPECT_FALSE(Excused());
}

TEST_F(PrecedentTest, NorIsOneAfterTheMoveHasHelped) {
  Inherit();
  Pass(11s, 1ms);
  Pass(2s, 100ms);
  EXPECT_FALSE(Excused());
}

TEST_F(PrecedentTest, EachMoveThatFailsDoublesTheWaitForTheNext) {
  Inherit(/*repeats=*/1);
  Pass(239s, 100ms);
  EXPECT_TRUE(Excused());
  Pass(2s, 100ms);
  EXPECT_FALSE(Excused());
  precedents_.NoteShunned(Symptom::kDisk);
  EXPECT_EQ(precedents_.Bequest().value().repeats, 2);
  precedents_.NoteRecovered();
  EXPECT_FALSE(precedents_.Bequest());
}

}  // namespace
}  // namespace harbor
