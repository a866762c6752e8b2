#pragma once

#include "base/types.h"

namespace harbor::load {

// Load comes from outside the servers, so it runs on the real clocks.
inline Instant Now() {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

inline Duration SinceUnixEpoch() {
  return std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch());
}

inline Duration FromSeconds(double seconds) { return Duration(int64_t(seconds * 1e6)); }
inline double ToSeconds(Duration duration) { return duration.count() / 1e6; }

}  // namespace harbor::load
