#pragma once

#include <algorithm>
#include <vector>

#include "core/base/types.h"

namespace harbor {

// The lag above which repair slows down. Lag that keeps repair mostly at its floor has another
// cause, such as a long link or a busy primary, and staying there would only prolong the rebuild.
// So the limit then rises to a little above that lag, for a while. No I/O.
class LagLimit {
 public:
  static constexpr Duration kTrial = 20s;
  static constexpr Duration kRaisedFor = 5min;

  explicit LagLimit(Duration target) : target_(target) {}

  Duration Get(Instant now) const { return now < raised_until_ ? raised_ : target_; }

  // Repair has had nothing to do.
  void BeginTrial() {
    lags_at_floor_.clear();
    steps_ = 0;
  }

  // The worst lag of one step, and whether repair spent that at about its floor.
  void Note(Duration lag, bool at_floor, Instant now) {
    if (steps_++ == 0) trial_began_ = now;
    if (at_floor) lags_at_floor_.push_back(lag);
    if (now < trial_began_ + kTrial) return;
    if (2 * lags_at_floor_.size() > steps_) {
      // Nine in ten are below it, so a failover in the trial does not count.
      const auto high = lags_at_floor_.begin() + std::ssize(lags_at_floor_) * 9 / 10;
      std::ranges::nth_element(lags_at_floor_, high);
      raised_ = std::max(target_, *high + std::min(*high / 4, target_));
      raised_until_ = now + kRaisedFor;
    }
    BeginTrial();
  }

 private:
  const Duration target_;
  Instant trial_began_{};
  size_t steps_ = 0;
  std::vector<Duration> lags_at_floor_;
  Duration raised_{};
  Instant raised_until_{};
};

}  // namespace harbor
