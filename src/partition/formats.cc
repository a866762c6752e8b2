#include "partition/formats.h"

namespace harbor {

DirectorySnapshot ReplayDirectory(std::span<const Stripe> stripes) {
  HARBOR_CHECK(!stripes.empty());
  auto snapshot = UnpackStripe<DirectorySnapshot>(stripes.front());
  for (const Stripe& stripe : stripes.subspan(1)) {
    for (const Edit& edit : UnpackStripe<std::vector<Edit>>(stripe)) {
      snapshot.state.Apply(edit);
    }
  }
  return snapshot;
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
