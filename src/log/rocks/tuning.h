#pragma once

#include <rocksdb/cache.h>
#include <rocksdb/options.h>

#include "core/base/types.h"
#include "log/rocks/tree.h"

namespace harbor {

// How many tables level 0 gathers for a merge, on average.
constexpr int kLevel0Tables = 8;

// The settings that a node's databases share, with one new block cache.
rocksdb::Options TunedOptions(size_t cache_bytes, size_t buffer_bytes, int compaction_threads);

// Sizes are in proportion to the write buffer. A log merges level 0 up to three flushes sooner or
// later than the mean, or logs with equal loads would all do so at the same time.
TreeShape ShapeOf(LogId log, size_t buffer_bytes, double merge_ratio);

// How many threads can share a merge and fit in memory. Each holds a part of its output, and a row
// of each input.
int MostMergeThreads(const rocksdb::Options& options, uint64_t typical_row_bytes);

const std::shared_ptr<rocksdb::Cache>& CacheOf(const rocksdb::Options& options);

}  // namespace harbor
