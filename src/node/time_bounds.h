#pragma once

#include <algorithm>

#include "cluster/members/clock.h"

namespace harbor {

// All that a node has learnt of the site's steady time less its machine's monotonic time. Unlike a
// fix, it outlasts a change of ruler and a restart of the process. No I/O, and no clock.
//
// Invariant: `least` rises only to what an answer proves. Every ruler begins at its node's, so a
// change of ruler never puts the time ahead, however slow the answers were.
struct TimeBounds {
  // How far behind `least` may be.
  Duration Doubt(Instant now) const { return most - least + 2 * DriftIn(now - at); }

  // A slow answer leaves good bounds as they are. One that contradicts them replaces them.
  void Hear(const TimeBounds& heard) {
    const Duration drift = DriftIn(heard.at - at);
    const TimeBounds both{std::max(least - drift, heard.least), std::min(most + drift, heard.most),
                          std::max(at, heard.at)};
    *this = both.least <= both.most ? both : heard;
  }

  Duration least{};
  Duration most{};
  Instant at{};
};

}  // namespace harbor
