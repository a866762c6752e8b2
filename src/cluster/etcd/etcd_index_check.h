#pragma once

#include <map>
#include <set>

#include "cluster/etcd/etcd_gateway.h"
#include "cluster/etcd/etcd_json.h"

namespace harbor {

// No seal covers a record's revision, and a lone member has no other to be compared with. But it
// stores each revision twice: in the record, and in the index by which it reads its past. So a
// revision counts only if the index shows the key's last change there.
//
// Damage to a revision leaves the key's count of changes alone. So a condition whose count is known
// needs no look at the index: etcd compares the count too.
//
// The index cannot tell two compacted revisions apart. But a false one misleads only a client that
// once had another value at that revision, and such a client sees that the values differ.
class EtcdIndexCheck {
 public:
  using Revision = MetaStore::Revision;
  using KeyAt = std::pair<std::string, Revision>;

  explicit EtcdIndexCheck(EtcdGateway& member) : member_(member) {}

  // Fails the check of those records, read at revision `at`, whose revisions are false.
  Task<> MarkDamaged(std::vector<MetaStore::Record>& stored, Revision at);

  // Throws kUnreachable if a false revision would meet one of its conditions. Whoever has read a
  // record as damaged may replace it.
  Task<MetaStore::Outcome> Commit(EtcdGateway& etcd, MetaStore::Transaction transaction);

 private:
  std::optional<int64_t> ChangesThrough(const KeyAt& record) const;
  // Of the conditions that may hold. Throws as Commit does.
  Task<etcd_json::ChangeCounts> CountChanges(const std::vector<KeyAt>& expected);
  bool ContradictsMemory(const MetaStore::Record& record) const;
  Task<std::set<KeyAt>> FindContradicted(std::vector<KeyAt> claims);
  void NoteWritten(const MetaStore::Transaction& transaction, Revision revision);
  Task<std::set<KeyAt>> FindFalse(std::vector<KeyAt> claims, Revision at);
  Task<std::set<KeyAt>> AskIndex(std::span<const KeyAt> claims, Revision at);

  EtcdGateway& member_;
  Revision oldest_kept_ = 1;
  std::map<std::string, std::pair<Revision, uint32_t>> sound_;  // With the value's checksum.
  std::map<std::string, etcd_json::Head> heads_;                // Only sound ones.
  std::set<KeyAt> marked_;
};

}  // namespace harbor
