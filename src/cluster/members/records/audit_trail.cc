#include "cluster/members/records/audit_trail.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "cluster/members/records/meta_keys.h"

namespace harbor {
namespace {

constexpr const char* kHeadKey = "harbor/audit/head";

// Every change of the ring expects it, and writes it.
struct AuditHead {
  uint32_t next_slot = 0;
  int64_t last_stamp = 0;
  HARBOR_FIELDS(next_slot, last_stamp);
};

std::string SlotKey(size_t slot) { return fmt::format("{}{}", kAuditPrefix, slot); }

Bytes HeadAfter(size_t slot, const AuditEvent& event) {
  return PackMeta(AuditHead{static_cast<uint32_t>((slot + 1) % kMostAuditEvents), event.stamp});
}

bool IsSound(const MetaStore::Record& record) {
  return record.check != MetaStore::Check::kFailed && !record.value.empty();
}

bool IsWithinUtf8Character(uint8_t byte) { return (byte & 0xc0) == 0x80; }

}  // namespace

std::string AuditJson(const AuditEvent& event) {
  const nlohmann::ordered_json json{{"time_ms", event.time_ms},
                                    {"run", fmt::format("{:016x}", event.run)},
                                    {"operator", event.operator_name},
                                    {"certificate", event.certificate},
                                    {"command", event.command},
                                    {"result", event.result.empty() ? "started" : event.result}};
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

AuditTrail MergedTrail(AuditTrail one, const AuditTrail& other) {
  one.insert(one.end(), other.begin(), other.end());
  std::ranges::sort(one, {}, [](const AuditEvent& event) {
    return std::tie(event.stamp, event.run, event.result);
  });
  // An event whose reply from etcd was lost may have been appended twice.
  std::set<std::pair<uint64_t, bool>> seen;
  std::erase_if(one, [&seen](const AuditEvent& event) {
    return !seen.emplace(event.run, event.result.empty()).second;
  });
  if (one.size() > kMostAuditEvents) one.erase(one.begin(), one.end() - kMostAuditEvents);
  return one;
}

Task<> AppendToTrail(MetaStore& meta, AuditEvent event) {
  if (event.command.size() > kMostAuditCommandBytes) {
    size_t end = kMostAuditCommandBytes - 3;
    while (end > 0 && IsWithinUtf8Character(event.command[end])) {
      --end;
    }
    event.command.replace(end, std::string::npos, "...");
  }
  MetaStore::Outcome outcome = co_await meta.Commit({.get = {kHeadKey}});
  do {
    const MetaStore::Record found = outcome.got.at(0);
    const AuditHead head = found.revision == 0 ? AuditHead{} : UnpackMeta<AuditHead>(found.value);
    event.stamp = std::max(event.time_ms, head.last_stamp + 1);
    outcome = co_await meta.Commit({.expect = {{kHeadKey, found.revision}},
                                    .put = {{SlotKey(head.next_slot), PackMeta(event)},
                                            {kHeadKey, HeadAfter(head.next_slot, event)}},
                                    .get = {kHeadKey}});
  } while (!outcome.applied);
}

AuditTrail TrailIn(const MetaStore::Changes& stored) {
  AuditTrail events;
  for (const MetaStore::Record& record : stored.records) {
    if (record.key == kHeadKey || !IsSound(record)) continue;
    events.push_back(UnpackMeta<AuditEvent>(record.value));
  }
  return MergedTrail(std::move(events), {});
}

MetaStore::Transaction MendingOfTrail(const MetaStore::Changes& stored, const AuditTrail& trail) {
  const auto found = std::ranges::find(stored.records, kHeadKey, &MetaStore::Record::key);
  const MetaStore::Record head = found == stored.records.end() ? MetaStore::Record{} : *found;
  if (trail.empty() || (IsSound(head) && TrailIn(stored) == trail)) return {};
  MetaStore::Transaction mending{.expect = {{kHeadKey, head.revision}},
                                 .put = {{kHeadKey, HeadAfter(trail.size() - 1, trail.back())}}};
  for (size_t slot = 0; slot < trail.size(); ++slot) {
    mending.put.emplace_back(SlotKey(slot), PackMeta(trail[slot]));
  }
  return mending;
}

}  // namespace harbor
