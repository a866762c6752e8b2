#pragma once

#include "core/runtime/loop.h"
#include "mirror/link/standing_delay.h"

namespace harbor {

// Whether the way to a peer has room for more bytes than shipping needs. It has none while a queue
// stands on it, and for a pause after that, which grows each time that the queue comes back soon.
// One stall at either end is no queue. No I/O, and no clock.
class LinkRoom {
 public:
  bool HasRoom(Instant now) const { return now >= full_until_; }

  // `on_link` is a batch's round trip, less the time that the peer held it.
  void NoteReceipt(Instant sent_at, Duration on_link, Instant now) {
    queue_.NoteTrip(sent_at, on_link, now);
    const bool is_on_trial = now < full_until_ + kMemory;
    if (!queue_.HasStoodFor(is_on_trial ? kLeastSpellOnTrial : kLeastSpell)) return;
    if (HasRoom(now)) pause_ = is_on_trial ? std::min(4 * pause_, kLongestPause) : kFirstPause;
    full_until_ = now + pause_;
  }

 private:
  static constexpr Duration kLeastQueue = 20ms;
  static constexpr Duration kLeastSpell = 200ms;
  // A link with little to spare takes many times as long to work off a queue as to build it.
  static constexpr Duration kLeastSpellOnTrial = 40ms;
  static constexpr Duration kFirstPause = 1s;
  static constexpr Duration kLongestPause = 64s;
  static constexpr Duration kMemory = 10s;

  StandingDelay queue_{kLeastQueue, kMemory};
  Duration pause_ = kFirstPause;
  Instant full_until_ = Instant::min();
};

}  // namespace harbor
