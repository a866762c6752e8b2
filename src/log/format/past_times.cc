#include "log/format/past_times.h"

#include <ranges>

#include "log/format/step_back.h"

namespace harbor {
namespace {

bool SurelyPrecedes(const CutSide& kept, const CutSide& dropped) {
  if (!ShareSteadyTime(kept.term, dropped.term)) return IsEarlier(kept.term, dropped.term);
  return kept.term.ruler == dropped.term.ruler && kept.steady_ms() < dropped.steady_ms();
}

}  // namespace

LogTime LogCut::Time() const { return History{{kept.term}}.DatesAt(kept.term.first, time_ms); }

LogMoment MomentOfAge(const Gaps& gaps, WallMs now_ms, int64_t age_ms) {
  WallMs time_ms = now_ms - age_ms;
  // After a gap whose length is counted in an earlier one's, only times before that one are known.
  bool is_known = true;
  for (const Gap& gap : gaps.remembered | std::views::reverse) {
    const int64_t into_gap_ms = time_ms + gap.length_ms.value_or(0) - gap.at_ms;
    if (time_ms > gap.at_ms && is_known) return {time_ms};
    if (into_gap_ms > 0 && is_known && gap.shared_ms == 0) return {gap.at_ms, into_gap_ms};
    if (into_gap_ms > 0 || !gap.length_ms) {
      is_known = false;
      break;
    }
    time_ms += *gap.length_ms;
    is_known = gap.shared_ms == 0;
  }
  if (is_known && gaps.forgotten == 0) return {time_ms};
  Fail(Fault::kRefused,
       "that age is ambiguous, since nothing has measured an outage that it spans; give a date");
}

bool AreOneMoment(std::span<const LogCut> cuts) {
  return std::ranges::all_of(cuts, [cuts](const LogCut& one) {
    const auto is_later = [&one](const LogCut& other) {
      return &other == &one || SurelyPrecedes(one.kept, other.dropped);
    };
    return one.point.position == 0 || std::ranges::all_of(cuts, is_later);
  });
}

}  // namespace harbor
