#include "log/state/gaps.h"

#include <algorithm>
#include <ranges>
#include <span>

#include "log/state/unfinished.h"

namespace harbor {
namespace {

constexpr int64_t kLongestOutageMs = std::chrono::years(100) / std::chrono::milliseconds(1);

bool IsOpen(const Gap& gap) { return !gap.length_ms; }

// An open gap counts as 0.
GapLength LengthOf(const Gap& gap) {
  const int64_t length_ms = gap.length_ms.value_or(0);
  const int64_t sure_ms = gap.counted_ms > 0 ? std::min(length_ms, gap.counted_ms) : length_ms;
  return {sure_ms, gap.counted_ms + length_ms - sure_ms, gap.shared_ms};
}

void CheckLength(int64_t total_ms) {
  if (total_ms < 0 || total_ms > kLongestOutageMs) {
    Fail(Fault::kInvalid, "an outage must be between 0 and 100 years long");
  }
}

}  // namespace

Lapse Gaps::Since(uint32_t passed, int64_t ahead_of_date_ms, int64_t date_behind_ms) const {
  passed &= ~kUnfinishedBit;
  if (passed >= count()) return {};
  Lapse lapse =
      RememberedSince(passed - std::min(passed, forgotten), ahead_of_date_ms, date_behind_ms);
  const GapLength earlier = ForgottenSince(passed);
  lapse.least_ms += earlier.sure_ms;
  lapse.likely_ms += earlier.sure_ms + earlier.unsure_ms;
  if (lapse.most_ms) *lapse.most_ms += earlier.sure_ms + earlier.unsure_ms;
  return lapse;
}

Lapse Gaps::RememberedSince(size_t first, int64_t ahead_of_date_ms, int64_t date_behind_ms) const {
  const auto gaps = std::span(remembered).subspan(first);
  if (gaps.empty()) return {};
  int64_t sure_ms = 0;
  int64_t unsure_ms = 0;
  for (const GapLength& length : gaps | std::views::transform(LengthOf)) {
    sure_ms += length.sure_ms;
    unsure_ms += length.unsure_ms;
  }
  const int64_t by_date_ms = gaps.front().ahead_of_date_ms - ahead_of_date_ms;
  const bool are_measured = std::ranges::none_of(gaps, IsOpen);
  const int64_t limit_ms = are_measured ? sure_ms + gaps.front().shared_ms : INT64_MAX;
  const auto bounded = [&](int64_t ms) { return std::max(std::min(ms, limit_ms), sure_ms); };
  Lapse lapse{sure_ms, bounded(by_date_ms), std::nullopt};
  // A date that shows less time than has surely passed is wrong, and shows nothing.
  if (!gaps.front().date_was_denied && by_date_ms >= sure_ms - kDateSlackMs) {
    lapse.most_ms = bounded(by_date_ms + date_behind_ms) + unsure_ms;
  } else if (are_measured) {
    lapse.most_ms = limit_ms + unsure_ms;
  }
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

std::optional<OpenGaps> Gaps::Unmeasured(int64_t ahead_of_date_ms) const {
  OpenGaps open{.spell = spell};
  for (const Gap& gap : remembered) {
    if (gap.length_ms) {
      if (open.count > 0) open.by_date_ms -= *gap.length_ms;
      continue;
    }
    open.seen_ms = open.seen_ms.value_or(0) + gap.seen_ms;
    if (open.count++ == 0) {
      open.since_ms = gap.at_ms - gap.ahead_of_date_ms;
      open.by_date_ms = gap.ahead_of_date_ms - ahead_of_date_ms;
    }
  }
  return open.count > 0 ? std::optional(open) : std::nullopt;
}

void Gaps::Add(Gap gap, SpellId spell_after, FormatLevel level) {
  const Lapse so_far = RememberedSince(0, gap.ahead_of_date_ms, 0);
  remembered.push_back(gap);
  spell = spell_after;
  if (remembered.size() <= kMostRemembered) return;
  GapLength length = LengthOf(remembered[0]);
  if (IsOpen(remembered[0])) {
    length.unsure_ms +=
        std::max<int64_t>(remembered[0].ahead_of_date_ms - remembered[1].ahead_of_date_ms, 0);
  }
  if (so_far.most_ms)
    length.shared_ms = std::min(length.shared_ms, *so_far.most_ms - so_far.least_ms);
  forgotten_ms += length.sure_ms + length.unsure_ms;
  ++forgotten;
  remembered.erase(remembered.begin());
  // A list that left one out would misplace all before it.
  if (level < FormatLevel::kSafeguards) return forgotten_lengths.reset();
  std::vector<GapLength>& lengths =
      forgotten_lengths ? *forgotten_lengths : forgotten_lengths.emplace();
  lengths.push_back(length);
  if (lengths.size() > kMostLengths) lengths.erase(lengths.begin());
}

// The dates between two gaps are not used. Nobody can say afterwards whether they were right.
void Gaps::SettleByDates(int64_t ahead_of_date_ms) {
  const int64_t total_ms = Unmeasured(ahead_of_date_ms).value_or(OpenGaps{}).by_date_ms;
  if (total_ms < -kDateSlackMs) {
    Fail(Fault::kRefused,
         "the date went back across an outage, so it cannot tell the length; correct the "
         "clocks, or give the length with --outage");
  }
  // The first one's writer may not have heard the site that denied the date at a later one.
  const auto is_denied = [](const Gap& gap) { return IsOpen(gap) && gap.date_was_denied; };
  if (std::ranges::any_of(remembered, is_denied)) {
    Fail(Fault::kRefused,
         "the cluster's date differed from its machines' or a peer's clocks when the outage began, "
         "so it cannot tell the length; give the length with --outage and --force");
  }
  CheckLength(std::max<int64_t>(total_ms, 0));
  GiveToOpen(0, total_ms);
}

void Gaps::SettleAs(int64_t total_ms) {
  CheckLength(total_ms);
  for (const Gap& gap : remembered) {
    if (IsOpen(gap)) total_ms -= gap.seen_ms;
  }
  GiveToOpen(0, total_ms);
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
