#include "log/rocks/tree_search.h"

#include <algorithm>

#include "log/rocks/tree.h"

namespace harbor {

TreeSearch::TreeSearch(const rocksdb::ColumnFamilyMetaData& tree, const LocalTables& tables,
                       const std::shared_ptr<BlockCache>& cache, const TreeSearch* earlier) {
  std::unordered_map<uint64_t, std::shared_ptr<TableSearch>> known;
  for (size_t run = 0; earlier != nullptr && run < earlier->runs_.size(); ++run) {
    for (const Table& table : earlier->runs_[run]) {
      known.emplace(table.number, table.search);
    }
  }
  for (const rocksdb::LevelMetaData& level : tree.levels) {
    for (const rocksdb::SstFileMetaData& file : level.files) {
      std::shared_ptr<TableSearch>& search = known[file.file_number];
      if (!search) {
        std::shared_ptr<LocalTable> table = tables.Find(file.relative_filename);
        if (table) search = std::make_shared<TableSearch>(std::move(table), cache);
      }
      if (level.level == 0 || &file == level.files.data()) runs_.emplace_back();
      runs_.back().push_back({file.smallestkey, file.largestkey, file.file_number, search});
    }
  }
}

Lookup::Outcome TreeSearch::Search(Lookup& lookup, LookupReach reach) const try {
  if (lookup.key < kFirstRowKey) return Lookup::Outcome::kAbsent;
  for (; lookup.run < runs_.size(); ++lookup.run, lookup.table.reset()) {
    const std::vector<Table>& run = runs_[lookup.run];
    if (!lookup.table) {
      lookup.table = std::ranges::lower_bound(run, lookup.key, {}, &Table::last_key) - run.begin();
    }
    // A table that ends in a range delete has the next one's first key as its last.
    for (size_t& i = *lookup.table; i < run.size() && run[i].first_key <= lookup.key; ++i) {
      if (!run[i].search) return Lookup::Outcome::kHard;
      const Lookup::Outcome outcome = run[i].search->Search(lookup, reach);
      if (outcome != Lookup::Outcome::kAbsent) return outcome;
      lookup.at = {};
    }
  }
  return Lookup::Outcome::kAbsent;
} catch (const Error&) {
  return Lookup::Outcome::kHard;
}

}  // namespace harbor
