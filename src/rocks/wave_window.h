#pragma once

#include <algorithm>
#include <atomic>

#include "base/types.h"

namespace harbor {

// How many blocks a node's waves may await in all. Large waves save CPU, but on busy disks they
// queue until their holders seem slow, and reading around those multiplies the load.
// Thread-safe. A race can only lose one step.
class WaveWindow {
 public:
  static constexpr size_t kLeast = 16;
  static constexpr size_t kMost = 128;
  // Well below the wait after which a holder is read around.
  static constexpr Duration kSlowWave = 30ms;

  size_t blocks() const { return blocks_; }

  void NoteWave(Duration took) {
    const size_t next = took > kSlowWave ? blocks_ * 3 / 4 : blocks_ + 1;
    blocks_ = std::clamp(next, kLeast, kMost);
  }

 private:
  std::atomic<size_t> blocks_ = kMost / 2;
};

}  // namespace harbor
