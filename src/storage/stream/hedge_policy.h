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
  // For one read that is coded over `k` holders, if that leaves enough for `kept` more. Each holder
  // of a coded read sends several times the bytes that are wanted, so its call counts as four.
  bool Spend(size_t k, size_t kept) {
    const size_t cost = 2 * (k == 1 ? 1 : 4 * k);
    if (half_calls_ < (1 + kept) * cost) return false;
    half_calls_ -= cost;
    return true;
  }

 private:
  static constexpr size_t kMostSaved = 8192;

  Duration usual_ = 5ms;
  size_t half_calls_ = 0;
};

}  // namespace harbor
