#include "mirror/link/copy_budget.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

constexpr size_t kBatch = 10'000;

size_t CopiesLeft(CopyBudget& budget) {
  size_t copies = 0;
  while (budget.Spend(kBatch)) {
    ++copies;
  }
  return copies;
}

TEST(CopyBudget, AllowsABurstByTheRateAndThenATwentiethOfWhatIsConfirmed) {
  CopyBudget budget;
  Instant now{};
  const auto confirm = [&](int batches) {
    for (int i = 0; i < batches; ++i) {
      budget.NoteReceipt(kBatch, 40ms, now += 10ms);
    }
  };
  confirm(1000);
  EXPECT_EQ(CopiesLeft(budget), 26);
  confirm(200);
  EXPECT_EQ(CopiesLeft(budget), 10);
}

TEST(CopyBudget, LearnsAQueueInAFewReceiptsAndForgetsItAtOnce) {
  CopyBudget budget;
  budget.NoteReceipt(kBatch, 40ms, {});
  for (int i = 0; i < 10; ++i) {
    budget.NoteReceipt(kBatch, 400ms, {});
  }
  EXPECT_GT(budget.LateAlikeUntil(), 400ms);
  budget.NoteReceipt(kBatch, 40ms, {});
  EXPECT_EQ(budget.LateAlikeUntil(), 45ms);
}

}  // namespace
}  // namespace harbor
