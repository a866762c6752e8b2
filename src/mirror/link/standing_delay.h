#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "core/base/types.h"

namespace harbor {

// Tells a queue from a stall. Behind a queue every trip is slow, for as long as it stands. A stall
// ends in a clump of slow trips, and a quick one follows. No I/O, and no clock.
class StandingDelay {
 public:
  // A trip is slow if it takes more than `slack` longer than the shortest.
  explicit StandingDelay(Duration slack) : slack_(slack) {}

  void NoteTrip(Duration trip, Instant now) {
    if (now >= forget_at_) {
      shortest_before_ = std::exchange(shortest_, trip);
      forget_at_ = now + kMemory;
    }
    shortest_ = std::min(shortest_, trip);
    if (trip <= shortest() + slack_) {
      slow_since_.reset();
    } else if (!slow_since_) {
      slow_since_ = now;
    }
    stands_ = slow_since_ && now >= *slow_since_ + kLeastSpell;
  }

  // Of the last minute or two, so that a link that has become longer is not for ever a queue.
  Duration shortest() const { return std::min(shortest_, shortest_before_); }
  bool last_was_quick() const { return !slow_since_; }
  bool stands() const { return stands_; }

 private:
  static constexpr Duration kLeastSpell = 100ms;
  static constexpr Duration kMemory = 1min;

  const Duration slack_;
  Duration shortest_ = 1h;
  Duration shortest_before_ = 1h;
  Instant forget_at_ = Instant::min();
  std::optional<Instant> slow_since_;
  bool stands_ = false;
};

}  // namespace harbor
