#pragma once

// etcd may store a move whose answer is lost, and a node that joins later may be alone in seeing
// it. SCAN must allow for that node's slot map while etcd is silent, though it cannot ask that
// node.
//
// Invariant: before etcd is asked to name a log's next owner, both that node and the one that asks
// have noted the proposal. Each keeps it until its view has that epoch, or a later one. A process
// that starts has read etcd instead.

#include "cluster/members/site/cluster.h"

namespace harbor {

void NoteProposedOwner(Cluster& cluster, LogId log, NodeId node, Epoch epoch);

// Whether a proposal that was noted here may have made the node the owner, unknown to the view.
bool IsProposedOwner(Cluster& cluster, LogId log, NodeId node);

}  // namespace harbor
