#include "mirror/link/door.h"

#include "mirror/wire/forwarding.h"
#include "mirror/wire/messages.h"

namespace harbor {
namespace {

// A peer names an address, but only a member is ever called.
const Member& LiveMemberAt(const Cluster& cluster, const Address& link_address) {
  for (const auto& [id, member] : cluster.view().members) {
    if (member.link_address == link_address && member.Alive()) return member;
  }
  Fail(Fault::kUnreachable, "the peer has no live node at {}", link_address);
}

Task<Reached> OnCheckNode(Cluster& cluster, CheckNode request) {
  const Member& member = LiveMemberAt(cluster, request.address);
  const Reached reached{request.address, member.name};
  co_await cluster.Call(member.id(), CallFromPeer{std::string(Locate::kMethod), Pack(Locate{})});
  co_return reached;
}

Task<Bytes> OnForward(Cluster& cluster, ForwardToNode request) {
  ForwardedCall& call = request.call;
  if (!CrossesClusters(call.method) || call.method == ForwardToNode::kMethod) {
    Fail(Fault::kRefused, "a peer's call of {} is not passed on", call.method);
  }
  if (call.priority > Priority::kScrub) Fail(Fault::kInvalid, "the call has an unknown priority");
  call.timeout_ms = std::clamp<int64_t>(call.timeout_ms, 0, 1h / 1ms);
  return cluster.Call(LiveMemberAt(cluster, call.to).id(),
                      CallFromPeer{std::move(call.method), std::move(call.body), request.signer},
                      call.options());
}

}  // namespace

void ServeAsDoor(RpcServer& server, Cluster& cluster) {
  server.Handle<CheckNode>(std::bind_front(OnCheckNode, std::ref(cluster)));
  server.Handle<ForwardToNode>(std::bind_front(OnForward, std::ref(cluster)));
  server.Handle<CallFromPeer>([&server](CallFromPeer call) {
    return server.Dispatch({}, std::move(call.method), std::move(call.body),
                           std::move(call.signer));
  });
}

}  // namespace harbor
