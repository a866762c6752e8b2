#pragma once

#include "log/owner/open_log.h"

namespace harbor {

// Sends a primary's unflushed entries to the node that would inherit the log if this one died now.
// Never ends. See WarmTails.
Task<> KeepHeirWarm(OpenLog& open_log);

}  // namespace harbor
