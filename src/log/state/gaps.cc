#include "log/state/gaps.h"

#include <algorithm>
#include <ranges>
#include <span>

#include "log/state/unfinished.h"

namespace harbor {
namespace {

constexpr int64_t kLongestOutageMs = std::chrono::years(100) / std::chrono::milliseconds(1);

bool IsOpen(const Gap& gap) { return !gap.length_ms; }
bool HasBound(const Gap& gap) { return IsOpen(gap) && gap.at_most_ms; }

// An open gap counts as 0.
GapLength LengthOf(const Gap& gap) {
  const int64_t length_ms = gap.length_ms.value_or(0);
  const int64_t sure_ms = gap.counted_ms > 0 ? std::min(length_ms, gap.counted_ms) : length_ms;
  return {sure_ms, gap.counted_ms + length_ms - sure_ms, gap.shared_ms};
}

// Of gaps that are bounded together: by the first's bound if it has one, and else by the dates from
// its start until `end`.
Lapse OfRun(std::span<const Gap> run, PresentDate end) {
  const Gap& first = run.front();
  int64_t sure_ms = 0;
  int64_t unsure_ms = 0;
  for (const GapLength& length : run | std::views::transform(LengthOf)) {
    sure_ms += length.sure_ms;
    unsure_ms += length.unsure_ms;
  }
  std::optional<int64_t> limit_ms;
  if (HasBound(first)) limit_ms = first.at_most_ms;
  if (std::ranges::none_of(run, IsOpen)) limit_ms = sure_ms + first.shared_ms;
  const auto bounded = [&](int64_t ms) {
    return std::clamp(ms, sure_ms, limit_ms.value_or(INT64_MAX));
  };

  const int64_t by_date_ms = first.ahead_of_date_ms - end.ahead_of_date_ms;
  Lapse lapse{sure_ms, bounded(by_date_ms), limit_ms};
  if (end.later_date_ms && !first.date_was_denied && !HasBound(first)) {
    const int64_t shown_ms = first.earlier_date_ms.value_or(0) + by_date_ms + *end.later_date_ms;
    // Dates that show less time than has surely passed are wrong, and show nothing.
    if (shown_ms >= sure_ms - kDateSlackMs) lapse.most_ms = bounded(shown_ms + kDateMarginMs);
  }
  if (lapse.most_ms) *lapse.most_ms += unsure_ms;
  return lapse;
}

// The dates between gaps may have been wrong, so as few are used as can be. A run begins only where
// a length is missing, and goes on to the present, unless an operator's bound comes first.
Lapse OfGaps(std::span<const Gap> gaps, PresentDate present) {
  Lapse sum;
  for (auto begin = gaps.begin(); begin != gaps.end();) {
    const bool lacks_share = begin == gaps.begin() && begin->shared_ms > 0;
    const bool needs_dates = lacks_share || (IsOpen(*begin) && !HasBound(*begin));
    const auto end = needs_dates ? std::find_if(begin, gaps.end(), HasBound) : begin + 1;
    Lapse part;
    if (needs_dates || IsOpen(*begin)) {
      part = OfRun({begin, end}, end == gaps.end() ? present : PresentDate{end->ahead_of_date_ms});
    } else {
      const GapLength length = LengthOf(*begin);
      part = {length.sure_ms, length.sure_ms, length.sure_ms + length.unsure_ms};
    }
    sum.least_ms += part.least_ms;
    sum.likely_ms += part.likely_ms;
    sum.most_ms =
        sum.most_ms && part.most_ms ? std::optional(*sum.most_ms + *part.most_ms) : std::nullopt;
    begin = end;
  }
  return sum;
}

// Of an open gap that is being forgotten. A margin for each would add up, and the dates' errors do
// not, since one's end is the next one's start.
int64_t LastBoundOf(const Gap& gap, const Gap& next) {
  const int64_t earlier_ms = gap.earlier_date_ms.value_or(0) - next.earlier_date_ms.value_or(0);
  const int64_t shown_ms =
      gap.ahead_of_date_ms - next.ahead_of_date_ms + std::max<int64_t>(earlier_ms, 0);
  return gap.at_most_ms.value_or(std::max<int64_t>(shown_ms, 0));
}

}  // namespace

Lapse Gaps::Since(uint32_t passed, PresentDate present) const {
  passed &= ~kUnfinishedBit;
  if (passed >= count()) return {};
  Lapse lapse =
      OfGaps(std::span(remembered).subspan(passed - std::min(passed, forgotten)), present);
  const GapLength earlier = ForgottenSince(passed);
  lapse.least_ms += earlier.sure_ms;
  lapse.likely_ms += earlier.sure_ms + earlier.unsure_ms;
  if (lapse.most_ms) *lapse.most_ms += earlier.sure_ms + earlier.unsure_ms;
  return lapse;
}

GapLength Gaps::ForgottenSince(uint32_t passed) const {
  if (passed >= forgotten) return {};
  const auto kept =
      forgotten_lengths ? std::span(*forgotten_lengths) : std::span<const GapLength>();
  const size_t wanted = forgotten - passed;
  const auto lengths = kept.last(std::min(wanted, kept.size()));
  GapLength sum;
  for (const GapLength& length : lengths) {
    sum.sure_ms += length.sure_ms;
    sum.unsure_ms += length.unsure_ms;
  }
  // Nothing tells which of the others came since, so none is sure and all may count.
  if (lengths.size() < wanted) return {sum.sure_ms, forgotten_ms - sum.sure_ms};
  return {sum.sure_ms, sum.unsure_ms + lengths.front().shared_ms};
}

int64_t Gaps::MeasuredAfter(WallMs time_ms) const {
  int64_t sum_ms = 0;
  for (const Gap& gap : remembered) {
    if (gap.at_ms >= time_ms) sum_ms += gap.length_ms.value_or(0);
  }
  return sum_ms;
}

bool Gaps::HasOpen() const { return std::ranges::any_of(remembered, IsOpen); }

std::optional<OpenGaps> Gaps::Unmeasured(PresentDate present) const {
  OpenGaps open{.spell = spell};
  for (std::span<const Gap> rest = remembered; !rest.empty(); rest = rest.subspan(1)) {
    const Gap& gap = rest.front();
    if (gap.length_ms) {
      if (open.count > 0) open.by_date_ms -= *gap.length_ms;
      continue;
    }
    if (open.count++ == 0) {
      open.since_ms = gap.at_ms - gap.ahead_of_date_ms;
      open.by_date_ms = gap.ahead_of_date_ms - present.ahead_of_date_ms;
    }
    open.at_most_ms = gap.at_most_ms;
    if (!open.unbounded && !HasBound(gap) && !OfGaps(rest, present).most_ms) {
      open.unbounded = rest.size();
    }
  }
  return open.count > 0 ? std::optional(open) : std::nullopt;
}

void Gaps::Add(Gap gap, SpellId spell_after) {
  const Lapse so_far = OfGaps(remembered, {gap.ahead_of_date_ms});
  remembered.push_back(gap);
  spell = spell_after;
  if (remembered.size() <= kMostRemembered) return;
  GapLength length = LengthOf(remembered[0]);
  if (IsOpen(remembered[0])) length.unsure_ms += LastBoundOf(remembered[0], remembered[1]);
  if (so_far.most_ms)
    length.shared_ms = std::min(length.shared_ms, *so_far.most_ms - so_far.least_ms);
  forgotten_ms += length.sure_ms + length.unsure_ms;
  ++forgotten;
  remembered.erase(remembered.begin());
  std::vector<GapLength>& lengths =
      forgotten_lengths ? *forgotten_lengths : forgotten_lengths.emplace();
  lengths.push_back(length);
  if (lengths.size() > kMostLengths) lengths.erase(lengths.begin());
}

uint32_t Gaps::Bound(uint32_t last, int64_t at_most_ms) {
  if (at_most_ms < 0 || at_most_ms > kLongestOutageMs) {
    Fail(Fault::kInvalid, "an outage must be between 0 and 100 years long");
  }
  uint32_t bounded = 0;
  for (Gap& gap : std::span(remembered).last(std::min<size_t>(last, remembered.size()))) {
    if (!IsOpen(gap)) continue;
    gap.at_most_ms = at_most_ms;
    ++bounded;
  }
  return bounded;
}

// Only against the present spell: the difference of two lower bounds could be too long.
void Gaps::Measure(const std::function<std::optional<int64_t>(SpellId)>& ahead_ms) {
  for (size_t first = remembered.size(); first-- > 0;) {
    if (!IsOpen(remembered[first])) continue;
    std::optional<int64_t> open_ms = ahead_ms(remembered[first].spell_before);
    if (!open_ms) continue;
    for (const Gap& gap : std::span(remembered).subspan(first)) {
      *open_ms -= gap.length_ms.value_or(0);
    }
    GiveToOpen(first, *open_ms);
  }
}

void Gaps::GiveToOpen(size_t first, int64_t open_ms) {
  const auto gaps = std::span(remembered).subspan(first);
  const auto earliest = std::ranges::find_if(gaps, IsOpen);
  if (earliest == gaps.end()) return;
  const auto end = std::ranges::find_if(gaps | std::views::reverse, IsOpen).base();
  open_ms = std::max<int64_t>(open_ms, 0);
  earliest->length_ms = open_ms;
  for (Gap& gap : std::span(earliest + 1, end)) {
    gap.length_ms = gap.length_ms.value_or(0);
    gap.shared_ms += open_ms;
  }
}

}  // namespace harbor
