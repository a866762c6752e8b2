#pragma once

#include "cluster/members/cluster.h"

namespace harbor {

// Makes one transaction of those that a node's logs begin at the same moment, so that etcd's syncs
// go by node. They must put different keys.
class JointCommits {
 public:
  // As Cluster::Commit, but none is applied if one expects something that does not hold. Each
  // caller sees from the records that it gets whether to try again.
  Task<MetaStore::Outcome> Commit(Cluster& cluster, MetaStore::Transaction transaction);

 private:
  struct Part {
    MetaStore::Transaction transaction;
    Future<MetaStore::Outcome> outcome;
  };

  Task<> CommitSoon(Cluster& cluster);

  std::vector<Part> parts_;  // Not yet sent. If there are any, one CommitSoon is about to.
  Scope scope_;
};

}  // namespace harbor
