#pragma once

// Release 0.4.0 and those before it named no accepted loss in a term's id. Where two of their terms
// meet, the log may have been down, or it may have had entries that were given up.
//
// Invariant: no state is given for a time between two terms, unless something shows that nothing
// was given up there.

#include "log/format/past_times.h"

namespace harbor {

// It names the same loss as the term that it replaces. With none, it has a mark, which shows that
// its writer names losses.
TermId NewTermId(TermId replaced, uint64_t random);
// Another id, which tells the same about losses.
TermId IdThatTellsTheSame(TermId id, uint64_t random);

// Whether entries may have been given up between this position and the next, with no term to say
// so.
bool MayHideLossAfter(const History& history, Position position);
// Why the state at the cut may lack entries that were given up, if so.
std::optional<std::string> DoubtOfLossAt(const History& history, const LogCut& cut);

}  // namespace harbor
