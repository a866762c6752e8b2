#include "cli/operate/one_moment.h"

#include <algorithm>

#include "cluster/members/clock.h"

namespace harbor {
namespace {

// How much later than one log's last entry before a boot another's may be.
constexpr int64_t kSlackMs = 2 * kClockToleranceMs;

// A place where a log's steady time goes back.
struct StepBack {
  Position after = 0;
  WallMs from_ms = 0;  // At most, if the entries are trimmed.
  WallMs to_ms = 0;    // At least.

  bool Overlaps(const StepBack& other) const {
    return to_ms <= other.from_ms && other.to_ms <= from_ms;
  }
};

// A log's entries up to the end of one reign.
struct Stretch {
  Position last = 0;
  bool goes_on = false;  // In a later reign.
  WallMs end_ms = 0;     // The steady time of the log's own end.
  std::vector<StepBack> steps;

  bool HasPassed(const StepBack& step) const {
    const auto is_same = [&step](const StepBack& own) { return own.Overlaps(step); };
    return last == 0 || goes_on || end_ms > step.from_ms + kSlackMs ||
           std::ranges::any_of(steps, is_same);
  }
};

Reign ReignOf(const Term& term) { return {term.founder, term.era, term.stamp}; }

Reign EarliestReignAtAnEnd(const std::vector<LogDescription>& logs) {
  Reign earliest;
  for (const LogDescription& log : logs) {
    const Term* term = log.history.At(log.end.position);
    if (term == nullptr) continue;
    if (earliest.empty() || earliest.Supersedes(ReignOf(*term))) earliest = ReignOf(*term);
  }
  return earliest;
}

// In the log's own time.
Task<WallMs> TimeAt(Site& site, LogId id, const LogDescription& log, Position position) {
  if (position == 0) co_return 0;
  if (position == log.end.position) co_return log.end.time_ms;
  if (position < log.first) Fail(Fault::kNotFound, "log {} is trimmed past that time", Raw(id));
  const EntryPage page = co_await site.CallOwner(ReadLogEntries{id, position});
  BytesView entries = page.entries;
  const std::optional<Entry> entry = TakeEntry(entries);
  if (!entry) Fail(Fault::kRefused, "log {} went back meanwhile", Raw(id));
  co_return entry->time_ms;
}

Task<Stretch> StretchOf(Site& site, LogId id, const LogDescription& log, Reign reign) {
  Stretch stretch{.last = log.end.position,
                  .end_ms = log.end.time_ms - log.history.TimesAt(log.end.position).lead_ms};
  const Term* before = nullptr;
  for (const Term& term : log.history.terms) {
    if (term.first > log.end.position) break;
    if (ReignOf(term).Supersedes(reign)) {
      stretch.last = term.first - 1;
      stretch.goes_on = true;
      break;
    }
    // A log's own time never goes back, so only a new lead can hide a step.
    if (before != nullptr && ReignOf(*before) == reign &&
        term.lead_ms > before->lead_ms + kClockToleranceMs) {
      const Position kept = std::min(log.first, log.end.position);
      StepBack step{.after = term.first - 1};
      const bool is_kept = step.after >= log.first;
      step.from_ms = co_await TimeAt(site, id, log, is_kept ? step.after : kept) - before->lead_ms;
      if (is_kept) step.to_ms = co_await TimeAt(site, id, log, term.first) - term.lead_ms;
      if (step.from_ms > step.to_ms + kClockToleranceMs) stretch.steps.push_back(step);
    }
    before = &term;
  }
  co_return stretch;
}

// The last entry before any step that another log has yet to reach.
Position LastComparable(const Stretch& own, const std::vector<Stretch>& all) {
  for (const StepBack& step : own.steps) {
    const auto has_passed = [&step](const Stretch& other) { return other.HasPassed(step); };
    if (!std::ranges::all_of(all, has_passed)) return step.after;
  }
  return own.last;
}

Task<Position> LastBefore(Site& site, LogId id, const LogDescription& log, Position most,
                          WallMs steady_ms) {
  if (most == 0) co_return 0;
  const WallMs time_ms = steady_ms + log.history.TimesAt(most).lead_ms;
  co_return std::min(most, co_await site.CallOwner(FindPositionBefore{id, time_ms}));
}

}  // namespace

Task<Moment> FindOneMoment(Site& site, const std::vector<LogDescription>& logs, WallMs chosen_ms) {
  const Reign reign = EarliestReignAtAnEnd(logs);
  const std::vector<Stretch> stretches = co_await site.ForEachLog<Stretch>(
      [&](LogId log) { return StretchOf(site, log, logs[Raw(log)], reign); });
  std::vector<Position> last;
  last.reserve(logs.size());
  for (const Stretch& stretch : stretches) {
    last.push_back(LastComparable(stretch, stretches));
  }
  const std::vector<WallMs> times = co_await site.ForEachLog<WallMs>(
      [&](LogId log) { return TimeAt(site, log, logs[Raw(log)], last[Raw(log)]); });

  Moment moment{.steady_ms = std::numeric_limits<WallMs>::max()};
  for (size_t log = 0; log < logs.size(); ++log) {
    const Term& term = logs[log].history.TimesAt(last[log]);
    if (last[log] == 0 || times[log] - term.lead_ms >= moment.steady_ms) continue;
    moment.steady_ms = times[log] - term.lead_ms;
    moment.date_ms = term.DateOf(times[log]);
  }
  // Logs that an interrupted run has cut already end before the time that it chose.
  if (chosen_ms != 0) moment.date_ms += chosen_ms - std::exchange(moment.steady_ms, chosen_ms);
  moment.kept = co_await site.ForEachLog<Position>([&](LogId log) {
    return LastBefore(site, log, logs[Raw(log)], last[Raw(log)], moment.steady_ms);
  });
  co_return moment;
}

}  // namespace harbor
