#pragma once

#include "cluster/etcd/etcd_feed.h"

namespace harbor {

// A watch, and a second one on another member. Changes that both have reported need no other check,
// so they cost no round trip, and no work that grows with the keys under the prefix.
class CheckedFeed {
 public:
  using Revision = MetaStore::Revision;

  CheckedFeed(EtcdGateway& gateway, const std::string& prefix, Revision since)
      : prefix_(prefix), first_(gateway, prefix, since) {}

  EtcdFeed& first() { return first_; }

  // Begins the second watch, unless it is there already. `only` talks to `member` alone.
  void AlsoWatch(EtcdGateway& only, size_t member, Revision since);

  // Yields changes only if two different members have each reported just these for all revisions
  // after `since` and up to their `through`. Yields nothing if they do not agree by the deadline.
  Task<std::optional<MetaStore::Changes>> AwaitAgreement(Revision since, Instant deadline);

 private:
  const std::string prefix_;
  EtcdFeed first_;
  std::shared_ptr<EtcdFeed> second_;
  size_t second_member_ = 0;
};

}  // namespace harbor
