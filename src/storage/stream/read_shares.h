#pragma once

#include "core/runtime/signal.h"

namespace harbor {

// Divides the reading of one extent's whole copies among its fenced holders, so that a recovery
// fetches each byte once.
//
// Invariant: a holder is heard without its first bytes only once all stripes in them have decoded.
// The judge looks at nothing before that point, so it decides as if it had the whole copy.
// See testkit/model/recovery_reads.pml.
class ReadShares {
 public:
  // Yields where the share of a holder with this length begins. Others read what is before it.
  uint64_t Take(uint64_t length) {
    return std::min(length, std::exchange(taken_, std::max(taken_, length)));
  }

  void NoteDecoded(uint64_t length) {
    if (std::exchange(decoded_, length) < length) grew_.Notify();
  }

  // False if the holders that were to bring so much are late, or their copies are damaged.
  Task<bool> AwaitDecoded(uint64_t length, Instant deadline) {
    while (decoded_ < length && Now() < deadline) {
      co_await grew_.Wait(deadline);
    }
    co_return decoded_ >= length;
  }

 private:
  uint64_t taken_ = 0;
  uint64_t decoded_ = 0;
  Signal grew_;
};

}  // namespace harbor
