#include "cli/backup/restore.h"

#include "cli/backup/lost_rounds.h"
#include "cli/backup/player.h"
#include "cli/backup/until_failure.h"
#include "cli/objects/sha256.h"
#include "cli/operate/reigns.h"
#include "cli/operate/role_change.h"
#include "cluster/members/records/levels.h"
#include "node/requests/promotion_requests.h"

namespace harbor {
namespace {

constexpr size_t kLogsAtOnce = 32;

// A point has a position for each log, so it is kept out of the settings, which each log stores.
std::string PointKey(uint64_t plan) { return fmt::format("harbor/restore/{:016x}", plan); }
// Has the point once it is reached, for a command that is run again after that.
const std::string kReachedKey = "harbor/restore/reached";

uint64_t PlanOf(const RestorePoint& point) { return ShortSha256(Pack(point.logs)); }

void RequireNew(const Settings& settings) {
  if (!settings.role.Is<roles::Standby>() || settings.era > 0 || !settings.followed.empty()) {
    Fail(Fault::kRefused,
         "{} is in use. A backup is restored only into a new cluster, made by `harbor init --role "
         "standby`",
         settings.name);
  }
  if (!settings.peers.empty()) {
    Fail(Fault::kRefused, "a restored cluster must know no peer; run `harbor peer remove {}`",
         settings.peers.front().name);
  }
}

class Restorer {
 public:
  Restorer(Site& site, ObjectStore& store, BackupRestoreOptions options, Transfer& progress)
      : site_(site), store_(store), options_(options), progress_(progress) {}

  Task<BackupRestored> Run() {
    RestoreWish wish{options_.time.date_ms, options_.ends};
    if (options_.time.age) wish.date_ms = WallNow() - *options_.time.age / 1ms;
    contents_ = co_await ReadExistingContents(store_);
    co_await site_.RefreshToChange();
    if (const uint32_t logs = contents_.source.value().logs; logs != site_.view().log_count()) {
      Fail(Fault::kRefused, "the backup has {0} logs, and {1} has {2}; make it with --logs {0}",
           logs, site_.name(), site_.view().log_count());
    }
    if (contents_.source->log_map() != site_.view().log_map()) {
      Fail(Fault::kRefused, "the logs of {} have other slots than the backup's", site_.name());
    }
    const LogRange logs = RangeAmong(options_.logs, site_.view().log_count());
    const RestorePoint point = co_await Begin(wish);
    RequireSameWish(point);
    if (const Settings settings = site_.settings(); !settings.TakesWrites()) {
      co_await Fill(settings, point, logs);
    }
    co_return BackupRestored{point, co_await Finish(point)};
  }

 private:
  Task<std::optional<RestorePoint>> Read(std::string key) {
    const MetaStore::Outcome read = co_await site_.Commit({.get = {std::move(key)}});
    if (read.got[0].revision == 0) co_return std::nullopt;
    co_return UnpackMeta<RestorePoint>(read.got[0].value);
  }

  Task<> Write(std::string key, const RestorePoint& point) {
    co_await site_.Commit({.put = {{std::move(key), PackMeta(point)}}});
  }

  // Yields the point of the restore that this or an earlier command has begun.
  Task<RestorePoint> Begin(RestoreWish wish) {
    const Settings before = site_.settings();
    const auto* begun = before.role.As<roles::Restoring>();
    if (begun != nullptr || before.TakesWrites()) {
      auto stored = co_await Read(begun != nullptr ? PointKey(begun->plan) : kReachedKey);
      if (stored) co_return std::move(*stored);
    }
    if (begun == nullptr) RequireNew(before);
    RoleChange change(site_);
    if (!options_.time.date_ms && !options_.time.age) {
      const std::optional<std::string> deleted = co_await FindDeletedRound(store_, contents_);
      if (deleted) Fail(Fault::kCorrupt, "the backup is damaged: {}", *deleted);
    }
    FoundPoint found = co_await FindRestorePoint(store_, contents_, wish, progress_);
    if (const auto doubt = found.Doubt(); doubt && !options_.unfiltered) {
      throw Error(Fault::kRefused, *doubt);
    }
    if (found.doubt_of_loss && !options_.no_loss) {
      throw Error(Fault::kRefused, *found.doubt_of_loss);
    }
    if (options_.time.age) found.point.age_ms = *options_.time.age / 1ms;
    const uint64_t plan = PlanOf(found.point);
    // `recover` has lost the point.
    if (begun != nullptr && begun->plan != plan) FailAsOther();
    co_await RequireLoadable(found);
    co_await Write(PointKey(plan), found.point);
    Result<> changed = co_await Try(change.Commit(role_events::Restore{plan, found.point.reign}));
    co_await site_.Refresh();
    // Another agent was first.
    if (changed.Is(Fault::kRefused) && site_.settings().followed != before.followed) {
      co_return co_await Begin(wish);
    }
    *changed;
    trails_ = std::move(found.trails);
    co_return std::move(found.point);
  }

