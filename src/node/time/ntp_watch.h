#pragma once

#include <functional>

#include "core/runtime/disk.h"
#include "core/runtime/task.h"

namespace harbor {

// A machine with no clock of its own boots from the last date that it saved, so its outage seems to
// have taken no time until NTP sets it. This notices that wait. A machine that has never told of
// NTP may get its time otherwise, and awaits nothing.
class NtpWatch {
 public:
  // `boot` names this run of the machine.
  NtpWatch(std::shared_ptr<Disk> disk, std::string boot, std::function<bool()> is_synchronized);

  // Must have ended before the others are called. Neither task throws.
  Task<> Recall();
  // Whether the clock was synchronized in an earlier boot, and has not been in this one.
  bool Awaits();
  // To be called now and then.
  Task<> Remember();

 private:
  bool HasSynchronized();

  const std::shared_ptr<Disk> disk_;
  const std::string boot_;
  const std::function<bool()> is_synchronized_;
  std::optional<std::string> stored_boot_;  // The last in which it was synchronized.
  bool has_synchronized_ = false;
};

}  // namespace harbor
