#include "log/format/date_cuts.h"

#include <ranges>

#include "cluster/members/time/clock.h"

namespace harbor {
namespace {

// Whether two terms put a date at the same moment, as nearly as clocks agree.
bool DateAlike(const Term& one, const Term& other) {
  return one.gaps.count() == other.gaps.count() && ClocksAgree(one.DateOf(0), other.DateOf(0));
}

// Terms that date alike still differ a little. At the oldest entry that is kept, the newest of them
// may put the date before that entry, though the entry's own term does not.
Task<LogCut> CutNear(const DatedLog& log, const Term& term, WallMs date_ms) {
  auto cut = co_await Try(log.cut({TimeOfDate(term, date_ms)}));
  WallMs latest_ms = TimeOfDate(term, date_ms);
  for (const Term& other : log.history.terms) {
    const WallMs time_ms = TimeOfDate(other, date_ms);
    if (DateAlike(term, other) && time_ms < log.end.time_ms)
      latest_ms = std::max(latest_ms, time_ms);
  }
  if (!cut.Is(Fault::kNotFound) || latest_ms == TimeOfDate(term, date_ms)) co_return *cut;
  co_return co_await log.cut({latest_ms});
}

// Clocks that were set back have shown some dates twice, and those set forward have skipped some.
Task<std::vector<LogCut>> CutsInTerms(const DatedLog& log, WallMs date_ms) {
  std::vector<Term> unlike;
  for (const Term& term : log.history.terms | std::views::reverse) {
    const bool is_reached = TimeOfDate(term, date_ms) < log.end.time_ms;
    if (is_reached && std::ranges::none_of(unlike, std::bind_front(DateAlike, std::cref(term)))) {
      unlike.push_back(term);
    }
  }
  std::vector<LogCut> cuts;
  for (const Term& term : unlike) {
    auto cut = co_await Try(CutNear(log, term, date_ms));
    if (cut.Is(Fault::kNotFound)) continue;
    const Term& own = DateAlike(term, cut->kept.term) ? cut->kept.term : cut->dropped.term;
    if (!DateAlike(term, own)) continue;
    const WallMs time_ms = std::min(TimeOfDate(own, date_ms), log.end.time_ms - 1);
    if (time_ms != cut->time_ms) cut = co_await Try(log.cut({time_ms}));
    if (!cut.Is(Fault::kNotFound)) cuts.push_back(std::move(*cut));
  }
  co_return cuts;
}

Task<std::vector<LogCut>> CutsInGaps(const DatedLog& log, WallMs date_ms) {
  const Term last = log.history.TimesAt(log.end.position);
  const std::vector<Gap>& gaps = last.gaps.remembered;
  std::vector<LogCut> cuts;
  for (size_t i = 0; i < gaps.size(); ++i) {
    const int64_t ahead_ms =
        i + 1 < gaps.size() ? gaps[i + 1].ahead_of_date_ms : last.AheadOfDate();
    const int64_t length_ms = gaps[i].length_ms.value_or(gaps[i].ahead_of_date_ms - ahead_ms);
    const int64_t into_ms = date_ms + gaps[i].ahead_of_date_ms - gaps[i].at_ms;
    if (into_ms < 0 || into_ms > length_ms || gaps[i].at_ms >= log.end.time_ms) {
      continue;
    }
    auto cut = co_await Try(log.cut({gaps[i].at_ms, into_ms}));
    if (!cut.Is(Fault::kNotFound)) cuts.push_back(std::move(*cut));
  }
  co_return cuts;
}

bool SpansOpenGap(const Gaps& gaps, const LogCut& cut) {
  for (uint32_t gap = cut.kept.term.gaps.count(); gap < cut.dropped.term.gaps.count(); ++gap) {
    if (gap < gaps.forgotten || gap >= gaps.count()) return true;
    if (!gaps.remembered[gap - gaps.forgotten].length_ms) return true;
  }
  return false;
}

}  // namespace

void LearnLengths(Gaps& then, const Gaps& now) {
  const size_t count = then.remembered.size();
  if (now.forgotten != then.forgotten || now.remembered.size() < count) return;
  if (now.remembered.size() > count && now.remembered[count].shared_ms > 0) return;
  std::copy_n(now.remembered.begin(), count, then.remembered.begin());
}

void FailAsAbsent() {
  Fail(Fault::kNotFound, "history does not have that time; `harbor status` shows its reach");
}

std::optional<LogCut> CutInRun(const History& history, Position last, const Run& run,
                               LogMoment moment, Applied& kept) {
  for (BytesView rest = run.entries; const auto entry = TakeEntry(rest);) {
    if (entry->time_ms <= moment.time_ms) {
      kept = {kept.position + 1, entry->time_ms};
      continue;
    }
    const Term* term = history.At(std::max<Position>(kept.position, 1));
    if (term == nullptr || kept.time_ms > moment.time_ms) FailAsAbsent();
    const Term& next = history.TimesAt(kept.position + 1);
    if (history.HasLossAfter(kept.position)) FailAsAbsent();
    LogCut cut{.point = {kept.position, history.IdAt(kept.position)},
               .kept = {*term, kept.time_ms},
               .dropped = {next, entry->time_ms},
               .time_ms = moment.time_ms + moment.into_gap_ms};
    LearnLengths(cut.kept.term.gaps, history.TimesAt(last).gaps);
    return cut;
  }
  return std::nullopt;
}

Task<std::vector<LogCut>> CutsAtDate(const DatedLog& log, WallMs date_ms) {
  std::vector<LogCut> cuts = co_await CutsInGaps(log, date_ms);
  std::ranges::move(co_await CutsInTerms(log, date_ms), std::back_inserter(cuts));
  // No clock showed a date before the log's first entry.
  const auto is_before_all = [](const LogCut& cut) { return cut.point.position == 0; };
  if (!std::ranges::all_of(cuts, is_before_all)) std::erase_if(cuts, is_before_all);
  for (LogCut& cut : cuts) {
    cut.is_guess = SpansOpenGap(log.history.TimesAt(log.end.position).gaps, cut);
  }
  co_return cuts;
}

LogCut OnlyCut(std::span<const LogCut> cuts) {
  if (cuts.empty()) FailAsAbsent();
  for (const LogCut& cut : cuts) {
    if (cut.point == cuts[0].point || ClocksAgree(cut.time_ms, cuts[0].time_ms)) continue;
    Fail(Fault::kRefused,
         "that date is ambiguous, since the primary's clocks showed it twice; give an age");
  }
  return cuts[0];
}

}  // namespace harbor
