#pragma once

#include <algorithm>

#include "base/types.h"

namespace harbor {

// Chooses a log's gear from how fast it flushes. In gear n, level 0 gathers n times the tables, so
// that the level below is rewritten less often, and n threads share a compaction. That costs reads
// and memory, so most logs stay in the first. Asked for two threads, RocksDB 7.8 uses one.
class Gearbox {
 public:
  static constexpr int kTopGear = 4;

  // For a table with this many bytes of rows, written this long after the last.
  int OnFlush(uint64_t row_bytes, Duration since_last) {
    const double seconds = std::chrono::duration<double>(since_last).count();
    bytes_per_second_ = (bytes_per_second_ * kMemorySeconds + static_cast<double>(row_bytes)) /
                        (kMemorySeconds + seconds);
    return std::min(1 + static_cast<int>(bytes_per_second_ / kBytesPerSecondPerGear), kTopGear);
  }

 private:
  static constexpr double kMemorySeconds = 3;
  // About 90,000 payments a second, which one thread compacts with time to spare.
  static constexpr double kBytesPerSecondPerGear = 12 * kMiB;

  double bytes_per_second_ = 0;
};

}  // namespace harbor
