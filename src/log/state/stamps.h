#pragma once

// A *stamp* stores when something happened, such as the delivery of a message. It is the log's time
// of that moment, which also tells the gaps that came after it. But a client may name a moment
// inside a gap. So a stamp that is dated back across one is a large negative number, which holds
// the time and the count of gaps as a Deadline does. No I/O, and no clock.
//
// Invariant: a stamp's age starts as what the client gave, and grows as a time to live shrinks.

#include "log/state/log_time.h"

namespace harbor {

// Below FormatLevel::kSafeguards, a stamp means what it does to 0.4.0, which counts no gap.
WallMs StampOfDate(WallMs date_ms, const LogTime& time);
WallMs DateOfStamp(WallMs stamp, const LogTime& time);

}  // namespace harbor
