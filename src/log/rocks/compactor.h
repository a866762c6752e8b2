#pragma once

#include <rocksdb/db.h>

#include <condition_variable>
#include <functional>
#include <map>

#include "log/rocks/file_bridge.h"
#include "log/rocks/merge_plan.h"
#include "log/rocks/row_samples.h"
#include "log/rocks/scan_waste.h"
#include "log/rocks/table_cuts.h"

namespace harbor {

// Runs one log's compactions, as its MergePlan chooses them, on threads that the node's logs share.
// It also looks up tables' samples, to learn how much is dead. A failure breaks the bridge,
// unless it is a lack of room. Thread-safe. All calls may block, and throw once the bridge is
// broken.
class Compactor {
 public:
  // The loop may read these.
  struct Gauges {
    // How many flushes in a row have found work under way.
    std::atomic<uint64_t> backlog = 0;
    // Rises from 0 to 1 as compaction falls behind. Flushes have to wait only above 1.
    std::atomic<double> lateness = 0;
  };

  struct Flushed {
    bool has_rows = false;
    uint64_t table_bytes = 0;
    uint64_t typical_row_bytes = 0;  // The mean, with each row weighted by its size.
  };

  using TreeListener = std::function<void(const rocksdb::ColumnFamilyMetaData&)>;

  // All references outlive it. `horizon` gives the time by which compactions drop expired rows.
  // `on_tree` is shown the tables after each flush and merge, in order. A merge borrows the size of
  // its rows from `large_merges`.
  Compactor(rocksdb::DB& db, FileBridge& bridge, TableCuts& cuts, ThreadCredit& large_merges,
            TreeShape shape, std::function<WallMs()> horizon, TreeListener on_tree, Gauges& gauges);
  // Call it after closing the bridge, which ends the work that it waits for.
  ~Compactor();

  void BeforeFlush();
  void AfterFlush(Flushed flushed);

  // A scan within `collection` has passed so many deleted rows.
  void NoteDeletedRows(KeyRange collection, uint64_t rows);

  // As Engine's.
  void Settle();
  // Yields false if it may have left out tables for lack of room.
  bool Reclaim();
  void RemoveObsoleteTables();

 private:
  struct Probe {
    uint64_t flush = 0;  // When the table was last looked at, or else first seen.
    std::optional<SampleFates> fates;
  };

  // These need the lock.
  void StartWork();
  void ReadTree();
  void CleanIfWasteful();
  void StartMerge(const Merge& merge);
  void StartProbe();
  void StartJob(rocksdb::Env::Priority pool, std::function<void()> work);
  bool MustFlushWait() const;
  void WaitWhile(std::unique_lock<std::mutex>& lock, const std::function<bool()>& condition);

  void GiveWay(const rocksdb::Status& failure, std::chrono::steady_clock::time_point began);
  void EndJob();

  rocksdb::DB& db_;
  FileBridge& bridge_;
  TableCuts& cuts_;
  ThreadCredit& large_merges_;
  const TreeShape shape_;
  const std::function<WallMs()> horizon_;
  const TreeListener on_tree_;
  Gauges& gauges_;

  std::mutex removing_mutex_;

  std::mutex mutex_;
  std::condition_variable job_ended_;
  MergePlan plan_;
  Tree tree_;
  uint64_t stored_bytes_ = 0;
  size_t jobs_ = 0;
  size_t merges_ = 0;
  size_t level0_tables_merging_ = 0;
  bool refused_since_flush_ = false;  // A merge has found no room since the last flush began.
  bool stopping_ = false;

  uint64_t flushes_ = 0;
  uint64_t last_flush_with_rows_ = 0;
  uint64_t typical_row_bytes_ = 0;  // Of the last flush.
  uint64_t recent_row_bytes_ = 0;   // The highest of those, slowly forgotten.

  std::map<uint64_t, Probe> probes_;  // By table.
  uint64_t probes_allowed_ = 0;
  bool probing_ = false;
  std::optional<uint64_t> probe_began_at_;  // In flushes, once it has a thread.
  ScanWaste scan_waste_;
  bool may_clean_ = false;
  uint64_t snapshot_at_last_cleaning_ = 0;
  uint64_t flushed_since_cleaning_ = 0;
};

}  // namespace harbor
