#include "cluster/members/upkeep/view_follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/members/upkeep/record_upkeep.h"
#include "core/runtime/backoff.h"
#include "core/runtime/promise.h"

namespace harbor {
namespace {

// A time-out counts twice.
constexpr size_t kRelayTries = 8;
// Short, so that a silent relay is left before it is marked down and its logs need a new owner.
constexpr Duration kRelayWait = 200ms;
constexpr Duration kRelayLateness = 100ms;
constexpr Duration kRetryPause = 300ms;
// A batch of changes makes every node look at all records. So beyond a burst, batches come only as
// often as keeps that to a small share of a core. A burst has to outlast a failover, whose heirs
// wait to hear of the streams' heirs. See journal/failover-and-etcd.md.
constexpr Duration kBatchIntervalPerRecord = 100us;
constexpr Duration kBurstIntervalPerRecord = 8us;
constexpr int kBurstOfBatches = 32;

}  // namespace

Task<> ViewFollower::Run() { return FirstOf(Follow(), KeepRecordsWhole(cluster_)); }

std::optional<MetaStore::Revision> ViewFollower::through() const {
  if (lineage_ != LineageKey(cluster_.settings())) return std::nullopt;
  return through_;
}

Task<> ViewFollower::Follow() {
  lineage_ = LineageKey(cluster_.settings());
  // The view was read whole, so it has everything up to its newest record.
  through_ = cluster_.view().LastRevision();
  etcd_lacks_view_ = false;
  is_fed_ = lost_etcd_ = false;
  relay_lateness_ = kRelayLateness;
  relayed_ = {};
  const uint32_t generation = cluster_.settings().generation;
  Backoff backoff = BackoffAmong(uplink_.nodes(), kRetryPause);
  Instant may_watch_at{};
  while (cluster_.settings().generation == generation) {
    co_await FollowRelays(generation);
    if (cluster_.settings().generation != generation) break;
    if (!uplink_.IsRoot() && Now() < may_watch_at) continue;
    const Watched watched = co_await WatchEtcd();
    if (watched == Watched::kRebuilt) break;
    if (watched == Watched::kGoesOn) {
      backoff.Reset();
      continue;
    }
    may_watch_at = Now() + backoff.Next();
    if (uplink_.IsRoot()) co_await Sleep(kRetryPause);
  }
}

Task<> ViewFollower::FollowRelays(uint32_t generation) {
  Backoff backoff(20ms, kRetryPause);
  for (size_t failures = 0; cluster_.settings().generation == generation;) {
    const std::optional<Callee> relay = uplink_.Relay();
    if (!relay || failures >= kRelayTries) break;
    auto changes = co_await Try(cluster_.network().Call(
        *relay, GetViewChanges{generation, through_}, {.timeout = kRelayWait + relay_lateness_}));
    if (changes.ok()) {
      failures = 0;
      backoff.Reset();
      is_fed_ = true;
      relay_lateness_ = std::max(kRelayLateness, relay_lateness_ - relay_lateness_ / 16);
      Learn(*changes);
      continue;
    }
    uplink_.Leave(*relay);
    const bool is_first = failures == 0;
    failures += changes.Is(Fault::kTimeout) ? 2 : 1;
    if (changes.Is(Fault::kTimeout)) relay_lateness_ = std::min<Duration>(4 * relay_lateness_, 2s);
    // A relay that has died has logs waiting for their next owner to hear of it.
    if (is_first) continue;
    is_fed_ = false;
    co_await backoff.Wait();
  }
}

Task<ViewFollower::Watched> ViewFollower::WatchEtcd() {
  // A watch takes seconds to fail, and its children would take that for a lack of news.
  if (lost_etcd_ && !(co_await Try(cluster_.meta().Commit({}))).ok()) co_return Watched::kFailed;
  is_fed_ = true;
  if (Now() < next_batch_at_) co_await SleepUntil(next_batch_at_);
  auto changes = co_await Try(cluster_.meta().Watch(std::string(kViewPrefix), through_));
  if (!changes.ok()) {
    is_fed_ = false;
    lost_etcd_ = true;
    co_return Watched::kFailed;
  }
  if (changes->through < through_) {
    if (co_await AwaitRebuildOrReturn()) co_return Watched::kRebuilt;
    etcd_lacks_view_ = false;
    co_return Watched::kGoesOn;
  }
  const int64_t records = std::ssize(cluster_.view().records());
  const Duration interval = kBatchIntervalPerRecord * records;
  batches_paid_at_ = std::max(batches_paid_at_, Now() - kBurstOfBatches * interval) + interval;
  next_batch_at_ = std::max(batches_paid_at_, Now() + std::chrono::floor<std::chrono::milliseconds>(
                                                          kBurstIntervalPerRecord * records));
  Learn(*changes);
  co_return Watched::kGoesOn;
}

void ViewFollower::Learn(const MetaStore::Changes& changes) {
  for (const auto& record : changes.records) {
    cluster_.Learn(record);
  }
  through_ = std::max(through_, changes.through);
  advanced_.Notify();
  if (std::exchange(lost_etcd_, false)) {
    ++reconnections_;
    cluster_.changed().Notify();
  }
}

Task<bool> ViewFollower::AwaitRebuildOrReturn() {
  is_fed_ = false;
  // Other nodes hear of a rebuild from their pings too.
  Backoff backoff = BackoffAmong(uplink_.nodes(), 1s);
  while (true) {
    cluster_.meta().SwitchMember();
    co_await Sleep(uplink_.IsRoot() ? 1s : backoff.Next());
    auto read = co_await Try(cluster_.meta().Commit({.get = {SettingsKey()}}));
    if (!read.ok()) continue;
    View found;
    if (read->got.at(0).check != MetaStore::Check::kFailed) found.Merge(read->got[0]);
    if (found.settings.generation > cluster_.settings().generation) co_return true;
    if (read->revision >= through_ && found.settings.id == cluster_.settings().id) {
      auto all = co_await Try(cluster_.meta().Watch(std::string(kViewPrefix), 0));
      if (!all.ok()) continue;
      if (IsContinuedBy(*all)) co_return false;
    }
    if (std::exchange(etcd_lacks_view_, true)) continue;
    cluster_.changed().Notify();
    spdlog::error(
        "etcd has lost its contents; logs run on, but cannot move until `harbor recover`");
  }
}

bool ViewFollower::IsContinuedBy(const MetaStore::Changes& all) const {
  const auto& known = cluster_.view().records();
  const size_t continued = std::ranges::count_if(all.records, [&](const MetaStore::Record& now) {
    const auto was = known.find(now.key);
    if (was == known.end()) return false;
    return now.revision > was->second.revision ||
           (now.revision == was->second.revision && now.value == was->second.value);
  });
  return all.through >= through_ && continued == known.size();
}

Task<bool> ViewFollower::Answer(IsAheadOfEtcd request, uint64_t bound_version) {
  const Settings& own = cluster_.settings();
  if (etcd_lacks_view_ && own.generation == request.generation) co_return true;
  // The watch shows nothing if etcd's revision has caught up, or has yet to reconnect.
  const std::pair known(own.generation, std::max(own.version, bound_version));
  if (known <= std::pair(request.generation, request.version)) co_return false;
  // They may have changed since the caller read them.
  View stored;
  stored.Merge((co_await cluster_.meta().Commit({.get = {SettingsKey()}})).got.at(0));
  co_return known > std::pair(stored.settings.generation, stored.settings.version);
}

Task<MetaStore::Changes> ViewFollower::Relay(GetViewChanges request) {
  if (through_ <= request.since) co_await advanced_.WaitFor(kRelayWait);
  if (!is_fed_ || request.generation != cluster_.settings().generation) {
    Fail(Fault::kUnavailable, "this node is not following etcd");
  }
  if (through_ <= request.since) co_return MetaStore::Changes{.through = through_};
  auto& [since, changes] = relayed_;
  if (since == request.since && changes.through == through_) co_return changes;
  relayed_ = {request.since, {.through = through_}};
  for (const auto& [key, record] : cluster_.view().records()) {
    if (record.revision > since) changes.records.push_back(record);
  }
  co_return changes;
}

}  // namespace harbor
