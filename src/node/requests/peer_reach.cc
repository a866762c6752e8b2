#include "node/requests/peer_reach.h"

#include "mirror/link/peer_link.h"

namespace harbor {

Task<Empty> OnReachPeer(Cluster& cluster, ReachPeer request) {
  const Location sink = co_await FindAtAnyAddress(cluster, request.peer, request.log);
  if (sink.owner.empty()) Fail(Fault::kUnavailable, "the log has no owner at the peer");
  const Location answer = co_await cluster.network().Call(sink.Owner(), Locate{request.log});
  CheckPeerIdentity(cluster.settings(), request.peer, answer);
  // It names nobody, so it changes nothing. But a peer refuses it as it would refuse entries.
  const auto told =
      co_await Try(cluster.network().Call(sink.Owner(), Whereabouts{}, {.timeout = 2s}));
  if (told.Is(Fault::kRefused)) throw Error(told.error());
  co_return {};
}

}  // namespace harbor
