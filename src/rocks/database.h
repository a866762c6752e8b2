#pragma once

#include <rocksdb/db.h>

#include <shared_mutex>

#include "rocks/flush_writer.h"
#include "rocks/gearbox.h"
#include "rocks/get_many.h"
#include "rocks/lone_rows.h"
#include "rocks/store_file_system.h"
#include "rocks/write_buffer.h"

namespace harbor {

// One log's RocksDB. It is given whole tables and never single writes, so it has no memtable to
// lose and no WAL. Thread-safe. Calls may block, so the loop may only take snapshots and read
// the backlog.
class Database : public std::enable_shared_from_this<Database> {
 public:
  Database(rocksdb::Options options, std::shared_ptr<ReadHelpers> helpers,
           std::shared_ptr<FileBridge> bridge)
      : options_(std::move(options)), helpers_(std::move(helpers)), bridge_(std::move(bridge)) {}

  // Yields how far the files reach.
  Applied Open(StoredFiles stored);
  // Stores the changes and the position after them, atomically. One call at a time. Waits while
  // compaction is far behind, and for its turn if a value is large. `tables` shows all earlier
  // calls.
  void Store(const WriteBuffer::View& changes, std::shared_ptr<const Snapshot> tables,
             Applied applied, FlushGates& gates, size_t largest_value);

  // As Engine's.
  uint64_t compaction_backlog() const { return compaction_backlog_; }
  void Settle();
  void Reclaim();

  // The stored rows. It may show the first `stores` calls of Store since Open, even those still to
  // come, but never a later one. So it is exact beneath the changes that those calls are given.
  // `flushed` is how far the files are known to reach.
  std::shared_ptr<const Snapshot> TakeSnapshot(Applied flushed, uint64_t stores);

  // Call it after closing the bridge. Snapshots then throw kUnavailable.
  void Close();

 private:
  struct Reader;
  class TableSnapshot;
  class Listener;
  class ExpiryFilters;

  // Keeps the database open. Throws if it is not.
  std::shared_lock<std::shared_mutex> Use();
  void Check(const rocksdb::Status& status, Fault fault, std::string_view doing) const;
  uint64_t Property(const std::string& name);
  uint64_t CountTables();
  Applied ReadApplied();
  void AwaitCompaction();
  bool LargeRowsPileUp();
  bool Compacting();
  void ChooseGear(uint64_t row_bytes);
  void CountSettlers(int change);
  void ApplyGear();
  // Yields the bytes of their rows.
  uint64_t WriteTables(FlushWriter& writer, const WriteBuffer::View& changes,
                       std::shared_ptr<const Snapshot> tables, Applied applied, bool may_cut);
  void IngestTables(const std::vector<std::string>& paths);
  void RemoveObsoleteTables();

  void PinOvertakenReaders();
  // The earliest time that any snapshot stands at, which is never after the last flush.
  WallMs ExpiryHorizon();

  rocksdb::Options options_;
  const std::shared_ptr<ReadHelpers> helpers_;
  const std::shared_ptr<FileBridge> bridge_;
  const std::shared_ptr<LoneRows> lone_rows_ = std::make_shared<LoneRows>();

  std::shared_mutex open_mutex_;
  std::unique_ptr<rocksdb::Env> env_;
  std::unique_ptr<rocksdb::DB> db_;

  // RocksDB 7.8 may plan a manual compaction across a table that it is just then adding to a deep
  // level. So while one runs, a flush writes a single table, which goes above all others.
  std::mutex reclaim_mutex_;

  uint64_t stores_ = 0;
  std::atomic<uint64_t> compaction_backlog_ = 0;
  uint64_t typical_row_bytes_ = 0;  // The last table's mean, with each row weighted by its size.

  Gearbox gearbox_;
  std::chrono::steady_clock::time_point last_flush_ = std::chrono::steady_clock::now();
  std::mutex gear_mutex_;
  int gear_ = 1;
  int threads_ = 1;  // For each compaction of level 0.
  int settlers_ = 0;

  std::mutex readers_mutex_;  // Never held across a call to RocksDB.
  std::vector<std::shared_ptr<Reader>> readers_;
};

}  // namespace harbor
