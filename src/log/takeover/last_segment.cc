#include "log/takeover/last_segment.h"

#include "storage/stream/recovery.h"

namespace harbor {

void SealAfter(const StripeKeys& keys, DirectoryState& state, Extent extent,
               std::span<const Stripe> stripes) {
  Segment segment = SegmentAfter(extent.id, state.SealedEnd());
  for (const Stripe& stripe : stripes) {
    for (const Chunk& chunk : UnpackStripe<LogStripe>(keys, stripe).chunks) {
      Extend(segment, chunk);
    }
  }
  EndExtentAfter(extent, stripes);
  state.PushSegment(extent, segment);
}

std::vector<Chunk> CutTail(const StripeKeys& keys, DirectoryState& state,
                           std::span<const Stripe> stripes, Position last) {
  Extent extent = state.PopSegment();
  std::vector<Chunk> tail;
  size_t kept = stripes.size();
  while (tail.empty() || tail.front().first > last) {
    HARBOR_CHECK(kept > 1);
    tail = UnpackStripe<LogStripe>(keys, stripes[--kept]).chunks;
  }
  for (size_t overlap = stripes[kept].overlap; overlap > 0; --overlap) {
    HARBOR_CHECK(kept > 1);
    const std::vector<Chunk> earlier = UnpackStripe<LogStripe>(keys, stripes[--kept]).chunks;
    tail.insert(tail.begin(), earlier.begin(), earlier.end());
  }
  SealAfter(keys, state, extent, stripes.first(kept));
  std::erase_if(tail, [last](const Chunk& chunk) { return chunk.first > last; });
  if (tail.back().last > last) tail.back() = PlainChunk(*Slice(RunOf(tail.back()), 0, last));
  return tail;
}

}  // namespace harbor
