#pragma once

#include <algorithm>

#include "cluster/members/clock.h"

namespace harbor {

// All that a node has learnt of the site's steady time less its machine's monotonic time. Unlike a
// fix, it outlasts a change of ruler and a restart of the process. No I/O, and no clock.
//
// Invariant: `least` rises only to what an answer proves. Within one steady clock, every ruler
// begins at the `least` of close bounds.
struct TimeBounds {
  static constexpr Duration kCloseWidth = 16ms;

  Duration width() const { return most - least; }
  bool AreClose() const { return width() <= kCloseWidth; }

  // A slow answer leaves good bounds as they are. A later one that contradicts them replaces them.
  void Hear(const TimeBounds& heard) {
    const TimeBounds own = AsOf(heard.at);
    const TimeBounds other = heard.AsOf(at);
    const TimeBounds both{std::max(own.least, other.least), std::min(own.most, other.most), own.at};
    if (both.least <= both.most) {
      *this = both;
    } else if (heard.at > at) {
      *this = heard;
    }
  }

  TimeBounds AsOf(Instant later) const {
    return {least - DriftIn(later - at), most + DriftIn(later - at), std::max(at, later)};
  }

  Duration least{};
  Duration most{};
  // When a ruler last vouched for them. While there is none, any node's clock is as good as its.
  Instant at{};
};

}  // namespace harbor
