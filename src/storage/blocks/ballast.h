#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "core/runtime/disk.h"
#include "core/runtime/task.h"
#include "storage/blocks/disk_space.h"

namespace harbor {

// A disk with a file that holds part of the reserve, so that another program cannot take the room
// that deletes and their compaction need. The file counts as free space.
//
// Invariant: its room is free only while it changes hands. Near a full disk each of the node's
// writes cuts off just what it needs, and what the node removes goes back to the file. The one
// exception is a sixth of it, for etcd and the node's small files, once the device has no room.
// What the node takes of the free room once the file is spent, it gives back first: other nodes
// may share that room.
class Ballast final : public Disk, public std::enable_shared_from_this<Ballast> {
 public:
  explicit Ballast(std::shared_ptr<Disk> disk) : disk_(std::move(disk)) {}

  // Measures the device's free space for `space`, and sizes the file. Call it about once a second.
  // Throws as the disk does.
  Task<> Measure(DiskSpace& space);
  // Call it once removed files are closed. Blocks, and never throws.
  void TakeBack();

  std::shared_ptr<File> Open(const std::string& path, bool create) override;
  std::shared_ptr<File> OpenToRead(const std::string& path) override {
    return disk_->OpenToRead(path);
  }
  std::shared_ptr<SyncedFile> OpenSynced(const std::string& path) override {
    return disk_->OpenSynced(path);
  }
  void Allocate(const std::string& path, uint64_t bytes) override { disk_->Allocate(path, bytes); }
  void Remove(const std::string& path) override;
  void Rename(const std::string& from, const std::string& to) override;
  void MakeFolder(const std::string& path) override;
  void SyncFolder(const std::string& path) override { disk_->SyncFolder(path); }
  std::vector<Listed> List(const std::string& folder) override { return disk_->List(folder); }
  uint64_t FreeBytes() override;

 private:
  class BorrowingFile;

  uint64_t WantedBytes(const DiskSpace& space, uint64_t free) const;
  void LendIfShort(uint64_t bytes);
  // Repeats a change for which the device has no room, with `bytes` and some more from the file.
  void WithRoom(uint64_t bytes, const std::function<void()>& change);
  // Needs the lock. The size may stay as it was.
  void Resize(uint64_t bytes);

  const std::shared_ptr<Disk> disk_;
  std::mutex mutex_;  // For changes of the next four.
  std::atomic<uint64_t> held_ = 0;
  uint64_t freed_ = 0;        // By the node, and not yet taken back.
  uint64_t free_before_ = 0;  // It last freed some. That room is not its own to take.
  uint64_t owed_ = 0;         // To the free room.
  std::atomic<uint64_t> wanted_ = 0;
  // What the node leaves free while it has the file, since etcd and other nodes may need that.
  std::atomic<uint64_t> margin_ = 0;
  std::atomic<bool> exists_ = false;  // Even if it is empty.
  std::atomic<bool> may_run_short_ = false;
  int measures_without_room_ = 0;  // In a row. Only for the loop.
};

}  // namespace harbor
