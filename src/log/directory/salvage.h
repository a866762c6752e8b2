#pragma once

// What is left of a log that has lost sealed extents for good. No I/O.

#include <span>

#include "log/format/directory_state.h"

namespace harbor {

// The state is built again from a checkpoint whose tables are whole, and the entries after it.
struct Salvage {
  size_t checkpoint = 0;
  Position last = 0;  // Before the first lost entry that it needs; the largest if there is none.
};

// The one that keeps the most entries, if any keeps some.
std::optional<Salvage> PlanSalvage(const DirectoryState& state, std::span<const CopyId> lost);

// Leaves that checkpoint alone, with its files, and trims the lost entries before it. Sets
// `rewind_to` if later ones are lost.
void ApplySalvage(DirectoryState& state, const Salvage& salvage, std::span<const CopyId> lost);

// A landing stream's records do not depend on each other, so it goes on with the others.
void DropLostRecords(DirectoryState& state, std::span<const CopyId> lost);

}  // namespace harbor
