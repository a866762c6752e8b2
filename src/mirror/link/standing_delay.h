#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "core/base/types.h"

namespace harbor {

// Tells a queue from a stall. Behind a queue every trip is slow, for as long as it stands. A stall
// at either end is a clump of slow trips, and a quick one follows. No I/O, and no clock.
class StandingDelay {
 public:
  // A trip is slow if it takes more than `slack` longer than the shortest. One that has not been
  // shorter for once or twice `memory` is taken for the length of the way.
  StandingDelay(Duration slack, Duration memory) : slack_(slack), memory_(memory) {}

  void NoteTrip(Instant sent_at, Duration trip, Instant now) {
    if (now >= period_began_ + memory_) {
      shortest_before_ = std::exchange(shortest_, trip);
      period_began_ = now;
    }
    shortest_ = std::min(shortest_, trip);
    if (trip <= shortest() + slack_) return slow_.reset();
    if (!slow_) slow_ = Spell{sent_at, now};
    ++slow_->trips;
    slow_->length = std::min(sent_at - slow_->sent_at, now - slow_->heard_at);
  }

  Duration shortest() const { return std::min(shortest_, shortest_before_); }
  bool last_was_quick() const { return !slow_; }
  bool HasStoodFor(Duration time) const {
    return slow_ && slow_->trips >= kLeastTrips && slow_->length >= time;
  }

 private:
  // Trips that were all slow.
  struct Spell {
    Instant sent_at;  // Of the first, as is the next.
    Instant heard_at;
    int trips = 0;
    Duration length{};
  };

  static constexpr int kLeastTrips = 4;

  Duration slack_;
  Duration memory_;
  Duration shortest_ = 1h;
  Duration shortest_before_ = 1h;
  Instant period_began_ = Instant::min();
  std::optional<Spell> slow_;
};

}  // namespace harbor
