#pragma once

#include "core/base/level.h"
#include "log/state/deadline.h"
#include "log/state/gaps.h"

namespace harbor {

// A moment of a log, and the rule by which keys expire at it. No I/O, and no clock.
//
// Invariant: a deadline has passed only by the log's time and the measured gaps, which monotonic
// clocks vouch for. A date or an operator can put a key in doubt, but never expire it.
struct LogTime {
  enum class Fate : uint8_t { kLive, kInDoubt, kExpired };

  // For so long after a gap, the site's date is not trusted with a client's deadline.
  static constexpr int64_t kNewDateMs = 120'000;

  LogTime(WallMs time_ms = 0)  // NOLINT(google-explicit-constructor)
      : now_ms(time_ms) {}

  WallMs Date() const { return now_ms - ahead_of_date_ms; }
  PresentDate Present() const { return {ahead_of_date_ms, later_date_ms}; }
  // The deadline at which the log's present time will be this.
  Deadline At(WallMs time_ms) const { return {time_ms, gaps.count()}; }
  Deadline After(int64_t life_ms) const { return At(now_ms + life_ms); }
  // Throws kUnavailable if a deadline that is given as this date cannot be placed yet.
  void RequireSureOfDate(WallMs date_ms) const;

  Fate Judge(Deadline deadline) const;
  // In the log's present time: when the deadline has surely passed, and when it probably has.
  // Both are 0 for never.
  WallMs SureEnd(Deadline deadline) const;
  WallMs LikelyEnd(Deadline deadline) const;
  // The latter as a date.
  WallMs DateOf(Deadline deadline) const;
  // From when the deadline may have passed. 0 for never.
  WallMs EarliestEnd(Deadline deadline) const;
  [[noreturn]] static void FailInDoubt();

  WallMs now_ms;
  int64_t ahead_of_date_ms = 0;
  Gaps gaps;
  // A standby's time stands still with its log, so it is late in any case, and doubts nothing.
  bool doubts = true;
  // Most machines' clocks have left the date, which has not followed them yet.
  bool clocks_have_stepped = false;
  std::optional<int64_t> later_date_ms = 0;  // As in PresentDate.
  FormatLevel level = FormatLevel::kNewest;
};

}  // namespace harbor
