#pragma once

#include <rocksdb/db.h>

#include <shared_mutex>

#include "log/rocks/compactor.h"
#include "log/rocks/flush_writer.h"
#include "log/rocks/get_many.h"
#include "log/rocks/store_file_system.h"
#include "log/state/write_buffer.h"

namespace harbor {

// One log's RocksDB. It is given whole tables and never single writes, so it has no memtable to
// lose and no WAL. Thread-safe. Calls may block, so the loop may only take snapshots and read
// the gauges.
class Database : public std::enable_shared_from_this<Database> {
 public:
  Database(rocksdb::Options options, TreeShape shape, std::shared_ptr<ReadHelpers> helpers,
           std::shared_ptr<FileBridge> bridge, std::shared_ptr<ThreadCredit> large_merges)
      : options_(std::move(options)),
        shape_(shape),
        helpers_(std::move(helpers)),
        bridge_(std::move(bridge)),
        large_merges_(std::move(large_merges)) {}

  // Yields how far the files reach.
  Applied Open(StoredFiles stored);
  // Stores the changes and the position after them, atomically. One call at a time. Waits while
  // compaction is far behind, and for its turn if a value is large. `tables` shows all earlier
  // calls.
  void Store(const WriteBuffer::View& changes, std::shared_ptr<const Snapshot> tables,
             Applied applied, FlushGates& gates, size_t largest_value, bool disks_are_full);

  const Compactor::Gauges& gauges() const { return gauges_; }
  // As Engine's.
  void Settle();
  // Yields false if it may have left out tables for lack of room.
  bool Reclaim();
  // Likewise, as HasPurge's once the earlier snapshots are gone.
  bool Purge();
  // Whether a snapshot may need the rows of a position before this one. Also for the loop.
  bool HasSnapshotBefore(Position flushed);

  // The stored rows. It may show the first `stores` calls of Store since Open, even those still to
  // come, but never a later one. So it is exact beneath the changes that those calls are given.
  // `flushed` is how far the files are known to reach.
  std::shared_ptr<const Snapshot> TakeSnapshot(Applied flushed, uint64_t stores);

  // Call it after closing the bridge. Snapshots then throw kUnavailable.
  void Close();

 private:
  struct Reader;
  class TableSnapshot;
  class ExpiryFilters;

  // Keeps the database open. Throws if it is not.
  std::shared_lock<std::shared_mutex> Use();
  void Check(const rocksdb::Status& status, Fault fault, std::string_view doing) const;
  Applied ReadApplied();
  Compactor::Flushed WriteTables(FlushWriter& writer, const WriteBuffer::View& changes,
                                 std::shared_ptr<const Snapshot> tables, Applied applied,
                                 bool disks_are_full);
  void IngestTables(const std::vector<std::string>& paths);

  void NoteTree(const rocksdb::ColumnFamilyMetaData& tree);
  void RenewPins();
  // The earliest time that any snapshot stands at, which is never after the last flush.
  WallMs ExpiryHorizon();

  rocksdb::Options options_;
  const TreeShape shape_;
  const std::shared_ptr<ReadHelpers> helpers_;
  const std::shared_ptr<FileBridge> bridge_;
  const std::shared_ptr<ThreadCredit> large_merges_;
  const std::shared_ptr<TableCuts> cuts_ = std::make_shared<TableCuts>();

  std::shared_mutex open_mutex_;
  std::shared_ptr<EngineFileSystem> file_system_;
  std::unique_ptr<rocksdb::Env> env_;
  std::unique_ptr<rocksdb::DB> db_;

  std::shared_ptr<const LocalTables> tables_;
  std::atomic<uint64_t> stores_ = 0;  // That have begun to add their tables.

  std::mutex pins_mutex_;     // Taken before the next.
  std::mutex readers_mutex_;  // Never held across a call to RocksDB.
  std::vector<std::shared_ptr<Reader>> readers_;
  // It shows every Store that has returned, and none beyond `tree_stores_`. Null once closed.
  std::shared_ptr<const TreeSearch> tree_;
  uint64_t tree_stores_ = 0;

  Compactor::Gauges gauges_;
  std::optional<Compactor> compactor_;  // While open and writable.
};

}  // namespace harbor
