#include "log/format/formats.h"

namespace harbor {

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
