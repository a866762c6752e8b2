#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <list>
#include <optional>

#include "core/runtime/flow_window.h"

namespace harbor::resp {

// The bytes that a node holds for its clients.
//
// A connection may always hold a little, so small requests never wait for greedy ones. That
// allowance shrinks as connections come, so all of them together stay within half of the limit.
// Past it a connection waits while the node is at its limit. Connections that each hold half of a
// large request could then wait for ever, so one at a time may overdraw. The line moves at the pace
// of the largest requests, so modest ones have a reserve beyond the limit.
class Budget {
 public:
  class Account;

  explicit Budget(size_t limit) : limit_(limit), reserve_(limit / 16) {}

  size_t used() const { return used_; }
  void SetLimit(size_t limit, bool takes_large_values);
  // For jobs, on any thread.
  bool TryTake(size_t bytes);
  void Give(size_t bytes) { used_ -= bytes; }

 private:
  void WakeWaiting();
  size_t Allowance() const;

  std::atomic<size_t> limit_;
  std::atomic<size_t> used_ = 0;
  const size_t reserve_;
  size_t accounts_ = 0;
  size_t modest_ = 0;  // Held beyond their allowances by accounts that are not large.
  bool takes_large_values_ = true;
  Account* overdrawn_ = nullptr;
  std::list<Account*> waiting_;
};

// One connection's share.
class Budget::Account {
 public:
  static constexpr size_t kLargeValueBytes = 1 * kMiB;

  // `wake` is called when a refused MayGrow is worth asking again. It must only schedule work.
  Account(Budget& budget, std::function<void()> wake) : budget_(&budget), wake_(std::move(wake)) {
    ++budget.accounts_;
  }
  Account(const Account&) = delete;
  ~Account();

  // What to hold for a request. The largest count double, since every later stage of the node
  // keeps several copies of a few of them, and must find room beside those that wait.
  static size_t ChargeFor(size_t request_bytes) {
    constexpr size_t kHalf = kMaxValueBytes / 2;
    return request_bytes + 2 * (std::clamp(request_bytes, kHalf, kMaxValueBytes) - kHalf);
  }

  // Takes what it holds to another budget. Follow this with what `wake` would do.
  void MoveTo(Budget& budget);
  // What it may hold however full the node is.
  size_t allowance() const { return budget_->Allowance(); }
  // States all that the connection holds now.
  void Hold(size_t bytes);
  bool MayGrow(size_t by_bytes);
  // The same, for a request that is arriving.
  bool MayReceive(size_t bytes);
  // Whether it may take on more that it may not give back soon. That gets half of the limit at
  // most, so that a silent peer cannot starve other clients. A refusal leads to no `wake`.
  bool MayHoldForLong() const { return held_ <= allowance() || HasRoomForLong(); }
  bool HasRoomForLong() const { return budget_->used_ < budget_->limit_ / 2; }
  // Whether others are waiting for room while this one holds more than its allowance.
  bool in_the_way() const { return held_ > allowance() && !budget_->waiting_.empty(); }

  // Past this many bytes of unanswered requests, more stay in the socket.
  size_t window() const { return window_.width(); }
  void NoteAnswered(size_t request_bytes, Duration took) {
    window_.NoteReturn(request_bytes, took, /*was_full=*/2 * held_ >= window());
  }

 private:
  friend class Budget;

  // A longer queue would get no more done, but all that follow would wait for it. It starts
  // narrow, since there may be thousands.
  static constexpr FlowWindow::Shape kIntake{.least = 2 * kKiB,
                                             .first = 8 * kKiB,
                                             .most = 8 * kMiB,
                                             .prompt = 500ms,
                                             .widening = 0.5,
                                             .narrowing = 0.5};

  void JoinLine();
  void Leave();

  Budget* budget_;
  std::function<void()> wake_;
  size_t held_ = 0;
  size_t modest_ = 0;  // Its part of the budget's.
  FlowWindow window_{kIntake};
  std::optional<std::list<Account*>::iterator> place_in_line_;
};

}  // namespace harbor::resp
