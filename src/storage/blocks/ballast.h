#pragma once

#include "core/runtime/disk.h"
#include "core/runtime/task.h"
#include "storage/blocks/disk_space.h"

namespace harbor {

// A file that holds part of the reserve, so that another program cannot take the room that deletes
// and their compaction need. It counts as free space. It is removed when the disk is nearly full,
// but not while something else is still filling the disk, since that would take the room too.
// Another program may be slow or pause, so once one has taken room, the file also stays until the
// node's own writes need it.
class Ballast {
 public:
  static constexpr const char* kPath = "reserve";

  // `space` outlives it.
  Ballast(std::shared_ptr<Disk> disk, DiskSpace& space) : disk_(std::move(disk)), space_(space) {}

  // Measures the device's free space for `space`, and makes or removes the file. Call it about once
  // a second. Throws as the disk does.
  Task<> Measure();

 private:
  bool IsSqueezed() const;
  uint64_t SpareBytes() const;
  uint64_t WantedBytes() const;
  void NoteNeed(bool reached);
  Task<> Read();

  const std::shared_ptr<Disk> disk_;
  DiskSpace& space_;
  uint64_t held_ = 0;
  uint64_t left_by_others_ = 0;  // All of the device that is free or this node's.
  int quiet_measures_ = 0;       // In a row, in which others took little.
  // The most that others left since there last was room to spare. At a start, it may be any.
  uint64_t left_with_room_ = std::numeric_limits<uint64_t>::max();
  uint64_t appended_ = 0;  // At the last measure.
  bool needed_ = false;    // By the node's own writes, since there last was room to spare.
};

}  // namespace harbor
