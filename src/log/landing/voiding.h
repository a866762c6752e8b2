#pragma once

// Landers confirm batches without asking the log's owner, so they have to be told of a loss.

#include "log/directory/log_context.h"

namespace harbor {

// For as long as the log or stream has lost data, keeps the grants that rest on it void. Never
// ends.
// Calls `on_loss` each time that this begins.
Task<> VoidGrantsWhileLost(LogContext& context, std::function<void()> on_loss);

}  // namespace harbor
