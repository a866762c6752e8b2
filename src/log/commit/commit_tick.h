#pragma once

#include <memory>
#include <optional>

#include "core/runtime/ticks.h"

namespace harbor {

// When a log's next small commit may start. A commit costs much the same whatever its size, so
// while writes overlap they wait for a tick of the site's clock, which all of its logs share. The
// tick stretches as commits get slower, but only for clients that do not wait for their replies.
// A lone client is never held back. See journal/commit-tick.md.
class CommitTick {
 public:
  static constexpr size_t kEnoughBytes = 24 * kKiB;  // Worth a commit of their own.

  // The load that a node's logs see together. Each alone may be too quiet to tell its kind.
  struct Load {
    int logs_committing = 0;
    std::optional<Duration> usual_commit;  // Drifts to the median, so that a stall counts little.
    int paced_batches = 0;
    int quiet_commits = 0;  // In a row, during which no job came.
    int short_batches = 0;  // To go, before the tick may stretch again.
    std::optional<Instant> fetched_at;
    std::optional<Instant> last_tick;  // The batches of one tick count as one.
    Instant last_beat{};               // So do heartbeats that come together.
    Duration site_ahead{};             // The site's time less this machine's.
    Duration steady_period{};          // Of the last batch, if the next is likely on the next tick.
  };

  explicit CommitTick(Duration shortest, std::shared_ptr<Load> load = std::make_shared<Load>());
  CommitTick(const CommitTick&) = delete;
  ~CommitTick() { SetCommitting(false); }

  // Whether this log has clients' jobs in a commit.
  void SetCommitting(bool committing);
  bool AnyIsCommitting() const { return load_->logs_committing > 0; }

  // A job has come while another was unanswered, and perhaps in a commit.
  void NoteOverlap(bool during_commit);
  // The same for one that its sender has kept for a tick, which may just have passed.
  void NoteKeptJob(Instant kept_until);
  // A job has had to wait for its rows.
  void NoteFetch() { load_->fetched_at = Now(); }
  void NoteBatch(size_t bytes);
  void NoteCommit(Duration took);

  Instant SiteTickAfter(Instant time, Duration period) const;
  // Each is a multiple of the shorter ones.
  Duration Period() const;
  bool stretched() const { return load_->paced_batches > 0 && Period() > shortest_; }
  // Whether a usual commit takes longer than the tick, though that has stretched.
  bool IsOutlasted() const { return stretched() && *load_->usual_commit > Period(); }
  // Whether the next batch is unlikely to start before its tick, and can take jobs that come then.
  bool awaits_tick() const { return stretched() && !was_full_; }
  // How long before the tick those must come, so that their rows are fetched by then.
  Duration FetchLead() const { return Fetches() ? Period() / 4 : 0s; }
  // When connections should next be read, and how soon after that again.
  struct Reading {
    Instant at;
    Duration period;
  };
  Reading NextReading(Instant batch_at, Duration usual_fetch) const;
  // Call it as soon as a job is ready.
  Instant Due(size_t waiting_bytes);
  // The same, for a log that need not wait for its last commit. kNever unless commits outlast the
  // tick and the batch is small, so a log commits no more often than if they were quick.
  Instant DueAhead(size_t waiting_bytes);

 private:
  bool Fetches() const { return load_->fetched_at && Now() < *load_->fetched_at + 1s; }

  const Duration shortest_;
  const std::shared_ptr<Load> load_;
  bool committing_ = false;
  bool was_full_ = false;
  Instant last_batch_;
  std::optional<Instant> due_;
};

}  // namespace harbor
