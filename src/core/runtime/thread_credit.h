#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>

#include "core/runtime/balance.h"

namespace harbor {

// Credit in bytes, for threads that may block. Small amounts are free, so ordinary rows never wait
// for large ones.
class ThreadCredit {
 public:
  static constexpr size_t kFreeBytes = 256 * kKiB;

  struct Repay {
    size_t bytes;
    void operator()(ThreadCredit* credit) const {
      const std::lock_guard lock(credit->mutex_);
      credit->balance_.Repay(bytes);
      credit->repaid_.notify_all();
    }
  };
  using Loan = std::unique_ptr<ThreadCredit, Repay>;

  // See Balance.
  explicit ThreadCredit(size_t limit, size_t most = 0) : balance_(limit, most) {}

  // While it waits it keeps calling `check`, which may throw.
  Loan Take(size_t bytes, const std::function<void()>& check = nullptr) {
    if (bytes < kFreeBytes) return nullptr;
    std::unique_lock lock(mutex_);
    while (RealNow() < balance_.NextLoanAt()) {
      if (check) check();
      const Duration most = check ? kCheckInterval : 1h;
      repaid_.wait_for(lock, std::min<Duration>(balance_.NextLoanAt() - RealNow(), most));
    }
    balance_.Lend(bytes, RealNow());
    return Loan(this, {bytes});
  }

 private:
  static constexpr Duration kCheckInterval = 20ms;

  static Instant RealNow() {
    const auto time = std::chrono::steady_clock::now().time_since_epoch();
    return Instant(std::chrono::duration_cast<Duration>(time));
  }

  Balance balance_;
  std::mutex mutex_;
  std::condition_variable repaid_;
};

}  // namespace harbor
