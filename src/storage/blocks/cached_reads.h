#pragma once

#include <deque>

#include "core/runtime/disk.h"
#include "core/runtime/future.h"
#include "storage/blocks/messages.h"

namespace harbor {

// Answers small reads from the system's cache, many on one thread. Waking a thread for each would
// cost more than the read. The loop cannot do it, since even opening a file may wait for the disk.
class CachedReads {
 public:
  explicit CachedReads(std::shared_ptr<Disk> disk) : disk_(std::move(disk)) {}

  // Whether a read of this size is worth trying here just now.
  bool Takes(size_t bytes) const;
  // The reply, or nothing if the read needs the disk or meets any problem.
  Task<std::optional<Bytes>> Read(ReadRanges request);

 private:
  struct Waiting {
    ReadRanges request;
    Future<std::optional<Bytes>> reply;
  };

  Task<> ReadGroups();

  std::shared_ptr<Disk> disk_;
  std::deque<Waiting> waiting_;
  bool reading_ = false;
  Instant paused_until_{};
  Scope scope_;
};

}  // namespace harbor
