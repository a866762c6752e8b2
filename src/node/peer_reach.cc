#include "node/peer_reach.h"

#include "mirror/peer_link.h"

namespace harbor {

Task<Empty> OnReachPeer(Cluster& cluster, ReachPeer request) {
  const Location sink = co_await FindAtAnyAddress(cluster, request.peer, request.log);
  if (sink.owner.empty()) Fail(Fault::kUnavailable, "the log has no owner at the peer");
  const Location answer = co_await cluster.network().Call(sink.owner, Locate{request.log});
  CheckPeerIdentity(cluster.settings(), request.peer, answer);
  co_return {};
}

}  // namespace harbor
