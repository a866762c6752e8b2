#pragma once

// Landers confirm batches without asking the log's owner, so they have to be told of a loss.

#include "log/directory/log_context.h"

namespace harbor {

// The logs that may have a gap if this log or landing stream loses entries.
std::vector<LogId> LogsThatRestOn(const Settings& settings, LogId log);

// For as long as the log or stream has lost data, keeps the grants of those logs void. Never ends.
Task<> VoidGrantsWhileLost(LogContext& context);

}  // namespace harbor
