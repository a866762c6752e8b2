#pragma once

// Saying that a log has lost committed data, for `status`, `promote` and `accept-loss`.

#include "log/owner/directory_state.h"
#include "log/owner/log_context.h"

namespace harbor {

// `remedy` is the least that an operator must accept for the log to go on.
void NoteLoss(LogContext& context, std::string_view what,
              AcceptedLoss remedy = AcceptedLoss::kTail);

// The same for sealed extents of `state`, and what going on without them would cost. With none, it
// takes back the last such note.
void NoteLostExtents(LogContext& context, const DirectoryState& state, std::vector<CopyId> lost);

// Of an extent that could not be read: whether no node that is merely down could help.
Task<bool> IsLostForGood(Cluster& cluster, Extent extent);

}  // namespace harbor
