#pragma once

#include <algorithm>

#include "cluster/members/records/reign.h"
#include "cluster/members/time/clock.h"
#include "log/format/history.h"

namespace harbor {

inline Reign ReignOf(const Term& term) { return {term.founder, term.era, term.stamp}; }

inline bool ShareSteadyTime(const Term& one, const Term& other) {
  return ReignOf(one) == ReignOf(other) && one.base.IsSameAs(other.base);
}

// For two that do not.
inline bool IsEarlier(const Term& one, const Term& other) {
  if (ReignOf(one) == ReignOf(other)) return one.base.IsBefore(other.base);
  return ReignOf(other).Supersedes(ReignOf(one));
}

// How far steady time can have gone back between two terms in a row. A log's own time never does,
// so the lead rose by as much. In 0.3.0 it also rose when a doubt ended, while steady time ran on.
inline int64_t LongestStepBackMs(const Term& before, const Term& term) {
  const bool ends_doubt =
      term.doubted_ms == 0 && term.era == before.era && term.base.IsSameAs(before.base);
  return std::max<int64_t>(term.lead_ms - before.lead_ms - (ends_doubt ? before.doubted_ms : 0), 0);
}

// The first of the entries in a row, through `last`, that took their times by one ruler.
inline Position RulerSince(const History& history, Position last) {
  const RulerId ruler = history.TimesAt(last).ruler;
  const Term* term = history.At(last);
  for (; term != nullptr && term->ruler == ruler; term = history.At(last)) {
    last = term->first - 1;
  }
  return last + 1;
}

// The last position in (after, last] at which steady time may have begun anew, or 0.
inline Position LastBreakIn(const History& history, Position after, Position last) {
  for (size_t i = history.terms.size(); i-- > 1 && history.terms[i].first > after;) {
    const Term& before = history.terms[i - 1];
    const Term& term = history.terms[i];
    const bool runs_on =
        ShareSteadyTime(before, term) && LongestStepBackMs(before, term) <= kClockToleranceMs;
    if (term.first <= last && !runs_on) return term.first;
  }
  return 0;
}

}  // namespace harbor
