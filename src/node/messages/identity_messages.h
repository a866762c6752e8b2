#pragma once

// Which cluster and generation a node belongs to.

#include "cluster/members/records/member.h"

namespace harbor {

struct NodeIdentity {
  Member member;
  ClusterId cluster{};  // 0 if it has never joined one.
  uint32_t generation = 0;
  bool blank = false;  // It knows the cluster only from a recovery.
  HARBOR_FIELDS(member, cluster, generation, blank);
};

// This and RaiseGeneration are answered even by a node that cannot join.
struct GetIdentity {
  static constexpr std::string_view kMethod = "node.identity";
  using Reply = NodeIdentity;
  HARBOR_FIELDS();
};

// Makes the node refuse earlier generations for good, close its logs, and join again once etcd has
// reached this one.
struct RaiseGeneration {
  static constexpr std::string_view kMethod = "node.raise_generation";
  using Reply = Empty;

  ClusterId cluster{};
  uint32_t generation = 0;
  HARBOR_FIELDS(cluster, generation);
};

}  // namespace harbor
