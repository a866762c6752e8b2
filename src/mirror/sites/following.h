#pragma once

// Changes which reign a cluster follows. Its one record in etcd decides for all of its logs.

#include "log/owner/open_log.h"
#include "mirror/sites/founding.h"

namespace harbor {

Reign ReignOf(const OpenLog& open_log);

// Has a standby follow `source`, unless it follows another history or a later reign. Returns once
// the log has bound the outcome, so that it survives a loss of etcd.
Task<> JoinReign(OpenLog& open_log, Reign source, ReignNews news);

// Has the cluster note a promotion that is later than any which the log knows. A primary is
// deposed, and this log stops at once.
Task<> YieldIfOutranked(OpenLog& open_log, ReignNews news);
// The same for what a sink knows. It may also hold the history of a cluster that this one replaced.
// A peer that only receives is not heeded.
Task<> YieldIfOutranked(OpenLog& open_log, std::string peer, SinkState sink);

// If the log came from a cluster of that name, tells the peer so: one that was set up again on
// empty disks may not know that this cluster exists.
Task<> NamePredecessor(OpenLog& open_log, Location peer);

}  // namespace harbor
