#pragma once

// Extents of table files: written whole, in stripes of one fixed length, and read at any offset.

#include "storage/stream/copy_ids.h"
#include "storage/stream/extent_reader.h"

namespace harbor {

constexpr size_t kMaxTableExtentBytes = 20 * kMiB;

// How many payload bytes a second to write just now; 0 is as fast as possible.
using WritePace = std::function<uint64_t()>;

// Stores `payload` at full width, starting again on other nodes when a holder fails or is slow, and
// waiting while there are too few. Throws only kFenced, or kNoSpace once a compaction has found the
// disks full for some seconds. A code that cannot have `layout` gets its best.
Task<DraftExtent> WriteTableExtent(Cluster& cluster, CopyIds& ids, Bytes payload, Priority priority,
                                   Layout layout = Layout::kLayeredCells, WritePace pace = {});

// Exactly these bytes of the payload, or kUnavailable. Decodes around losses as ReadStripes does.
// The blocks in `late` are read only as a last resort.
Task<Bytes> ReadTableExtent(Cluster& cluster, Extent extent, uint64_t offset, size_t size,
                            Priority priority, DamageReport report, BlockSet late = {});

// The whole copies `wanted`, in order, from one set of reads, and checked against the writer's
// checksums. Those that are `lost` are read only as a last resort; others are simply fetched.
Task<std::vector<Bytes>> RebuildTableCopies(Cluster& cluster, Intake& intake, Extent extent,
                                            BlockSet wanted, BlockSet lost, DamageReport report);

}  // namespace harbor
