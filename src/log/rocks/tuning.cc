#include "log/rocks/tuning.h"

#include <malloc.h>
#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/flush_block_policy.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/table.h>

#include "log/rocks/row_kinds.h"
#include "log/rocks/row_samples.h"
#include "log/rocks/table_format.h"
#include "log/rocks/table_opener.h"
#include "log/state/large_rows.h"
#include "log/state/rows.h"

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
  // A scan that goes back asks this of whatever row it meets.
  rocksdb::Slice Transform(const rocksdb::Slice& key) const override {
    return FieldsPrefix(key.ToStringView()).value_or(key.ToStringView());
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

// Each block puts a whole key in the index, and a long one also in its top level, which stays in
// memory. So a block of long keys takes more of them than its size would allow.
class BlockCuts final : public rocksdb::FlushBlockPolicyFactory {
 public:
  const char* Name() const override { return "BlockCuts"; }
  rocksdb::FlushBlockPolicy* NewFlushBlockPolicy(
      const rocksdb::BlockBasedTableOptions& options,
      const rocksdb::BlockBuilder& block) const override {
    return new Policy(rocksdb::FlushBlockBySizePolicyFactory().NewFlushBlockPolicy(options, block));
  }

 private:
  class Policy final : public rocksdb::FlushBlockPolicy {
   public:
    explicit Policy(FlushBlockPolicy* by_size) : by_size_(by_size) {}

    bool Update(const rocksdb::Slice& key, const rocksdb::Slice& value) override {
      const bool is_full =
          by_size_->Update(key, value) &&
          (last_key_bytes_ <= kLongKeyBytes || bytes_ >= kKeysInBlock * last_key_bytes_);
      bytes_ = (is_full ? 0 : bytes_) + key.size() + value.size();
      last_key_bytes_ = key.size();
      return is_full;
    }

   private:
    static constexpr size_t kKeysInBlock = 32;

    const std::unique_ptr<FlushBlockPolicy> by_size_;
    size_t bytes_ = 0;
    size_t last_key_bytes_ = 0;
  };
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
  table.flush_block_policy_factory = std::make_shared<BlockCuts>();
  // A lookup tries about ten tables, and each false positive is a read from another node.
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(FilterKey::kBitsPerKey));
  table.optimize_filters_for_memory = true;
  // Indexes and filters are cached in small pieces, so that memory does not grow with the data.
  table.cache_index_and_filter_blocks = true;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.metadata_block_size = 4 * kKiB;
  // Among the fields of hashes RocksDB 7.8 can miss the count at which a piece of filter ends, and
  // goes on until the piece of index is full. Whole keys fill that sooner.
  table.index_shortening = rocksdb::BlockBasedTableOptions::IndexShorteningMode::kNoShortening;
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
  // These size the two pools that a Compactor uses.
  options.max_background_flushes = compaction_threads;
  options.max_background_compactions = compaction_threads;

  // Tables are remote: open few at the start, keep all open, and read them in large pieces.
  options.max_open_files = 100000;
  options.skip_stats_update_on_db_open = true;
  options.compaction_readahead_size = std::clamp(buffer_bytes / 128, 256 * kKiB, 512 * kKiB);
  options.table_factory = NewTableOpener(TableOptions(cache_bytes));
  options.prefix_extractor = std::make_shared<HashOfField>();

  options.compression = rocksdb::kZSTD;
  options.compression_opts.level = 1;
  options.table_properties_collector_factories.push_back(NewRowSampler());
  options.table_properties_collector_factories.push_back(NewKindLister());

  // A Compactor chooses the compactions.
  options.disable_auto_compactions = true;
  options.num_levels = kLevels;
  options.target_file_size_base = buffer_bytes / 2;  // The least for each thread of a merge.
  // Together these keep flushed tables out of the empty levels above the newest run.
  options.level_compaction_dynamic_level_bytes = true;
  options.max_bytes_for_level_base = uint64_t{1} << 60;
  return options;
}

TreeShape ShapeOf(LogId log, size_t buffer_bytes, double merge_ratio) {
  const size_t tables = kLevel0Tables - 3 + (Raw(log) + 3) % 7;
  return {.level0_tables = tables,
          .level0_bytes = tables * buffer_bytes / 2,
          // By default a table and its index just fit in three extents.
          .table_bytes = buffer_bytes * 7 / 8,
          .merge_ratio = merge_ratio};
}

int MostMergeThreads(const rocksdb::Options& options, uint64_t typical_row_bytes) {
  constexpr size_t kCacheBytesPerThread = 32 * kMiB;
  if (typical_row_bytes > options.compaction_readahead_size / 2) return 1;
  return std::clamp<int>(CacheOf(options)->GetCapacity() / kCacheBytesPerThread, 1, 4);
}

const std::shared_ptr<rocksdb::Cache>& CacheOf(const rocksdb::Options& options) {
  return options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>()->block_cache;
}

}  // namespace harbor

// RocksDB and zstd are built without ThreadSanitizer, which so misses their atomics, but would see
// their calls to memcpy and delete.
// NOLINTNEXTLINE
extern "C" const char* __tsan_default_options() { return "ignore_noninstrumented_modules=1"; }
