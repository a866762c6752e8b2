#pragma once

// What a log's owner asks of its heir.

#include "core/runtime/rpc.h"

namespace harbor {

// Has a log's heir connect to the nodes that it will need, while the owner still serves.
struct PrepareToInherit {
  static constexpr std::string_view kMethod = "node.prepare";
  using Reply = Empty;

  LogId log{};
  std::vector<NodeId> holders;
  HARBOR_FIELDS(log, holders);
};

// Succeeds if the node reaches etcd, and so could claim a log.
struct CheckHeir {
  static constexpr std::string_view kMethod = "node.check_heir";
  using Reply = Empty;

  // The move that may follow. See proposed_owners.h.
  Added<LogId> log;
  Added<Epoch> epoch;
  HARBOR_FIELDS(log, epoch);
};

}  // namespace harbor
