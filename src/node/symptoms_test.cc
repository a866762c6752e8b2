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

TEST(Symptoms, NoiseThatHasJustBegunOnFellowsTooMakesNoDiskStandOut) {
  const auto stands_out = [](int periods_between_spikes) {
    Delays own;
    Delays fellow;
    for (int ago = 39; ago >= 0; --ago) {
      own.Add(Symptom::kDisk, ago < 4 ? 110ms : 1ms);
      fellow.Add(Symptom::kDisk, ago % periods_between_spikes == 0 ? 32ms : 1ms);
    }
    return StandsOut(Symptom::kDisk, 40ms, own, std::vector<FellowDelays>(7, fellow));
  };
  EXPECT_TRUE(stands_out(20));
  EXPECT_FALSE(stands_out(100));
}

}  // namespace
}  // namespace harbor
