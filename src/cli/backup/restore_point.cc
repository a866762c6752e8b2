#include "cli/backup/restore_point.h"

#include <ranges>

#include "cli/backup/default_point.h"
#include "cli/backup/forks.h"
#include "cli/backup/promotions.h"
#include "log/format/date_cuts.h"
#include "log/format/step_back.h"
#include "log/format/unnamed_losses.h"

namespace harbor {
namespace {

// Answers for the logs, as their owners would.
class StoredLogs {
 public:
  // `trails` are those that may have the date, and each log's newest comes first.
  StoredLogs(ObjectStore& store, std::vector<Trail> trails) : store_(store) {
    const auto rank = [](const Trail& trail) { return trail.chain.reign.Rank(); };
    for (Trail& trail : trails) {
      std::vector<Trail>& own = candidates_[trail.log];
      const auto place = std::ranges::upper_bound(own, rank(trail), std::greater(), rank);
      own.insert(place, std::move(trail));
    }
  }

  Task<LogCut> Answer(CutLog request) {
    LogCut cut = co_await (request.by == CutLog::By::kDate
                               ? AtDate(request.log, request.ms)
                               : CutTrail(store_, *chosen_.at(request.log), {request.ms}));
    co_return last_cuts_[request.log] = std::move(cut);
  }

  // Of the last answers. 0.4.1 began a chain at kSafeguards only once its primary named losses.
  std::optional<std::string> DoubtOfLoss(const FloorRounds& floor_rounds) const {
    for (const auto& [log, trail] : chosen_) {
      if (trail->rows.front().level == FormatLevel::kSafeguards &&
          !floor_rounds.contains(trail->chain.began)) {
        continue;
      }
      if (const auto doubt = DoubtOfLossAt(trail->history, last_cuts_.at(log))) {
        return fmt::format("log {}: {}. If `accept-loss` was not run then, add --no-loss", Raw(log),
                           *doubt);
      }
    }
    return std::nullopt;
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
      const Trail& chosen = *chosen_.try_emplace(log, &trail).first->second;
      // A deposed primary showed the date too, in a fork that was given up.
      if (chosen.chain.reign.Supersedes(trail.chain.reign) && !chosen.Has(cuts[0].point)) continue;
      all.insert(all.end(), cuts.begin(), cuts.end());
    }
    if (all.empty()) FailAsLackingTime();
    co_return OnlyCut(all);
  }

