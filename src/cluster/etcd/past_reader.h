#pragma once

#include <list>

#include "cluster/etcd/etcd_gateway.h"
#include "cluster/members/records/meta_store.h"

namespace harbor {

// Reads one member's past. Such reads come in bursts. Side by side each would need a handshake, and
// one by one a busy member would take minutes. So those that wait for a call share the next.
class PastReader {
 public:
  explicit PastReader(EtcdGateway& member) : member_(member) {}

  // One key, or all under it if it ends in a slash. Throws kInvalid if etcd has compacted that
  // revision away, or not reached it.
  Task<MetaStore::Changes> Read(std::string key, MetaStore::Revision at);

 private:
  struct Wish {
    std::string key;
    MetaStore::Revision at = 0;
    std::optional<MetaStore::Changes> answer;
    bool goes_alone = false;
  };

  Task<> ReadForAll();

  EtcdGateway& member_;
  Mutex turn_;
  std::list<std::weak_ptr<Wish>> wishes_;  // Oldest first.
};

}  // namespace harbor
