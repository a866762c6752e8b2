#include "cli/operate/past_moment.h"

#include <algorithm>

#include "cli/operate/one_moment.h"
#include "log/format/step_back.h"

namespace harbor {
namespace {

constexpr CallOptions kCutCall{.timeout = 30s};
// For a log that is not needed.
constexpr CallOptions kBriefCall{.timeout = 4s};
// Every log of a live primary has a heartbeat well within this.
constexpr Duration kPresentWait = 3s;

// The cuts of the logs that count.
struct Cuts {
  std::vector<LogId> logs;
  std::vector<LogCut> cuts;
};

// The doubt lasts from the last entry before the time to the first after it, perhaps a whole
// outage.
[[noreturn]] void FailBetweenClocks(std::span<const LogCut> cuts) {
  int64_t before_ms = 0;
  int64_t after_ms = 0;
  for (const LogCut& cut : cuts) {
    if (cut.point.position > 0) before_ms = std::max(before_ms, cut.time_ms - cut.kept.time_ms);
    after_ms = std::max(after_ms, cut.dropped.term.DateOf(cut.dropped.time_ms) - cut.date_ms());
  }
  Fail(Fault::kRefused,
       "that time is ambiguous, since the primary's nodes did not all follow one clock then; try "
       "{} s earlier or {} s later",
       before_ms / 1000 + 2, after_ms / 1000 + 2);
}

class MomentSearch {
 public:
  MomentSearch(AskForCut ask, std::optional<LogId> only) : ask_(std::move(ask)), only_(only) {}

  Task<Cuts> Run(uint32_t count, PastTime time) {
    const Instant began = Now();
    std::vector<LogId> logs(count);
    std::ranges::generate(logs, [log = 0u]() mutable { return LogId{log++}; });
    const Cuts rough = co_await ForEachOf(logs, [&](size_t i) {
      if (time.date_ms) return ask_({logs[i], CutLog::By::kDate, *time.date_ms});
      return ask_({logs[i], CutLog::By::kAge, (time.age.value() + Now() - began) / 1ms});
    });
    // Logs put a date or an age some milliseconds apart, so one of them names the steady time.
    const LogCut reference = Reference(rough.cuts);
    const Cuts exact = co_await ForEachOf(
        rough.logs, [&](size_t i) { return Align(rough.logs[i], rough.cuts[i], reference); });
    if (!AreOneMoment(exact.cuts)) FailBetweenClocks(exact.cuts);
    RequireNoneLeftBehind(exact);
    co_return exact;
  }

 private:
  bool Needs(LogId log) const { return !only_ || log == *only_; }

  Task<Cuts> ForEachOf(const std::vector<LogId>& logs, std::function<Task<LogCut>(size_t)> cut) {
    auto outcomes = co_await ForEach<LogCut>(logs.size(), Site::kParallel, std::move(cut));
    Cuts found;
    for (size_t i = 0; i < logs.size(); ++i) {
      if (!outcomes[i].ok() && !Needs(logs[i])) continue;
      found.logs.push_back(logs[i]);
      found.cuts.push_back(std::move(*outcomes[i]));
    }
    co_return found;
  }

  // A promotion may have left a log's last writes behind, at a time that other logs still had.
  void RequireNoneLeftBehind(const Cuts& found) const {
    for (size_t i = 0; i < found.cuts.size(); ++i) {
      const LogCut& cut = found.cuts[i];
      const auto goes_on = [reign = ReignOf(cut.kept.term)](const LogCut& other) {
        return ReignOf(other.dropped.term) == reign;
      };
      if (!Needs(found.logs[i]) || goes_on(cut) || std::ranges::none_of(found.cuts, goes_on))
        continue;
      Fail(Fault::kRefused,
           "log {} may lack writes from before that time, since a promotion ended it earlier; try "
           "{} s earlier, or a time after the promotion",
           Raw(found.logs[i]), (cut.time_ms - cut.kept.time_ms) / 1000 + 2);
    }
  }

  // The middle one of the cuts that lie within one steady time, or of all if none does.
  static LogCut Reference(std::vector<LogCut> cuts) {
    std::erase_if(cuts, [](const LogCut& cut) { return cut.point.position == 0; });
    if (cuts.empty()) Fail(Fault::kNotFound, "that time is before the first entry");
    const auto is_at_break = [](const LogCut& cut) {
      return cut.is_guess || !ShareSteadyTime(cut.kept.term, cut.dropped.term);
    };
    if (!std::ranges::all_of(cuts, is_at_break)) std::erase_if(cuts, is_at_break);
    if (std::ranges::any_of(cuts, &LogCut::is_guess)) {
      Fail(Fault::kRefused,
           "that date is ambiguous, since it falls in an outage that nothing has measured; give "
           "one before or after it");
    }
    std::ranges::sort(cuts, {},
                      [](const LogCut& cut) { return cut.time_ms - cut.kept.term.lead_ms; });
    return cuts[cuts.size() / 2];
  }

