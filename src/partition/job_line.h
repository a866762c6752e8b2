#pragma once

#include <deque>

#include "runtime/promise.h"
#include "state/job.h"

namespace harbor {

// The jobs that wait for a log's next commits. Those of one sender always keep their order. A job
// is large if its input exceeds kFullCommitBytes.
class JobLine {
 public:
  bool empty() const { return waiting_.empty(); }
  bool HasLarge() const;
  bool StartsLarge() const;

  Future<Position> Add(std::shared_ptr<Job> job);
  void FailAll(const Error& error);

  // Moves other jobs ahead of the large ones.
  void PassLargeJobs();
  // If more than one commit is waiting, gives a part of the next to jobs small enough to fit in it.
  // However often it is called, the others move on too.
  void PassBacklog(size_t commit_bytes);

  // All jobs, or those before the first large one. The order must stand until TakeStarted.
  std::vector<std::shared_ptr<Job>> First(bool with_large) const;
  // Removes the first jobs, whose outcome is unknown from now until it is set.
  std::vector<Promise<Position>> TakeStarted(size_t count);

 private:
  struct Waiting {
    std::shared_ptr<Job> job;
    Promise<Position> done;

    size_t bytes() const { return job->input_bytes(); }
    bool large() const { return bytes() > kFullCommitBytes; }
  };

  // Moves to the front the jobs that fit in `bytes` together, and returns how many.
  size_t MoveAhead(size_t bytes);

  std::deque<Waiting> waiting_;
  size_t starts_owed_ = 0;  // Before the backlog may be passed again.
};

}  // namespace harbor
