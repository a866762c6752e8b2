#pragma once

#include <algorithm>
#include <map>

#include "core/base/types.h"

namespace harbor {

// Learns the beat on which each log's writes come. Logs share their ticks, but some are a little
// late, and a commit or a sync that waits for those saves another.
class Arrivals {
 public:
  explicit Arrivals(Duration most_late) : most_late_(most_late) {}

  Duration most_late() const { return most_late_; }
  // Whether its writes come so quickly that a wait would slow them.
  bool Hurried(LogId log) const { return beats_.at(log).gap < 3 * most_late_; }

  void Note(LogId log, Instant now) {
    Beat& beat = beats_.try_emplace(log, Beat{now}).first->second;
    beat.gap += (std::min<Duration>(now - beat.last, kLongestGap) - beat.gap) / 4;
    beat.last = now;
  }

  // Whether a log that is due at about `start` has not come since then.
  bool AwaitsMore(Instant start) const {
    return std::ranges::any_of(beats_, [&](const auto& log) {
      const Beat& beat = log.second;
      return beat.last < start && std::chrono::abs(beat.last + beat.gap - start) < most_late_;
    });
  }

 private:
  static constexpr Duration kLongestGap = 50ms;

  struct Beat {
    Instant last;
    Duration gap = kLongestGap;
  };

  const Duration most_late_;
  std::map<LogId, Beat> beats_;
};

}  // namespace harbor
