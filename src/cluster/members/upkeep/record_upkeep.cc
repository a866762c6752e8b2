#include "cluster/members/upkeep/record_upkeep.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "cluster/members/placement/landing_streams.h"
#include "cluster/members/records/record_check.h"
#include "core/runtime/for_each.h"

namespace harbor {
namespace {

using Check = MetaStore::Check;
using Record = MetaStore::Record;

constexpr Duration kScrubInterval = 30s;
constexpr Duration kTurnInterval = 2s;
constexpr size_t kPointersAtOnce = 8;
constexpr uint32_t kPointersPerScrub = 64;

bool IsKeeper(const Cluster& cluster) {
  const auto& members = cluster.view().members;
  const auto first = std::ranges::find_if(members, &Member::Alive,
                                          [](const auto& entry) -> auto& { return entry.second; });
  return first != members.end() && first->first == cluster.self();
}

Task<> Mend(Cluster& cluster, std::string keys) {
  const auto members = co_await cluster.meta().ReadEachMember(std::move(keys));
  for (const auto& [key, held] : CopiesByKey(members)) {
    if (held.Whole() || !held.SameRevision()) continue;
    Record sound = held.Best();
    const bool unsealed = sound.check == Check::kAbsent;
    if (sound.check == Check::kFailed) {
      if (cluster.view().RevisionOf(key) != sound.revision) {
        spdlog::error("{}", DescribeDamage(key));
        continue;
      }
      sound = cluster.view().records().at(key);
    }
    const auto outcome =
        co_await cluster.Commit({.expect = {{key, sound.revision}}, .put = {{key, sound.value}}});
    if (outcome.applied && !unsealed) spdlog::warn("etcd's record {} is mended", key);
  }
}

// Goes on from the pointer of log `next`.
Task<> Scrub(Cluster& cluster, uint32_t& next) {
  co_await Mend(cluster, std::string(kViewPrefix));
  co_await Mend(cluster, ClockKey());
  // One at a time, since together they may exceed what etcd sends in one reply.
  const uint32_t logs = cluster.view().log_count();
  for (uint32_t done = 0; done < std::min(logs, kPointersPerScrub); ++done) {
    co_await Mend(cluster, PointerKey(LogId{next}));
    next = (next + 1) % logs;
  }
}

Task<bool> HasSoundPointer(MetaStore& meta, LogId log, bool owned) {
  const Record pointer = (co_await meta.Commit({.get = {PointerKey(log)}})).got.at(0);
  co_return pointer.check != Check::kFailed && (pointer.revision != 0) == owned;
}

}  // namespace

Task<> KeepRecordsWhole(Cluster& cluster) {
  // A keeper that is often restarted must not always begin with the same.
  const uint32_t logs = cluster.view().log_count();
  uint32_t next = logs > kPointersPerScrub ? Random() % logs : 0;
  while (true) {
    co_await Sleep(kTurnInterval);
    if (!IsKeeper(cluster)) continue;
    if ((co_await Try(Scrub(cluster, next))).ok()) co_await Sleep(kScrubInterval);
  }
}

Task<SalvagedView> SalvageView(MetaStore& meta) {
  MetaStore::Changes all = co_await meta.Watch(std::string(kViewPrefix), 0);
  SalvagedView salvage;
  for (Record& record : all.records) {
    if (record.check == Check::kFailed) {
      salvage.damaged = true;
      record = {record.key, "", record.revision};
    }
    salvage.view.Merge(record);
  }
  const Settings& settings = salvage.view.settings;
  std::vector<LogId> logs = LogsAndPossibleStreams(salvage.view.log_count());
  std::ranges::copy(settings.branches.Logs(salvage.view.log_count()), std::back_inserter(logs));
  const auto check = [&](size_t i) {
    const LogId log = logs[i];
    return HasSoundPointer(meta, log, salvage.view.RevisionOf(OwnerKey(log)) != 0);
  };
  for (auto& sound : co_await ForEach<bool>(logs.size(), kPointersAtOnce, check)) {
    salvage.damaged |= !*sound;
  }
  co_return salvage;
}

Task<> BlankDamagedRecords(MetaStore& meta) {
  const MetaStore::Changes all = co_await meta.Watch(std::string(kViewPrefix), 0);
  for (const Record& record : all.records) {
    if (record.check != Check::kFailed) continue;
    co_await meta.Commit({.expect = {{record.key, record.revision}}, .put = {{record.key, ""}}});
  }
}

void RequireUpgraded(const View& view) {
  const auto is_upgraded = [](const Member& member) { return member.release >= kRelease; };
  if (view.members.empty() || std::ranges::any_of(std::views::values(view.members), is_upgraded))
    return;
  Fail(
      Fault::kRefused,
      "this cluster last ran an earlier release; use that release's command, or stop all its nodes "
      "and start them with this one");
}

}  // namespace harbor
