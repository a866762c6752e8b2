#include "log/state/gaps.h"

#include <algorithm>

namespace harbor {
namespace {

constexpr int64_t kLongestOutageMs = std::chrono::years(100) / std::chrono::milliseconds(1);

bool IsOpen(const Gap& gap) { return !gap.length_ms; }

void CheckLength(int64_t total_ms) {
  if (total_ms < 0 || total_ms > kLongestOutageMs) {
    Fail(Fault::kInvalid, "an outage must be between 0 and 100 years long");
  }
}

}  // namespace

SpellId Gaps::SpellAfter(size_t index) const {
  return index + 1 < remembered.size() ? remembered[index + 1].spell_before : spell;
}

int64_t Gaps::ByDates(size_t index, int64_t ahead_of_date_ms) const {
  const bool is_last = index + 1 == remembered.size();
  return remembered[index].ahead_of_date_ms -
         (is_last ? ahead_of_date_ms : remembered[index + 1].ahead_of_date_ms);
}

Lapse Gaps::Since(uint32_t passed, int64_t ahead_of_date_ms) const {
  Lapse lapse;
  const size_t first = passed - std::min(passed, forgotten);
  const int64_t shared_ms = first < remembered.size() ? remembered[first].shared_ms : 0;
  bool all_measured = true;
  for (size_t i = first; i < remembered.size(); ++i) {
    const Gap& gap = remembered[i];
    const int64_t length_ms = gap.length_ms.value_or(0);
    const int64_t sure_ms = gap.counted_ms > 0 ? std::min(length_ms, gap.counted_ms) : length_ms;
    lapse.measured_ms += sure_ms;
    lapse.unsure_ms += gap.counted_ms + length_ms - sure_ms;
    all_measured &= gap.length_ms.has_value();
  }
  if (!all_measured || shared_ms > 0) {
    lapse.by_date_ms = remembered[first].ahead_of_date_ms - ahead_of_date_ms;
  }
  // Nothing tells which of the forgotten gaps came since, so none is sure and all may count.
  if (passed < forgotten) {
    lapse.by_date_ms = lapse.by_date_ms.value_or(lapse.measured_ms) + forgotten_ms;
  } else if (all_measured) {
    lapse.most_ms = lapse.measured_ms + shared_ms;
  }
  return lapse;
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

void Gaps::Add(Gap gap, SpellId spell_after) {
  remembered.push_back(gap);
  spell = spell_after;
  if (remembered.size() <= kMostRemembered) return;
  const int64_t by_dates_ms = ByDates(0, gap.ahead_of_date_ms);
  forgotten_ms += remembered.front().length_ms.value_or(std::max<int64_t>(by_dates_ms, 0));
  forgotten_ms += remembered.front().counted_ms;
  ++forgotten;
  remembered.erase(remembered.begin());
}

// The dates between two gaps are not used. Nobody can say afterwards whether they were right.
void Gaps::SettleByDates(int64_t ahead_of_date_ms) {
  const int64_t total_ms = Unmeasured(ahead_of_date_ms).value_or(OpenGaps{}).by_date_ms;
  if (total_ms < -kDateSlackMs) {
    Fail(Fault::kRefused,
         "the date went back across an outage, so it cannot tell the length; correct the "
         "clocks, or give the length with --outage");
  }
  const auto first = std::ranges::find_if(remembered, IsOpen);
  if (first != remembered.end() && first->date_was_denied) {
    Fail(
        Fault::kRefused,
        "the cluster's date differed from its machines' clocks when the outage began, so it cannot "
        "tell the length; give the length with --outage");
  }
  CheckLength(std::max<int64_t>(total_ms, 0));
  GiveToOpen(total_ms);
}

void Gaps::SettleAs(int64_t total_ms) {
  CheckLength(total_ms);
  for (const Gap& gap : remembered) {
    if (IsOpen(gap)) total_ms -= gap.seen_ms;
  }
  GiveToOpen(total_ms);
}

void Gaps::GiveToOpen(int64_t total_ms) {
  const size_t first = std::ranges::find_if(remembered, IsOpen) - remembered.begin();
  if (first < remembered.size())
    Share(first, remembered.size() - 1, std::max<int64_t>(total_ms, 0));
}

void Gaps::Measure(size_t first, size_t last, int64_t total_ms) {
  for (size_t i = first; i <= last; ++i) {
    total_ms -= remembered[i].length_ms.value_or(0);
  }
  Share(first, last, std::max<int64_t>(total_ms, 0));
}

// `open_ms` is the total of those gaps that are open.
void Gaps::Share(size_t first, size_t last, int64_t open_ms) {
  HARBOR_CHECK(!remembered[first].length_ms);
  while (remembered[last].length_ms) {
    --last;
  }
  remembered[first].length_ms = open_ms;
  for (size_t i = first + 1; i <= last; ++i) {
    remembered[i].length_ms = remembered[i].length_ms.value_or(0);
    remembered[i].shared_ms += open_ms;
  }
}

}  // namespace harbor
