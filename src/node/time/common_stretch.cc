#include "node/time/common_stretch.h"

#include <algorithm>

#include "core/runtime/for_each.h"
#include "log/format/step_back.h"

namespace harbor {
namespace {

constexpr size_t kLogsAtOnce = 128;
// How much later than one log's last entry before a boot another's may be.
constexpr int64_t kSlackMs = 2 * kClockToleranceMs;

// A place where a log's steady time breaks off though its base is the same on both sides: at a boot
// that an earlier release did not record, at one to the same time as the last, or around another.
struct Break {
  Position after = 0;
  Position resumes = 0;
  // The times on its two sides. Only bounds, if the entries are trimmed.
  WallMs low_ms = 0;
  WallMs high_ms = 0;

  bool Overlaps(const Break& other) const {
    return low_ms <= other.high_ms + kSlackMs && other.low_ms <= high_ms + kSlackMs;
  }
};

// A log's entries of one reign and one base.
struct Stretch {
  LogSpan span;
  WallMs end_ms = 0;  // In steady time.
  std::vector<Break> breaks;
};

// For each log, its last entry of the latest reign and base that all have.
std::vector<Position> EndsInOneSteadyTime(const std::vector<LogDescription>& logs) {
  std::vector<Position> ends;
  ends.reserve(logs.size());
  for (const LogDescription& log : logs) {
    ends.push_back(log.end.position);
  }
  for (bool moved = true; std::exchange(moved, false);) {
    const Term* earliest = nullptr;
    for (size_t log = 0; log < logs.size(); ++log) {
      const Term* term = logs[log].history.At(ends[log]);
      if (term != nullptr && (earliest == nullptr || IsEarlier(*term, *earliest))) earliest = term;
    }
    for (size_t log = 0; earliest != nullptr && log < logs.size(); ++log) {
      const Term* term = logs[log].history.At(ends[log]);
      if (term == nullptr || ShareSteadyTime(*term, *earliest)) continue;
      ends[log] = term->first - 1;
      moved = true;
    }
  }
  return ends;
}

// In the log's own time.
Task<WallMs> TimeAt(const ReadEntries& read, LogId id, const LogDescription& log,
                    Position position) {
  if (position == 0) co_return 0;
  if (position == log.end.position) co_return log.end.time_ms;
  if (position < log.first) Fail(Fault::kNotFound, "log {} is trimmed past that time", Raw(id));
  const EntryPage page = co_await read(ReadLogEntries{id, position});
  BytesView entries = page.entries;
  const std::optional<Entry> entry = TakeEntry(entries);
  if (!entry) Fail(Fault::kRefused, "log {} went back meanwhile", Raw(id));
  co_return entry->time_ms;
}

Task<Break> BreakBetween(const ReadEntries& read, LogId id, const LogDescription& log,
                         const Term& before, const Term& term) {
  const Position after = log.history.EndOfTerm(before.first, log.end.position);
  const Position kept = std::min(log.first, log.end.position);
  const WallMs from_ms = co_await TimeAt(read, id, log, std::max(after, kept)) - before.lead_ms;
  const WallMs to_ms = co_await TimeAt(read, id, log, std::max(term.first, kept)) - term.lead_ms;
  const bool adjoin = after + 1 == term.first;
  co_return Break{.after = after,
                  .resumes = term.first,
                  .low_ms = after < kept ? 0 : std::min(from_ms, to_ms),
                  .high_ms = adjoin ? from_ms : std::max(from_ms, to_ms)};
}

Task<Stretch> StretchOf(const ReadEntries& read, LogId id, const LogDescription& log,
                        Position last) {
  const Term& last_term = log.history.TimesAt(last);
  const WallMs end_ms = co_await TimeAt(read, id, log, last) - last_term.lead_ms;
  Stretch stretch{.span = {1, last}, .end_ms = end_ms};
  const Term* before = nullptr;
  for (const Term& term : log.history.terms) {
    if (term.first > last || !ShareSteadyTime(term, last_term)) continue;
    if (before == nullptr) {
      stretch.span.first = term.first;
    } else if (const bool returns = log.history.At(term.first - 1) != before;
               returns || LongestStepBackMs(*before, term) > kClockToleranceMs) {
      const Break found = co_await BreakBetween(read, id, log, *before, term);
      if (returns || !ClocksAgree(found.low_ms, found.high_ms)) stretch.breaks.push_back(found);
    }
    before = &term;
  }
  co_return stretch;
}

// Whether a log has passed what is the `nth` break, from 0, of another.
bool HasPassed(const Stretch& log, const Break& other, size_t nth) {
  if (log.span.last == 0 || log.end_ms > other.high_ms + kSlackMs) return true;
  const auto is_alike = [&other](const Break& own) { return own.Overlaps(other); };
  if (std::ranges::none_of(log.breaks, is_alike)) return false;
  if (log.breaks.size() > nth) return true;
  Fail(Fault::kRefused,
       "the primary's clocks went back over the same time more than once, so the logs' times do "
       "not compare; promote without --consistent");
}

// The entries between the breaks that all logs have passed and any that one has yet to reach.
LogSpan Comparable(const Stretch& own, const std::vector<Stretch>& all) {
  LogSpan span = own.span;
  for (size_t nth = 0; nth < own.breaks.size(); ++nth) {
    const Break& next = own.breaks[nth];
    const auto has_passed = [&](const Stretch& log) { return HasPassed(log, next, nth); };
    if (!std::ranges::all_of(all, has_passed)) return {span.first, next.after};
    span.first = next.resumes;
  }
  return span;
}

// The log's time before which it lacks no entry, if only those through `last` count.
Task<WallMs> CompleteBefore(const ReadEntries& read, LogId id, const LogDescription& log,
                            Position last) {
  // Only a boot shows that no more had the same time. A promotion may have lost some.
  const bool boot_follows = last < log.end.position && ReignOf(log.history.TimesAt(last)) ==
                                                           ReignOf(log.history.TimesAt(last + 1));
  co_return co_await TimeAt(read, id, log, last) + (boot_follows ? 1 : 0);
}

// Entries in a row that have one ruler, within a log's span.
struct RuledRun {
  LogId log{};
  RulerId ruler{};
  Position first = 0;
  // The steady time of that entry, unless the span begins there or it is trimmed.
  std::optional<WallMs> since_ms;
};

Task<WallMs> SteadyAt(const ReadEntries& read, LogId id, const LogDescription& log,
                      Position position) {
  if (position < log.first && position != log.end.position) {
    Fail(Fault::kRefused,
         "the primary's nodes did not follow one node's time, and log {} is trimmed past the last "
         "moment at which they did; promote without --consistent",
         Raw(id));
  }
  co_return co_await TimeAt(read, id, log, position) - log.history.TimesAt(position).lead_ms;
}

Task<RuledRun> RunThrough(const ReadEntries& read, LogId id, const LogDescription& log,
                          LogSpan span) {
  RuledRun run{id, log.history.TimesAt(span.last).ruler,
               std::max(span.first, RulerSince(log.history, span.last))};
  if (run.first > span.first && run.first >= log.first && run.first <= span.last) {
    run.since_ms = co_await SteadyAt(read, id, log, run.first);
  }
  co_return run;
}

}  // namespace

Task<CommonStretch> FindCommonStretch(const std::vector<LogDescription>& logs, ReadEntries read) {
  const std::vector<Position> ends = EndsInOneSteadyTime(logs);
  const auto find_stretch = [&](size_t log) {
    return StretchOf(read, static_cast<LogId>(log), logs[log], ends[log]);
  };
  std::vector<Stretch> stretches;
  for (auto& found : co_await ForEach<Stretch>(logs.size(), kLogsAtOnce, find_stretch)) {
    stretches.push_back(std::move(*found));
  }
  CommonStretch common{.steady_ms = std::numeric_limits<WallMs>::max()};
  for (const Stretch& stretch : stretches) {
    common.spans.push_back(Comparable(stretch, stretches));
  }
  const auto find_time = [&](size_t log) {
    return CompleteBefore(read, static_cast<LogId>(log), logs[log], common.spans[log].last);
  };
  auto times = co_await ForEach<WallMs>(logs.size(), kLogsAtOnce, find_time);
  for (size_t log = 0; log < logs.size(); ++log) {
    const WallMs time_ms = *times[log];
    const Term& term = logs[log].history.TimesAt(common.spans[log].last);
    if (common.spans[log].last == 0 || time_ms - term.lead_ms >= common.steady_ms) continue;
    common.steady_ms = time_ms - term.lead_ms;
    common.date_ms = term.DateOf(time_ms);
  }
  co_return common;
}

Task<WallMs> LatestCutByOneRuler(const std::vector<LogDescription>& logs,
                                 const CommonStretch& common, ReadEntries read) {
  std::vector<RuledRun> runs;
  const auto last_run = [&](size_t log) {
    return RunThrough(read, static_cast<LogId>(log), logs[log], common.spans[log]);
  };
  for (auto& run : co_await ForEach<RuledRun>(logs.size(), kLogsAtOnce, last_run)) {
    if (run->first <= common.spans[Raw(run->log)].last) runs.push_back(*run);
  }
  WallMs cut_ms = common.steady_ms;
  while (!runs.empty()) {
    RuledRun& latest = *std::ranges::max_element(runs, {}, &RuledRun::since_ms);
    const auto differs = [&latest](const RuledRun& run) { return run.ruler != latest.ruler; };
    if (latest.since_ms < cut_ms && std::ranges::none_of(runs, differs)) co_return cut_ms;
    if (!latest.since_ms) break;
    const LogDescription& log = logs[Raw(latest.log)];
    const LogSpan before{common.spans[Raw(latest.log)].first, latest.first - 1};
    cut_ms = std::min(cut_ms, co_await SteadyAt(read, latest.log, log, before.last));
    latest = co_await RunThrough(read, latest.log, log, before);
  }
  // The logs have not shared a ruler in this stretch, so none of it is kept.
  for (const RuledRun& run : runs) {
    cut_ms = std::min(cut_ms, co_await SteadyAt(read, run.log, logs[Raw(run.log)], run.first));
  }
  co_return cut_ms;
}

}  // namespace harbor
