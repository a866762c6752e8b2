#include "cli/backup/restore_point.h"

#include <ranges>

#include "log/format/date_cuts.h"
#include "log/format/step_back.h"

namespace harbor {
namespace {

[[noreturn]] void FailAsLacking() {
  Fail(Fault::kNotFound,
       "the backup does not have that time; `harbor backup list` shows its reach");
}

Task<LogCut> CutTrail(ObjectStore& store, const Trail& trail, LogMoment moment) {
  const auto last_ms = [](const StoredPart& part) { return part.place.last.time_ms; };
  const auto part = std::ranges::upper_bound(trail.entries, moment.time_ms, {}, last_ms);
  Applied kept = trail.Before(part - trail.entries.begin());
  if (part == trail.entries.end() || kept.time_ms > moment.time_ms) FailAsLacking();
  for (Chunk& chunk : co_await ReadChunksOf(store, *part)) {
    if (chunk.last_time_ms <= moment.time_ms) {
      kept = {chunk.last, chunk.last_time_ms};
      continue;
    }
    const RunPtr run = RunOf(std::move(chunk));
    const LogCut cut =
        CutInRun(trail.history, trail.chain.end.position, *run, moment, kept).value();
    if (cut.point.position < trail.chain.base.ready.position) FailAsLacking();
    co_return cut;
  }
  FailAsDamaged(part->object(), "holds other data than it should");
}

// Answers for the logs, as their owners would.
class StoredLogs {
 public:
  // `trails` are those that may have the date, and each log's newest comes first. If clocks showed
  // the date twice, `wants_latest` takes the second time.
  StoredLogs(ObjectStore& store, std::vector<Trail> trails, bool wants_latest)
      : store_(store), wants_latest_(wants_latest) {
    for (Trail& trail : trails) {
      candidates_[trail.log].push_back(std::move(trail));
    }
  }

  Task<LogCut> Answer(CutLog request) {
    if (request.by == CutLog::By::kDate) return AtDate(request.log, request.ms);
    return CutTrail(store_, *chosen_.at(request.log), {request.ms});
  }

  Trail TakeChosen(LogId log) { return std::move(*chosen_.at(log)); }

 private:
  Task<LogCut> AtDate(LogId log, WallMs date_ms) {
    std::vector<LogCut> all;
    for (Trail& trail : candidates_.at(log)) {
      const DatedLog dated{trail.history, trail.Before(trail.entries.size()),
                           std::bind_front(CutTrail, std::ref(store_), std::cref(trail))};
      const std::vector<LogCut> cuts = co_await CutsAtDate(dated, date_ms);
      if (cuts.empty()) continue;
      chosen_.try_emplace(log, &trail);
      if (wants_latest_) co_return std::ranges::max(cuts, {}, &LogCut::time_ms);
      all.insert(all.end(), cuts.begin(), cuts.end());
    }
    if (all.empty()) FailAsLacking();
    co_return OnlyCut(all);
  }

  ObjectStore& store_;
  const bool wants_latest_;
  std::map<LogId, std::vector<Trail>> candidates_;
  std::map<LogId, Trail*> chosen_;
};

void AddLog(FoundPoint& found, Trail trail, LogPoint end) {
  RestorePoint& point = found.point;
  const Reign reign = ReignOf(trail.history.TimesAt(end.position));
  if (point.reign.empty() || reign.Rank() > point.reign.Rank()) point.reign = reign;
  point.logs.push_back({trail.chain.began, end});
  found.trails.push_back(std::move(trail));
}

Task<FoundPoint> AtDate(ObjectStore& store, const BackupContents& contents, WallMs date_ms,
                        bool wants_latest, Transfer& progress) {
  const BackupSource& source = contents.source.value();
  std::vector<Trail> trails;
  for (const auto& [log, chains] : contents.chains) {
    // The moment may turn out to lie just outside a chain whose margin has the date.
    for (const bool in_margin : {false, true}) {
      for (const auto& [began, chain] : chains | std::views::reverse) {
        const int64_t inside_ms =
            std::min(date_ms - chain.base.ready_date_ms, chain.end_date_ms - date_ms);
        const bool has_one = !trails.empty() && trails.back().log == log;
        if (!chain.IsWhole() || inside_ms < 0 || (wants_latest && has_one)) continue;
        if ((inside_ms < Chain::kMarginMs) == in_margin) trails.push_back({log, chain});
      }
    }
    if (trails.empty() || trails.back().log != log) FailAsLacking();
  }
  StoredLogs logs(store, co_await FollowTrails(store, contents, std::move(trails), progress),
                  wants_latest);
  const PastMoment moment =
      co_await FindMomentAmong(source.logs, std::bind_front(&StoredLogs::Answer, &logs), {date_ms});
  FoundPoint found{{source, date_ms}};
  for (uint32_t log = 0; log < source.logs; ++log) {
    AddLog(found, logs.TakeChosen(LogId{log}), moment.points[log]);
  }
  co_return found;
}

// Goes back from a time at which the primary's nodes did not follow one clock.
Task<FoundPoint> LatestIn(ObjectStore& store, const BackupContents& contents, DateSpan span,
                          Transfer& progress) {
  for (int64_t back_ms = 0;; back_ms = 2 * back_ms + 500) {
    const WallMs date_ms = std::max(span.through_ms - back_ms, span.from_ms);
    auto found = co_await Try(AtDate(store, contents, date_ms, /*wants_latest=*/true, progress));
    const bool is_unclear = found.Is(Fault::kRefused) || found.Is(Fault::kNotFound);
    if (!is_unclear || date_ms == span.from_ms) co_return std::move(*found);
  }
}

}  // namespace

Task<FoundPoint> FindRestorePoint(ObjectStore& store, const BackupContents& contents,
                                  RestoreWish wish, Transfer& progress) {
  const BackupSource& source = contents.source.value();
  std::vector<Trail> furthest;
  for (uint32_t log = 0; log < source.logs; ++log) {
    const Chain* chain = contents.Furthest(LogId{log});
    if (chain == nullptr) throw Error(Fault::kNotFound, contents.WhyNotRestorable());
    furthest.push_back({LogId{log}, *chain});
  }
  if (wish.date_ms) {
    co_return co_await AtDate(store, contents, *wish.date_ms, /*wants_latest=*/false, progress);
  }
  if (!wish.ends && !contents.HasStopped()) {
    const std::optional<DateSpan> latest = contents.Latest();
    if (!latest) throw Error(Fault::kNotFound, contents.WhyNotRestorable());
    co_return co_await LatestIn(store, contents, *latest, progress);
  }
  FoundPoint found{{source, contents.Ends().value().from_ms, /*is_one_moment=*/false}};
  for (Trail& trail : co_await FollowTrails(store, contents, std::move(furthest), progress)) {
    const LogPoint end = trail.chain.end;
    AddLog(found, std::move(trail), end);
  }
  co_return found;
}

}  // namespace harbor
