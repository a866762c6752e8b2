#include "core/base/demand_shares.h"

#include <gtest/gtest.h>

#include <random>

namespace harbor {
namespace {

constexpr size_t kBudget = 1'000'000;

class TenUsers : public testing::Test {
 protected:
  TenUsers() {
    while (users_.size() < 10) {
      users_.emplace_back(shares_);
    }
  }

  DemandShares shares_;
  std::list<DemandShares::User> users_;
};

TEST_F(TenUsers, GetEqualSharesForEqualDemands) {
  for (int round = 0; round < 1000; ++round) {
    for (DemandShares::User& user : users_) {
      EXPECT_NEAR(user.ShareOf(kBudget), kBudget * 0.1, kBudget * 0.004);
      user.Add(1000, kBudget);
    }
  }
}

TEST_F(TenUsers, LeaveMostToWhicheverIsBusy) {
  for (DemandShares::User& busy : users_) {
    for (int i = 0; i < 300; ++i) {
      busy.Add(kBudget / 100, kBudget);
    }
    EXPECT_GT(busy.ShareOf(kBudget), kBudget * 3 / 4);
  }
}

TEST_F(TenUsers, ShareTheWholeBudgetAndStarveNoneAsTheyComeAndGo) {
  std::mt19937 random(1);
  for (int step = 0; step < 10'000; ++step) {
    const auto chosen = std::next(users_.begin(), random() % users_.size());
    chosen->Add(random() % (1 << random() % 24), kBudget);
    if (random() % 20 == 0 && users_.size() > 1) users_.erase(chosen);
    if (random() % 20 == 0) users_.emplace_back(shares_);
    size_t sum = 0;
    for (const DemandShares::User& user : users_) {
      ASSERT_GE(user.ShareOf(kBudget), kBudget / 5 / users_.size());
      sum += user.ShareOf(kBudget);
    }
    ASSERT_NEAR(sum, kBudget, users_.size());
  }
}

}  // namespace
}  // namespace harbor