  Task<LogCut> Align(LogId log, LogCut cut, const LogCut& reference) {
    const Term& clock = reference.kept.term;
    if (!ShareSteadyTime(clock, reference.dropped.term)) co_return cut;
    const WallMs steady_ms = reference.time_ms - clock.lead_ms;
    if (ShareSteadyTime(cut.kept.term, clock) && cut.kept.steady_ms() > steady_ms) {
      cut = co_await ask_({log, CutLog::By::kLogTime, steady_ms + cut.kept.term.lead_ms});
    } else if (ShareSteadyTime(cut.dropped.term, clock) && cut.dropped.steady_ms() <= steady_ms) {
      cut = co_await ask_({log, CutLog::By::kLogTime, steady_ms + cut.dropped.term.lead_ms});
    }
    if (ShareSteadyTime(cut.kept.term, clock)) cut.time_ms = steady_ms + cut.kept.term.lead_ms;
    co_return cut;
  }

  const AskForCut ask_;
  const std::optional<LogId> only_;
};

Task<PastMoment> FindPresent(Site& site) {
  co_await site.Refresh();
  const PastMoment ends = EndsOf(co_await site.DescribeLogs());
  for (const Instant give_up = Now() + kPresentWait; Now() < give_up;) {
    co_await Sleep(200ms);
    const std::vector<LogDescription> logs = co_await site.DescribeLogs();
    auto latest = co_await Try(FindOneMoment(site, logs, 0));
    if (!latest.ok()) continue;
    PastMoment moment{latest->date_ms};
    for (size_t log = 0; log < logs.size() && latest->kept[log] >= ends.points[log].position;
         ++log) {
      moment.points.push_back({latest->kept[log], logs[log].history.IdAt(latest->kept[log])});
    }
    if (moment.points.size() == logs.size()) co_return moment;
  }
  co_return ends;
}

// An age counts from before this.
Task<> RefreshFor(Site& site, PastTime& time) {
  const Instant began = Now();
  co_await site.Refresh();
  if (time.age) *time.age += Now() - began;
}

}  // namespace

PastMoment EndsOf(const std::vector<LogDescription>& logs) {
  PastMoment ends{.is_one_moment = false};
  for (const LogDescription& log : logs) {
    if (!log.whole) Fail(Fault::kRefused, "log {} is being seeded", ends.points.size());
    const Term& term = log.history.TimesAt(log.end.position);
    ends.date_ms = std::max(ends.date_ms, term.DateOf(log.end.time_ms));
    ends.points.push_back({log.end.position, term.id});
  }
  return ends;
}

Task<PastMoment> FindPastMoment(Site& site, PastTime time) {
  if (!time.date_ms && !time.age) co_return co_await FindPresent(site);
  co_await RefreshFor(site, time);
  const auto ask = [&site](CutLog request) { return site.CallOwner(request, kCutCall); };
  co_return co_await FindMomentAmong(site.view().log_count(), ask, time);
}

Task<PastMoment> FindMomentAmong(uint32_t logs, AskForCut ask, PastTime time) {
  MomentSearch search(std::move(ask), std::nullopt);
  const Cuts found = co_await search.Run(logs, time);
  PastMoment moment{time.date_ms.value_or(found.cuts[0].date_ms())};
  std::ranges::transform(found.cuts, std::back_inserter(moment.points), &LogCut::point);
  for (const LogCut& cut : found.cuts) {
    moment.log_times_ms.push_back(cut.Time().now_ms);
  }
  co_return moment;
}

Task<LogCut> FindPastCut(Site& site, PastTime time, LogId log) {
  co_await RefreshFor(site, time);
  const auto ask = [&site, log](CutLog request) {
    if (request.log == log) return site.CallOwner(request, kCutCall);
    return site.CallOwner(request, kBriefCall, 0s);
  };
  MomentSearch search(ask, log);
  const Cuts found = co_await search.Run(site.view().log_count(), time);
  co_return found.cuts[std::ranges::find(found.logs, log) - found.logs.begin()];
}

}  // namespace harbor
