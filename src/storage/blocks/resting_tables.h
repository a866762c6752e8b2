#pragma once

#include <deque>

#include "storage/blocks/copy_files.h"
#include "storage/blocks/disk_space.h"
#include "storage/blocks/known_copies.h"

namespace harbor {

// A node has millions of table copies, so they are in memory only while new. After that they are
// at rest: known by their files, and counted here in one sum for each log.
class RestingTables {
 public:
  RestingTables(KnownLogs& logs, DiskSpace& space, Duration rest_after)
      : logs_(logs), space_(space), rest_after_(rest_after) {}

  // An earlier run may have left tables of this log.
  void Expect(LogId log) { tallies_[log].may_have_any = true; }
  void NoteNew(const CopyId& table) { new_tables_.emplace_back(table, Now()); }
  void PutOldToRest();
  // A resting table with a file of this size is gone.
  void NoteRemoved(LogId log, uint64_t size);
  // Takes the log's sum from a listing of its files, and yields those that are at rest.
  std::vector<StoredCopy> Count(LogId log, const CopyFiles::Lengths& found);

  bool MayHaveAny(LogId log) { return tallies_[log].may_have_any; }
  bool MayHave(const CopyId& copy);
  // Whether it is a table no newer than one that has gone to rest, and so must not be made again.
  bool IsTooOld(const CopyId& copy);
  // Whether the log's tables have been listed since the start.
  bool Counted(LogId log) { return tallies_[log].counted; }
  bool QuickToList(LogId log);
  // Of all logs, new tables included. With thousands of those, it may be seconds old.
  uint64_t TableBytes();

 private:
  struct Tally {
    bool may_have_any = false;
    bool counted = false;
    uint64_t bytes = 0;
    CopyId last_rested;
  };

  KnownLogs& logs_;
  DiskSpace& space_;
  Duration rest_after_;
  std::map<LogId, Tally> tallies_;
  std::deque<std::pair<CopyId, Instant>> new_tables_;  // With when each was made.
  uint64_t table_bytes_ = 0;
  Instant count_again_at_{};
};

}  // namespace harbor
