#include "node/symptoms.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

TEST(Symptoms, WaitingForCoresStandsOutOnlyIfFellowsHaveSomeToSpare) {
  const auto stands_out = [](Duration own_wait, Duration fellows_wait) {
    Delays own;
    Delays fellow;
    for (int period = 0; period < 50; ++period) {
      own.Add(Symptom::kCpu, 400ms);
      own.core_waits.Add(own_wait);
      fellow.core_waits.Add(fellows_wait);
    }
    return StandsOut(Symptom::kCpu, 15ms, own, std::vector<FellowDelays>(7, fellow));
  };
  EXPECT_TRUE(stands_out(20ms, 100us));
  EXPECT_FALSE(stands_out(20ms, 1ms));
  EXPECT_TRUE(stands_out(1ms, 1ms));
}

TEST(Symptoms, ALullAmongNoisyFellowsMakesNoNodeStandOut) {
  const auto stands_out = [](Duration fellows_before) {
    Delays own;
    Delays fellow;
    for (int period = 0; period < 16; ++period) {
      own.Add(Symptom::kDisk, period < 12 ? 16ms : 110ms);
      fellow.Add(Symptom::kDisk, period < 8 && period % 2 == 0 ? fellows_before : 16ms);
    }
    return StandsOut(Symptom::kDisk, 40ms, own, std::vector<FellowDelays>(7, fellow));
  };
  EXPECT_TRUE(stands_out(16ms));
  EXPECT_FALSE(stands_out(64ms));
}

}  // namespace
}  // namespace harbor
