#pragma once

#include <array>
#include <deque>

#include "core/runtime/synced_file.h"
#include "storage/blocks/arrivals.h"
#include "storage/blocks/journal_files.h"

namespace harbor {

// Gives the small appends of all copies one sync. Each also goes to its copy's file, at once or by
// way of its tail. That file is synced in the background once the journal has moved on to its other
// side.
class Journal {
 public:
  Journal(std::shared_ptr<CopyFiles> files, size_t journal_bytes, Duration sync_interval)
      : files_(std::move(files)), journal_bytes_(journal_bytes), sync_interval_(sync_interval) {}

  // Replays what an earlier run left, and throws if it cannot be read. If it cannot be written, it
  // is served from memory, and all records are refused until a later call has replayed it.
  Task<> Recover();
  bool recovered() const { return recovered_; }

  // Whether an append of this size belongs here.
  bool Takes(size_t size) const;
  // Records are stored in the order added. `record` is moved from, and given back if it fails; it
  // must live until then.
  Task<Done> Add(JournalRecord& record);

  // Whether appends may wait in tails. A disk that is nearly full might have no room for them
  // later.
  void AllowTails(bool allowed) { tails_allowed_ = allowed; }

  // Whether some of the copy's bytes may be durable only here.
  bool Holds(const CopyId& copy) const;
  // Says that a sync of some copy failed, which may have lost what this journal wrote there.
  void Distrust();
  // Notices a journal file that was removed.
  Task<> CheckFiles();

 private:
  enum class State { kFree, kWriting, kSyncing, kStuck };

  struct Side {
    State state = State::kStuck;
    UnsyncedCopies unsynced;
    bool distrusted = false;
  };

  // One pass over one side.
  struct Lap {
    uint64_t id = 0;
    std::shared_ptr<SyncedFile> file;  // Null until its first write.
    uint64_t page = 0;                 // The offset of the page in which it ends.
    Bytes in_page;                     // What that page has, which the next write repeats.
  };

  struct Waiting {
    JournalRecord* record;
    Future<> stored;
  };

  Task<> WriteGroups(Instant first);
  Task<> AwaitLogsDue(Instant first);
  Task<> AwaitTurnToSync();
  size_t Room() const;
  Task<bool> StartLap();
  void EndLap();
  Task<> WriteGroup();
  Task<std::map<size_t, Error>> Store(std::shared_ptr<const std::vector<JournalRecord>> records);
  Task<> Free(size_t side);

  std::shared_ptr<CopyFiles> files_;
  size_t journal_bytes_;
  Duration sync_interval_;
  Instant next_sync_{};
  Instant spaced_until_{};
  LogId last_log_{};  // Of the last record written.
  std::array<Side, 2> sides_;
  size_t current_ = 1;
  std::optional<Lap> lap_;  // Empty between laps.
  size_t lap_bytes_ = 0;
  bool recovered_ = false;
  bool patched_ = false;
  bool tails_allowed_ = false;
  bool removed_ = false;
  std::deque<Waiting> waiting_;
  Arrivals arrivals_{1ms};
  Signal arrived_;
  bool writing_ = false;
  Signal side_changed_;
  Scope scope_;
};

}  // namespace harbor
