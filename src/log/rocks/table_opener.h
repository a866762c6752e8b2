#pragma once

#include <rocksdb/table.h>

namespace harbor {

// RocksDB's block-based tables, but opened so that neither reads nor memory grow with the data. By
// itself it would load all of a table's filters and indexes, and pin the lists of their pieces.
// These are now pinned only until half of the cache is, and beyond that are cached like any block.
std::shared_ptr<rocksdb::TableFactory> NewTableOpener(
    const rocksdb::BlockBasedTableOptions& options);

}  // namespace harbor
