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

}  // namespace
}  // namespace harbor
