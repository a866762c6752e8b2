#pragma once

#include <algorithm>

#include "mirror/link/decaying_sum.h"

namespace harbor {

// How one lander has lately answered one sender. A host that is slow, or stalls for 20 ms now and
// then, stays so for minutes, and is also the likeliest to stall for 200. No I/O, and no clock.
class TripRecord {
 public:
  // For a receipt or a failure. `usual` is the trip to whichever lander answers first.
  void NoteTrip(Duration trip, Duration usual, Instant now) {
    // A long stall says no more about the next than a middling one.
    seconds_.Add(std::min(trip, usual + kLongestCounted) / 1.0s, now);
    trips_.Add(1, now);
  }
  // For one of those that came so much later than usual.
  void NoteOverdue(Duration late, Instant now) {
    if (late <= kHiccup) return;
    // One stall delays many batches.
    const Duration news = std::min({late, now - stalled_at_, kLongestCounted});
    stalled_.Add(news / (1.0 * kMemory), now);
    stalled_at_ = now;
  }

  // When it last ended a stall.
  Instant stalled_at() const { return stalled_at_; }
  double StalledShareOfTime(Instant now) const { return stalled_.At(now); }

  // By enough to be worth a change. While senders differ in their choice, two streams commit.
  bool IsQuickerThan(const TripRecord& other, Instant now) const {
    return IsKnown(now) && other.IsKnown(now) && kClearLead * MeanTrip(now) < other.MeanTrip(now);
  }

 private:
  // A batch that just misses one commit is about this late.
  static constexpr Duration kHiccup = 15ms;
  static constexpr Duration kLongestCounted = 100ms;
  static constexpr Duration kMemory = 10s;
  static constexpr double kLeastTrips = 2;
  static constexpr double kClearLead = 1.15;

  bool IsKnown(Instant now) const { return trips_.At(now) >= kLeastTrips; }
  double MeanTrip(Instant now) const { return seconds_.At(now) / trips_.At(now); }

  DecayingSum seconds_{kMemory};
  DecayingSum trips_{kMemory};
  DecayingSum stalled_{kMemory};
  Instant stalled_at_{};
};

}  // namespace harbor
