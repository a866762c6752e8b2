#pragma once

#include <algorithm>
#include <optional>

#include "core/runtime/loop.h"

namespace harbor {

// When a node may send a peer a second copy of a batch whose first is still under way. A copy helps
// if one of the peer's nodes is late, and harms if the link is. No I/O.
class CopyBudget {
 public:
  // `on_link` is the batch's round trip, less the time that the peer took to commit it.
  void NoteReceipt(size_t bytes, Duration on_link, Instant now = Now()) {
    const double age = (now - confirmed_at_) / (1.0 * kBurst);
    recent_bytes_ = recent_bytes_ / (1 + age) + static_cast<double>(bytes);
    confirmed_at_ = now;
    spent_ = std::max(0.0, spent_ - kShareOfConfirmed * static_cast<double>(bytes));
    // It falls at once, since one quick receipt shows that the queue has gone.
    usual_trip_ = std::min(on_link, usual_trip_.value_or(on_link) * 3 / 4 + on_link / 4);
  }

  // A batch that has been under way for less than this is no later than all are.
  Duration LateAlikeUntil() const { return usual_trip_.value_or(Duration{}) * 9 / 8; }

  // False, and nothing is spent, if the budget is used up.
  bool Spend(size_t bytes) {
    if (spent_ >= std::max(recent_bytes_, kLeastBurstBytes)) return false;
    spent_ += static_cast<double>(bytes);
    return true;
  }

 private:
  // Copies may come to what is confirmed in this time, which is more than all that is in flight
  // when a lander falls silent.
  static constexpr Duration kBurst = 250ms;
  static constexpr double kLeastBurstBytes = 16 * kKiB;
  static constexpr double kShareOfConfirmed = 0.05;

  double recent_bytes_ = 0;  // Confirmed within about kBurst of the last receipt.
  Instant confirmed_at_{};
  double spent_ = 0;  // And not yet earned back.
  std::optional<Duration> usual_trip_;
};

}  // namespace harbor
