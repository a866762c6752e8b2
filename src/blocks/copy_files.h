#pragma once

#include <map>
#include <mutex>
#include <set>

#include "erasure/stripe.h"
#include "runtime/disk.h"

namespace harbor {

inline const std::string kBlocksFolder = "blocks";

// blocks/<log>/<epoch>-<serial>.<kind>
std::string PathOf(const CopyId& copy);

// The files of copies. Thread-safe. Calls block, and throw as Disk does.
class CopyFiles {
 public:
  using Lengths = std::map<CopyId, uint64_t>;

  explicit CopyFiles(std::shared_ptr<Disk> disk) : disk_(std::move(disk)) {}

  Disk& disk() { return *disk_; }

  // Null if there is no such file.
  std::shared_ptr<File> Find(const CopyId& copy);
  // Creates the file only for offset 0. Throws kRefused if it is gone or ends before `offset`.
  std::shared_ptr<File> OpenToWrite(const CopyId& copy, uint64_t offset);
  // Makes the creations and removals of the log's files durable.
  void SyncNames(LogId log);

  // Files with other names are left alone.
  std::vector<LogId> ListLogs();
  Lengths List(LogId log);

 private:
  void MakeFolder(LogId log);
  bool HasFolder(LogId log);

  std::shared_ptr<Disk> disk_;
  std::mutex mutex_;
  std::set<LogId> folders_;  // Made since the start. Making one costs a sync.
};

}  // namespace harbor
