#pragma once

// A log's takeover waits for a landing stream that has lost data. It learns of a loss of its own
// only once an operator has let that stream go on.

#include <set>

#include "cli/operate/site.h"
#include "node/messages/status_messages.h"

namespace harbor {

// The logs among `held` that may be waiting so.
std::set<LogId> WaitingForLostStreams(std::span<const LogStatus> held);

// Gives those logs some seconds to open. Yields the ones that have lost data instead.
Task<std::vector<LogStatus>> TurnOutLost(Site& site, std::set<LogId> waiting);

}  // namespace harbor
