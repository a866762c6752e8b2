#pragma once

#include "runtime/disk.h"
#include "runtime/task.h"

namespace harbor {

// Writes and syncs a scratch file for a moment, and yields the mean time of a write. An idle disk
// that is short of bytes or operations a second answers one small write as fast as any other does.
Task<Duration> ProbeDisk(std::shared_ptr<Disk> disk);

}  // namespace harbor
