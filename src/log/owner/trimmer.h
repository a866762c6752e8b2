#pragma once

#include <deque>

#include "log/commit/applier.h"
#include "log/owner/directory_catalog.h"
#include "log/owner/history_keeper.h"
#include "log/owner/watermarks.h"

namespace harbor {

// Takes checkpoints and trims the log, keeping one checkpoint at or below the lowest watermark and
// all entries from there. A peer that has not answered holds everything. What is trimmed may go on
// to history.
class Trimmer {
 public:
  Trimmer(LogContext& context, Directory& directory, LogWriter* writer, LogEntries& entries,
          Applier& applier, DirectoryCatalog& catalog, const Watermarks& watermarks);

  // Flushes, and trims all that neither a peer nor a consistent promotion needs, whatever the
  // retention time.
  Task<> CheckpointNow();
  // While it is held, the checkpoints stay as they are.
  Mutex& turn() { return turn_; }
  // A source has offered entries, whether or not they fit.
  void NoteBatch() { batch_offered_at_ = Now(); }
  // Whether a standby's log that is catching up should let slower ones go first. It can trim
  // nothing beyond them, so it would fill the disks, and then have to give up its way back.
  // Invariant: the slowest never waits, and the others only while it gains on its source.
  bool MustAwaitOtherLogs();
  const HistoryKeeper& history() const { return history_; }

 private:
  // What a trim leaves. Each keeps all that the one before it does.
  enum class Keep : uint8_t { kForPeers, kForPromotion, kForRetention };

  struct Wait {
    Instant since;
    WallMs complete_ms;  // At that time.
  };

  Task<> Run();
  WallMs SteadyTimeOf(Applied point) const;
  void NoteEnd();
  Task<> Tidy();
  Keep WhatToKeep();
  bool WouldTrimsMakeRoom() const;
  Duration AgeOf(const Checkpoint& checkpoint) const;
  Task<> FlushNowAndThen();
  Task<> FreeSpaceWhileFull();
  Task<> FreeSpace();
  Position LowestWatermark() const;
  bool FilesMovedOn() const;
  Task<> TakeCheckpoint();
  // Whether a standby that has this checkpoint can go back to the time through which all of its
  // logs are complete. Other roles never do.
  bool PrecedesCut(const Checkpoint& checkpoint) const;
  // Gives up on peers and other logs that do not come nearer.
  Task<> AwaitPassingOfNewestCheckpoint() const;
  Task<> Trim(Keep keep);

  LogContext& context_;
  Directory& directory_;
  LogWriter* const writer_;  // Null if the log is read-only.
  LogEntries& entries_;
  Applier& applier_;
  DirectoryCatalog& catalog_;
  const Watermarks& watermarks_;
  HistoryKeeper history_{context_, directory_};
  Mutex turn_;
  // Held by CheckpointNow. Another checkpoint in the middle of its flush would free no entry, and
  // take one of the few places.
  Mutex flushing_;
  const Instant started_at_ = Now();
  Instant batch_offered_at_ = Instant::min();
  WallMs complete_ms_ = 0;       // As last seen in the view.
  Instant stuck_since_ = Now();  // As in WayBackFacts.
  // The time of the log's end at recent moments. The first is older than the view's time of
  // completeness should be.
  std::deque<std::pair<Instant, WallMs>> ends_;
  std::optional<Wait> wait_;  // For the other logs.
  Instant may_wait_at_ = Instant::min();
  Scope scope_;
};

}  // namespace harbor
