#pragma once

// Where moments lie in logs. No I/O, and no clock.

#include <span>

#include "log/format/history.h"
#include "log/format/past.h"

namespace harbor {

// One side of a cut: an entry's term and time.
struct CutSide {
  Term term;
  WallMs time_ms = 0;

  WallMs steady_ms() const { return time_ms - term.lead_ms; }
  HARBOR_FIELDS(term, time_ms);
};

// Where a moment divides a log.
struct LogCut {
  LogPoint point;  // The last entry that is not after the moment.
  // That entry, and the next. At position 0 the first has the second's term, and the moment's time.
  CutSide kept;
  CutSide dropped;
  WallMs time_ms = 0;  // The moment, in the time of the term that is kept.
  // Only dates say that the moment lies between the two, and the outage there is not measured.
  bool is_guess = false;

  WallMs date_ms() const { return kept.term.DateOf(time_ms); }
  // By which keys had expired at the moment.
  LogTime Time() const;
  HARBOR_FIELDS(point, kept, dropped, time_ms, is_guess);
};

// A moment in a log's own time.
struct LogMoment {
  WallMs time_ms = 0;
  int64_t into_gap_ms = 0;  // If a gap began at that time: how long after it.
};

// The moment `age_ms` before `now_ms`. Throws kRefused if a gap's unknown length decides it.
LogMoment MomentOfAge(const Gaps& gaps, WallMs now_ms, int64_t age_ms);

// Whether no entry that these cuts keep can have followed one that they drop. That holds if, for
// any two logs, the last entry kept in one and the first dropped in the other are in that order by
// one ruler, or by their reigns or boots. See LatestCutByOneRuler.
bool AreOneMoment(std::span<const LogCut> cuts);

}  // namespace harbor
