#pragma once

#include <algorithm>

#include "base/types.h"

namespace harbor {

// How many bytes one log may have in flight. While receipts are slow, it settles where each log
// keeps the same small amount queued, so that logs share a full link evenly and a backlog does not
// stand in network buffers, where it would time out and be sent again.
class Window {
 public:
  explicit Window(size_t most_bytes) : most_(static_cast<double>(most_bytes)) { Restart(); }

  // After a break, every log may have a backlog at once.
  void Restart() { bytes_ = std::min(most_, 4 * kQueuedBytes); }
  size_t bytes() const { return static_cast<size_t>(bytes_); }

  void OnReceipt(size_t batch_bytes, Duration round_trip) {
    shortest_ = std::min(shortest_, round_trip);
    const std::chrono::duration<double> unloaded = shortest_ + kSlack;
    const double target =
        round_trip <= unloaded ? 2 * bytes_ : bytes_ * (unloaded / round_trip) + kQueuedBytes;
    // A whole window's receipts move it all the way.
    const double weight = std::min(static_cast<double>(batch_bytes) / bytes_, 1.0);
    bytes_ = std::min(most_, bytes_ + weight * (target - bytes_));
  }

 private:
  static constexpr double kQueuedBytes = 128 * kKiB;
  // The sink's commits vary by this much with no queue on the link.
  static constexpr Duration kSlack = 40ms;

  double most_;
  double bytes_ = 0;
  Duration shortest_ = 1h;
};

}  // namespace harbor
