#include "core/base/demand_shares.h"

#include <algorithm>
#include <cmath>

namespace harbor {
namespace {

// All users together count as having asked for this many budgets more, in equal parts.
constexpr double kEqualPart = 0.25;
constexpr double kSumAfterFading = 0.875;

}  // namespace

DemandShares::User::~User() {
  shares_.sum_ -= *demand_;
  shares_.demands_.erase(demand_);
}

void DemandShares::User::Add(size_t demand, size_t budget) {
  const double budgets = static_cast<double>(demand) / std::max<double>(budget, 1);
  *demand_ += budgets;
  if ((shares_.sum_ += budgets) <= 1) return;
  for (double& each : shares_.demands_) {
    each *= kSumAfterFading / shares_.sum_;
  }
  shares_.sum_ = kSumAfterFading;
}

size_t DemandShares::User::ShareOf(size_t budget) const {
  const double own = kEqualPart / static_cast<double>(shares_.demands_.size()) + *demand_;
  return std::llround(static_cast<double>(budget) * own / (kEqualPart + shares_.sum_));
}

}  // namespace harbor
