#pragma once

// How a call reaches a peer's node through other nodes. See mirror/link/detours.h.

#include "core/runtime/rpc.h"

namespace harbor {

struct ForwardedCall {
  Address to;  // A link address.
  std::string method;
  Bytes body;
  Priority priority{};
  int64_t timeout_ms = 0;

  CallOptions options() const { return {priority, 1ms * timeout_ms}; }
  HARBOR_FIELDS(to, method, body, priority, timeout_ms);
};

// A node of a peer that has just answered.
struct Reached {
  Address address;
  std::string name;  // Only a node of its own cluster knows it.
  HARBOR_FIELDS(address, name);
};

// Asks a node of the caller's cluster whether it reaches the peer by itself.
struct CheckLink {
  static constexpr std::string_view kMethod = "link.check";
  using Reply = Reached;

  std::string peer;
  Address hint;  // For a node that has never heard from that peer.
  HARBOR_FIELDS(peer, hint);
};

// Asks a node of the caller's cluster to make a call to a peer.
struct ForwardToPeer {
  static constexpr std::string_view kMethod = "link.forward";
  using Reply = Bytes;

  std::string peer;
  ForwardedCall call;
  HARBOR_FIELDS(peer, call);
};

// Asks a node of a peer whether it reaches the node of its cluster that has this link address.
struct CheckNode {
  static constexpr std::string_view kMethod = "mirror.check_node";
  using Reply = Reached;

  Address address;
  HARBOR_FIELDS(address);
};

// Asks a node of a peer to hand a call to another node of its cluster.
struct ForwardToNode {
  static constexpr std::string_view kMethod = "mirror.forward";
  using Reply = Bytes;

  ForwardedCall call;
  Signer signer;  // Not sent: the door notes it.

  void CheckSender(const Signer& caller) { signer = caller; }
  HARBOR_FIELDS(call);
};

// The last step of that. The call has no more rights than if it had come directly.
struct CallFromPeer {
  static constexpr std::string_view kMethod = "link.call_from_peer";
  using Reply = Bytes;

  std::string method;
  Bytes body;
  Signer signer{Trust::kPeerCluster};
  HARBOR_FIELDS(method, body, signer);
};

}  // namespace harbor
