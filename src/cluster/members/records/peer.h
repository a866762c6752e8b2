#pragma once

// The clusters that one ships to, and the keys that each keeps.

#include "core/runtime/rpc.h"

namespace harbor {

// The keys that a copy holds: those with any of these prefixes, or all if there are none.
struct Filter {
  std::vector<Bytes> prefixes;

  bool Keeps(BytesView key) const;
  // Whether this keeps every key that `other` does.
  bool Covers(const Filter& other) const;
  bool operator==(const Filter&) const = default;
  HARBOR_FIELDS(prefixes);
};

// A cluster that this one ships to.
struct Peer {
  std::string name;                // The peer's own cluster name.
  std::vector<Address> addresses;  // Link addresses of some of its nodes.
  Filter filter;
  uint64_t bytes_per_second = 0;  // For each server; 0 is unlimited.
  bool paused = false;
  // The only cluster that is shipped to under this name. 0 until one first answers.
  ClusterId id{};

  bool operator==(const Peer&) const = default;
  HARBOR_FIELDS(name, addresses, filter, bytes_per_second, paused, id);
};

}  // namespace harbor
