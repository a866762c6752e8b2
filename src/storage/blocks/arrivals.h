#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "core/base/types.h"

namespace harbor {

// Learns the beat on which each writer's writes come. They share their ticks, but some are a little
// late, and a commit or a sync that waits for those saves another.
template <class Writer>
class ArrivalsOf {
 public:
  explicit ArrivalsOf(Duration most_late) : most_late_(most_late) {}

  Duration most_late() const { return most_late_; }
  // Whether its writes come so quickly that a wait would slow them.
  bool Hurried(Writer writer) const { return beats_.at(writer).gap < 3 * most_late_; }

  void Note(Writer writer, Instant now) {
    Beat& beat = beats_.try_emplace(writer, Beat{now}).first->second;
    beat.gap += (std::min<Duration>(now - beat.last, kLongestGap) - beat.gap) / 4;
    beat.last = now;
    while (!recent_.empty() && recent_.front().first + 2 * kLongestGap < now) {
      recent_.pop_front();
    }
    recent_.emplace_back(now, &beat);
  }

  // Whether a writer that is due at about `start` has not come since then.
  bool AwaitsMore(Instant start) const {
    return std::ranges::any_of(recent_, [&](const auto& write) {
      const Beat& beat = *write.second;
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
  std::map<Writer, Beat> beats_;
  // Only these writes' writers can be due, among hundreds of quiet logs.
  std::deque<std::pair<Instant, const Beat*>> recent_;
};

using Arrivals = ArrivalsOf<LogId>;

}  // namespace harbor
