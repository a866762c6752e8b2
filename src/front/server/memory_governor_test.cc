#include "front/server/memory_governor.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

constexpr double kLimit = kGiB;

// A node that fills whatever it is allowed, beside a fixed part. Yields its size once settled.
double Settle(Squeeze& squeeze, double fixed) {
  double resident = 0;
  for (int step = 0; step < 2000; ++step) {
    const MemoryShares shares = squeeze.shares();
    resident = fixed + (shares.cache + shares.write_buffers + shares.clients) / 4;
    squeeze.Observe(static_cast<size_t>(resident * kLimit));
  }
  return resident;
}

TEST(Squeeze, TakesTheCacheFirstAndGivesAllBack) {
  Squeeze squeeze(kGiB);
  EXPECT_NEAR(Settle(squeeze, 0.1), 0.7, 0.01);
  EXPECT_LT(squeeze.shares().cache, 0.5);
  EXPECT_EQ(squeeze.shares().write_buffers, 1);
  EXPECT_EQ(squeeze.shares().clients, 1);

  EXPECT_NEAR(Settle(squeeze, 0.45), 0.7, 0.01);
  EXPECT_LT(squeeze.shares().write_buffers, 0.8);
  EXPECT_LT(squeeze.shares().clients, 0.2);

  Settle(squeeze, -0.1);
  EXPECT_FALSE(squeeze.active());
  EXPECT_EQ(squeeze.shares().cache, 1);
}

TEST(Squeeze, LeavesEveryPartSomeRoom) {
  Squeeze squeeze(kGiB);
  Settle(squeeze, 10);
  const MemoryShares shares = squeeze.shares();
  EXPECT_GT(std::min({shares.cache, shares.write_buffers, shares.clients}), 0.1);

  int openings = 0;
  for (int step = 0; step < 500; ++step) {
    squeeze.Observe(10 * kGiB);
    openings += squeeze.shares().takes_large_values ? 1 : 0;
  }
  EXPECT_EQ(openings, 10);
}

}  // namespace
}  // namespace harbor
