#pragma once

#include <mutex>

#include "core/base/types.h"

namespace harbor::resp {

// What TIME answers on a node. Dates come in milliseconds, and a commit's scripts share one, but
// programs name and order things by TIME. So each answer is later than the last. For any thread.
class ShownTime {
 public:
  // Call it with the node's date as a request arrives. A script's own date is that of its batch, so
  // it can be old though no clock was set back.
  void NotePresent(WallMs date_ms) {
    const std::lock_guard lock(mutex_);
    is_ahead_ = last_us_ - date_ms * 1000 >= kMostAheadUs;
  }

  int64_t NextUs(WallMs date_ms) {
    const std::lock_guard lock(mutex_);
    const int64_t date_us = date_ms * 1000;
    const bool goes_on = date_us <= last_us_ && (!is_ahead_ || last_us_ - date_us < kMostAheadUs);
    return last_us_ = goes_on ? last_us_ + 1 : date_us;
  }

 private:
  // A date that is further back has been set back, and is followed.
  static constexpr int64_t kMostAheadUs = 250'000;

  std::mutex mutex_;
  int64_t last_us_ = 0;
  bool is_ahead_ = false;
};

}  // namespace harbor::resp
