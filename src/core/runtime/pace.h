#pragma once

#include <algorithm>

#include "core/base/types.h"

namespace harbor {

// Spaces work so that it keeps to a rate.
class Pace {
 public:
  Pace() = default;
  // Up to `slack` of idle time may be made up for, and no charge puts the next turn off by more
  // than `longest_wait`.
  Pace(Duration slack, Duration longest_wait) : slack_(slack), longest_wait_(longest_wait) {}

  // When the work charged so far is paid for.
  Instant next() const { return next_; }

  // A rate of 0 is no limit, and forgives what is owed.
  void Charge(Instant now, uint64_t bytes, uint64_t bytes_per_second) {
    if (bytes_per_second == 0) {
      next_ = now;
      return;
    }
    const Duration cost(bytes * Duration(1s).count() / bytes_per_second);
    next_ = now + std::min(std::max(next_ - now, -slack_) + cost, longest_wait_);
  }

 private:
  Duration slack_{};
  Duration longest_wait_ = Duration::max();
  Instant next_;
};

}  // namespace harbor
