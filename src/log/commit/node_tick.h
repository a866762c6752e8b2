#pragma once

#include "core/base/checksum.h"
#include "core/runtime/loop.h"

namespace harbor {

// The first tick of `period` after `after`. What a node's logs do on one tick shares packets and
// syncs. Each node has its own phase, so that the site's commits never wait behind all at once.
inline Instant NextTickOfNode(NodeId node, Duration period, Instant after) {
  const Duration phase(Mix(Raw(node)) % Duration(1min).count());
  return after + period - (after.time_since_epoch() + phase) % period;
}

}  // namespace harbor
