#pragma once

#include "core/runtime/disk.h"
#include "core/runtime/task.h"

namespace harbor {

// Bytes that no disk stores for free, as some do zeros.
Bytes Noise(size_t size);

// Writes and syncs a scratch file, which stays for the next time.
Task<> ProbeDisk(std::shared_ptr<Disk> disk, Bytes bytes);

}  // namespace harbor
