#include "log/owner/past_cut.h"

#include <ranges>

#include "log/format/past_states.h"
#include "log/owner/past_entries.h"

namespace harbor {
namespace {

[[noreturn]] void FailAsAbsent() {
  Fail(Fault::kNotFound, "history does not have that time; `harbor status` shows its reach");
}

// Only a later entry shows that the log has all that are not later.
Task<> AwaitEntryAfter(OpenLog& open_log, std::function<WallMs()> time_ms) {
  const Instant give_up = Now() + 2s + open_log.context.options.heartbeat_interval;
  co_await open_log.ConfirmLast();
  if (!open_log.whole()) Fail(Fault::kRefused, "it is being seeded");
  while (open_log.entries.end().time_ms <= time_ms()) {
    if (Now() >= give_up) {
      Fail(Fault::kRefused, "it has no entry after that time yet, so it may lack some before it");
    }
    open_log.executor.Beat();
    co_await Sleep(20ms);
    co_await open_log.ConfirmLast();
  }
}

// Of an entry at which a segment or a stretch ends.
std::optional<WallMs> RecordedTime(const DirectoryState& state, Position position) {
  for (const auto* segments : {&state.past.segments, &state.segments}) {
    const auto found = std::ranges::lower_bound(*segments, position, {}, &Segment::last);
    if (found != segments->end() && found->last == position) return found->last_time_ms;
  }
  for (const PastStretch& stretch : state.past.stretches) {
    if (stretch.high.position == position) return stretch.high.time_ms;
  }
  return position == state.trimmed.position ? std::optional(state.trimmed.time_ms) : std::nullopt;
}

// The first entry of the first kept segment that has one after this time.
Position SearchStart(const DirectoryState& state, WallMs time_ms) {
  for (const auto* segments : {&state.past.segments, &state.segments}) {
    const auto found = std::ranges::upper_bound(*segments, time_ms, {}, &Segment::last_time_ms);
    if (found != segments->end()) return found->first;
  }
  return state.SealedEnd().position + 1;
}

// Takes in what has been measured since, unless a total may include later gaps.
void LearnLengths(Gaps& then, const Gaps& now) {
  const size_t count = then.remembered.size();
  if (now.forgotten != then.forgotten || now.remembered.size() < count) return;
  if (now.remembered.size() > count && now.remembered[count].shared_ms > 0) return;
  std::copy_n(now.remembered.begin(), count, then.remembered.begin());
}

// The log must have a later entry.
Task<LogCut> Cut(OpenLog& open_log, LogMoment moment) {
  const auto turn = co_await open_log.context.node->past_reads.Take();
  const History& history = open_log.state().history;
  const Position last = open_log.entries.last();
  Applied kept{SearchStart(open_log.state(), moment.time_ms) - 1, moment.time_ms};
  // Even the last entry is trimmed.
  if (kept.position == last) FailAsAbsent();
  if (kept.position > 0) {
    kept.time_ms = RecordedTime(open_log.state(), kept.position).value_or(INT64_MAX);
  }
  KeptEntries entries(open_log, kept.position + 1, {last, history.IdAt(last)});
  while (true) {
    const std::vector<RunPtr> runs = co_await entries.Next();
    HARBOR_CHECK(!runs.empty());
    for (const RunPtr& run : runs) {
      for (BytesView rest = run->entries; const auto entry = TakeEntry(rest);) {
        if (entry->time_ms <= moment.time_ms) {
          kept = {kept.position + 1, entry->time_ms};
          continue;
        }
        const Term* term = history.At(std::max<Position>(kept.position, 1));
        if (term == nullptr || kept.time_ms > moment.time_ms) FailAsAbsent();
        LogCut cut{.point = {kept.position, history.IdAt(kept.position)},
                   .kept = {*term, kept.time_ms},
                   .dropped = {history.TimesAt(kept.position + 1), entry->time_ms},
                   .time_ms = moment.time_ms + moment.into_gap_ms};
        LearnLengths(cut.kept.term.gaps, history.TimesAt(last).gaps);
        co_return cut;
      }
    }
  }
}

WallMs TimeOfDate(const Term& term, WallMs date_ms) { return date_ms - term.DateOf(0); }

// Whether two terms put a date at the same moment, as nearly as clocks agree.
bool DateAlike(const Term& one, const Term& other) {
  return one.gaps.count() == other.gaps.count() && ClocksAgree(one.DateOf(0), other.DateOf(0));
}

// Clocks that were set back have shown some dates twice, and those set forward have skipped some.
Task<std::vector<LogCut>> CutsInTerms(OpenLog& open_log, WallMs date_ms) {
  std::vector<Term> unlike;
  for (const Term& term : open_log.state().history.terms | std::views::reverse) {
    const bool is_reached = TimeOfDate(term, date_ms) < open_log.entries.end().time_ms;
    if (is_reached && std::ranges::none_of(unlike, std::bind_front(DateAlike, std::cref(term)))) {
      unlike.push_back(term);
    }
  }
  std::vector<LogCut> cuts;
  for (const Term& term : unlike) {
    auto cut = co_await Try(Cut(open_log, {TimeOfDate(term, date_ms)}));
    if (cut.Is(Fault::kNotFound)) continue;
    const Term& own = DateAlike(term, cut->kept.term) ? cut->kept.term : cut->dropped.term;
    if (!DateAlike(term, own)) continue;
    const WallMs time_ms = std::min(TimeOfDate(own, date_ms), open_log.entries.end().time_ms - 1);
    if (time_ms != cut->time_ms) cut = co_await Cut(open_log, {time_ms});
    cuts.push_back(std::move(*cut));
  }
  co_return cuts;
}

Task<std::vector<LogCut>> CutsInGaps(OpenLog& open_log, WallMs date_ms) {
  const Term last = open_log.state().history.TimesAt(open_log.entries.last());
  const std::vector<Gap>& gaps = last.gaps.remembered;
  std::vector<LogCut> cuts;
  for (size_t i = 0; i < gaps.size(); ++i) {
    const int64_t ahead_ms =
        i + 1 < gaps.size() ? gaps[i + 1].ahead_of_date_ms : last.AheadOfDate();
    const int64_t length_ms = gaps[i].length_ms.value_or(gaps[i].ahead_of_date_ms - ahead_ms);
    const int64_t into_ms = date_ms + gaps[i].ahead_of_date_ms - gaps[i].at_ms;
    if (into_ms < 0 || into_ms > length_ms || gaps[i].at_ms >= open_log.entries.end().time_ms) {
      continue;
    }
    auto cut = co_await Try(Cut(open_log, {gaps[i].at_ms, into_ms}));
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

Task<LogCut> CutAtLogTime(OpenLog& open_log, WallMs time_ms) {
  co_await AwaitEntryAfter(open_log, [time_ms] { return time_ms; });
  co_return co_await Cut(open_log, {time_ms});
}

Task<LogCut> CutAtDate(OpenLog& open_log, WallMs date_ms) {
  const auto last_term = [&open_log]() -> const Term& {
    return open_log.state().history.TimesAt(open_log.entries.last());
  };
  co_await AwaitEntryAfter(open_log, [&] { return TimeOfDate(last_term(), date_ms); });
  std::vector<LogCut> cuts = co_await CutsInGaps(open_log, date_ms);
  std::ranges::move(co_await CutsInTerms(open_log, date_ms), std::back_inserter(cuts));
  // No clock showed a date before the log's first entry.
  const auto is_before_all = [](const LogCut& cut) { return cut.point.position == 0; };
  if (!std::ranges::all_of(cuts, is_before_all)) std::erase_if(cuts, is_before_all);
  if (cuts.empty()) FailAsAbsent();
  for (const LogCut& cut : cuts) {
    if (cut.point == cuts[0].point || ClocksAgree(cut.time_ms, cuts[0].time_ms)) continue;
    Fail(Fault::kRefused,
         "that date is ambiguous, since the primary's clocks showed it twice; give an age");
  }
  cuts[0].is_guess = SpansOpenGap(last_term().gaps, cuts[0]);
  co_return cuts[0];
}

Task<LogCut> CutAtAge(OpenLog& open_log, int64_t age_ms) {
  ClusterClock& site = open_log.context.cluster.clock();
  const Instant asked_at = Now();
  co_await site.AwaitAgreed();
  co_await open_log.ConfirmLast();
  const Term& term = open_log.state().history.TimesAt(open_log.entries.last());
  const std::vector<Lead> leads = open_log.executor.clock().KnownLeads();
  const auto lead = std::ranges::find(leads, term.spell(), &Lead::spell);
  if (lead == leads.end()) {
    Fail(Fault::kRefused,
         "that age is ambiguous, since nothing has measured the time since its last entry; give a "
         "date");
  }
  const WallMs now_ms = site.Steady() + lead->ms;
  const LogMoment moment = MomentOfAge(term.gaps, now_ms, age_ms + (Now() - asked_at) / 1ms);
  co_await AwaitEntryAfter(open_log, [&moment] { return moment.time_ms; });
  co_return co_await Cut(open_log, moment);
}

}  // namespace harbor
