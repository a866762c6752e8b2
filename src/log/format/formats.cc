#include "log/format/formats.h"

namespace harbor {

std::vector<Stripe> Pointer::End::Stripes() const {
  if (last_payload) return {{last_offset, length, *last_payload}};
  return overlapping.value_or(std::vector<Stripe>{});
}

void Extend(Segment& segment, const Chunk& chunk) {
  HARBOR_CHECK(chunk.first == segment.last + 1);
  if (segment.empty()) segment.first_time_ms = chunk.first_time_ms;
  segment.last = chunk.last;
  segment.last_time_ms = chunk.last_time_ms;
}

Segment SegmentAfter(const CopyId& extent, Applied end) {
  return {extent, end.position + 1, end.position, end.time_ms, end.time_ms};
}

}  // namespace harbor
