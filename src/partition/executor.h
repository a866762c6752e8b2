#pragma once

#include "partition/job_line.h"
#include "partition/large_turn.h"
#include "partition/log_clock.h"
#include "partition/ownership_proof.h"
#include "state/workspace.h"

namespace harbor {

// Runs clients' jobs. Those that write run a batch at a time, and each batch is one commit.
// Those that only read run beside them, on snapshots.
class Executor {
 public:
  // `turn` is held by whoever is adding to the log or changing who may.
  Executor(Tenure& tenure, Directory& directory, Log& log, Applier& applier, OwnershipProof& proof,
           Mutex& turn);

  Future<Position> Submit(std::shared_ptr<Job> job);
  Task<Position> Read(std::shared_ptr<Job> job);
  // Brings the next heartbeat forward to now. False if the log takes no writes.
  bool Beat();

  // Refuses writes in this era, since a peer has a later one.
  void Depose() { deposed_era_ = directory_.state().settings.era; }
  // Refuses all jobs that have not started, from now on.
  void Stop();
  bool stopped() const { return stopped_; }
  LogClock& clock() { return clock_; }
  const LogClock& clock() const { return clock_; }

 private:
  struct Batch;

  bool IsPrimary() const;
  std::optional<Error> WhyNotWritable() const;
  Task<> Run();
  Task<> WaitForWork();
  bool HasJobToRun();
  Task<> RunBatch();
  Task<> EndLargeTurn();
  Task<> Execute(std::shared_ptr<Batch> batch);
  Task<Counted> AwaitReadTurn();
  Task<> ReachTime(WallMs time_ms);
  void FailWaiting(const Error& error);
  WallMs Tick();
  WallMs TimeForRead();

  Tenure& tenure_;
  Directory& directory_;
  Log& log_;
  Applier& applier_;
  OwnershipProof& proof_;
  Mutex& turn_;
  LogClock clock_{tenure_, directory_, log_};
  std::shared_ptr<Workspace> workspace_;
  Position workspace_end_ = 0;
  Position seen_applied_ = 0;  // By the last batch.
  JobLine waiting_;
  bool large_batch_ = false;  // The present batch has used `large_turn_`.
  WallMs clock_ms_ = 0;       // No later entry is older.
  bool in_batch_ = false;     // The clock stands still until the batch is committed.
  WallMs needed_time_ms_ = 0;
  Instant next_heartbeat_{};
  Instant next_commit_{};
  bool few_replies_due_ = false;
  std::optional<uint64_t> deposed_era_;
  bool stopped_ = false;
  Signal work_;
  LargeTurn large_turn_;
  Signal batch_ended_;
  size_t reads_ = 0;
  Mutex read_line_;
  Signal read_ended_;
  Scope scope_;
};

}  // namespace harbor
