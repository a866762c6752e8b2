#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "core/runtime/loop.h"

namespace harbor {

// Whether the way to a peer has room for more bytes than shipping needs. It has none while a queue
// stands on it, and for a pause after that, which grows each time that the queue comes back soon.
// One stall at either end is no queue. No I/O, and no clock.
class LinkRoom {
 public:
  bool HasRoom(Instant now) const { return now >= full_until_; }

  // `on_link` is a batch's round trip, less the time that the peer held it.
  void NoteReceipt(Instant sent_at, Duration on_link, Instant now) {
    if (now >= period_began_ + kMemory) {
      earlier_best_ = std::exchange(best_, on_link);
      period_began_ = now;
    }
    best_ = std::min(best_, on_link);
    if (on_link <= std::min(best_, earlier_best_) + kLeastQueue) return slow_.reset();
    if (!slow_) slow_ = {sent_at, now};
    const bool is_on_trial = now < full_until_ + kMemory;
    const Duration spell = is_on_trial ? kLeastSpellOnTrial : kLeastSpell;
    if (++slow_->receipts < kLeastReceipts || sent_at < slow_->sent_at + spell ||
        now < slow_->heard_at + spell) {
      return;
    }
    if (HasRoom(now)) pause_ = is_on_trial ? std::min(4 * pause_, kLongestPause) : kFirstPause;
    full_until_ = now + pause_;
  }

 private:
  // Receipts that were all slow.
  struct Spell {
    Instant sent_at;  // Of the first, as is the next.
    Instant heard_at;
    int receipts = 0;
  };

  static constexpr Duration kLeastQueue = 20ms;
  static constexpr Duration kLeastSpell = 200ms;
  // A link with little to spare takes many times as long to work off a queue as to build it.
  static constexpr Duration kLeastSpellOnTrial = 40ms;
  static constexpr int kLeastReceipts = 4;
  static constexpr Duration kFirstPause = 1s;
  static constexpr Duration kLongestPause = 64s;
  // A trip that has not been shorter for one or two of these is taken for the link's length.
  static constexpr Duration kMemory = 10s;

  Duration best_ = 1h;
  Duration earlier_best_ = 1h;
  Instant period_began_ = Instant::min();
  std::optional<Spell> slow_;
  Duration pause_ = kFirstPause;
  Instant full_until_ = Instant::min();
};

}  // namespace harbor
