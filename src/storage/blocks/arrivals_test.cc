#include "storage/blocks/arrivals.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

TEST(Arrivals, AwaitsOnlyTheLogsThatAreDue) {
  Arrivals arrivals(3ms);
  Instant tick{};
  for (int i = 0; i < 20; ++i, tick += 15ms) {
    arrivals.Note(LogId{0}, tick);
    arrivals.Note(LogId{1}, tick + 2ms);
  }
  EXPECT_FALSE(arrivals.AwaitsMore(tick - 5ms));
  arrivals.Note(LogId{0}, tick);
  EXPECT_TRUE(arrivals.AwaitsMore(tick));
  arrivals.Note(LogId{1}, tick + 1ms);
  EXPECT_FALSE(arrivals.AwaitsMore(tick));

  // One that falls silent is awaited only once.
  for (const bool awaited : {true, false}) {
    tick += 15ms;
    arrivals.Note(LogId{0}, tick);
    EXPECT_EQ(arrivals.AwaitsMore(tick), awaited);
  }
}

}  // namespace
}  // namespace harbor
