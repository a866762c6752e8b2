#pragma once

#include <rocksdb/file_system.h>

#include "log/rocks/local_table.h"

namespace harbor {

// The files that a FileStore held when its engine was opened.
struct StoredFiles {
  bool writable = false;
  std::optional<Bytes> manifest;
  std::shared_ptr<LocalTables> tables;  // The file system keeps this up to date.
};

Task<StoredFiles> ListStoredFiles(FileStore& files, std::shared_ptr<LocalCache> cache);

// RocksDB's one folder.
inline const std::string kRocksFolder = "/harbor";
// Where a flush writes each of its tables, from 0, before RocksDB adopts them.
std::string IncomingTable(size_t number);

class EngineFileSystem : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;

  // Replaces the stored manifest by one that names no key of a removed table. Blocks, and throws.
  virtual void StoreManifestAfresh() = 0;
};

// Keeps RocksDB's tables in the FileStore, and a copy of its current manifest there as one small
// file. Its other files (CURRENT, OPTIONS, LOCK, empty logs) exist only in memory. Opening RocksDB
// waits for no change, and makes none at all unless `stored.writable`.
std::shared_ptr<EngineFileSystem> NewStoreFileSystem(std::shared_ptr<FileBridge> bridge,
                                                     StoredFiles stored);

}  // namespace harbor
