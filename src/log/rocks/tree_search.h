#pragma once

#include <rocksdb/metadata.h>

#include "log/rocks/table_filter.h"
#include "log/rocks/table_search.h"

namespace harbor {

// Looks rows up in the tables that a database had at one moment. Compaction may remove some of them
// later, and a lookup that needs their bytes is then hard. Thread-safe. Calls may block for this
// node's disk, unless they say otherwise.
class TreeSearch {
 public:
  // It shares what `earlier` knows of the same tables.
  TreeSearch(const rocksdb::ColumnFamilyMetaData& tree, const LocalTables& tables,
             std::shared_ptr<BlockCache> cache, const TreeSearch* earlier);

  // Goes on with a lookup that is new, or that stopped in this tree.
  Lookup::Outcome Search(Lookup& lookup, const FileBlocks& fetched) const;
  // What a lookup lacks of this node's disk, if the system has it in memory. For the loop.
  std::optional<Bytes> ReadFromMemory(const Lookup& lookup) const;
  // Whether the filters in memory show that no table has the row. Never blocks.
  bool RulesOut(BytesView row_key) const;

  // Whether the filters in memory suit the cache's present size. Never blocks.
  bool FiltersFit() const;
  // The same tables, with some that do. A tree that nobody searches needs none, so lookups call it.
  std::shared_ptr<const TreeSearch> WithFittingFilters() const;

 private:
  // The kinds that clients look up.
  static constexpr std::array kKinds = {RowKind::kString, RowKind::kHash, RowKind::kField};

  struct Filter {
    std::shared_ptr<FilterPieces> pieces;      // Null if the table's keys leave out this kind.
    std::shared_ptr<ResidentFilter> resident;  // For those that are tried most.
  };
  struct Table {
    Bytes first_key;
    Bytes last_key;
    uint64_t number = 0;
    std::shared_ptr<const LocalTable> file;  // These are all null if it was gone already.
    std::shared_ptr<TableSearch> search;
    std::array<Filter, kKinds.size()> filters;
  };
  // What the last choice of resident filters went by.
  struct Choice {
    std::chrono::steady_clock::time_point time;
    uint64_t share = 0;
    uint64_t bytes = 0;
    bool guessed = false;  // At the size of some.
  };

  Table NewTable(const rocksdb::SstFileMetaData& file, const LocalTables& tables) const;
  static const Filter* FilterFor(const Table& table, BytesView row_key);
  static bool PassesFilter(const Table& table, Lookup& lookup);
  uint64_t FilterBytes(const Table& table, size_t kind);
  void ChooseResidentFilters();

  std::shared_ptr<BlockCache> cache_;
  std::vector<std::vector<Table>> runs_;  // Newest first. Each table of level 0 is one.
  std::optional<Choice> choice_;
};

}  // namespace harbor
