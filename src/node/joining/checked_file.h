#pragma once

// A small file in a node's folder that holds one record and its checksum, and is replaced whole.

#include "core/runtime/disk.h"
#include "core/runtime/task.h"

namespace harbor {

Bytes CheckedFileContents(Bytes record);
// Throws kNotFound, and kCorrupt if it is damaged.
Task<Bytes> ReadCheckedFile(std::shared_ptr<Disk> disk, std::string name);
Task<> WriteCheckedFile(std::shared_ptr<Disk> disk, std::string name, Bytes record);

}  // namespace harbor