  // Finds what it can without reading everything, while the cluster is still fit for another try.
  Task<> RequireLoadable(const FoundPoint& found) {
    const ObjectStore::Sizes packs = co_await store_.List(kPackFolder);
    const auto require = [&packs](const StoredPart& part) {
      const auto pack = packs.find(part.object());
      if (pack == packs.end()) FailAsDamaged(part.object(), "is missing");
      if (pack->second < part.place.offset + part.place.size) {
        FailAsDamaged(part.object(), "is cut short");
      }
    };
    for (const Trail& trail : found.trails) {
      RequireLevel(site_.settings(), trail.chain.level);
      std::ranges::for_each(trail.rows, require);
      const Position last = found.point.logs[Raw(trail.log)].end.position;
      for (size_t i = 0; trail.Before(i).position < last; ++i) {
        require(trail.entries[i]);
      }
    }
  }

  [[noreturn]] void FailAsOther() const {
    Fail(Fault::kRefused,
         "{} has been given another backup or time. Repeat that command, or empty its nodes and "
         "etcd to start again",
         site_.name());
  }

  // A command that names no time goes on with any.
  void RequireSameWish(const RestorePoint& point) const {
    const auto& [date_ms, age] = options_.time;
    const bool is_other_time = (date_ms && (date_ms != point.date_ms || !point.is_one_moment)) ||
                               (age && *age / 1ms != point.age_ms) ||
                               (options_.ends && point.is_one_moment);
    if (is_other_time || !point.source.IsSameHistory(contents_.source.value())) FailAsOther();
  }

  Task<std::vector<Trail>> TrailsTo(const RestorePoint& point, LogRange logs) {
    const auto fail_for = [](LogId log) {
      Fail(Fault::kNotFound,
           "the backup no longer has the chain of log {} that this restore began with", Raw(log));
    };
    std::vector<Trail> trails;
    for (size_t i = 0; i < logs.size(); ++i) {
      const auto& chains = contents_.chains[logs[i]];
      const auto chain = chains.find(point.logs[Raw(logs[i])].chain);
      if (chain == chains.end()) fail_for(logs[i]);
      trails.push_back({logs[i], chain->second});
    }
    trails = co_await FollowTrails(store_, contents_, std::move(trails), progress_);
    const auto gives_goal = [&point](const Trail& trail) {
      const RestorePoint::Log& goal = point.logs[Raw(trail.log)];
      return trail.chain.began == goal.chain && trail.Gives(goal.end);
    };
    // The point may lie in an earlier account of a chain.
    for (const RestoreWish& wish : {RestoreWish{}, RestoreWish{point.date_ms}}) {
      if (std::ranges::all_of(trails, gives_goal)) break;
      auto found = co_await Try(FindRestorePoint(store_, contents_, wish, progress_));
      if (found.Is(Fault::kNotFound) || found.Is(Fault::kRefused)) continue;
      for (Trail& trail : trails) {
        if (!gives_goal(trail)) trail = found->trails[Raw(trail.log)];
      }
    }
    for (const Trail& trail : trails) {
      if (!gives_goal(trail)) fail_for(trail.log);
    }
    co_return trails;
  }

  Task<> Fill(const Settings& restoring, const RestorePoint& point, LogRange logs) {
    std::erase_if(trails_, [&](const Trail& trail) { return !logs.Has(trail.log); });
    if (trails_.empty()) {
      // The agent that chose the point may have seen later manifests.
      contents_ = co_await ReadExistingContents(store_);
      trails_ = co_await TrailsTo(point, logs);
    }
    const auto play = [&](size_t i) {
      const RestorePoint::Log& goal = point.logs[Raw(trails_[i].log)];
      return PlayTrail(site_, restoring, store_, trails_[i], goal, progress_);
    };
    co_await ForEachUntilFailure(trails_.size(), kLogsAtOnce, play,
                                 progress_.Count("logs", trails_.size()));
  }

  // Yields how many logs have yet to reach the point.
  Task<size_t> Finish(const RestorePoint& point) {
    co_await site_.Refresh();
    if (!site_.settings().TakesWrites()) {
      RoleChange change(site_);
      const std::vector<LogDescription> logs = co_await site_.DescribeLogs();
      size_t left = 0;
      for (size_t log = 0; log < logs.size(); ++log) {
        left += logs[log].seed.copying || logs[log].end.position < point.logs[log].last();
      }
      if (left > 0) co_return left;
      co_await Write(kReachedKey, point);
      const role_events::Restored event{PlanOf(point), NextReign(logs)};
      Result<> changed = co_await Try(change.Commit(event));
      co_await site_.Refresh();
      // Otherwise another agent was first.
      if (!site_.settings().TakesWrites()) *changed;
    }
    co_await site_.DescribeLogs();
    const auto await_state = [this](LogId log) {
      return site_.CallOwner(AwaitState{log}, {.timeout = Site::kPatience});
    };
    for (const auto& problem : co_await site_.ForEachLog<AwaitState::Reply>(await_state)) {
      if (problem) Fail(Fault::kUnavailable, "a restored log cannot be read: {}", *problem);
    }
    co_return 0;
  }

  Site& site_;
  ObjectStore& store_;
  const BackupRestoreOptions options_;
  Transfer& progress_;
  BackupContents contents_;
  std::vector<Trail> trails_;
};

}  // namespace

Task<BackupRestored> RestoreBackup(Site& site, ObjectStore& store, BackupRestoreOptions options,
                                   Transfer& progress) {
  Restorer restorer(site, store, options, progress);
  co_return co_await restorer.Run();
}

}  // namespace harbor
