#pragma once

#include "log/rocks/block_cache.h"
#include "log/rocks/local_table.h"
#include "log/rocks/once.h"

namespace harbor {

// The lookup of one row. It never waits for another node: it stops and names the bytes that it
// lacks, and goes on from there when it is tried again.
struct Lookup {
  enum class Outcome : uint8_t {
    kAbsent,
    kFound,        // As `value`, which is empty for a deleted row.
    kLacksLocal,   // This node's disk has `lacking`, and has been asked for it unless `on_loop`.
    kLacksRemote,  // Only holders have `lacking`.
    kHard,         // RocksDB must answer: a large row, a range delete or a removed table.
  };

  explicit Lookup(Bytes row_key) : key(std::move(row_key)), filter_key(key) {}

  Bytes key;
  FilterKey filter_key;
  bool on_loop = false;  // If so, it leaves this node's disk alone, and all but small blocks.
  std::optional<Bytes> value;
  FileRange lacking;
  bool is_large = false;  // Why it is hard.
  // How far it has come: the table, and what it has learned there.
  size_t run = 0;
  std::optional<size_t> table;
  struct InTable {
    std::optional<BlockPlace> filter;
    bool passed_filter = false;
    std::optional<BlockPlace> index_piece;
    std::optional<BlockPlace> rows;
  } at;
};

// Looks rows up in one table. It does what RocksDB's Get does, but reads one line of a filter where
// that reads and caches a whole piece, and it can stop for a block. See journal/own-lookups.md.
// Thread-safe.
class TableSearch {
 public:
  TableSearch(std::shared_ptr<LocalTable> table, std::shared_ptr<BlockCache> cache)
      : table_(std::move(table)), cache_(std::move(cache)), id_(cache_->NewTable()) {}

  // It waits for this node's disk only for what the lookup lacked before. Throws kCorrupt.
  Lookup::Outcome Search(Lookup& lookup, const FileBlocks& fetched);

 private:
  class Try;

  const std::shared_ptr<LocalTable> table_;
  const std::shared_ptr<BlockCache> cache_;
  const uint64_t id_;
  Once<TableEnd> end_;
  // Every lookup of a row needs it, so it is kept while the cache has room.
  Once<BlockCache::Held> index_;
  // A sorted hash of each prefix that a range delete touches.
  Once<std::vector<size_t>> deleted_prefixes_;
};

}  // namespace harbor
