#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "core/erasure/stripe.h"
#include "core/runtime/disk.h"
#include "storage/blocks/patched_file.h"
#include "storage/blocks/written_files.h"

namespace harbor {

inline const std::string kBlocksFolder = "blocks";

inline bool IsTable(const CopyId& copy) { return copy.kind == StreamKind::kTable; }

// Where a log's copies are. Tables are apart, so that the others can be listed quickly.
struct Folder {
  LogId log{};
  bool tables = false;

  static Folder Of(const CopyId& copy) { return {copy.log, IsTable(copy)}; }
  auto operator<=>(const Folder&) const = default;
};

// blocks/<log>/<epoch>-<serial>.<kind>, or blocks/<log>/tables/<epoch>-<serial>.table
std::string PathOf(const CopyId& copy);

// Whether the file has this many bytes. Blocks.
bool Reaches(File& file, uint64_t length);

// The files of copies. Thread-safe. Calls block, and throw as Disk does. A copy's last
// bytes may be in `tails()` or in patches, so only these calls see it whole.
class CopyFiles {
 public:
  using Lengths = std::map<CopyId, uint64_t>;

  explicit CopyFiles(std::shared_ptr<Disk> disk, size_t extra_open_files = 0)
      : disk_(std::move(disk)), written_(extra_open_files) {}

  Disk& disk() { return *disk_; }
  CopyTails& tails() { return tails_; }
  WrittenFiles& written() { return written_; }
  // Replaces all patches.
  void SetPatches(std::map<CopyId, Patches> patches);
  bool IsAllInFile(const CopyId& copy);

  // Throws kNotFound if there is no such file.
  std::shared_ptr<File> OpenToRead(const CopyId& copy);
  // The file alone. Null if there is none.
  std::shared_ptr<File> FindToRead(const CopyId& copy);
  // Null if there is no such file. Writes its tail first.
  std::shared_ptr<File> Find(const CopyId& copy);
  // Creates the file only for offset 0. Throws kRefused if it is gone or ends before `offset`.
  std::shared_ptr<File> OpenToWrite(const CopyId& copy, uint64_t offset);
  // Makes its bytes durable, but not its name. False if there is no such file.
  bool Sync(const CopyId& copy);
  // Makes the creations and removals of the folder's files durable.
  void SyncNames(Folder folder);
  // Yields the size that each table had, and 0 for the rest.
  std::vector<uint64_t> Remove(std::span<const CopyId> copies);
  // They must be empty.
  void RemoveFolders(LogId log);
  // A tail that cannot be written stays in memory, and its copy's next append meets the error.
  void WriteTails();

  // Files with other names are left alone.
  std::vector<LogId> ListLogs();
  Lengths List(Folder folder);

 private:
  std::shared_ptr<File> FindFile(const CopyId& copy);
  Patches PatchesOf(const CopyId& copy);
  std::vector<Disk::Listed> EntriesOf(Folder folder);
  void MakeFolder(Folder folder);
  bool HasFolder(Folder folder);

  std::shared_ptr<Disk> disk_;
  CopyTails tails_;
  WrittenFiles written_;
  std::atomic<bool> has_blocks_folder_ = false;
  std::mutex mutex_;
  std::map<CopyId, Patches> patches_;
  std::set<Folder> folders_;  // Made since the start. Making one costs a sync.
  std::set<LogId> removed_folders_;
};

}  // namespace harbor