  ObjectStore& store_;
  std::map<LogId, std::vector<Trail>> candidates_;
  std::map<LogId, Trail*> chosen_;
  std::map<LogId, LogCut> last_cuts_;
};

void AddLog(FoundPoint& found, Trail trail, LogPoint end, WallMs time_ms) {
  if (end.position > trail.exact_through) {
    Fail(
        Fault::kRefused,
        "the chain of log {} that began with {} is wrong at that time, since it went on from a "
        "filtered copy; run `harbor backup run`, and choose a time that `harbor backup list` shows",
        Raw(trail.log), ManifestName(trail.chain.began));
  }
  RestorePoint& point = found.point;
  const Reign reign = ReignOf(trail.history.TimesAt(end.position));
  if (point.reign.empty() || reign.Rank() > point.reign.Rank()) {
    point.reign = reign;
    point.source.name = trail.source;
  }
  point.logs.push_back({trail.chain.began, end});
  if (point.is_one_moment) point.logs.back().time_ms = time_ms;
  found.log_times_ms.push_back(time_ms);
  found.trails.push_back(std::move(trail));
}

// How far the date lies inside the chain's, or a negative number.
int64_t DepthMs(const Chain& chain, WallMs date_ms) {
  int64_t depth_ms = -1;
  for (const auto& [from_ms, through_ms] : chain.Dates()) {
    depth_ms = std::max(depth_ms, std::min(date_ms - from_ms, through_ms - date_ms));
  }
  return depth_ms;
}

Task<FoundPoint> AtDate(ObjectStore& store, const BackupContents& contents, WallMs date_ms,
                        Transfer& progress) {
  const BackupSource& source = contents.source.value();
  std::vector<Trail> trails;
  for (const auto& [log, chains] : contents.chains) {
    // The moment may turn out to lie just outside a chain whose margin has the date.
    for (const bool in_margin : {false, true}) {
      for (const auto& [began, chain] : chains | std::views::reverse) {
        const int64_t depth_ms = DepthMs(chain, date_ms);
        if (depth_ms < 0) continue;
        if ((depth_ms < Chain::kMarginMs) == in_margin) trails.push_back({log, chain});
      }
    }
    if (trails.empty() || trails.back().log != log) FailAsLackingTime();
  }
  StoredLogs logs(store, co_await FollowTrails(store, contents, std::move(trails), progress));
  const PastMoment moment =
      co_await FindMomentAmong(source.logs, std::bind_front(&StoredLogs::Answer, &logs), {date_ms});
  FoundPoint found{.point = {source, date_ms},
                   .doubt_of_loss = logs.DoubtOfLoss(contents.floor_rounds)};
  for (uint32_t log = 0; log < source.logs; ++log) {
    AddLog(found, logs.TakeChosen(LogId{log}), moment.points[log], moment.log_times_ms[log]);
  }
  co_return found;
}

// Only its trail tells where the clocks were set during a chain that has no dating.
Task<BackupContents> WithAllDated(ObjectStore& store, BackupContents contents, Transfer& progress) {
  std::vector<Trail> trails = TrailsOf(contents.chains);
  std::erase_if(trails, [](const Trail& one) { return one.chain.dating || !one.chain.IsWhole(); });
  for (Trail& trail : co_await FollowTrails(store, contents, std::move(trails), progress)) {
    contents.chains.at(trail.log).at(trail.chain.began) = trail.chain;
  }
  co_return contents;
}

// Whether the ends of two chains of one reign name different accepted losses, or only one names
// any.
bool MayBeForks(const Chain& one, const Chain& other) {
  return one.IsWhole() && other.IsWhole() && one.reign == other.reign &&
         IdLike(one.end.term, 0) != IdLike(other.end.term, 0);
}

// The base's own span cannot bound this, since a log's time stands still in an outage.
bool WasWholeOnlyAfter(const Chain& chain, WallMs date_ms) {
  return chain.IsWhole() && chain.base.ready_date_ms - date_ms > -Chain::kMarginMs;
}

// Two agents may each finish one base. The contents have only the account that has come further,
// though the other may have been whole earlier.
Task<BackupContents> WithEarlierBases(ObjectStore& store, BackupContents contents, WallMs date_ms) {
  std::vector<Trail> late = TrailsOf(contents.chains);
  std::erase_if(late,
                [date_ms](const Trail& one) { return !WasWholeOnlyAfter(one.chain, date_ms); });
  for (const RoundId& round : contents.rounds) {
    const auto may_have = [&round](const Trail& one) {
      return round.logs.Has(one.log) && round >= one.chain.began;
    };
    if (std::ranges::none_of(late, may_have)) continue;
    Result<BackupManifest> manifest = co_await Try(ReadManifestOf(store, contents, round));
    if (manifest.Is(Fault::kCorrupt)) continue;
    for (const Trail& one : late) {
      const auto& accounts = manifest->chains[one.log];
      const auto account = accounts.find(one.chain.began);
      if (account == accounts.end()) continue;
      // Its entries may have been given up.
      if (account->second.reign != one.chain.reign || MayBeForks(account->second, one.chain))
        continue;
      Chain& best = contents.chains.at(one.log).at(one.chain.began);
      if (account->second.base.ready.position < one.chain.base.ready.position &&
          DepthMs(account->second, date_ms) > DepthMs(best, date_ms)) {
        best = account->second;
      }
    }
  }
  co_return contents;
}

// A lagging standby may have given the new base, which then never overtakes the broken chain.
BackupContents WithoutReplacedBreaks(BackupContents contents) {
  for (const auto& [log, began] : contents.broken) {
    const auto own = contents.chains.find(log);
    if (own == contents.chains.end()) continue;
    const auto is_whole = [](const auto& later) { return later.second.IsWhole(); };
    if (std::any_of(own->second.upper_bound(began), own->second.end(), is_whole))
      own->second.erase(began);
  }
  return contents;
}

FoundPoint AtEnds(const BackupSource& source, std::vector<Trail> trails) {
  FoundPoint found{{source, INT64_MAX, /*is_one_moment=*/false}};
  for (const Trail& trail : trails) {
    found.point.date_ms = std::min(found.point.date_ms, trail.chain.end_date_ms);
  }
  for (Trail& trail : trails) {
    const LogPoint end = trail.chain.end;
    const WallMs time_ms = trail.Before(trail.entries.size()).time_ms -
                           (trail.chain.end_date_ms - found.point.date_ms);
    AddLog(found, std::move(trail), end, time_ms);
  }
  return found;
}

}  // namespace

std::optional<std::string> FoundPoint::Doubt() const {
  for (const Trail& trail : trails) {
    if (auto doubt = DoubtAbout(trail, point.logs[Raw(trail.log)].end.position)) return doubt;
  }
  return std::nullopt;
}

Task<FoundPoint> FindRestorePoint(ObjectStore& store, const BackupContents& contents,
                                  RestoreWish wish, Transfer& progress) {
  const BackupSource& source = contents.source.value();
  if (!contents.Ends()) throw Error(Fault::kNotFound, contents.WhyNotRestorable());
  if (wish.date_ms) {
    Result<FoundPoint> found = co_await Try(AtDate(store, contents, *wish.date_ms, progress));
    if (!found.Is(Fault::kNotFound)) co_return std::move(*found);
    BackupContents dated = co_await WithAllDated(store, contents, progress);
    found = co_await Try(AtDate(store, dated, *wish.date_ms, progress));
    if (!found.Is(Fault::kNotFound)) co_return std::move(*found);
    dated = co_await WithEarlierBases(store, std::move(dated), *wish.date_ms);
    co_return co_await AtDate(store, dated, *wish.date_ms, progress);
  }
  const BackupContents ordered = co_await WithForksOrdered(
      store, wish.ends ? WithoutReplacedBreaks(contents) : contents, progress);
  if (wish.ends) co_return AtEnds(source, co_await FollowFurthest(store, ordered, progress));
  DefaultPoint latest = co_await FindDefaultPoint(store, ordered, progress);
  if (latest.cuts.empty()) co_return AtEnds(source, std::move(latest.trails));
  FoundPoint found{{source, latest.cuts[0].date_ms()}};
  for (uint32_t log = 0; log < source.logs; ++log) {
    const LogCut& cut = latest.cuts[log];
    AddLog(found, std::move(latest.trails[log]), cut.point, cut.Time().now_ms);
  }
  co_return found;
}

}  // namespace harbor
