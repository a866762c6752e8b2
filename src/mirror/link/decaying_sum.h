#pragma once

#include <cmath>

#include "core/base/types.h"

namespace harbor {

// A sum whose terms fade exponentially, so that it is about what was added within `memory`.
class DecayingSum {
 public:
  explicit DecayingSum(Duration memory) : memory_(memory) {}

  void Add(double amount, Instant now) {
    sum_ = At(now) + amount;
    added_at_ = now;
  }
  double At(Instant now) const {
    return sum_ == 0 ? 0 : sum_ * std::exp((added_at_ - now) / (1.0 * memory_));
  }

 private:
  Duration memory_;
  double sum_ = 0;
  Instant added_at_{};
};

}  // namespace harbor
