#pragma once

#include <fmt/format.h>

#include "core/base/types.h"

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

// In UTC, to the microsecond.
inline std::string TimeOfDay(Instant time) {
  if (time == Instant::min()) return "the start";
  if (time == Instant::max()) return "the end";
  static const Duration kOffset = SinceUnixEpoch() - Now().time_since_epoch();
  const std::chrono::hh_mm_ss day((time.time_since_epoch() + kOffset) % 24h);
  return fmt::format("{:02}:{:02}:{:02}.{:06}", day.hours().count(), day.minutes().count(),
                     day.seconds().count(), day.subseconds().count());
}

}  // namespace harbor::load
