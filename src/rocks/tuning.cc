#include "rocks/tuning.h"

#include <malloc.h>
#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/table.h>

#include "rocks/gearbox.h"
#include "rocks/table_tail.h"
#include "state/large_rows.h"
#include "state/rows.h"

namespace harbor {
namespace {

// Without a logger, RocksDB would write a LOG file. Its errors reach us as statuses anyway.
class SilentLogger final : public rocksdb::Logger {
 public:
  SilentLogger() : Logger(rocksdb::HEADER_LEVEL) {}
  void Logv(const char*, va_list) override {}
};

// Puts each hash in the filters of the tables that have its fields, so a scan skips the others.
class HashOfField final : public rocksdb::SliceTransform {
 public:
  const char* Name() const override { return "HashOfField"; }
  bool InDomain(const rocksdb::Slice& key) const override {
    return FieldsPrefix(key.ToStringView()).has_value();
  }
  rocksdb::Slice Transform(const rocksdb::Slice& key) const override {
    return FieldsPrefix(key.ToStringView()).value();
  }
};

class BlockAllocator final : public rocksdb::MemoryAllocator {
 public:
  const char* Name() const override { return "BlockAllocator"; }
  void* Allocate(size_t size) override {
    LargeRowTurn::Await(size);
    return operator new(size);
  }
  void Deallocate(void* block) override { operator delete(block); }
  size_t UsableSize(void* block, size_t) const override { return malloc_usable_size(block); }
};

rocksdb::BlockBasedTableOptions TableOptions(size_t cache_bytes) {
  rocksdb::BlockBasedTableOptions table;
  rocksdb::LRUCacheOptions cache;
  cache.capacity = cache_bytes;
  cache.num_shard_bits = 3;
  cache.memory_allocator = std::make_shared<BlockAllocator>();
  table.block_cache = rocksdb::NewLRUCache(cache);
  table.format_version = kTableFormatVersion;
  // A cold lookup fetches and unpacks one block.
  table.block_size = 4 * kKiB;
  // A lookup tries about ten tables, and each false positive is a read from another node.
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(16));
  table.optimize_filters_for_memory = true;
  // Indexes and filters are cached in small pieces, so that memory does not grow with the data.
  table.cache_index_and_filter_blocks = true;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.metadata_block_size = 4 * kKiB;
  // Among the fields of hashes RocksDB 7.8 can miss the count at which a piece of filter ends, and
  // goes on until the piece of index is full. Whole keys fill that sooner.
  table.index_shortening = rocksdb::BlockBasedTableOptions::IndexShorteningMode::kNoShortening;
  // Every lookup tries each table of level 0. They are few and small.
  table.pin_l0_filter_and_index_blocks_in_cache = true;
  return table;
}

}  // namespace

rocksdb::Options TunedOptions(size_t cache_bytes, size_t buffer_bytes, int compaction_threads) {
  rocksdb::Options options;
  options.info_log = std::make_shared<SilentLogger>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.max_bgerror_resume_count = 0;  // After an error the engine is opened afresh.
  options.avoid_flush_during_shutdown = true;
  options.max_background_flushes = 1;
  options.max_background_compactions = compaction_threads;

  // Tables are remote: open few of them at the start, and read them in large pieces.
  options.max_open_files = 1000;
  options.skip_stats_update_on_db_open = true;
  options.compaction_readahead_size = std::clamp(buffer_bytes / 128, 256 * kKiB, 512 * kKiB);
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(TableOptions(cache_bytes)));
  options.prefix_extractor = std::make_shared<HashOfField>();

  options.compression = rocksdb::kZSTD;
  options.compression_opts.level = 1;
  options.level_compaction_dynamic_level_bytes = true;
  options.level0_file_num_compaction_trigger = kLevel0Tables;
  // These stop no write, as there are none, but RocksDB requires them to be above any trigger.
  options.level0_slowdown_writes_trigger = kMaxLevel0Tables;
  options.level0_stop_writes_trigger = kMaxLevel0Tables;
  // A log runs several compactions at once only when it owes a quarter of this.
  options.soft_pending_compaction_bytes_limit = 64 * buffer_bytes;
  options.max_bytes_for_level_base = 4 * buffer_bytes;
  // By default a table and its index just fit in three extents.
  options.target_file_size_base = buffer_bytes * 7 / 8;
  // Larger ones further down keep the manifest short and the opening quick, at terabytes.
  options.target_file_size_multiplier = 2;
  return options;
}

rocksdb::Options Staggered(rocksdb::Options options, LogId log) {
  const int mean = options.level0_file_num_compaction_trigger;
  const int tables = mean - 3 + static_cast<int>((Raw(log) + 3) % 7);
  options.level0_file_num_compaction_trigger = tables;
  // Level 0 is also compacted when it reaches this size.
  options.max_bytes_for_level_base = options.max_bytes_for_level_base / mean * tables;
  return options;
}

int TopGear(const rocksdb::Options& options, uint64_t typical_row_bytes) {
  constexpr size_t kCacheBytesPerGear = 32 * kMiB;
  if (typical_row_bytes > options.compaction_readahead_size / 2) return 1;
  return std::clamp<int>(CacheOf(options).GetCapacity() / kCacheBytesPerGear, 1, Gearbox::kTopGear);
}

rocksdb::Cache& CacheOf(const rocksdb::Options& options) {
  return *options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>()->block_cache;
}

rocksdb::Options FlushOptions(rocksdb::Options options) {
  // A small table is searched faster with its index and filter each in one piece.
  auto table = *options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
  table.index_type = rocksdb::BlockBasedTableOptions::kBinarySearch;
  table.partition_filters = false;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  return options;
}

}  // namespace harbor

// RocksDB and zstd are built without ThreadSanitizer, which so misses their atomics, but would see
// their calls to memcpy and delete.
// NOLINTNEXTLINE
extern "C" const char* __tsan_default_options() { return "ignore_noninstrumented_modules=1"; }
