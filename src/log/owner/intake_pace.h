#pragma once

#include <algorithm>
#include <utility>

#include "core/base/types.h"

namespace harbor {

// Spaces a log's commits so that they keep to the rate that its engine can take.
class IntakePace {
 public:
  // When the next commit may start, given all bytes committed so far. A rate of 0 is no limit.
  Instant Next(Instant now, uint64_t bytes_committed, uint64_t bytes_per_second) {
    const uint64_t bytes = bytes_committed - std::exchange(bytes_counted_, bytes_committed);
    if (bytes_per_second == 0) return next_ = now;
    const Duration cost(bytes * 1'000'000 / bytes_per_second);
    return next_ = std::min(std::max(next_, now - kCredit) + cost, now + kLongestWait);
  }

 private:
  // The time that a commit itself took counts towards its cost.
  static constexpr Duration kCredit = 50ms;
  // One large commit does not stop the log.
  static constexpr Duration kLongestWait = 250ms;

  uint64_t bytes_counted_ = 0;
  Instant next_;
};

}  // namespace harbor
