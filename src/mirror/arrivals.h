#pragma once

#include <algorithm>
#include <map>

#include "core/base/types.h"

namespace harbor {

// Learns the beat on which each log's batches come. Sources ship on the same ticks, but a busy one
// is a little late, and a commit that waits for it saves another.
class Arrivals {
 public:
  static constexpr Duration kMostLate = 3ms;

  void Note(LogId log, Instant now) {
    Beat& beat = beats_.try_emplace(log, Beat{now}).first->second;
    beat.gap += (std::min<Duration>(now - beat.last, kLongestGap) - beat.gap) / 4;
    beat.last = now;
  }

  // Whether a log that is due at about `start` has not come since then.
  bool AwaitsMore(Instant start) const {
    return std::ranges::any_of(beats_, [start](const auto& log) {
      const Beat& beat = log.second;
      return beat.last < start && std::chrono::abs(beat.last + beat.gap - start) < kMostLate;
    });
  }

 private:
  static constexpr Duration kLongestGap = 50ms;

  struct Beat {
    Instant last;
    Duration gap = kLongestGap;
  };

  std::map<LogId, Beat> beats_;
};

}  // namespace harbor
