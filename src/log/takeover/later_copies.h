#pragma once

// Copies that show a log to have gone on beyond a directory, though no later directory is left.

#include "cluster/members/records/callee.h"
#include "log/format/directory_state.h"

namespace harbor {

// The newest log extent that a directory names. Its epoch is the directory's.
CopyId LastExtentOf(const DirectoryState& state);

// Whether a directory with that last extent is too early to account for this copy.
bool IsBeyond(const CopyId& copy, const CopyId& last_extent);

// Whether `holder`'s copy can only have been written under a later directory. A takeover writes the
// log's last stripe again before it has a directory, which counts only if `rewrites_count`. Throws
// if it cannot read the copy.
Task<bool> ShowsLaterDirectory(Network& network, Callee holder, CopyId copy, CopyId last_extent,
                               bool rewrites_count = false);

}  // namespace harbor
