#include "node/host/fill_pacer.h"

#include <gtest/gtest.h>

#include "core/runtime/scope.h"
#include "testkit/world/world.h"

namespace harbor {
namespace {

constexpr uint64_t kFloor = RepairOptions().floor_bytes_per_second;

class FillPacing : public testing::Test {
 protected:
  Task<> Fetch(uint64_t& fetched) {
    while (true) {
      co_await pacer_.Admit(kMiB);
      fetched += kMiB;
    }
  }

  uint64_t BytesOver(Duration time) {
    const uint64_t before = first_ + second_;
    world_.RunFor(time);
    return first_ + second_ - before;
  }

  sim::World world_;
  Duration lag_{};
  FillPacer pacer_{{}, [this] { return lag_; }};
  uint64_t first_ = 0;
  uint64_t second_ = 0;
  Scope logs_;
};

TEST_F(FillPacing, AYoungLogWaitsForNothingAndARestSavesUpNoMore) {
  world_.RunFor(1h);
  logs_.Spawn(Fetch(first_));
  world_.RunFor(1ms);
  EXPECT_EQ(first_, FillPacer::kBurstBytes);
}

TEST_F(FillPacing, LogsShareOneRateWhichLagLowersToTheFloor) {
  logs_.Spawn(Fetch(first_));
  logs_.Spawn(Fetch(second_));
  world_.RunFor(1s);
  EXPECT_NEAR(BytesOver(10s), 30 * kFloor, kMiB);
  lag_ = 1s;
  EXPECT_NEAR(BytesOver(10s), 10 * kFloor, kMiB);
  EXPECT_NEAR(first_, second_, FillPacer::kBurstBytes + kMiB);
}

}  // namespace
}  // namespace harbor
