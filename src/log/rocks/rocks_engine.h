#pragma once

#include "log/state/engine.h"

namespace harbor {

class LocalCache;

struct RocksOptions {
  // For all the logs of a node together: unflushed writes, and cached blocks, indexes and filters.
  size_t memory_bytes = 512 * kMiB;
  // The most that one log gathers for a flush. A takeover replays about as much.
  size_t buffer_bytes = 64 * kMiB;
  // How many merges of new tables the node runs at once, and as many of older ones.
  int compaction_threads = 2;
  // As TreeShape's. Below 1, as 0.25, the tree is leveled: lookups try half as many runs, but rows
  // are rewritten three times as often. That suits a store that is seldom written. 8.5, with
  // 12 tables in level 0, rewrites a quarter less but has a third more runs: it suits a store that
  // is seldom read. See journal/compaction-layout.md.
  double merge_ratio = 5.5;
  // Where filters, indexes and hot lost ranges are kept. Without it, all are read from holders.
  std::shared_ptr<LocalCache> local_cache;
  // Awaited before that many bytes of filters and indexes are fetched for an inherited table.
  std::function<Task<>(uint64_t)> admit_fill = [](uint64_t) -> Task<> { co_return; };
};

struct RocksNode;

// Keeps each log's state in RocksDB, whose files live in the log's FileStore. Create it, use it and
// destroy it on one loop. Destroy it after its engines.
class RocksEngineFactory final : public EngineFactory {
 public:
  // Throws kInvalid for options that cannot work.
  explicit RocksEngineFactory(RocksOptions options = {});
  // Waits for the threads of closed engines, which no longer need the loop.
  ~RocksEngineFactory() override;

  Task<std::unique_ptr<Engine>> Open(FileStore& files) override;
  Task<> Warm(FileStore& files) override;
  std::unique_ptr<WarmBuffer> NewWarmBuffer() override;

  // From now on, the cache and the write buffers have these parts of their usual sizes.
  void ScaleMemory(double cache_share, double buffers_share);

 private:
  size_t half_bytes_;
  std::shared_ptr<RocksNode> node_;
};

}  // namespace harbor
