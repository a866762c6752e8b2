#pragma once

// Finds where a past moment divides an open log.
//
// Each of these waits some seconds for an entry after the moment, and throws kRefused if there is
// none, or if the moment is ambiguous. It throws kNotFound if history does not have it.

#include "log/format/past_times.h"
#include "log/owner/open_log.h"

namespace harbor {

Task<LogCut> CutAtLogTime(OpenLog& open_log, WallMs time_ms);
// By the clocks of the primary that wrote then.
Task<LogCut> CutAtDate(OpenLog& open_log, WallMs date_ms);
// By monotonic clocks alone.
Task<LogCut> CutAtAge(OpenLog& open_log, int64_t age_ms);

}  // namespace harbor
