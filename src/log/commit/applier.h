#pragma once

#include "core/runtime/pace.h"
#include "log/commit/backlog.h"
#include "log/commit/log_entries.h"
#include "log/directory/directory_files.h"

namespace harbor {

// A standby's watermark waits only for the log, as long as applying stays within this much.
inline constexpr size_t kMaxUnappliedBytes = 64 * kMiB;
// The same in time, since a promotion has to wait for it.
inline constexpr Duration kLongestBacklog = 5s;

// Keeps a log's engine open and following the committed entries. If the engine fails it is opened
// again; the log goes on meanwhile.
class Applier {
 public:
  Applier(LogContext& context, Directory& directory, LogEntries& entries, EngineFactory& engines);

  EngineFactory& engines() const { return engines_; }

  // 0 while the engine is not open.
  Position applied() const { return engine_ ? engine_->applied().position : 0; }
  Position flushed() const { return engine_ ? engine_->flushed().position : 0; }
  // Counts the times that the engine has lost what it had not flushed.
  uint64_t failures() const { return failures_; }
  // True from a failure until the engine has caught up again.
  bool unreadable() const { return broken_by_.has_value(); }
  // Says why, for an operator. Otherwise it is empty.
  std::string problem() const;
  // About how long a read of the last entry would wait. 0 if that is under a second or so.
  Duration backlog() const { return backlog_.Wait(Now(), Next() - 1, entries_.last()); }
  bool IsFarBehind() const { return backlog() >= kLongestBacklog; }

  // Null while the engine is not open.
  std::shared_ptr<const Snapshot> SnapshotNow() {
    return engine_ ? engine_->TakeSnapshot() : nullptr;
  }
  // A snapshot that covers `position`. Throws kUnavailable if the engine fails first, or at
  // `give_up`.
  Task<std::shared_ptr<const Snapshot>> SnapshotFrom(Position position, Instant give_up = kNever);
  // Waits until at most `bytes` of this owner's commits are still to be applied. Calls
  // `if_closed` when that means waiting for the engine to open. Call it before each commit: it also
  // holds the log to the engine's intake limit.
  Task<> CatchUpTo(uint64_t bytes, std::function<void()> if_closed = {});
  // A standby calls this before it takes more entries.
  Task<> AwaitSmallBacklog();
  // That holds it to so many bytes of entries a second, since its disks may be about to fill.
  uint64_t FillingLimit() const;
  // Waits a few seconds at most. Meanwhile this log's tables are not paced.
  Task<> AwaitRoomForLargeRun();
  // Waits until all is applied, and then has the log drop what exceeds its share of memory. Yields
  // a snapshot of all, or null if the engine is not open.
  Task<std::shared_ptr<const Snapshot>> AbsorbLargeCommit();

  // These throw if the engine fails. Flush covers all that was committed at the call.
  Task<> Flush();
  Task<> Load(Rows rows);
  // For a branch's log that is not whole yet: its parent's entries.
  Task<> ApplyBorrowed(std::vector<RunPtr> runs);
  // After the last of those. Keys then expire as at that time, unless the state is past it.
  Task<> PassTime(Applied until);
  // Waits for the compactions that are due, but only for some seconds if writes keep bringing more
  // or the disks are full.
  Task<> Settle();
  // As Engine::Reclaim.
  Task<> Reclaim();
  // Flushes, and then is as HasPurge::Purge. Throws kNoSpace if that left something out.
  Task<> Purge();

 private:
  Task<> Run();
  Task<> OpenAndFollow();
  Task<> AdoptWarmTail(Engine& engine);
  // At most one read of entries. Its tag is the first position.
  using Reading = Gather<std::vector<RunPtr>>;
  void ReadPastWarmTail(Reading& reading);
  Task<> Replay(StepTimes steps, Reading& reading);
  Task<> Follow(StepTimes steps, Reading& reading);
  Task<> MeasureRate();
  Task<> CloseOnceStuck();
  uint64_t TablePace(Priority priority) const;
  uint64_t IntakeLimit() const { return engine_ ? engine_->intake_limit() : 0; }
  bool HasPatchesPiledUp() const;
  Position Next() const;
  // Runs a call into the engine so that it ends if the engine is closed.
  Task<> InEngine(Task<> call);
  Task<> UntilSettlingMayNeverEnd() const;

  LogContext& context_;
  Directory& directory_;
  LogEntries& entries_;
  EngineFactory& engines_;
  DirectoryFiles files_;
  std::unique_ptr<Engine> engine_;
  Future<> failure_;  // Of the engine that is open.
  uint64_t failures_ = 0;
  uint64_t bytes_per_second_ = 0;
  Backlog backlog_;
  // The time that a commit itself took counts towards its cost, and a large one does not stop the
  // log.
  Pace intake_{50ms, 250ms};
  // A source waits twice this long for a receipt.
  Pace filling_{50ms, 1s};
  uint64_t bytes_charged_ = 0;
  Instant room_awaited_until_;
  Position wanted_ = 0;  // Someone is waiting for this to be applied.
  std::optional<Error> broken_by_;
  Signal progressed_;
  Signal hurry_;
  Scope engine_calls_;
  Scope scope_;
};

}  // namespace harbor
