#include "log/state/gaps.h"

#include <algorithm>
#include <utility>

namespace harbor {
namespace {

constexpr int64_t kLongestOutageMs = std::chrono::years(100) / std::chrono::milliseconds(1);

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
  for (size_t i = first; i < remembered.size(); ++i) {
    if (const std::optional<int64_t>& length_ms = remembered[i].length_ms) {
      lapse.measured_ms += *length_ms;
    } else {
      lapse.by_date_ms = remembered[first].ahead_of_date_ms - ahead_of_date_ms;
    }
  }
  // Nothing tells which of the forgotten gaps came since, so none is sure and all may count.
  if (passed < forgotten) {
    lapse.by_date_ms = lapse.by_date_ms.value_or(lapse.measured_ms) + forgotten_ms;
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
  for (size_t i = 0; i < remembered.size(); ++i) {
    const Gap& gap = remembered[i];
    if (gap.length_ms) continue;
    if (open.count++ == 0) open.since_ms = gap.at_ms - gap.ahead_of_date_ms;
    open.by_date_ms += ByDates(i, ahead_of_date_ms);
  }
  return open.count > 0 ? std::optional(open) : std::nullopt;
}

void Gaps::Add(Gap gap, SpellId spell_after) {
  remembered.push_back(gap);
  spell = spell_after;
  if (remembered.size() <= kMostRemembered) return;
  const int64_t by_dates_ms = ByDates(0, gap.ahead_of_date_ms);
  forgotten_ms += remembered.front().length_ms.value_or(std::max<int64_t>(by_dates_ms, 0));
  ++forgotten;
  remembered.erase(remembered.begin());
}

void Gaps::SettleByDates(int64_t ahead_of_date_ms) {
  std::vector<Gap> settled = remembered;
  for (size_t i = 0; i < settled.size(); ++i) {
    if (settled[i].length_ms) continue;
    const int64_t length_ms = ByDates(i, ahead_of_date_ms);
    if (length_ms < -kDateSlackMs) {
      Fail(Fault::kRefused,
           "the date went back across an outage, so it cannot tell the length; correct the "
           "clocks, or give the length with --outage");
    }
    settled[i].length_ms = std::max<int64_t>(length_ms, 0);
  }
  remembered = std::move(settled);
}

void Gaps::SettleAs(int64_t total_ms) {
  if (total_ms < 0 || total_ms > kLongestOutageMs) {
    Fail(Fault::kInvalid, "an outage must be between 0 and 100 years long");
  }
  for (Gap& gap : remembered) {
    if (!gap.length_ms) gap.length_ms = std::exchange(total_ms, 0);
  }
}

}  // namespace harbor
