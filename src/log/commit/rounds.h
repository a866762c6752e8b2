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
  int64_t spread_us = 0;  // How long after the tick's first message this sender's may come.
  HARBOR_FIELDS(tick_us, next_us, spread_us);
};

// Tells a lander when all messages of a tick have come, so that one commit takes them all. It only
// saves work: any order and any figures are safe. No I/O, and no clock.
template <class Sender>
class Rounds {
 public:
  void Note(Sender sender, Round round, Instant now) {
    last_[sender] = round;
    if (round.tick_us <= 0 || round.next_us <= round.tick_us) return;
    // The senders' time may have begun anew.
    if (round.tick_us <= tick_us_ && now < began_at_ + kMemory) return;
    tick_us_ = round.tick_us;
    began_at_ = now;
  }

  // Until when more are worth waiting for. A silent sender is awaited only once.
  Instant AwaitsUntil() const {
    int64_t spread_us = 0;
    for (const auto& [sender, round] : last_) {
      if (round.next_us == tick_us_) spread_us = std::max(spread_us, round.spread_us);
    }
    return began_at_ + std::min<Duration>(1us * spread_us, kLongestWait);
  }

 private:
  static constexpr Duration kLongestWait = 10ms;
  static constexpr Duration kMemory = 1s;

  std::map<Sender, Round> last_;
  int64_t tick_us_ = 0;
  Instant began_at_{};
};

}  // namespace harbor
