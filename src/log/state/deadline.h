#pragma once

// When a key expires, and how entries, rows and patches store that. Numbers are varints.
//
//   at_ms                        in a log that had no gap when the deadline was set
//   0x80, 0x00, gaps, at_ms      otherwise; no varint begins with those two bytes

#include "core/base/types.h"

namespace harbor {

// LogTime makes deadlines and judges them. See log/state/log_time.h.
struct Deadline {
  constexpr Deadline() = default;
  // Only for constants, such as 0. A time that was computed must say how many gaps it follows.
  consteval Deadline(WallMs constant_ms)  // NOLINT(google-explicit-constructor)
      : at_ms(constant_ms) {}
  constexpr Deadline(WallMs time_ms, uint32_t gaps_before) : at_ms(time_ms), gaps(gaps_before) {}

  constexpr bool never() const { return at_ms == 0; }
  // Whether it has passed even if the gaps since took no time. Only then may its row be dropped.
  constexpr bool IsReachedBy(WallMs time_ms) const { return !never() && at_ms <= time_ms; }
  bool operator==(const Deadline&) const = default;

  WallMs at_ms = 0;   // In the log's time. 0 is never.
  uint32_t gaps = 0;  // How many the log had when it was set.
};

void AppendDeadline(Bytes& out, Deadline deadline);
// Takes one off the front. Throws kCorrupt.
Deadline TakeDeadline(BytesView& in);

}  // namespace harbor
