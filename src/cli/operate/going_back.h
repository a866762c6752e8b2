#pragma once

// Takes the logs of a cluster back, once `change` has deposed it.

#include <set>

#include "cli/operate/export.h"
#include "cli/operate/role_change.h"

namespace harbor {

// Yields those of a log's rows of which no other cluster may have a later value.
using PickCertain = std::function<Task<std::set<Bytes>>(LogId, std::set<Bytes> row_keys)>;

// Tells `out` which of a cluster's logs end in another cluster's entries. Call it before exporting.
void NoteCopies(std::span<const LogDescription> logs, Export& out);

// Exports each log's writes after its position, and syncs the export. Yields how many.
// The values that they amend are exported as rows, which by default are all certain.
Task<uint64_t> ExportWritesAfter(RoleChange& change, std::vector<Position> positions, Export& out,
                                 PickCertain pick_certain = {});

// Drops each log's entries after its position; 0 empties it.
Task<> DropEntriesAfter(RoleChange& change, std::vector<Position> positions);

}  // namespace harbor
