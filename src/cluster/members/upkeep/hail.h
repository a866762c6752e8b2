#pragma once

// A node that is marked down, and reaches no others, cannot tell whether it is cut off or the last
// one alive. So it hails them through etcd.

#include "cluster/members/site/cluster.h"

namespace harbor {

class Hail {
 public:
  // A hail is answered within a quarter of `patience`.
  Hail(Cluster& cluster, Duration patience) : cluster_(cluster), patience_(patience) {}

  // Whether no node that is up has answered for that long. Call it again and again: all callers
  // together hail at most once in twice that time. Throws etcd's errors.
  Task<bool> IsUnanswered();
  // For as long as this node is up.
  Task<> KeepAnswering();

 private:
  bool IsOpen() const;

  Cluster& cluster_;
  const Duration patience_;
  std::optional<MetaStore::Revision> seen_;  // The latest hail.
  Instant seen_at_;
};

}  // namespace harbor
