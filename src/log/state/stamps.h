#pragma once

// A *stamp* stores when something happened, such as the delivery of a message. It is a large
// negative number, which holds the log's time of that moment and the count of gaps, as a Deadline
// does. Below FormatLevel::kContinuity it is the plain time, unless it is dated back across a gap.
// That tells only which of the remembered gaps came after it. No I/O, and no clock.
//
// Invariant: a stamp's age starts as what the client gave, and grows as a time to live shrinks.

#include "log/state/log_time.h"

namespace harbor {

WallMs StampOfDate(WallMs date_ms, const LogTime& time);
inline WallMs StampOfNow(const LogTime& time) { return StampOfDate(time.Date(), time); }
WallMs DateOfStamp(WallMs stamp, const LogTime& time);

}  // namespace harbor
