#include "core/runtime/credit.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>
#include <vector>

#include "core/runtime/promise.h"
#include "core/runtime/thread_credit.h"
#include "testkit/world/world.h"

namespace harbor {
namespace {

TEST(Credit, LendsInOrderAndPassesOverThoseWhoGaveUp) {
  sim::World world;
  Credit credit(100);
  Credit::Loan held = credit.TryTake(1000);
  ASSERT_TRUE(held);
  Scope gives_up;
  Scope scope;
  const auto first = Start(gives_up, credit.Take(1));
  const auto second = Start(scope, credit.Take(100));
  const auto third = Start(scope, credit.Take(1));
  world.RunFor(1min);
  EXPECT_FALSE(first.ready());
  gives_up.Cancel();
  held.reset();
  EXPECT_FALSE(credit.TryTake(1));
  world.RunFor(1ms);
  EXPECT_TRUE(second.ready());
  EXPECT_FALSE(third.ready());
  credit.SetLimit(101);
  world.RunFor(1ms);
  EXPECT_TRUE(third.ready());
}

TEST(Credit, LendsOnceMoreEachSecondOfAStandstillUpToItsMost) {
  sim::World world;
  Credit credit(2, 4);
  std::vector<Credit::Loan> loans;
  for (const size_t expected : {2, 3, 4, 4}) {
    while (Credit::Loan loan = credit.TryTake()) {
      loans.push_back(std::move(loan));
    }
    EXPECT_EQ(loans.size(), expected);
    world.RunFor(1s);
  }
}

TEST(ThreadCredit, LetsEveryoneThroughButOnlyUpToItsLimitAtOnce) {
  ThreadCredit credit(100 * kMiB);
  std::atomic<int> inside = 0;
  std::atomic<int> passed = 0;
  std::vector<std::jthread> threads;
  for (int i = 0; i < 8; ++i) {
    threads.emplace_back([&] {
      for (int turn = 0; turn < 200; ++turn) {
        const auto loan = credit.Take(60 * kMiB);
        EXPECT_LE(++inside, 2);
        std::this_thread::yield();
        --inside;
        ++passed;
      }
    });
  }
  threads.clear();
  EXPECT_EQ(passed, 8 * 200);
  const auto larger_than_the_limit = credit.Take(kGiB);
  EXPECT_EQ(credit.Take(ThreadCredit::kFreeBytes - 1), nullptr);
}

}  // namespace
}  // namespace harbor
