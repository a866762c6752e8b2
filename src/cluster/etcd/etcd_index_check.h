#pragma once

#include <map>
#include <set>

#include "cluster/etcd/etcd_gateway.h"
#include "cluster/members/meta_store.h"

namespace harbor {

// No seal covers a record's revision, and a lone member has no other to be compared with. But it
// stores each revision twice: in the record, and in the index by which it reads its past. So a
// revision counts only if the index shows the key's last change there.
//
// Damage passes only if both the true and the false revision have been compacted.
class EtcdIndexCheck {
 public:
  using Revision = MetaStore::Revision;
  using KeyAt = std::pair<std::string, Revision>;

  explicit EtcdIndexCheck(EtcdGateway& member) : member_(member) {}

  // Fails the check of those records, read at revision `at`, whose revisions are false.
  Task<> MarkDamaged(std::vector<MetaStore::Record>& stored, Revision at);

  // Throws kUnreachable if a false revision would meet one of these conditions. Whoever has read a
  // record as damaged may replace it.
  Task<> RequireSound(std::vector<KeyAt> expected);

 private:
  Task<std::set<KeyAt>> FindFalse(std::vector<KeyAt> claims, Revision at);
  Task<std::set<KeyAt>> AskIndex(std::span<const KeyAt> claims, Revision at);

  EtcdGateway& member_;
  Revision oldest_kept_ = 1;
  std::map<std::string, std::pair<Revision, uint32_t>> sound_;  // With the value's checksum.
  std::set<KeyAt> marked_;
};

}  // namespace harbor
