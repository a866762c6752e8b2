#include "log/rocks/byte_gate.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>
#include <vector>

namespace harbor {
namespace {

TEST(ByteGate, LetsEveryoneThroughButOnlyUpToItsLimitAtOnce) {
  ByteGate gate(100);
  std::atomic<int> inside = 0;
  std::atomic<int> passed = 0;
  std::vector<std::jthread> threads;
  for (int i = 0; i < 8; ++i) {
    threads.emplace_back([&] {
      for (int turn = 0; turn < 200; ++turn) {
        const ByteGate::Pass pass(gate, 60);
        EXPECT_LE(++inside, 2);
        std::this_thread::yield();
        --inside;
        ++passed;
      }
    });
  }
  threads.clear();
  EXPECT_EQ(passed, 8 * 200);
  const ByteGate::Pass larger_than_the_limit(gate, 1000);
}

}  // namespace
}  // namespace harbor
