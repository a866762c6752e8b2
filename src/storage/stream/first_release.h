#pragma once

// 0.1.0 counted serials from 1 in every cluster. So another cluster's file can have the name of a
// copy, and cells that pass their checksums. Only the writer's checksum of the whole copy differs.

#include "storage/stream/extent_reader.h"

namespace harbor {

// Far more than one claim of 0.1.0 gave out. New claims start above it.
constexpr uint64_t kFirstReleaseSerials = uint64_t{1} << 24;

// Also true of one claim in 128 of 0.2.0 to 0.4.1, which started anywhere.
inline bool MayBeOfFirstRelease(const CopyId& id) { return id.serial < kFirstReleaseSerials; }

// As ReadTableExtent, but a copy that is not its writer's counts as damaged.
Task<Bytes> ReadCheckedTableExtent(Cluster& cluster, Extent extent, uint64_t offset, size_t size,
                                   Priority priority, DamageReport report);

}  // namespace harbor
