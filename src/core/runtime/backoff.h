#pragma once

#include <algorithm>

#include "core/runtime/signal.h"

namespace harbor {

// The pauses between tries. Each is drawn from the upper half of a limit that doubles, so callers
// that failed together come back apart, and ever more rarely.
class Backoff {
 public:
  Backoff(Duration first, Duration longest) : first_(first), longest_(longest), limit_(first) {}

  Duration Next() {
    const Duration half = std::exchange(limit_, std::min(2 * limit_, longest_)) / 2;
    return half + Duration(Random() % (half.count() + 1));
  }
  Signal::Awaiter Wait() { return Sleep(Next()); }
  // After a success.
  void Reset() { limit_ = first_; }

 private:
  Duration first_;
  Duration longest_;
  Duration limit_;
};

// For tries that so many may be making at one server. Together they slow down to about a hundred a
// second, and a few never pause for longer than `first`.
inline Backoff BackoffAmong(size_t callers, Duration first) {
  return {first, std::clamp<Duration>(10ms * static_cast<int64_t>(callers), first, 30s)};
}

}  // namespace harbor
