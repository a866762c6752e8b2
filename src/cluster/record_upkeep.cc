#include "cluster/record_upkeep.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "cluster/record_check.h"

namespace harbor {
namespace {

using Check = MetaStore::Check;
using Record = MetaStore::Record;

constexpr Duration kScrubInterval = 30s;
constexpr Duration kTurnInterval = 2s;

bool IsKeeper(const Cluster& cluster) {
  const auto& members = cluster.view().members;
  const auto first = std::ranges::find_if(members, &Member::Alive,
                                          [](const auto& entry) -> auto& { return entry.second; });
  return first != members.end() && first->first == cluster.self();
}

Task<> Scrub(Cluster& cluster) {
  const auto members = co_await cluster.meta().ReadEachMember(std::string(kRecordPrefix));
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

}  // namespace

Task<> KeepRecordsWhole(Cluster& cluster) {
  while (true) {
    co_await Sleep(kTurnInterval);
    if (IsKeeper(cluster) && (co_await Try(Scrub(cluster))).ok()) co_await Sleep(kScrubInterval);
  }
}

Task<Salvage> SalvageView(MetaStore& meta) {
  MetaStore::Changes all = co_await meta.Watch(std::string(kRecordPrefix), 0);
  Salvage salvage;
  std::set<std::string> keys;
  for (Record& record : all.records) {
    keys.insert(record.key);
    if (record.check == Check::kFailed) {
      salvage.damaged = true;
      record = {record.key, "", record.revision};
    }
    salvage.view.Merge(record);
  }
  for (uint32_t log = 0; log < salvage.view.settings.logs; ++log) {
    salvage.damaged |= keys.contains(OwnerKey(LogId{log})) != keys.contains(PointerKey(LogId{log}));
  }
  co_return salvage;
}

Task<> BlankDamagedRecords(MetaStore& meta) {
  const MetaStore::Changes all = co_await meta.Watch(std::string(kRecordPrefix), 0);
  for (const Record& record : all.records) {
    if (record.check != Check::kFailed) continue;
    co_await meta.Commit({.expect = {{record.key, record.revision}}, .put = {{record.key, ""}}});
  }
}

void RequireUpgraded(const View& view) {
  const auto is_sealed = [](const Record& record) {
    return record.check == Check::kPassed && !record.value.empty();
  };
  if (std::ranges::any_of(std::views::values(view.records()), is_sealed)) return;
  Fail(Fault::kRefused,
       "this cluster last ran Harbor 0.1.0; use that release's command, or stop all its nodes and "
       "start them with this one");
}

}  // namespace harbor
