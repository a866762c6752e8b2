#pragma once

#include <deque>

#include "core/runtime/promise.h"
#include "log/execute/execution.h"

namespace harbor {

// The jobs that are ready for a log's next batches. Those of one sender always keep their order. A
// job is large if its input exceeds kFullCommitBytes.
class JobLine {
 public:
  struct Waiting {
    ReadyJob ready;
    Promise<Position> done;

    size_t bytes() const { return ready.job->input_bytes(); }
    bool large() const { return bytes() > kFullCommitBytes; }
  };

  bool empty() const { return waiting_.empty(); }
  size_t size() const { return waiting_.size(); }
  size_t bytes() const { return totals_.bytes; }
  bool AllBrief() const { return totals_.brief == size(); }
  bool HasLarge() const { return totals_.large > 0; }
  bool StartsLarge() const;
  const Job& last() const { return *waiting_.back().ready.job; }

  void Add(Waiting job);
  void FailAll(const Error& error);

  // Moves other jobs ahead of the large ones.
  void PassLargeJobs();
  // If more than one commit is waiting, gives a part of the next to jobs small enough to fit in it.
  // However often it is called, the others move on too.
  void PassBacklog(size_t commit_bytes);
  // Puts first the senders that have used least. Upkeep is first and last by turns, so it can have
  // half of the log however many senders there are.
  void OrderBy(const Shares& shares);
  // Moves ahead the clients' jobs that fit in `bytes` and whose senders are light. Yields how many.
  size_t PassHeavySenders(const Shares& shares, size_t bytes);

  // All jobs, or those before the first large one. The order must stand until TakeStarted.
  std::vector<ReadyJob> First(bool with_large) const;
  // Removes the first jobs.
  std::vector<Promise<Position>> TakeStarted(size_t count);

 private:
  struct Totals {
    size_t bytes = 0;
    size_t brief = 0;
    size_t large = 0;
  };

  // Moves to the front the jobs that fit in `bytes` together, and returns how many.
  size_t MoveAhead(size_t bytes, const std::function<bool(const Job&)>& may_pass = nullptr);

  std::deque<Waiting> waiting_;
  Totals totals_;
  bool upkeep_was_first_ = false;
  size_t starts_owed_ = 0;  // Before the backlog may be passed again.
};

}  // namespace harbor
