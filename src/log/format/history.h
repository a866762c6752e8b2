#pragma once

#include "cluster/members/records/time_base.h"
#include "log/format/retired.h"
#include "log/state/log_time.h"

namespace harbor {

// A stretch of a log written by one owner in one cluster.
//
// A *line* is a run of terms in which each owner was sure to have all that the one before it had
// committed, and to be its only heir. Invariant: a line has one committed entry at each position,
// so whoever ships its entries, in whatever order, they cannot fork. testkit/model/lines.pml checks
// that, and what rests on it.
struct Term {
  Position first = 0;
  TermId id{};
  ClusterId founder{};  // The cluster that wrote the log's first entry.
  uint64_t era = 0;
  std::vector<ClusterId> tags;  // The clusters that its entries passed through to get here.
  uint64_t stamp = 0;           // Of its writer's Reign.
  // An entry's time less its cluster's steady time, and that cluster's date less the same.
  int64_t lead_ms = 0;
  int64_t date_lead_ms = 0;
  // Only 0.3.0 wrote it: an outage that its deadlines counted and its entries did not.
  int64_t doubted_ms = 0;
  TimeBase base;  // Of that steady time.
  Retired retired;
  Gaps gaps;                  // All before its entries, as far as they were measured when it began.
  RulerId ruler{};            // By which its entries took their times, and waited to be shown.
  WallMs ruler_after_ms = 0;  // The time of the last entry before the log changed to that ruler.
  Added<TermId> continues;    // The line, unless this term begins it. From level 4.

  // A line has the id of its first term.
  TermId line() const { return continues.value_or(id); }
  // Earlier releases named no spell, and had one for a whole history.
  SpellId spell() const { return gaps.spell != SpellId{} ? gaps.spell : SpellId{Raw(founder)}; }
  // Of a deadline, in the log's time.
  int64_t AheadOfDate() const { return lead_ms + doubted_ms - date_lead_ms; }
  // When an entry of this time was written.
  WallMs DateOf(WallMs time_ms) const { return time_ms - lead_ms + date_lead_ms; }
  HARBOR_FIELDS(first, id, founder, era, tags, stamp, lead_ms, date_lead_ms, doubted_ms, base,
                retired, retired, gaps, ruler, ruler_after_ms, continues);
};

// A term's id is random and odd, unless it *names a loss*: an operator gave up entries that came
// between a position and the next. The log's state between those two is then unknown. The id says
// so because every release stores, ships and backs it up unchanged, at any level.
TermId IdThatNamesLoss(Position after, uint64_t random);
// Another id, which names the same loss or none.
TermId IdLike(TermId id, uint64_t random);

// The terms of a log, oldest first. Two logs with one term at a position agree up to there.
struct History {
  std::vector<Term> terms;

  // Null for position 0, and before the oldest term that is remembered.
  const Term* At(Position position) const;
  // Whether the entry at `position`, which the log must have reached, is known to be of this term.
  bool Has(Position position, TermId id) const;
  // As At, but a term with no lead stands in for none.
  const Term& TimesAt(Position position) const;
  // Turns the time and deadlines of the entry at `position` into dates, for those who read the log.
  LogTime DatesAt(Position position, WallMs time_ms) const;
  // The terms of these positions.
  History Part(Position first, Position last) const;
  TermId IdAt(Position position) const;
  // The last position of the term that `position` is in, in a log that ends at `last`.
  Position EndOfTerm(Position position, Position last) const;
  // Whether entries were given up between this position and the next.
  bool HasLossAfter(Position position) const;

  // Replaces any terms that start at or after it; those have no entries.
  void Add(Term term);
  void DropAfter(Position last);
  // Forgets the oldest terms that ended before `position`, once there are many.
  void ForgetBefore(Position position);

  HARBOR_FIELDS(terms);
};

// The last position at which two logs are known to agree, or 0.
Position CommonPrefix(const History& one, Position one_last, const History& other,
                      Position other_last);
// The last position at which they may agree. It is above CommonPrefix only if they share no term
// that both remember, and then the fork is not known.
Position LatestFork(const History& one, Position one_last, const History& other,
                    Position other_last);

}  // namespace harbor
