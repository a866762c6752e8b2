#pragma once

#include <rocksdb/db.h>

#include <shared_mutex>

#include "rocks/store_file_system.h"
#include "rocks/write_buffer.h"

namespace harbor {

// One log's RocksDB. It is given whole tables and never single writes, so it has no memtable to
// lose and no WAL. Thread-safe. Every call may block, so none is for the loop; the snapshots that
// it yields may be dropped anywhere.
class Database : public std::enable_shared_from_this<Database> {
 public:
  Database(rocksdb::Options options, std::shared_ptr<FileBridge> bridge)
      : options_(std::move(options)), bridge_(std::move(bridge)) {}

  // Each yields what the files now hold.
  std::shared_ptr<const Snapshot> Open(StoredFiles stored);
  // Stores the changes and the position after them, atomically. One call at a time. Waits while
  // compaction is far behind.
  std::shared_ptr<const Snapshot> Store(const WriteBuffer::View& changes, Applied applied);

  // Call it after closing the bridge. Snapshots then throw kUnavailable.
  void Close();

 private:
  class TableSnapshot;
  class Listener;
  class ExpiryFilters;

  // Keeps the database open. Throws if it is not.
  std::shared_lock<std::shared_mutex> Use();
  void Check(const rocksdb::Status& status, Fault fault, std::string_view doing) const;
  Applied ReadApplied();
  void AwaitCompaction();
  void WriteTable(const WriteBuffer::View& changes, Applied applied);

  std::shared_ptr<const Snapshot> Pin(Applied applied);
  void Unpin(const rocksdb::Snapshot* snapshot);
  // Releasing takes RocksDB's lock, which it holds across some reads, so Unpin leaves it to this.
  void ReleaseUnpinned();
  // The earliest time that any snapshot stands at, which is never after the last flush.
  WallMs ExpiryHorizon();

  rocksdb::Options options_;
  const std::shared_ptr<FileBridge> bridge_;

  std::shared_mutex open_mutex_;
  std::unique_ptr<rocksdb::Env> env_;
  std::unique_ptr<rocksdb::DB> db_;

  std::mutex pins_mutex_;
  std::map<const rocksdb::Snapshot*, WallMs> pinned_;
  std::vector<const rocksdb::Snapshot*> unpinned_;
};

}  // namespace harbor
