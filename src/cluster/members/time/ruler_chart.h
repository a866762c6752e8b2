#pragma once

#include <algorithm>
#include <map>

#include "cluster/members/records/time_base.h"

namespace harbor {

// The most that two monotonic clocks move apart in so long.
constexpr Duration DriftIn(Duration span) { return std::max(span, Duration{}) / 10'000; }

// Bounds on one clock less another, at a moment of this machine's monotonic clock.
struct TimeBounds {
  static constexpr Duration kCloseWidth = 16ms;

  static TimeBounds Exactly(Duration offset, Instant at) {
    return {offset / 1us, offset / 1us, at.time_since_epoch() / 1us};
  }

  Duration least() const { return 1us * least_us; }
  Duration width() const { return 1us * (most_us - least_us); }
  Instant at() const { return Instant(1us * at_us); }
  bool AreClose() const { return width() <= kCloseWidth; }

  // A slow answer leaves good bounds as they are. A later one that contradicts them replaces them.
  void Hear(const TimeBounds& heard);
  // Widened by the drift until then.
  TimeBounds AsOf(Instant later) const;
  // As of the earlier of their moments.
  TimeBounds operator+(const TimeBounds& other) const;
  TimeBounds operator-(const TimeBounds& other) const { return *this + -other; }
  TimeBounds operator-() const { return {-most_us, -least_us, at_us}; }

  int64_t least_us = 0;
  int64_t most_us = 0;
  int64_t at_us = 0;
  HARBOR_FIELDS(least_us, most_us, at_us);
};

// All that a node has learnt of the rulers of one steady clock. It is passed on with the time, and
// outlasts a restart of the process. No I/O, and no clock.
//
// Invariant: every bound is about the rulers that it names, and rests on answers alone. No two
// rulers are ever taken to agree.
struct RulerChart {
  static constexpr size_t kMostOthers = 32;

  // That ruler less `ruler`.
  std::optional<TimeBounds> Of(RulerId other) const;
  // The chart of a machine whose monotonic clock is so far ahead, in terms of this machine's.
  RulerChart SeenFrom(Duration least_ahead, Duration most_ahead) const;

  // Learns where another node's ruler is.
  void Hear(const RulerChart& heard);
  // Goes by that ruler from now on, and learns of all that the other node knows.
  void Follow(const RulerChart& heard);
  // Goes by this machine's clock plus the offset, which has this id.
  void Rule(RulerId id, Duration offset, Instant now);

  RulerId ruler{};
  // It less this machine's monotonic time, as of when its node last vouched for that. While there
  // is no such node, any machine's clock is as good as its.
  TimeBounds own;
  std::map<RulerId, TimeBounds> others;  // Each less `ruler`. Those compared longest ago go first.
  HARBOR_FIELDS(ruler, own, others);

 private:
  void Note(RulerId other, const TimeBounds& ahead);
  void MoveTo(RulerId next, const TimeBounds& ahead);
  TimeBounds Compare(const RulerChart& heard) const;
};

}  // namespace harbor
