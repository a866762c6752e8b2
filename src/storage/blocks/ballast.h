#pragma once

#include "core/runtime/disk.h"
#include "core/runtime/task.h"
#include "storage/blocks/disk_space.h"

namespace harbor {

// A file that holds part of the reserve, so that another program cannot take the room that deletes
// and their compaction need. It counts as free space. It is removed when the disk is nearly full,
// but not while something else is still filling the disk, since that would take the room too.
class Ballast {
 public:
  static constexpr const char* kPath = "reserve";

  // `space` outlives it.
  Ballast(std::shared_ptr<Disk> disk, DiskSpace& space) : disk_(std::move(disk)), space_(space) {}

  // Measures the device's free space for `space`, and makes or removes the file. Call it about once
  // a second. Throws as the disk does.
  Task<> Measure();

 private:
  uint64_t WantedBytes() const;
  Task<> Read();

  const std::shared_ptr<Disk> disk_;
  DiskSpace& space_;
  uint64_t held_ = 0;
  uint64_t left_by_others_ = 0;  // All of the device that is free or this node's.
  int quiet_measures_ = 0;       // In a row, in which others took little.
};

}  // namespace harbor
