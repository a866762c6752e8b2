#pragma once

// Nodes that run on while etcd is restored from a backup know more than it does, and heed none of
// its changes. Commands find that out by asking them.

#include "cluster/members/callee.h"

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

// Whether etcd is marked or any member says so, or nothing if none answers within a second. Those
// that are marked down count only if no other answers.
Task<std::optional<bool>> AskWhetherAheadOfEtcd(Network& network, const View& view);
// The same, where silence means no.
Task<bool> AnyNodeIsAheadOfEtcd(Network& network, const View& view);
// As AskWhetherAheadOfEtcd, but also looks up what the nodes remember, for those that cannot.
Task<std::optional<bool>> FindWhetherEtcdIsOld(Network& network, MetaStore& meta, const View& view);

[[noreturn]] void FailAsOld(const std::string& cluster);

}  // namespace harbor
