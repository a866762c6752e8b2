#pragma once

// Nobody is known by address. A call names whom it means, and whoever else it reaches refuses it.

#include "core/base/types.h"

namespace harbor {

// "host:port".
using Address = std::string;

// A process. A part that is 0 is not known: a new node has no cluster, and an operator is no node.
struct Party {
  ClusterId cluster{};
  NodeId node{};
  Incarnation incarnation{};

  bool operator==(const Party&) const = default;
};

// Whom a call means, and where that one was last known to be.
struct Callee {
  Address address;
  Party party;
  std::string peer;  // If set, only that cluster's certificates may take the call.
};

// Any node of the cluster of that name.
inline Callee PeerAt(std::string name, Address address) {
  return {std::move(address), {}, std::move(name)};
}

// For a question whose answer says who gave it, or is as good from anyone.
inline Callee AnyoneAt(Address address) { return {std::move(address), {}}; }

// Travels with each request.
struct Envelope {
  Party from;
  Party to;

  bool operator==(const Envelope&) const = default;
};

}  // namespace harbor
