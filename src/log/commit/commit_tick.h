#pragma once

#include <optional>

#include "core/runtime/ticks.h"

namespace harbor {

// When a log's next small commit may start. A commit costs much the same whatever its size, so
// while writes overlap they wait for a tick of the node's clock, which all of its logs share. The
// tick stretches as commits get slower, but only for clients that do not wait for their replies.
// A lone client is never held back. See journal/commit-tick.md.
class CommitTick {
 public:
  static constexpr size_t kEnoughBytes = 24 * kKiB;  // Worth a commit of their own.

  explicit CommitTick(Duration shortest) : shortest_(shortest) {}

  // A job has come while another was unanswered, and perhaps in a commit.
  void NoteOverlap(bool during_commit);
  // A job has had to wait for its rows.
  void NoteFetch() { fetched_at_ = Now(); }
  void NoteBatch(size_t bytes);
  void NoteCommit(Duration took);

  // Each is a multiple of the shorter ones.
  Duration Period() const;
  bool stretched() const { return paced_batches_ > 0 && Period() > shortest_; }
  // Whether the next batch is unlikely to start before its tick, and can take jobs that come then.
  bool awaits_tick() const { return stretched() && !was_full_ && !Fetches(); }
  // Call it as soon as a job is ready.
  Instant Due(size_t waiting_bytes);

 private:
  bool Fetches() const { return fetched_at_ && Now() < *fetched_at_ + 1s; }

  const Duration shortest_;
  Duration usual_commit_ = shortest_ / 2;  // Drifts to the median, so that a stall counts little.
  int paced_batches_ = 0;
  int quiet_commits_ = 0;  // In a row, during which no job came.
  int short_batches_ = 0;  // To go, before the tick may stretch again.
  bool was_full_ = false;
  Instant last_batch_;
  std::optional<Instant> fetched_at_;
  std::optional<Instant> due_;
};

}  // namespace harbor
