#include "log/state/large_rows.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <thread>

#include "core/base/types.h"

namespace harbor {
namespace {

TEST(LargeRowTurn, FewThreadsHoldTheLargestRowsAtOnce) {
  std::atomic<int> holding = 0;
  std::atomic<int> crowded = 0;
  std::vector<std::jthread> readers;
  for (int i = 0; i < 32; ++i) {
    readers.emplace_back([&] {
      const LargeRowTurn turn;
      LargeRowTurn::Await(kMiB);
      LargeRowTurn::Await(kMaxValueBytes);
      // Two fit, and each standstill of a busy machine lets in one more.
      if (++holding > 8) ++crowded;
      std::this_thread::sleep_for(5ms);
      --holding;
    });
  }
  readers.clear();
  EXPECT_EQ(crowded, 0);
}

TEST(LargeRowTurn, ThreadsThatAreStuckDoNotStopTheOthers) {
  constexpr int kReaders = 3;
  std::latch all_admitted(kReaders);
  std::atomic<int> finished = 0;
  std::vector<std::jthread> readers;
  for (int i = 0; i < kReaders; ++i) {
    readers.emplace_back([&] {
      const LargeRowTurn turn;
      LargeRowTurn::Await(kMaxValueBytes);
      all_admitted.arrive_and_wait();
      ++finished;
    });
  }
  readers.clear();
  EXPECT_EQ(finished, kReaders);
}

}  // namespace
}  // namespace harbor
