#pragma once

// Saying that a log has lost committed data, for `status`, `promote` and `accept-loss`.

#include "log/directory/log_context.h"
#include "log/format/directory_state.h"

namespace harbor {

// Notes it in the log's standing, and logs it if it is news.
void NoteLoss(LogContext& context, Loss loss);

// The same for sealed extents of `state`, and what going on without them would cost. With none, it
// takes back the last such note.
void NoteLostExtents(LogContext& context, const DirectoryState& state, std::vector<CopyId> lost);

// Tells all nodes, if this owner has leave to go on without something, so that no client takes a
// later entry's receipt for that of a dropped one. Call it before the log is served or rewritten.
Task<> AnnounceAcceptedLoss(LogContext& context);

// Has a landing stream remember that this takeover gave up data, or found none.
void RecordLossOfStream(const LogContext& context, bool is_new, DirectoryState& state);

// Of an extent that could not be read: whether no node that is merely down could help.
Task<bool> IsLostForGood(Cluster& cluster, Extent extent);

}  // namespace harbor
