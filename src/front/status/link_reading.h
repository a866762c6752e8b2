#pragma once

#include "core/base/pack.h"

namespace harbor {

// How one node's TCP fares on the link to a peer.
struct LinkReading {
  std::string peer;
  uint64_t retransmitted_packets = 0;
  bool lacks_bbr = false;
  bool has_small_packets = false;
  HARBOR_FIELDS(peer, retransmitted_packets, lacks_bbr, has_small_packets);
};

}  // namespace harbor
