#pragma once

// Extents of table files: written whole, in stripes of one fixed length, and read at any offset.

#include "stream/copy_ids.h"
#include "stream/extent_reader.h"

namespace harbor {

constexpr size_t kMaxTableExtentBytes = 20 * kMiB;

// Stores `payload` at full width, starting again on other nodes when a holder fails or is slow, and
// waiting while there are too few. Throws only kFenced.
Task<DraftExtent> WriteTableExtent(Cluster& cluster, CopyIds& ids, Bytes payload,
                                   Priority priority);

// Exactly these bytes of the payload, or kUnavailable. Decodes around losses as ReadStripes does.
Task<Bytes> ReadTableExtent(Cluster& cluster, Extent extent, uint64_t offset, size_t size,
                            Priority priority, DamageReport report);

}  // namespace harbor
