#include "log/rocks/tree_search.h"

#include <algorithm>

#include "log/rocks/tree.h"
#include "log/state/rows.h"

namespace harbor {
namespace {

// Most of a tail is its filter. Until the table's end has been read, this guesses at small rows.
uint64_t TailBytes(const LocalTable* table) {
  if (table == nullptr) return 0;
  const std::optional<TableEnd> end = table->KnownEnd();
  return end ? table->size() - end->tail_offset : table->size() / 8;
}

}  // namespace

TreeSearch::TreeSearch(const rocksdb::ColumnFamilyMetaData& tree, const LocalTables& tables,
                       const std::shared_ptr<BlockCache>& cache, const TreeSearch* earlier) {
  std::unordered_map<uint64_t, const Table*> known;
  for (size_t run = 0; earlier != nullptr && run < earlier->runs_.size(); ++run) {
    for (const Table& table : earlier->runs_[run]) {
      known.emplace(table.number, &table);
    }
  }
  for (const rocksdb::LevelMetaData& level : tree.levels) {
    for (const rocksdb::SstFileMetaData& file : level.files) {
      if (level.level == 0 || &file == level.files.data()) runs_.emplace_back();
      if (const auto same = known.find(file.file_number); same != known.end()) {
        runs_.back().push_back(*same->second);
        continue;
      }
      const std::shared_ptr<LocalTable> local = tables.Find(file.relative_filename);
      runs_.back().push_back({file.smallestkey, file.largestkey, file.file_number, local,
                              local ? std::make_shared<TableSearch>(local, cache) : nullptr});
    }
  }
  ChooseResidentFilters(cache);
}

// A lookup tries each run once, so a byte of filter is tried most where the run has least for that
// kind of row. Hashes count apart from strings: every SET looks for one, and they are often few.
void TreeSearch::ChooseResidentFilters(const std::shared_ptr<BlockCache>& cache) {
  std::vector<std::pair<uint64_t, std::span<Table>>> parts;
  for (std::vector<Table>& run : runs_) {
    const auto strings =
        std::ranges::lower_bound(run, RowKey(RowKind::kString, ""), {}, &Table::first_key);
    for (const std::span<Table> part : {std::span(run.begin(), strings), {strings, run.end()}}) {
      uint64_t bytes = 0;
      for (const Table& table : part) {
        bytes += TailBytes(table.file.get());
      }
      parts.emplace_back(bytes, part);
    }
  }
  std::ranges::sort(parts, {}, [](const auto& part) { return part.first; });
  const uint64_t share = cache->FilterShare();
  for (uint64_t bytes = 0; const auto& [part_bytes, part] : parts) {
    for (Table& table : part) {
      bytes += TailBytes(table.file.get());
      if (bytes > share || !table.file) {
        table.filter.reset();
      } else if (!table.filter) {
        table.filter = std::make_shared<ResidentFilter>(table.file, cache);
      }
    }
  }
}

Lookup::Outcome TreeSearch::Search(Lookup& lookup, const FileBlocks& fetched) const try {
  if (lookup.key < kFirstRowKey) return Lookup::Outcome::kAbsent;
  for (; lookup.run < runs_.size(); ++lookup.run, lookup.table.reset()) {
    const std::vector<Table>& run = runs_[lookup.run];
    if (!lookup.table) {
      lookup.table = std::ranges::lower_bound(run, lookup.key, {}, &Table::last_key) - run.begin();
    }
    // A table that ends in a range delete has the next one's first key as its last.
    for (size_t& i = *lookup.table; i < run.size() && run[i].first_key <= lookup.key; ++i) {
      const bool by_filter = run[i].filter && !lookup.at.filter;
      if (by_filter && run[i].filter->RulesOut(lookup.key, lookup.filter_key)) continue;
      if (!run[i].search) return Lookup::Outcome::kHard;
      const Lookup::Outcome outcome = run[i].search->Search(lookup, fetched);
      if (outcome != Lookup::Outcome::kAbsent) return outcome;
      lookup.at = {};
    }
  }
  return Lookup::Outcome::kAbsent;
} catch (const Error&) {
  return Lookup::Outcome::kHard;
}

}  // namespace harbor
