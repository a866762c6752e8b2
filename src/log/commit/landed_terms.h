#pragma once

// The terms that come with landed entries. See Piece::begins.

#include "log/commit/collection.h"
#include "log/format/history.h"

namespace harbor {

// Far more than a term with all the gaps that it can remember takes.
constexpr size_t kMaxPackedTermBytes = 16 * kKiB;

// By their first positions.
using LandedTerms = std::map<Position, Term>;

// What goes with a chunk of this term that begins at `first`.
Added<Bytes> TermBegunAt(const Term& term, Position first);
// Throws kInvalid unless it is a shipped term of this line that begins at `first`.
void CheckTermBegunAt(BytesView packed, TermId line, Position first);
void NoteTerms(const Collected& answer, LandedTerms& terms);

// Whether a log that has this history, and ends at `last`, has yet to add that term of its line.
inline bool IsNewTo(const History& history, Position last, const Term& term) {
  return term.first > std::max(last, history.terms.back().first);
}

}  // namespace harbor
