#include "cluster/members/view_follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/members/record_upkeep.h"
#include "core/runtime/promise.h"

namespace harbor {
namespace {

constexpr size_t kRelays = 24;
constexpr size_t kRelayTries = 4;
// Short, so that a silent relay is left before it is marked down and its logs need a new owner.
constexpr Duration kRelayWait = 200ms;
constexpr Duration kRelayLateness = 100ms;

}  // namespace

std::optional<NodeId> ViewFollower::PickRelay(size_t failures) const {
  std::vector<NodeId> relays;
  for (const auto& [id, member] : cluster_.view().members) {
    if (member.Alive()) relays.push_back(id);
    if (relays.size() == kRelays) break;
  }
  const bool is_relay = relays.size() < kRelays || cluster_.self() <= relays.back();
  if (is_relay || failures >= kRelayTries) return std::nullopt;
  return relays[(Raw(cluster_.self()) + failures) % kRelays];
}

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
  watching_etcd_ = false;
  const uint32_t generation = cluster_.settings().generation;
  size_t failures = 0;
  bool lost_etcd = false;
  // Grows while relays time out, since all may be overloaded.
  Duration lateness = kRelayLateness;
  while (cluster_.settings().generation == generation) {
    const std::optional<NodeId> relay = PickRelay(failures);
    const CallOptions options{.timeout = kRelayWait + lateness};
    watching_etcd_ = !relay;
    auto changes =
        co_await Try(relay ? cluster_.Call(*relay, GetViewChanges{generation, through_}, options)
                           : cluster_.meta().Watch(std::string(kViewPrefix), through_));
    if (!changes.ok()) {
      watching_etcd_ = false;
      lost_etcd |= !relay;
      failures = relay ? failures + 1 : 0;
      if (relay && changes.Is(Fault::kTimeout)) lateness = std::min<Duration>(4 * lateness, 2s);
      // A relay that has died has logs waiting for their next owner to hear of it.
      if (failures != 1) co_await Sleep(relay ? 20ms : 300ms);
      continue;
    }
    if (!relay && changes->through < through_) {
      if (co_await AwaitRebuildOrReturn()) co_return;
      etcd_lacks_view_ = false;
      continue;
    }
    if (!relay) failures = 0;
    lateness = std::max(kRelayLateness, lateness - lateness / 16);
    for (const auto& record : changes->records) {
      cluster_.Learn(record);
    }
    through_ = std::max(through_, changes->through);
    advanced_.Notify();
    if (std::exchange(lost_etcd, false)) {
      ++reconnections_;
      cluster_.changed().Notify();
    }
  }
}

Task<bool> ViewFollower::AwaitRebuildOrReturn() {
  watching_etcd_ = false;
  while (true) {
    cluster_.meta().SwitchMember();
    co_await Sleep(1s);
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
  if (!watching_etcd_ || request.generation != cluster_.settings().generation) {
    Fail(Fault::kUnavailable, "this node is not watching etcd");
  }
  MetaStore::Changes changes{.through = through_};
  if (through_ <= request.since) co_return changes;
  for (const auto& [key, record] : cluster_.view().records()) {
    if (record.revision > request.since) changes.records.push_back(record);
  }
  co_return changes;
}

}  // namespace harbor
