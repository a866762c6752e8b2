#include "log/commit/commit_tick.h"

#include <algorithm>
#include <utility>

namespace harbor {
namespace {

constexpr int kPacedBatches = 3;
constexpr int kMostStretch = 16;
// Keeps a write under 5 ms where the disks and the network allow that.
constexpr int kBriskStretch = 4;
constexpr Duration kQuickCommit = 1500us;
// However long the shortest tick is set.
constexpr Duration kLongestStretched = 16ms;
// Clients that send nothing during so many commits await their replies, and a longer tick would
// only lower their rate. Finding that out again costs them a few long ticks.
constexpr int kMostQuietCommits = 3;
constexpr int kShortBatches = 128;
// Each batch is shipped at once, and a slow site must send its peer fewer messages than rounds do.
constexpr Duration kLongestGapAhead = 24ms;
constexpr Duration kSlowFetch = 4ms;

}  // namespace

CommitTick::CommitTick(Duration shortest, std::shared_ptr<Load> load)
    : shortest_(shortest), load_(std::move(load)) {
  if (!load_->usual_commit) load_->usual_commit = shortest / 2;
}

Instant CommitTick::SiteTickAfter(Instant time, Duration period) const {
  return time + period - (time.time_since_epoch() + load_->site_ahead) % period;
}

void CommitTick::SetCommitting(bool committing) {
  if (std::exchange(committing_, committing) == committing) return;
  load_->logs_committing += committing ? 1 : -1;
}

void CommitTick::NoteOverlap(bool during_commit) {
  load_->paced_batches = kPacedBatches;
  if (during_commit) load_->quiet_commits = 0;
}

void CommitTick::NoteKeptJob(Instant kept_until) {
  NoteOverlap(/*during_commit=*/true);
  // The site's time may have moved a little since the sender was told.
  if (!due_) due_ = SiteTickAfter(kept_until - Period() / 4, Period());
}

void CommitTick::NoteBatch(size_t bytes) {
  was_full_ = bytes >= kEnoughBytes;
  last_batch_ = Now();
  load_->steady_period = stretched() ? Period() : 0s;
  const std::optional<Instant> tick = std::exchange(due_, std::nullopt);
  if (tick && std::exchange(load_->last_tick, tick) == tick) return;
  if (load_->short_batches > 0) --load_->short_batches;
  // When commits outlast the tick, a node's logs fall due on different ones, yet start together.
  if (load_->logs_committing > (committing_ ? 1 : 0)) return;
  if (bytes == 0 && Now() < std::exchange(load_->last_beat, Now()) + shortest_) return;
  // Heartbeats say nothing of clients.
  if (bytes > 0 && stretched() && ++load_->quiet_commits > kMostQuietCommits) {
    load_->quiet_commits = 0;
    load_->short_batches = kShortBatches;
  }
  if (load_->paced_batches > 0) --load_->paced_batches;
}

void CommitTick::NoteCommit(Duration took) {
  const Duration step = *load_->usual_commit / 32 + 1us;
  *load_->usual_commit += took > *load_->usual_commit ? step : -step;
}

// A log then spends a quarter to a half of its time committing.
Duration CommitTick::Period() const {
  if (load_->short_batches > 0 || shortest_ == 0s) return shortest_;
  const bool brisk = *load_->usual_commit < kQuickCommit;
  const Duration longest =
      std::min({4 * *load_->usual_commit, (brisk ? kBriskStretch : kMostStretch) * shortest_,
                kLongestStretched});
  Duration period = shortest_;
  while (2 * period <= longest) {
    period *= 2;
  }
  return period;
}

// Rows that take longer than any lead would make all of a tick's jobs wait for the next.
CommitTick::Reading CommitTick::NextReading(Instant batch_at, Duration usual_fetch) const {
  if (!Fetches() || usual_fetch <= kSlowFetch) return {batch_at - FetchLead(), Period()};
  return {SiteTickAfter(Now(), Period() / 2), Period() / 2};
}

Instant CommitTick::Due(size_t waiting_bytes) {
  if (load_->paced_batches == 0 || shortest_ == 0s) return {};
  if (!due_) due_ = SiteTickAfter(Now(), Period());
  return waiting_bytes < kEnoughBytes ? *due_ : std::min(*due_, last_batch_ + shortest_);
}

Instant CommitTick::DueAhead(size_t waiting_bytes) {
  if (!IsOutlasted() || waiting_bytes >= 4 * kEnoughBytes) return kNever;
  // Each batch costs messages, and each further one under way saves less time.
  Duration gap = Period();
  while (2 * gap <= std::min(*load_->usual_commit, kLongestStretched)) {
    gap *= 2;
  }
  if (*load_->usual_commit >= kLongestGapAhead) gap = std::max(Period(), kLongestGapAhead);
  // Just after its last batch, even a busy log has little.
  return SiteTickAfter(std::max(Due(0) - Period() / 2, last_batch_ + gap / 2), gap);
}

}  // namespace harbor
