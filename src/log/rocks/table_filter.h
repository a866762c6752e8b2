#pragma once

#include "log/rocks/block_cache.h"
#include "log/rocks/local_table.h"
#include "log/rocks/once.h"
#include "log/state/rows.h"

namespace harbor {

// The pieces of a table's filter that cover one kind of row, listed so that a search takes no lock
// and few misses of the CPU's cache. Thread-safe.
class FilterPieces {
 public:
  struct List {
    // The only piece that may have this row, which is of the list's kind and within the table.
    size_t Find(BytesView row_key) const;
    BlockPlace PlaceOf(size_t number) const;
    // Of all the pieces, which lie side by side.
    uint64_t bytes() const { return pieces.back().offset + pieces.back().size; }

    struct Piece {
      uint64_t head = 0;  // Of its last key after `prefix`. It mostly spares a look at the rest.
      uint32_t offset = 0;
      uint32_t size = 0;
    };
    uint64_t offset = 0;
    bool may_be_range_deleted = false;  // Which no filter tells.
    Bytes prefix;                       // Of the last keys of all pieces but the last.
    std::vector<Piece> pieces;
    std::vector<BytesView> last_keys;
    BlockCache::Held keys;
  };

  FilterPieces(std::shared_ptr<const LocalTable> table, std::shared_ptr<BlockCache> cache,
               RowKind kind)
      : table_(std::move(table)), cache_(std::move(cache)), kind_(kind) {}

  // Null until it is loaded. Never blocks.
  const List* list() const { return list_.get(); }
  // From the local cache. Null if it is not there, or memory is short. Throws kCorrupt.
  const List* Load();

 private:
  friend class ResidentFilter;

  std::optional<List> Read(const TableEnd& end) const;

  const std::shared_ptr<const LocalTable> table_;
  const std::shared_ptr<BlockCache> cache_;
  const RowKind kind_;
  std::atomic<bool> claimed_ = false;  // Some thread loads it, or has found that it cannot be.
  Once<List> list_;
};

// Those pieces themselves, in memory. Thread-safe.
class ResidentFilter {
 public:
  // All of one key's bits. The CPU is fetching them, so testing several together saves time.
  struct Line {
    BytesView bytes;
    int bits = 0;

    bool MayHave(const FilterKey& key) const { return bits > 0 && key.HasBits(bytes, bits); }
  };

  explicit ResidentFilter(std::shared_ptr<const FilterPieces> pieces)
      : pieces_(std::move(pieces)) {}

  // Never blocks.
  bool loaded() const { return loaded_.get() != nullptr; }
  // From the local cache, once the list is loaded. Returns whether it is. Throws kCorrupt.
  bool Load();
  // It must be loaded. Never blocks.
  Line LineFor(size_t piece, const FilterKey& key) const;

 private:
  struct Loaded {
    std::vector<uint8_t> bits;  // That each piece sets for a key; 0 if it is empty.
    BytesView bytes;
    BlockCache::Held held;
  };

  const std::shared_ptr<const FilterPieces> pieces_;
  std::atomic<bool> claimed_ = false;
  Once<Loaded> loaded_;
};

}  // namespace harbor
