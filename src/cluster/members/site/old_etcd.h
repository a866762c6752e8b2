#pragma once

// Nodes that run on while etcd is restored from a backup know more than it does, and heed none of
// its changes. Commands find that out by asking them.

#include "cluster/members/records/callee.h"
#include "core/runtime/poll.h"

namespace harbor {

// Whether the node knows of something that etcd once held and now lacks.
struct IsAheadOfEtcd {
  static constexpr std::string_view kMethod = "cluster.ahead_of_etcd";
  using Reply = bool;

  // Of the settings that the caller read.
  uint32_t generation = 0;
  uint64_t version = 0;
  HARBOR_FIELDS(generation, version);
};

// Whether etcd is marked or any member says so. It is unknown if none answers within `limit`. Those
// that are marked down count only if no other answers.
Task<Truth> AskWhetherAheadOfEtcd(Network& network, const View& view, Duration limit = 1s);
// The same, but also looks up what the nodes remember, for those that cannot.
Task<Truth> FindWhetherEtcdIsOld(Network& network, MetaStore& meta, const View& view,
                                 Duration limit = 1s);

[[noreturn]] void FailAsOld(const std::string& cluster);

}  // namespace harbor
