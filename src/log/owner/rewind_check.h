#pragma once

#include "log/owner/open_log.h"

namespace harbor {

// Going back drops the present tables, which may be all that is left of older data. So this reads
// the older tables and the entries that would take their place, and throws kRefused if it cannot.
Task<> CheckRewind(OpenLog& open_log, Position last);

}  // namespace harbor
