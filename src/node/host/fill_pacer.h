#pragma once

#include <functional>

#include "core/runtime/signal.h"
#include "storage/repair/repairer.h"

namespace harbor {

// Paces the filters and indexes that this node fetches for the logs that it inherits. A full log
// has over 100 GB of them, which would fill the node's card for many minutes. They come at the rate
// of repair, but from a budget of their own, so that neither waits for the other.
class FillPacer {
 public:
  // So much comes at once after a rest, which is all that a young log has.
  static constexpr uint64_t kBurstBytes = 8 * kMiB;

  // `lag` is the worst of this node's logs.
  FillPacer(const RepairOptions& options, std::function<Duration()> lag)
      : options_(options), lag_(std::move(lag)) {}

  // Returns when these bytes may be fetched. Callers go in the order of their calls.
  Task<> Admit(uint64_t bytes);

 private:
  void Earn();

  const RepairOptions options_;
  const std::function<Duration()> lag_;
  Mutex line_;
  double credit_ = kBurstBytes;  // Negative until the last fetch has been paid for.
  Instant earned_at_{};
};

}  // namespace harbor
