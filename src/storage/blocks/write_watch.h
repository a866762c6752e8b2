#pragma once

#include "core/runtime/disk.h"
#include "core/runtime/future.h"

namespace harbor {

// Knows whether a disk takes writes. Writers go around one that does not, and an idle cluster may
// have nothing for it, so it also makes a small write of its own now and then.
class WriteWatch {
 public:
  explicit WriteWatch(std::shared_ptr<Disk> disk) : disk_(std::move(disk)) {}

  // Never ends.
  Task<> Run();
  // Takes the outcome of any write. A lack of space is no fault of the disk's.
  void Note(const Result<>& written);
  // Whether a write has lately failed, or one hangs.
  bool failing() const { return Now() >= overdue_at_ || Now() < failing_until_; }
  // Says how, for an operator. Otherwise it is empty.
  std::string problem() const;

 private:
  std::shared_ptr<Disk> disk_;
  std::string last_error_;
  Instant failing_until_{};
  Instant overdue_at_ = kNever;
};

}  // namespace harbor
