#pragma once

#include "log/rocks/block_cache.h"
#include "log/rocks/local_table.h"
#include "log/rocks/once.h"

namespace harbor {

// A table's whole filter in memory, laid out so that a probe takes no lock and few misses of the
// CPU's cache. It is loaded from the local cache when it is first asked. Thread-safe.
class ResidentFilter {
 public:
  ResidentFilter(std::shared_ptr<const LocalTable> table, std::shared_ptr<BlockCache> cache)
      : table_(std::move(table)), cache_(std::move(cache)) {}

  // False also while it cannot be loaded. May block for this node's disk. Throws kCorrupt.
  bool RulesOut(BytesView row_key, const FilterKey& key);

 private:
  struct Piece {
    uint64_t head = 0;  // Of its last key, which mostly spares a look at the rest.
    uint32_t offset = 0;
    uint32_t size : 27 = 0;
    uint32_t bits : 5 = 0;
  };
  struct Loaded {
    bool has_range_deletes = false;
    std::vector<Piece> pieces;
    std::vector<Bytes> last_keys;
    BytesView bytes;
    BlockCache::Held held;
  };

  const Loaded* Load();
  std::optional<Loaded> Read(const TableEnd& end) const;

  const std::shared_ptr<const LocalTable> table_;
  const std::shared_ptr<BlockCache> cache_;
  std::atomic<bool> claimed_ = false;  // Some thread loads it, or has found that it cannot be.
  Once<Loaded> loaded_;
};

}  // namespace harbor
