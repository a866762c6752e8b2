#pragma once

#include "log/commit/commit_tick.h"
#include "log/commit/committer.h"
#include "log/commit/departures.h"
#include "log/commit/large_turn.h"
#include "log/execute/fetcher.h"
#include "log/execute/log_clock.h"
#include "log/execute/sweep_gate.h"

namespace harbor {

// Runs clients' jobs. Those that write go through a pipeline: their rows are fetched, they run a
// batch at a time, and a batch is committed while the next one runs. Those that only read run
// beside them, on snapshots.
class Executor {
 public:
  // `turn` is held by whoever is adding to the log or changing who may.
  Executor(LogContext& context, Directory& directory, LogEntries& entries, Applier& applier,
           OwnershipProof& proof, Mutex& turn);

  Future<Position> Submit(std::shared_ptr<Job> job);
  Task<Position> Read(std::shared_ptr<Job> job);
  // Brings the next heartbeat forward to now. False if the log takes no writes.
  bool Beat();
  // As SweepGate::SetLate.
  void SetSweepIsLate(bool late) { gate_.SetLate(late && !stopped_); }

  // Refuses writes in this era, since a peer has a later one.
  void Depose() { deposed_era_ = directory_.state().settings.era; }
  // Refuses all jobs that have not started, from now on.
  void Stop();
  bool stopped() const { return stopped_; }
  // Whether a client's write has begun, and may still get a certain answer.
  bool HasWritesUnderWay() const { return (executing_ || jobs_in_commits_ > 0) && !stall_; }
  Departures& departures() { return departures_; }
  const CommitTick& tick() const { return tick_; }
  LogClock& clock() { return clock_; }
  const LogClock& clock() const { return clock_; }

 private:
  bool IsPrimary() const;
  std::optional<Error> WhyNotWritable() const;

  void NoteReadyJob();
  Task<> Run();
  Task<> WaitForWork();
  Instant NextBatchAt();
  Instant NextBatchAhead();
  bool HasJobToRun();
  bool NeedsHeartbeat() const { return needed_time_ms_ > committer_.end().time_ms; }
  Task<> AwaitIntake();
  Task<> CatchUp();
  Task<> AwaitLightJob();
  size_t PassHeavySenders();
  std::vector<ReadyJob> ChooseJobs();
  Task<> RunBatch(Committer::Place place);
  Task<std::shared_ptr<const Snapshot>> PrepareWorkspace();
  Execution::Plan PlanBatch(std::shared_ptr<const Snapshot> snapshot);
  Task<> CommitAndAnswer(Committer::Place place, RunPtr run, Instant shown_at,
                         std::vector<Result<Position>> outcomes);
  Task<> EndLargeTurn();
  void FailWaiting(const Error& error);
  void NoteProgress();
  Task<> WatchForStalls();

  // In executor_reads.cc.
  // Yields nothing if the job stopped at a large row, or at a key that a commit may renew.
  Task<std::optional<Position>> ReadIn(Credit& line, std::shared_ptr<Job> job);
  Task<> AwaitCommitsBefore(WallMs time_ms);
  Task<> ReachTime(WallMs time_ms);
  WallMs TimeForRead();

  LogContext& context_;
  Directory& directory_;
  LogEntries& entries_;
  Applier& applier_;
  OwnershipProof& proof_;
  LogClock clock_{context_, directory_, entries_};
  std::shared_ptr<Workspace> workspace_;
  Position workspace_end_ = 0;
  Position seen_applied_ = 0;       // By the last batch.
  bool large_batch_ = false;        // The present batch has used `large_turn_`.
  std::deque<WallMs> uncommitted_;  // The times of the batches that have begun, oldest first.
  std::deque<std::vector<Promise<Position>>> started_;  // The jobs of those that have run.
  size_t jobs_in_commits_ = 0;
  bool executing_ = false;         // A batch is taking its jobs from `waiting_`.
  Instant progressed_at_ = Now();  // Or when it last had nothing to do.
  std::optional<Error> stall_;
  WallMs needed_time_ms_ = 0;
  Instant next_heartbeat_{};
  CommitTick tick_;
  bool input_held_ = false;  // Connections may be waiting for the tick too.
  bool few_replies_due_ = false;
  std::optional<uint64_t> deposed_era_;
  bool stopped_ = false;
  Signal work_;
  Signal light_work_;
  JobLine waiting_;
  Shares shares_;
  bool batch_was_full_ = false;
  // Set while the log waits for its flushes: what light senders may still write meanwhile.
  std::optional<uint64_t> light_room_;
  Fetcher fetcher_;
  SweepGate gate_{std::bind_front(&Fetcher::Add, &fetcher_)};
  Committer committer_;
  Departures departures_;
  LargeTurn large_turn_;
  Signal batch_ended_;
  Credit small_reads_{0};
  Credit other_reads_{0};
  Scope scope_;
};

}  // namespace harbor
