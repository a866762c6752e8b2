#include "log/format/unnamed_losses.h"

#include "log/format/step_back.h"

namespace harbor {
namespace {

// One in 16 million of the earlier releases' ids has this by chance.
constexpr uint64_t kMarkBits = (uint64_t{1} << 25) - 1;
constexpr uint64_t kMark = 0x1a5'c0d3;

bool IsMarked(TermId id) { return (Raw(id) & kMarkBits) == kMark; }
bool NamesLoss(TermId id) { return IdLike(id, 0) != IdLike(TermId{}, 0); }

}  // namespace

TermId NewTermId(TermId replaced, uint64_t random) {
  return NamesLoss(replaced) ? IdLike(replaced, random) : TermId{(random & ~kMarkBits) | kMark};
}

TermId IdThatTellsTheSame(TermId id, uint64_t random) {
  return IsMarked(id) ? NewTermId(id, random) : IdLike(id, random);
}

bool MayHideLossAfter(const History& history, Position position) {
  const auto next = std::ranges::upper_bound(history.terms, position, {}, &Term::first);
  if (next == history.terms.end() || next->first != position + 1) return false;
  if (position > 0 && ReignOf(history.TimesAt(position)) != ReignOf(*next)) return false;
  // A writer that names losses names the last one before it, but knows of none before that.
  for (auto term = next; term != history.terms.end() && ReignOf(*term) == ReignOf(*next); ++term) {
    if (term != next && history.HasLossAfter(term->first - 1)) return true;
    if (IsMarked(term->id) || NamesLoss(term->id)) return false;
  }
  return true;
}

std::optional<std::string> DoubtOfLossAt(const History& history, const LogCut& cut) {
  if (!MayHideLossAfter(history, cut.point.position)) return std::nullopt;
  const int64_t before_ms = cut.time_ms - cut.kept.time_ms;
  const int64_t after_ms = cut.dropped.term.DateOf(cut.dropped.time_ms) - cut.date_ms();
  return fmt::format(
      "that time is in doubt, since an earlier release did not record whether it accepted a loss "
      "then; try {} s earlier or {} s later",
      before_ms / 1000 + 1, after_ms / 1000 + 1);
}

}  // namespace harbor
