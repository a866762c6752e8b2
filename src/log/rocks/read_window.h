#pragma once

#include <algorithm>
#include <atomic>

#include "core/base/types.h"

namespace harbor {

// How many blocks a node's lookups may await from holders in all. Large batches save CPU, but on
// busy disks they queue until their holders seem slow, and reading around those multiplies the
// load. Thread-safe. A race can only lose one step.
class ReadWindow {
 public:
  static constexpr size_t kLeast = 16;
  static constexpr size_t kMost = 128;
  // Well below the wait after which a holder is read around.
  static constexpr Duration kSlowBatch = 30ms;

  size_t blocks() const { return blocks_; }

  void NoteBatch(Duration took) {
    const size_t next = took > kSlowBatch ? blocks_ * 3 / 4 : blocks_ + 1;
    blocks_ = std::clamp(next, kLeast, kMost);
  }

 private:
  std::atomic<size_t> blocks_ = kMost / 2;
};

}  // namespace harbor
