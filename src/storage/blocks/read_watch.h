#pragma once

#include "storage/blocks/write_watch.h"

namespace harbor {

// Tells a dead disk from one that only takes no writes, by reading a little of it now and then.
class ReadWatch {
 public:
  ReadWatch(std::shared_ptr<Disk> disk, const WriteWatch& writes)
      : disk_(std::move(disk)), writes_(writes) {}

  // Never ends.
  Task<> Run();
  // Tries a read of its own.
  Task<bool> FailsNow();
  // Whether its reads fail or hang, as well as its writes.
  bool failing() const { return failed_ || Now() >= overdue_at_; }

 private:
  std::shared_ptr<Disk> disk_;
  const WriteWatch& writes_;
  bool failed_ = false;
  Instant overdue_at_ = kNever;
};

}  // namespace harbor
