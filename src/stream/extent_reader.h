#pragma once

#include "cluster/cluster.h"
#include "stream/extent.h"

namespace harbor {

// Told of a copy that is missing, short or fails a checksum, so that repair can replace it.
using DamageReport = std::function<void(const CopyId& extent, const Holder& holder)>;

struct Stripe {
  uint64_t offset = 0;
  uint64_t next_offset = 0;
  Bytes payload;
};

// Whole stripes of a log or directory extent from `offset`, which must start one: at least one,
// about `payload_limit` bytes at most, and none past `extent.length`. Decodes around dead, slow and
// damaged holders. Throws kUnavailable when more than m are.
Task<std::vector<Stripe>> ReadStripes(Cluster& cluster, Extent extent, uint64_t offset,
                                      size_t payload_limit, Priority priority, DamageReport report);

}  // namespace harbor
