#pragma once

#include "log/state/job.h"

namespace harbor {

// A few hashes that a primary should tidy, found in a snapshot. As a job, it deletes those that
// have expired, and files a deadline for the others.
class Sweep final : public Job {
 public:
  // The hashes whose deadlines have come, from the deadline row `from` on. Blocks.
  static Sweep OfDeadlines(const Snapshot& rows, BytesView from);
  // The next hashes that expire and have no deadline row, as those of Harbor 0.1.0 have none. The
  // place is kept in a row, so this goes through a log only once. Blocks.
  static Sweep OfUnfiled(const Snapshot& rows);

  // If so, there is nothing to submit.
  bool empty() const { return keys_.empty() && !filed_below_; }
  // Whether the next call may find more at once.
  bool more() const { return more_; }
  // Of OfDeadlines: where to go on once this has run, and the earliest time that anything there
  // can be due.
  const Bytes& next_row() const { return next_row_; }
  WallMs next_due_ms() const { return next_due_ms_; }
  // Of OfDeadlines: for how long its first key had been due.
  Duration lateness() const { return lateness_; }

  void Foresee(std::vector<ReadHint>& hints) const override;
  void Run(Transaction& transaction) override { transaction.TidyHashes(keys_, filed_below_); }
  bool upkeep() const override { return true; }
  size_t input_bytes() const override;
  // Reckoned, so that a simulation replays exactly.
  Duration time_taken() const override { return 3us * keys_.size(); }

 private:
  std::vector<Bytes> keys_;
  std::optional<Bytes> filed_below_;
  bool more_ = false;
  Bytes next_row_;
  WallMs next_due_ms_ = 0;
  Duration lateness_{};
};

}  // namespace harbor
