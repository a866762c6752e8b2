#include "log/format/history.h"

#include <algorithm>

namespace harbor {
namespace {

// Enough to tell a peer that is far behind from one on another history.
constexpr size_t kTermsRemembered = 256;

// An id that names a loss has its top bit set and its lowest clear. The position's lowest 24 bits
// lie above that one, and the rest is random.
constexpr uint64_t kTopBit = uint64_t{1} << 63;
constexpr uint64_t kLossBits = kTopBit | ((uint64_t{1} << 25) - 1);

}  // namespace

TermId IdThatNamesLoss(Position after, uint64_t random) {
  return IdLike(TermId{kTopBit | after << 1}, random);
}

TermId IdLike(TermId id, uint64_t random) {
  const bool names_loss = (Raw(id) & (kTopBit | 1)) == kTopBit;
  return TermId{names_loss ? (Raw(id) & kLossBits) | (random & ~kLossBits) : random | 1};
}

bool History::HasLossAfter(Position position) const {
  const auto next = std::ranges::upper_bound(terms, position, {}, &Term::first);
  if (next == terms.end() || next->first != position + 1) return false;
  return std::any_of(next, terms.end(), [position](const Term& term) {
    return IdLike(term.id, 0) == IdThatNamesLoss(position, 0);
  });
}

const Term* History::At(Position position) const {
  const auto after = std::ranges::upper_bound(terms, position, {}, &Term::first);
  return after == terms.begin() ? nullptr : &*std::prev(after);
}

const Term& History::TimesAt(Position position) const {
  static const Term kNone;
  const Term* term = At(position);
  return term != nullptr ? *term : kNone;
}

LogTime History::DatesAt(Position position, WallMs time_ms) const {
  const Term& term = TimesAt(position);
  LogTime time(time_ms + term.doubted_ms);
  time.ahead_of_date_ms = term.AheadOfDate();
  time.gaps = term.gaps;
  return time;
}

History History::Part(Position first, Position last) const {
  History part;
  const Position from = TimesAt(first).first;
  std::ranges::copy_if(terms, std::back_inserter(part.terms),
                       [&](const Term& term) { return from <= term.first && term.first <= last; });
  return part;
}

TermId History::IdAt(Position position) const {
  const Term* term = At(position);
  return term != nullptr ? term->id : TermId{};
}

bool History::Has(Position position, TermId id) const {
  return position == 0 || (id != TermId{} && IdAt(position) == id);
}

Position History::EndOfTerm(Position position, Position last) const {
  const auto after = std::ranges::upper_bound(terms, position, {}, &Term::first);
  return after == terms.end() ? last : std::min(last, after->first - 1);
}

void History::Add(Term term) {
  DropAfter(term.first - 1);
  terms.push_back(std::move(term));
}

void History::DropAfter(Position last) {
  std::erase_if(terms, [last](const Term& term) { return term.first > last; });
}

void History::ForgetBefore(Position position) {
  ptrdiff_t count = 0;
  while (terms.size() - count > kTermsRemembered && terms[count + 1].first <= position) {
    ++count;
  }
  terms.erase(terms.begin(), terms.begin() + count);
}

Position CommonPrefix(const History& one, Position one_last, const History& other,
                      Position other_last) {
  Position common = 0;
  for (const Term& term : one.terms) {
    const bool in_both = term.first <= std::min(one_last, other_last);
    if (!in_both || !other.Has(term.first, term.id)) continue;
    common = std::min(one.EndOfTerm(term.first, one_last), other.EndOfTerm(term.first, other_last));
  }
  return common;
}

Position LatestFork(const History& one, Position one_last, const History& other,
                    Position other_last) {
  const Position common = CommonPrefix(one, one_last, other, other_last);
  if (common > 0 || one.terms.empty() || other.terms.empty()) return common;
  const Term& ours = one.terms.front();
  const Term& theirs = other.terms.front();
  if (ours.founder != theirs.founder) return 0;
  return std::min({one_last, other_last, std::max(ours.first, theirs.first) - 1});
}

}  // namespace harbor
