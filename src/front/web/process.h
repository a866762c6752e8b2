#pragma once

#include "core/base/types.h"

namespace harbor {

struct ProcessUsage {
  double cpu_seconds = 0;
  uint64_t resident_bytes = 0;
  uint64_t open_files = 0;
  uint64_t max_files = 0;
  uint64_t sockets = 0;
};

uint64_t ResidentBytes();

// Reads /proc, which takes a while with many connections, so call it off the loop.
ProcessUsage ReadProcessUsage();

}  // namespace harbor
