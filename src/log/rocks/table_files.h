#pragma once

#include <rocksdb/file_system.h>

#include "log/rocks/local_table.h"

namespace harbor {

// Runs `work`, and turns an Error into a status, since RocksDB cannot pass exceptions on. Never
// "not found", which RocksDB would take as an answer.
template <class Work>
rocksdb::IOStatus StatusOf(Work work) {
  try {
    work();
    return rocksdb::IOStatus::OK();
  } catch (const Error& error) {
    rocksdb::IOStatus status = rocksdb::IOStatus::IOError(error.what());
    // RocksDB then only ends the compaction, and deletes what it wrote.
    status.SetRetryable(error.fault() == Fault::kNoSpace);
    return status;
  }
}

inline bool IsLackOfRoom(rocksdb::Status status) {
  return rocksdb::status_to_io_status(std::move(status)).GetRetryable();
}

// The priority of this thread's reads and writes.
Priority PriorityOfThread(const FileBridge& bridge);

// Each read is whole or fails.
std::unique_ptr<rocksdb::FSRandomAccessFile> NewTableReader(
    std::shared_ptr<FileBridge> bridge, std::shared_ptr<const LocalTable> table);

// The table appears, whole, when it is synced. `on_stored` is then told its size.
std::unique_ptr<rocksdb::FSWritableFile> NewTableWriter(std::shared_ptr<FileBridge> bridge,
                                                        std::string name,
                                                        std::function<void(uint64_t)> on_stored);

}  // namespace harbor
