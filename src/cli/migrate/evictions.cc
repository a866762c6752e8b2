#include "cli/migrate/evictions.h"

#include "front/status/words.h"

namespace harbor::migrate {
namespace {

constexpr const char* kRemedy = "raise its maxmemory, or give --allow-evictions if it is a cache";

bool CanEvict(const ServerInfo& info) {
  const std::string policy = info.Text("maxmemory_policy");
  const auto has_deadlines = [&](const std::string& db) { return info.Number(db, "expires") > 0; };
  return policy.starts_with("allkeys") ||
         (policy.starts_with("volatile") &&
          std::ranges::any_of(info.NamesFrom("db"), has_deadlines));
}

}  // namespace

Evictions::Evictions(const Source& source, const Succession& succession, Notes& notes,
                     bool are_allowed)
    : notes_(notes), are_allowed_(are_allowed) {
  constexpr size_t kLeastFreeBytes = 3 * kMiB / 2;
  const std::map<std::string, uint64_t> known = notes.eviction_counts();
  std::map<std::string, uint64_t> counts;
  bool may_have_missed_some = false;
  for (const auto& [shard, info] : source.infos()) {
    if (!are_allowed && CanEvict(info) && FreeBytes(info) < kLeastFreeBytes) {
      Fail(Fault::kRefused, "{} has {} free, so reading it could make it evict keys; {}", shard,
           SizeText(FreeBytes(info)), kRemedy);
    }
    const std::string id = info.Text("run_id");
    if (known.contains(id)) continue;
    if (succession.has_begun()) {
      counts[id] = succession.EvictedAsReplica(id);
    } else {
      counts[id] = info.Number("evicted_keys");
      // The server that led in the last run has gone, and its count with it.
      may_have_missed_some |= !known.empty() && (CanEvict(info) || counts[id] > 0);
    }
  }
  if (!counts.empty()) notes.BeginToCountEvictions(counts, may_have_missed_some);
  RequireNoMore(source);
}

void Evictions::RequireNoMore(const Source& source) {
  for (const auto& [shard, info] : source.infos()) {
    RequireNoMore(info);
  }
}

void Evictions::RequireNoMore(const ServerInfo& info) {
  const uint64_t more = notes_.CountEvictions(info.Text("run_id"), info.Number("evicted_keys"));
  if (more == 0 || are_allowed_) return;
  Fail(Fault::kRefused, "the source has evicted {} during the import, which keeps any copies; {}",
       CountText(more, "key", "keys"), kRemedy);
}

}  // namespace harbor::migrate
