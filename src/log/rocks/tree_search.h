#pragma once

#include <rocksdb/metadata.h>

#include "log/rocks/resident_filter.h"
#include "log/rocks/table_search.h"

namespace harbor {

// Looks rows up in the tables that a database had at one moment. Compaction may remove some of them
// later, and a lookup that needs their bytes is then hard. Thread-safe.
class TreeSearch {
 public:
  // It shares what `earlier` knows of the same tables.
  TreeSearch(const rocksdb::ColumnFamilyMetaData& tree, const LocalTables& tables,
             const std::shared_ptr<BlockCache>& cache, const TreeSearch* earlier);

  // Goes on with a lookup that is new, or that stopped in this tree.
  Lookup::Outcome Search(Lookup& lookup, const FileBlocks& fetched) const;

 private:
  struct Table {
    Bytes first_key;
    Bytes last_key;
    uint64_t number = 0;
    std::shared_ptr<const LocalTable> file;  // These two are null if it was gone already.
    std::shared_ptr<TableSearch> search;
    std::shared_ptr<ResidentFilter> filter;  // For the tables that are tried most.
  };

  void ChooseResidentFilters(const std::shared_ptr<BlockCache>& cache);

  std::vector<std::vector<Table>> runs_;  // Newest first. Each table of level 0 is one.
};

}  // namespace harbor
