#pragma once

#include "cluster/members/time_base.h"
#include "core/base/pack.h"

namespace harbor {

// A stretch of a log written by one owner in one cluster.
struct Term {
  Position first = 0;
  TermId id{};
  ClusterId founder{};  // The cluster that wrote the log's first entry.
  uint64_t era = 0;
  std::vector<ClusterId> tags;  // The clusters that its entries passed through to get here.
  uint64_t stamp = 0;           // Of its writer's Reign.
  // An entry's time less its cluster's steady time, and that cluster's date less the same.
  int64_t lead_ms = 0;
  int64_t clock_steps_ms = 0;
  // What the lead lacks of a jump that only the clocks of a site that had just booted spoke for.
  int64_t doubted_ms = 0;
  TimeBase base;              // Of that steady time.
  bool gap_is_guess = false;  // Whether what is doubted is never to be believed.
  int64_t date_slack_ms = 0;  // How far the date can step back before it denies any of the doubt.

  int64_t AheadOfDate() const { return lead_ms + doubted_ms - clock_steps_ms; }
  // When an entry of this time was written. Unlike deadlines, entries leave out what is doubted.
  WallMs DateOf(WallMs time_ms) const { return time_ms - lead_ms + clock_steps_ms; }
  // The lead over the steady time of another cluster, which has these steps and the same date.
  int64_t LeadIn(int64_t steps_ms) const { return AheadOfDate() + steps_ms; }
  HARBOR_FIELDS(first, id, founder, era, tags, stamp, lead_ms, clock_steps_ms, doubted_ms, base,
                gap_is_guess, date_slack_ms);
};

// The terms of a log, oldest first. Two logs with one term at a position agree up to there.
struct History {
  std::vector<Term> terms;

  // Null for position 0, and before the oldest term that is remembered.
  const Term* At(Position position) const;
  // Whether the entry at `position`, which the log must have reached, is known to be of this term.
  bool Has(Position position, TermId id) const;
  // As At, but a term with no lead stands in for none.
  const Term& TimesAt(Position position) const;
  TermId IdAt(Position position) const;
  // The last position of the term that `position` is in, in a log that ends at `last`.
  Position EndOfTerm(Position position, Position last) const;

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
