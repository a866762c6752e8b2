#include "log/owner/past_cut.h"

#include "log/format/date_cuts.h"
#include "log/format/past_states.h"
#include "log/format/unnamed_losses.h"
#include "log/owner/past_entries.h"

namespace harbor {
namespace {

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
      std::optional<LogCut> cut = CutInRun(history, last, *run, moment, kept);
      if (!cut) continue;
      // No term names a loss that 0.4.0 accepted, unless the cluster has been primary since.
      const bool ends_term = cut->dropped.term.first == kept.position + 1;
      if (ends_term && open_log.state().accepted_end == kept.position) FailAsAbsent();
      co_return std::move(*cut);
    }
  }
}

LogCut UnlessInDoubt(const OpenLog& open_log, LogCut cut) {
  if (const auto doubt = DoubtOfLossAt(open_log.state().history, cut)) {
    throw Error(Fault::kRefused, *doubt);
  }
  return cut;
}

}  // namespace

Task<LogCut> CutAtLogTime(OpenLog& open_log, WallMs time_ms) {
  co_await AwaitEntryAfter(open_log, [time_ms] { return time_ms; });
  co_return UnlessInDoubt(open_log, co_await Cut(open_log, {time_ms}));
}

Task<LogCut> CutAtDate(OpenLog& open_log, WallMs date_ms) {
  const auto last_term = [&open_log]() -> const Term& {
    return open_log.state().history.TimesAt(open_log.entries.last());
  };
  co_await AwaitEntryAfter(open_log, [&] { return TimeOfDate(last_term(), date_ms); });
  const DatedLog log{open_log.state().history, open_log.entries.end(),
                     std::bind_front(Cut, std::ref(open_log))};
  co_return UnlessInDoubt(open_log, OnlyCut(co_await CutsAtDate(log, date_ms)));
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
  co_return UnlessInDoubt(open_log, co_await Cut(open_log, moment));
}

}  // namespace harbor
