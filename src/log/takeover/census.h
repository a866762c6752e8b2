#pragma once

// What all of a cluster's nodes say of a log's directories, and what the silent ones could say.

#include <set>

#include "log/directory/log_context.h"
#include "log/format/lineage.h"
#include "log/format/roll_call.h"
#include "log/takeover/census_messages.h"

namespace harbor {

// Any process of the node, since etcd may not know the one that runs.
Callee AnyProcessOf(const Cluster& cluster, NodeId node);

struct Census {
  // The directories that the log does not descend from, latest first, and who has a copy.
  using Strangers = std::map<CopyId, std::set<NodeId>, std::greater<>>;

  Strangers strangers;
  // Those strangers that were read, and have nothing but their snapshot on any of these nodes.
  std::set<CopyId> only_begun;
  Tally tally;
};

// Gives the nodes that are down only a moment, and the slow ones too unless `patient`.
Task<Census> TakeCensus(LogContext& context, const Lineage& ancestors, bool patient = false);

// If the nodes that did not answer may hide a later directory than this one, names them in
// `context`, waits a while for them to start or be evicted, and yields true.
Task<bool> AwaitSilentNodes(LogContext& context, const Census& census, const Extent& directory,
                            const RollCall& roll_call);

}  // namespace harbor
