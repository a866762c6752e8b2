#include "front/status/meter.h"

#include <gtest/gtest.h>

#include "testkit/fakes/fake_readings.h"

namespace harbor {
namespace {

class MeterTest : public testing::Test {
 protected:
  void Tick() {
    now_ += 1s;
    meter_.Record(status_, now_, 0);
  }

  NodeStatus status_{.free_bytes = 1'000'000, .logs = {fakes::HealthyLog({}, Role::kPrimary)}};
  Instant now_{};
  Meter meter_;
};

TEST_F(MeterTest, RatesFollowTheLastSeconds) {
  Tick();
  EXPECT_FALSE(meter_.rates());
  for (int second = 0; second < 20; ++second) {
    status_.logs[0].last += second < 10 ? 1000 : 10;
    status_.logs[0].peers["dr"].bytes_sent += 70;
    Tick();
  }
  EXPECT_EQ(meter_.rates()->entries, 10);
  EXPECT_EQ(meter_.rates()->bytes_sent.at("dr"), 70);
}

TEST_F(MeterTest, RepairRateIsSteadyBetweenBursts) {
  for (int second = 0; second < 60; ++second) {
    if (second % 10 == 0) status_.repair.bytes_rebuilt += 30;
    Tick();
    if (second >= 30) EXPECT_EQ(meter_.rates()->bytes_rebuilt, 3);
  }
}

TEST_F(MeterTest, TotalsNeitherJumpNorFallAtAHandoff) {
  Tick();
  status_.logs[0].last += 5;
  status_.logs[0].peers["dr"].bytes_sent = 500;
  Tick();
  status_.logs[0] = fakes::HealthyLog(LogId{7}, Role::kPrimary);
  status_.logs[0].last = 9'000'000;
  status_.logs[0].peers["dr"].bytes_sent = 20;
  Tick();
  EXPECT_EQ(meter_.totals().entries, 5u);
  EXPECT_EQ(meter_.totals().bytes_sent.at("dr"), 520u);
}

TEST_F(MeterTest, DiskTrendNeedsHistoryAndForgetsTheDistantPast) {
  for (int second = 0; second < 600; ++second) {
    status_.free_bytes -= second < 200 ? 1000 : 100;
    Tick();
    if (second < 30) EXPECT_FALSE(meter_.fill_rate());
  }
  EXPECT_EQ(meter_.fill_rate(), 100);
}

}  // namespace
}  // namespace harbor
