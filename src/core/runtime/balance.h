#pragma once

#include <utility>

#include "core/base/error.h"
#include "core/runtime/loop.h"

namespace harbor {

// The rule of Credit and ThreadCredit. It lends while less than `limit` is out, so no loan is too
// large. Borrowers may be stuck on a dead node, and must not stop the rest: while nothing has been
// lent for a second it lends once more, up to `most`.
class Balance {
 public:
  Balance(size_t limit, size_t most) : limit_(limit), most_(most) {}

  // Returns whether it rose.
  bool SetLimit(size_t limit) { return std::exchange(limit_, limit) < limit; }

  // If nothing is repaid first.
  Instant NextLoanAt() const {
    if (lent_ < limit_) return {};
    return lent_ < most_ ? last_lent_ + kLongestStandstill : kNever;
  }

  void Lend(size_t amount, Instant now) {
    lent_ += amount;
    last_lent_ = now;
  }

  void Repay(size_t amount) {
    HARBOR_CHECK(amount <= lent_);
    lent_ -= amount;
  }

 private:
  static constexpr Duration kLongestStandstill = 1s;

  size_t limit_;
  const size_t most_;
  size_t lent_ = 0;
  Instant last_lent_;
};

}  // namespace harbor
