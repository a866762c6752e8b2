#pragma once

// What etcd holds about a cluster.

#include <map>
#include <unordered_map>

#include "cluster/members/records/member.h"
#include "cluster/members/records/meta_keys.h"
#include "cluster/members/records/meta_store.h"
#include "cluster/members/records/settings.h"
#include "core/base/log_map.h"

namespace harbor {

// See placement/former_owners.h.
struct FormerOwners {
  // For each, the revision of the record that replaced it, or 0 for this record. The node 0 stands
  // for any.
  std::map<NodeId, MetaStore::Revision> left_at;
  MetaStore::Revision hour_old = 0;  // The writer knew this revision to be an hour old.
  HARBOR_FIELDS(left_at, hour_old);
};

struct Owner {
  NodeId node{};  // 0 before the first claim.
  Epoch epoch{};
  Added<FormerOwners> former;  // Unknown if absent.
  HARBOR_FIELDS(node, epoch, former);
};

struct LogSpan {
  Position first = 0;
  Position last = 0;

  bool operator==(const LogSpan&) const = default;
  HARBOR_FIELDS(first, last);
};

// The record under CompleteKey. With no spans it is the bare time.
Bytes PackComplete(WallMs complete_ms, const std::vector<LogSpan>& spans);

// A copy of the watched keys. It may be stale, so it decides only when and where to act.
class View {
 public:
  Settings settings;  // Version 0 if the cluster does not exist.
  Splits splits;      // Apart from the settings, each change of which every log must commit.
  std::map<NodeId, Member> members;
  WallMs complete_ms = 0;  // On a standby: every log is known to hold all entries before this time.
  // While a log keeps entries of two steady times: for each log, those that are of that time's.
  std::vector<LogSpan> complete_spans;

  // Keeps the newer of each record. Returns whether anything changed.
  bool Merge(const MetaStore::Record& record);

  LogMap log_map() const { return {settings.logs, splits}; }
  // What that map would say, without the copy.
  uint32_t log_count() const { return splits.CountLogs(settings.logs); }
  LogId LogOf(uint16_t slot) const { return splits.LogOf(slot, settings.logs); }

  const Member* Find(NodeId node) const;
  Owner OwnerOf(LogId log) const;
  void SetOwner(LogId log, Owner owner) { owners_[RecordIdOf(log)] = owner; }
  MetaStore::Revision RevisionOf(const std::string& key) const;
  MetaStore::Revision LastRevision() const;
  // The record that changed last, but for `complete_ms`, which always does.
  const MetaStore::Record& newest() const { return newest_; }
  const std::map<std::string, MetaStore::Record>& records() const { return records_; }

 private:
  std::unordered_map<LogId, Owner> owners_;
  std::map<std::string, MetaStore::Record> records_;
  MetaStore::Record newest_;
};

// Reads the whole view, linearizably.
Task<View> ReadView(MetaStore& meta);

// Reads, changes and writes one record until no other writer comes between. `change` may throw,
// may run more than once, and must be safe to apply to its own result.
Task<Settings> UpdateSettings(MetaStore& meta, std::function<void(Settings&)> change);
Task<Member> UpdateMember(MetaStore& meta, std::string name, std::function<void(Member&)> change);

}  // namespace harbor
