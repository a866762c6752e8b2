#include "log/state/log_time.h"

#include <algorithm>
#include <limits>

namespace harbor {
namespace {

// 0 would mean never.
WallMs EarlierBy(Deadline deadline, int64_t ms) {
  return deadline.never() ? 0 : std::max<WallMs>(deadline.at_ms - ms, 1);
}

}  // namespace

LogTime::Fate LogTime::Judge(Deadline deadline) const {
  if (deadline.never()) return Fate::kLive;
  const Lapse lapse = gaps.Since(deadline.gaps, Present());
  if (deadline.at_ms <= now_ms + lapse.least_ms) return Fate::kExpired;
  const bool is_sure = lapse.most_ms && now_ms + *lapse.most_ms < deadline.at_ms;
  return is_sure || !doubts ? Fate::kLive : Fate::kInDoubt;
}

WallMs LogTime::SureEnd(Deadline deadline) const {
  return EarlierBy(deadline, gaps.Since(deadline.gaps, Present()).least_ms);
}

WallMs LogTime::LikelyEnd(Deadline deadline) const {
  return EarlierBy(deadline, gaps.Since(deadline.gaps, Present()).likely_ms);
}

WallMs LogTime::EarliestEnd(Deadline deadline) const {
  const Lapse lapse = gaps.Since(deadline.gaps, Present());
  return EarlierBy(deadline, lapse.most_ms.value_or(deadline.at_ms));
}

void LogTime::FailInDoubt() {
  Fail(Fault::kUnavailable,
       "a key may have expired during an outage that nothing has measured; see 'harbor status'");
}

WallMs LogTime::DateOf(Deadline deadline) const {
  if (deadline.never()) return 0;
  WallMs date_ms = 0;
  if (__builtin_sub_overflow(LikelyEnd(deadline), ahead_of_date_ms, &date_ms)) {
    return std::numeric_limits<WallMs>::max();
  }
  return std::max<WallMs>(date_ms, 1);
}

// Machines may boot with wrong clocks, which NTP soon corrects. By a date that is ahead, the key
// would be deleted early.
void LogTime::RequireSureOfDate(WallMs date_ms) const {
  if (gaps.remembered.empty()) return;
  const Gap& gap = gaps.remembered.back();
  if (now_ms >= gap.at_ms + kNewDateMs && !clocks_have_stepped) return;
  const int64_t gained_ms = gap.ahead_of_date_ms - ahead_of_date_ms;
  if (gap.length_ms && std::abs(gained_ms - *gap.length_ms) <= kDateSlackMs) return;
  // That date has passed by the clocks from before the gap too.
  if (date_ms <= Date() - std::max<int64_t>(gained_ms, 0)) return;
  Fail(Fault::kUnavailable,
       "the site has booted, and nothing has confirmed its date; give the expiry as a "
       "duration, or try again in two minutes");
}

}  // namespace harbor
