#pragma once

// Keeps a primary that was set up again on empty disks from answering for data that it lacks.
// To itself it looks new, so only its peers can tell.

#include "mirror/link/peer_link.h"

namespace harbor {

// While the cluster is founding, a few of its nodes ask the peers that it awaits. Silence is no
// answer.
Task<> AskPeersWhileFounding(Cluster& cluster, PeerLinks& links);

// A new primary that stands in that cluster's place becomes a standby, or stops if it has logs.
Task<Empty> GiveWayIfReplacing(Cluster& cluster, Predecessor predecessor);

}  // namespace harbor
