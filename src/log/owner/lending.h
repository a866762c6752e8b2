#pragma once

// A parent's part in a branch.

#include "log/directory/borrowed_extents.h"
#include "log/owner/branch_messages.h"
#include "log/owner/open_log.h"

namespace harbor {

Task<Empty> PinToLend(OpenLog& parent, PinForBranch request);
Task<bool> SayIfHistoryIsSpent(OpenLog& parent, IsHistorySpent request);
Task<Loan> LendFiles(OpenLog& parent, BorrowFiles request);
Task<std::vector<Chunk>> LendEntries(OpenLog& parent, BorrowEntries request);
Task<std::vector<Extent>> LocateLent(OpenLog& parent, LocateExtents request);

// Never ends. Frees a pin's entries once its branch is open, and all of it once that has ended.
Task<> ReleasePinsOfBranches(OpenLog& parent);

}  // namespace harbor
