#pragma once

#include <rocksdb/cache.h>
#include <rocksdb/options.h>

#include "base/types.h"

namespace harbor {

// How many tables level 0 gathers for a compaction, in first gear and on average.
constexpr int kLevel0Tables = 8;
// A flush waits while there are this many tables in level 0, or this much compaction is owed.
constexpr uint64_t kMaxLevel0Tables = 64;
constexpr uint64_t kMaxCompactionDebtBytes = 16 * kGiB;
// A compaction holds a row of each of those tables, twice. So large rows make a flush wait sooner.
constexpr uint64_t kMaxLevel0RowBytes = 80 * kMiB;

// The settings that a node's databases share, with one new block cache. Tables and levels are
// sized in proportion to the write buffer.
rocksdb::Options TunedOptions(size_t cache_bytes, size_t buffer_bytes, int compaction_threads);

// The settings for one log, which compacts up to three flushes sooner or later than the mean. Logs
// with equal loads would otherwise all compact at the same time.
rocksdb::Options Staggered(rocksdb::Options options, LogId log);

// The highest gear that fits in memory. Each thread of a compaction holds a part of its output, and
// a row of each input.
int TopGear(const rocksdb::Options& options, uint64_t typical_row_bytes);

rocksdb::Cache& CacheOf(const rocksdb::Options& options);

// The settings for the tables that flushes write.
rocksdb::Options FlushOptions(rocksdb::Options options);

}  // namespace harbor
