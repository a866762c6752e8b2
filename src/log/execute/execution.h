#pragma once

#include "log/execute/shares.h"
#include "log/state/job.h"
#include "log/state/workspace.h"

namespace harbor {

// A job, and the rows that were fetched for it, if any.
struct ReadyJob {
  std::shared_ptr<Job> job;
  std::shared_ptr<const Prefetched> rows;
  bool may_read = true;  // False if it is likely to need no rows.
};

// Runs a batch of jobs, at one time of the log, and makes one run of their entries. It owns all
// that it touches, since it may be on another thread after the log has closed.
class Execution {
 public:
  struct Plan {
    std::vector<ReadyJob> jobs;
    std::shared_ptr<const Snapshot> snapshot;
    Position oldest_fetch = 0;
    LogTime time;
    WallMs log_time_ms = 0;  // Of the entry before the batch.
    size_t byte_limit = 0;
    bool heartbeat = false;
  };

  Execution(std::shared_ptr<Workspace> workspace, Plan plan);

  // Goes as far as it can without holding up the loop, and returns whether it is done.
  bool RunOnLoop();
  // Does what is left, and may block.
  void RunOnThread();
  // Whether it ended with jobs left over.
  bool was_full() const { return outcomes.size() < plan_.jobs.size(); }

  std::vector<Result<Position>> outcomes;       // Of the jobs that fitted.
  std::vector<std::pair<Account, Cost>> costs;  // Of the same.
  std::shared_ptr<const Run> run;               // Null if there is no entry.

 private:
  const ReadyJob* Next() const;
  void RunJob(Job& job);
  void Finish();

  const std::shared_ptr<Workspace> workspace_;
  Plan plan_;
  Transaction& transaction_;
  std::optional<Position> job_began_at_;  // While a job has started and not ended.
  Cost spent_;                            // By the jobs that have ended.
};

}  // namespace harbor
