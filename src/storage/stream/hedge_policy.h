#pragma once

#include <algorithm>

#include "core/base/types.h"

namespace harbor {

// When a small read is worth asking of other holders too, well before its own counts as slow.
class HedgePolicy {
 public:
  static constexpr Duration kLeastDelay = 3ms;

  // It follows the usual reply, and so grows when all are slow.
  Duration delay() const { return std::max(kLeastDelay, 4 * usual_); }
  void NoteReply(Duration took) { usual_ += (took - usual_) / 32; }

  // Hedges may add half as many calls again as were meant, so that they cause no overload.
  void NoteReads(size_t reads) { half_calls_ = std::min(half_calls_ + reads, kMostSaved); }
  bool Spend(size_t calls) {
    if (half_calls_ < 2 * calls) return false;
    half_calls_ -= 2 * calls;
    return true;
  }

 private:
  static constexpr size_t kMostSaved = 4096;

  Duration usual_ = 5ms;
  size_t half_calls_ = 0;
};

}  // namespace harbor
