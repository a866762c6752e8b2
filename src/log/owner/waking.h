#pragma once

#include "log/commit/log_entries.h"
#include "log/state/key_waiters.h"

namespace harbor {

// Shows `waiters` each entry after `seen`, on either site, as soon as reads would. Never returns.
Task<> WakeWaiters(LogEntries& entries, std::shared_ptr<KeyWaiters> waiters, Position seen);

}  // namespace harbor
