#pragma once

#include <optional>

#include "core/runtime/ticks.h"

namespace harbor {

// When a log's next small commit may start. A commit costs much the same whatever its size, so
// while writes overlap they wait for a tick of the node's clock, which all of its logs share. A
// lone client that awaits each reply is never held back.
class CommitTick {
 public:
  explicit CommitTick(Duration shortest) : shortest_(shortest) {}

  // A job has come while another was unanswered.
  void NoteOverlap() { paced_batches_ = kPacedBatches; }
  void NoteBatch() {
    if (paced_batches_ > 0) --paced_batches_;
    last_batch_ = Now();
    due_.reset();
  }

  // Slower commits are a sign of load. Each period is a multiple of the shorter ones.
  Duration Period(Duration commit_time) const {
    Duration period = shortest_;
    while (period < kMostStretch * shortest_ && 4 * period <= 5 * commit_time) {
      period *= 2;
    }
    return period;
  }

  // Call it as soon as a job is ready. Enough waiting bytes are worth a commit of their own.
  Instant Due(size_t waiting_bytes, Duration commit_time) {
    if (paced_batches_ == 0 || shortest_ == 0s) return {};
    if (!due_) due_ = NextTick(Period(commit_time));
    return waiting_bytes < kEnoughBytes ? *due_ : std::min(*due_, last_batch_ + shortest_);
  }

  static constexpr size_t kEnoughBytes = 16 * kKiB;

 private:
  static constexpr int kPacedBatches = 3;
  static constexpr int kMostStretch = 4;

  const Duration shortest_;
  int paced_batches_ = 0;
  Instant last_batch_;
  std::optional<Instant> due_;
};

}  // namespace harbor
