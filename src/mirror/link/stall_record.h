#pragma once

#include <algorithm>

#include "mirror/link/decaying_sum.h"

namespace harbor {

// How much of the time one lander has lately kept a sender waiting. A host that stalls for 20 ms
// now and then is also the likeliest to stall for 200. No I/O, and no clock.
class StallRecord {
 public:
  // For a receipt, or a failure, that usually would have come at `due`. Yields whether it is a
  // stall.
  bool NoteAnswer(Instant due, Instant now) {
    if (now <= due + kHiccup) return false;
    // One stall delays many batches, and a long one says no more than a middling one.
    const Duration news = std::min(now - std::max(due, counted_until_), kLongestCounted);
    stalled_.Add(news / (1.0 * kMemory), now);
    counted_until_ = now;
    return true;
  }

  double ShareOfTime(Instant now) const { return stalled_.At(now); }

 private:
  // A batch that just misses one commit is about this late.
  static constexpr Duration kHiccup = 15ms;
  static constexpr Duration kLongestCounted = 100ms;
  static constexpr Duration kMemory = 10s;

  DecayingSum stalled_{kMemory};
  Instant counted_until_{};
};

}  // namespace harbor
