#pragma once

// How a branch's log begins: it takes its parent's pinned files, replays the parent's entries
// through the fork, and flushes. Until then it is not whole, as during a seed. Its own entries
// begin after the fork.

#include "log/owner/branch_messages.h"
#include "log/owner/open_log.h"

namespace harbor {

// Does nothing unless the log is a branch's, and has no files yet. Comes before its engine opens.
Task<> ForkIfNew(LogContext& context, Directory& directory);

Task<uint64_t> Fill(OpenLog& open_log, FillBranchLog request);

}  // namespace harbor
