#pragma once

#include "core/runtime/balance.h"
#include "core/runtime/signal.h"

namespace harbor {

// Bounds the bytes, or the pieces of work, that are in one stage. Coroutines borrow in the order
// that they ask. It must outlive its loans.
class Credit {
 public:
  struct Repay {
    size_t amount;
    void operator()(Credit* credit) const {
      credit->balance_.Repay(amount);
      credit->changed_.Notify();
    }
  };
  using Loan = std::unique_ptr<Credit, Repay>;

  // See Balance.
  explicit Credit(size_t limit, size_t most = 0) : balance_(limit, most) {}

  void SetLimit(size_t limit) {
    if (balance_.SetLimit(limit)) changed_.Notify();
  }

  Task<Loan> Take(size_t amount = 1) {
    if (Loan loan = TryTake(amount)) co_return loan;
    const Mutex::Guard first_in_line = co_await line_.Lock();
    while (Now() < balance_.NextLoanAt()) {
      co_await changed_.Wait(balance_.NextLoanAt());
    }
    co_return Lend(amount);
  }

  // Null if it would have to wait.
  Loan TryTake(size_t amount = 1) {
    const bool waits = line_.locked() || line_.awaited() || Now() < balance_.NextLoanAt();
    return waits ? nullptr : Lend(amount);
  }

 private:
  Loan Lend(size_t amount) {
    balance_.Lend(amount, Now());
    return Loan(this, {amount});
  }

  Balance balance_;
  Mutex line_;
  Signal changed_;
};

}  // namespace harbor
