#pragma once

#include <algorithm>
#include <list>

#include "core/runtime/stages.h"
#include "core/runtime/task.h"

namespace harbor {

// How long commits wait for a disk.
class CommitWaits {
 public:
  using Wait = std::list<Instant>::iterator;

  Wait Begin() { return began_.insert(began_.end(), Now()); }
  void End(Wait wait) {
    Note(*wait);
    NoteStageSince("disk_sync", *wait);
    began_.erase(wait);
  }

  // The longest wait that has ended since the last call, or still goes on. Empty if there is none.
  std::optional<Duration> TakeLongest() {
    if (!began_.empty()) Note(began_.front());
    return std::exchange(longest_, std::nullopt);
  }

 private:
  void Note(Instant began) { longest_ = std::max<Duration>(longest_.value_or(0s), Now() - began); }

  std::list<Instant> began_;  // Oldest first.
  std::optional<Duration> longest_;
};

}  // namespace harbor
