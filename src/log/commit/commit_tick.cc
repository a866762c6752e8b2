#include "log/commit/commit_tick.h"

#include <algorithm>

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

}  // namespace

void CommitTick::NoteOverlap(bool during_commit) {
  paced_batches_ = kPacedBatches;
  if (during_commit) quiet_commits_ = 0;
}

void CommitTick::NoteBatch(size_t bytes) {
  if (short_batches_ > 0) --short_batches_;
  if (stretched() && ++quiet_commits_ > kMostQuietCommits) {
    quiet_commits_ = 0;
    short_batches_ = kShortBatches;
  }
  if (paced_batches_ > 0) --paced_batches_;
  was_full_ = bytes >= kEnoughBytes;
  last_batch_ = Now();
  due_.reset();
}

void CommitTick::NoteCommit(Duration took) {
  const Duration step = usual_commit_ / 32 + 1us;
  usual_commit_ += took > usual_commit_ ? step : -step;
}

// A log then spends a quarter to a half of its time committing. Jobs that read are often steps in
// a chain, whose waits add up.
Duration CommitTick::Period() const {
  if (short_batches_ > 0 || shortest_ == 0s) return shortest_;
  const bool brisk = usual_commit_ < kQuickCommit || Fetches();
  const Duration longest = std::min(
      {4 * usual_commit_, (brisk ? kBriskStretch : kMostStretch) * shortest_, kLongestStretched});
  Duration period = shortest_;
  while (2 * period <= longest) {
    period *= 2;
  }
  return period;
}

Instant CommitTick::Due(size_t waiting_bytes) {
  if (paced_batches_ == 0 || shortest_ == 0s) return {};
  if (!due_) due_ = NextTick(Period());
  return waiting_bytes < kEnoughBytes ? *due_ : std::min(*due_, last_batch_ + shortest_);
}

}  // namespace harbor
