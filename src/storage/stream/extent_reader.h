#pragma once

#include "cluster/members/site/cluster.h"
#include "storage/stream/intake.h"

namespace harbor {

// Told of a copy that is missing, short or fails a checksum, so that repair can replace it.
using DamageReport = std::function<void(const CopyId& extent, const Holder& holder)>;

// Yields the bytes of one copy in a range: exactly those, or an error.
using CopySource = std::function<Task<Bytes>(uint64_t offset, size_t size)>;

// Intact blocks of a log or directory copy, each starting where the last one ends.
struct BlockRun {
  std::unique_ptr<Bytes> bytes;  // What `blocks` point into. May go on after them.
  std::vector<Block> blocks;
  size_t size = 0;  // Of all the blocks.
};

// At least one block of copy `index` from `offset`, and about `window` bytes at most. Throws
// kCorrupt if the first is damaged. `extent` must outlive the task.
Task<BlockRun> ReadBlockRun(CopySource source, const Extent& extent, size_t index, uint64_t offset,
                            size_t window);

struct Stripe {
  uint64_t offset = 0;
  uint64_t next_offset = 0;
  Bytes payload;
  uint8_t overlap = 0;  // See core/erasure/overlap.h.

  bool IsTrailer() const { return payload.empty(); }
  HARBOR_FIELDS(offset, next_offset, payload, overlap);
};

// Throws as DecodeStripe does.
Stripe StripeFrom(Code code, const StripeId& id, std::span<const Block> blocks);
// The very blocks that its writer made.
std::vector<Bytes> BlocksOf(const Extent& extent, const Stripe& stripe, size_t extras);
// The last of these and those that it overlaps: all that may never have been committed.
std::span<const Stripe> LastUnderWay(std::span<const Stripe> stripes);

// Whole stripes of a log or directory extent from `offset`, which must start one: at least one,
// about `payload_limit` bytes at most, and none past `extent.length`. Decodes around dead, slow and
// damaged holders. Throws kUnavailable when more than m are. A rebuild gives its `intake`.
Task<std::vector<Stripe>> ReadStripes(Cluster& cluster, Extent extent, uint64_t offset,
                                      size_t payload_limit, Priority priority, DamageReport report,
                                      Intake* intake = nullptr);

}  // namespace harbor
