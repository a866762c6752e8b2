#pragma once

#include <algorithm>
#include <map>

#include "core/base/pack.h"

namespace harbor {

// The tick on which a message was sent, and the one on which its sender's next is likely. Both are
// by the sender's site's time, so its fellows name the same ticks. All is 0 if it keeps none.
struct Round {
  static constexpr Duration kUsualSpread = 3ms;

  static Round Of(Duration site_time, Duration period) {
    if (period == 0s) return {};
    const Duration tick = site_time - site_time % period;
    return {tick / 1us, (tick + period) / 1us, std::min(period / 3, kUsualSpread) / 1us};
  }

  int64_t tick_us = 0;
  int64_t next_us = 0;
  int64_t spread_us = 0;  // How long after the tick's first message its last may come.
  HARBOR_FIELDS(tick_us, next_us, spread_us);
};

// Tells a lander when all messages of a tick have come, so that one commit takes them all. It only
// saves work: any order and any figures are safe. No I/O, and no clock.
template <class Sender>
class Rounds {
 public:
  void Note(Sender sender, Round round, Instant now) {
    next_us_[sender] = round.next_us;
    if (round.tick_us <= 0 || round.next_us <= round.tick_us) return;
    // The senders' time may have begun anew.
    if (round.tick_us <= tick_us_ && now < ends_at_ + kMemory) return;
    tick_us_ = round.tick_us;
    ends_at_ = now + std::min<Duration>(1us * round.spread_us, kLongestWait);
  }

  // Until when more are worth waiting for. A silent sender is awaited only once.
  Instant AwaitsUntil() const {
    const auto is_due = [this](const auto& sender) { return sender.second == tick_us_; };
    return std::ranges::any_of(next_us_, is_due) ? ends_at_ : Instant{};
  }

 private:
  static constexpr Duration kLongestWait = 10ms;
  static constexpr Duration kMemory = 1s;

  std::map<Sender, int64_t> next_us_;
  int64_t tick_us_ = 0;
  Instant ends_at_{};
};

}  // namespace harbor
