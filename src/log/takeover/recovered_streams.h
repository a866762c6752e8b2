#pragma once

// After `recover`, a log takes its last entries from its landing streams. A disk that returns later
// may show that one of those had more.
//
// Invariant: a log is not served while a stream that it was recovered from has such a witness.

#include "log/directory/log_context.h"
#include "log/format/lineage.h"

namespace harbor {

// The doubt of such a stream, if there is one. Throws etcd's errors.
Task<std::optional<std::string>> FindDoubtedStream(Cluster& cluster, const Lineage& ancestors);

// Closes an open log once there is one.
Task<> CloseOnDoubtedStream(LogContext& context, Lineage ancestors);

}  // namespace harbor
