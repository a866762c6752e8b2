#pragma once

// Takes the logs of a cluster back, once `change` has deposed it.

#include "cli/operate/export.h"
#include "cli/operate/role_change.h"

namespace harbor {

// Exports each log's writes after its position, and syncs the export. Yields how many.
Task<uint64_t> ExportWritesAfter(RoleChange& change, std::vector<Position> positions, Export& out);

// Drops each log's entries after its position; 0 empties it.
Task<> DropEntriesAfter(RoleChange& change, std::vector<Position> positions);

}  // namespace harbor
