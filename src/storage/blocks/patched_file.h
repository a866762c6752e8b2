#pragma once

#include "storage/blocks/copy_tails.h"

namespace harbor {

// Appends of an earlier run that are in the journal, and cannot be written to their copy's file.
// There is at least one. They are in order, and leave no hole after the file's end.
using Patches = std::shared_ptr<const std::vector<CopyTail>>;

// For reading only: the file as it would be with them. `file` is null if it was never made.
std::shared_ptr<File> WithPatches(std::shared_ptr<File> file, Patches patches);

}  // namespace harbor
