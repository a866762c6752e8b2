#pragma once

#include "storage/stream/extent_reader.h"
#include "storage/stream/hedge_policy.h"

namespace harbor {

constexpr size_t kMaxSmallReadBytes = 64 * kKiB;

// Part of a table extent's payload.
struct ExtentRange {
  Extent extent;
  uint64_t offset = 0;
  size_t size = 0;
};

// As ReadTableExtent for each range, for clients. Each holder is asked for its ranges in one
// message. What is lost, damaged or late is then read around, by itself.
Task<std::vector<Result<Bytes>>> ReadSmallRanges(Cluster& cluster, std::vector<ExtentRange> ranges,
                                                 HedgePolicy& hedges, DamageReport report);

}  // namespace harbor
