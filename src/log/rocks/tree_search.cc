#include "log/rocks/tree_search.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "log/rocks/tree.h"

namespace harbor {
namespace {

// Every SET looks for a hash, and so does every lookup of a key that is no string.
constexpr uint64_t kHashTriesPerOther = 4;
// Filters are let go at once, but more are taken only so often.
constexpr Duration kChoiceInterval = 500ms;

}  // namespace

TreeSearch::TreeSearch(const rocksdb::ColumnFamilyMetaData& tree, const LocalTables& tables,
                       std::shared_ptr<BlockCache> cache, const TreeSearch* earlier)
    : cache_(std::move(cache)) {
  std::unordered_map<uint64_t, const Table*> known;
  for (size_t run = 0; earlier != nullptr && run < earlier->runs_.size(); ++run) {
    for (const Table& table : earlier->runs_[run]) {
      known.emplace(table.number, &table);
    }
  }
  for (const rocksdb::LevelMetaData& level : tree.levels) {
    for (const rocksdb::SstFileMetaData& file : level.files) {
      if (level.level == 0 || &file == level.files.data()) runs_.emplace_back();
      const auto same = known.find(file.file_number);
      runs_.back().push_back(same != known.end() ? *same->second : NewTable(file, tables));
    }
  }
  if (earlier != nullptr && earlier->choice_) ChooseResidentFilters();
}

TreeSearch::Table TreeSearch::NewTable(const rocksdb::SstFileMetaData& file,
                                       const LocalTables& tables) const {
  const std::shared_ptr<LocalTable> local = tables.Find(file.relative_filename);
  Table table{file.smallestkey, file.largestkey, file.file_number, local};
  if (!local) return table;
  table.search = std::make_shared<TableSearch>(local, cache_);
  for (size_t i = 0; i < kKinds.size(); ++i) {
    if (Raw(kKinds[i]) < table.first_key.front() || Raw(kKinds[i]) > table.last_key.front())
      continue;
    table.filters[i].pieces = std::make_shared<FilterPieces>(local, cache_, kKinds[i]);
  }
  return table;
}

bool TreeSearch::FiltersFit() const {
  const uint64_t share = cache_->FilterShare();
  if (!choice_ || choice_->bytes > share) return false;
  const bool may_take_more = choice_->guessed || share > choice_->share / 4 * 5;
  return !may_take_more || std::chrono::steady_clock::now() < choice_->time + kChoiceInterval;
}

std::shared_ptr<const TreeSearch> TreeSearch::WithFittingFilters() const {
  const auto fitting = std::make_shared<TreeSearch>(*this);
  fitting->ChooseResidentFilters();
  return fitting;
}

// Most of a tail is its filter. Until the table's end has been read, this guesses at small rows.
uint64_t TreeSearch::FilterBytes(const Table& table, size_t kind) {
  FilterPieces* const pieces = table.filters[kind].pieces.get();
  if (pieces == nullptr) return 0;
  const bool has_other_kinds = table.first_key.front() != table.last_key.front();
  try {
    const FilterPieces::List* list = has_other_kinds ? pieces->Load() : pieces->list();
    if (list != nullptr) return list->bytes();
  } catch (const Error&) {
    return table.file->size();  // Lookups will meet the damage too, and leave it to RocksDB.
  }
  const std::optional<TableEnd> end = table.file->KnownEnd();
  choice_->guessed |= has_other_kinds || !end;
  return end ? table.file->size() - end->tail_offset : table.file->size() / 8;
}

// A lookup tries each run once, so a byte of filter is tried most where the run has least for that
// kind of row.
void TreeSearch::ChooseResidentFilters() {
  struct Part {
    uint64_t bytes_per_try = 0;
    std::vector<std::pair<Filter*, uint64_t>> filters;  // And their sizes.
  };
  choice_ = {.time = std::chrono::steady_clock::now(), .share = cache_->FilterShare()};
  std::vector<Part> parts;
  for (std::vector<Table>& run : runs_) {
    for (size_t kind = 0; kind < kKinds.size(); ++kind) {
      Part& part = parts.emplace_back();
      for (Table& table : run) {
        if (!table.filters[kind].pieces) continue;
        part.bytes_per_try +=
            part.filters.emplace_back(&table.filters[kind], FilterBytes(table, kind)).second;
      }
      if (kKinds[kind] == RowKind::kHash) part.bytes_per_try /= kHashTriesPerOther;
    }
  }
  std::ranges::sort(parts, {}, &Part::bytes_per_try);
  for (uint64_t wanted = 0; const Part& part : parts) {
    for (const auto& [filter, bytes] : part.filters) {
      // It leaves some room, so that a cache that shrinks a little needs no new choice.
      if ((wanted += bytes) > choice_->share / 8 * 7) {
        filter->resident.reset();
        continue;
      }
      choice_->bytes = wanted;
      if (!filter->resident) filter->resident = std::make_shared<ResidentFilter>(filter->pieces);
    }
  }
}

const TreeSearch::Filter* TreeSearch::FilterFor(const Table& table, BytesView row_key) {
  const size_t kind = std::ranges::find(kKinds, RowKind{row_key.front()}) - kKinds.begin();
  return kind < kKinds.size() && table.filters[kind].pieces ? &table.filters[kind] : nullptr;
}

// What it cannot settle it leaves to the table's search, with the piece to look in if it knows.
bool TreeSearch::PassesFilter(const Table& table, Lookup& lookup) {
  const Filter* filter = FilterFor(table, lookup.key);
  if (filter == nullptr) return true;
  const FilterPieces::List* list = lookup.on_loop ? filter->pieces->list() : filter->pieces->Load();
  if (list == nullptr) return true;
  const size_t piece = list->Find(lookup.key);
  if (filter->resident && !list->may_be_range_deleted &&
      (lookup.on_loop ? filter->resident->loaded() : filter->resident->Load())) {
    return lookup.at.passed_filter =
               filter->resident->LineFor(piece, lookup.filter_key).MayHave(lookup.filter_key);
  }
  lookup.at.filter = list->PlaceOf(piece);
  return true;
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
      if (!run[i].search) return Lookup::Outcome::kHard;
      const bool is_new = !lookup.at.filter && !lookup.at.passed_filter;
      if (is_new && !PassesFilter(run[i], lookup)) continue;
      const Lookup::Outcome outcome = run[i].search->Search(lookup, fetched);
      if (outcome != Lookup::Outcome::kAbsent) return outcome;
      lookup.at = {};
    }
  }
  return Lookup::Outcome::kAbsent;
} catch (const Error&) {
  return Lookup::Outcome::kHard;
}

std::optional<Bytes> TreeSearch::ReadFromMemory(const Lookup& lookup) const {
  const LocalTable& table = *runs_.at(lookup.run).at(lookup.table.value()).file;
  return table.ReadFromMemory(lookup.lacking.offset, lookup.lacking.size);
}

bool TreeSearch::RulesOut(BytesView row_key) const {
  const FilterKey key(row_key);
  boost::container::small_vector<ResidentFilter::Line, 32> lines;
  for (const std::vector<Table>& run : runs_) {
    for (auto table = std::ranges::lower_bound(run, row_key, {}, &Table::last_key);
         table != run.end() && table->first_key <= row_key; ++table) {
      const Filter* filter = FilterFor(*table, row_key);
      if (filter == nullptr || !filter->resident || !filter->resident->loaded()) return false;
      lines.push_back(filter->resident->LineFor(filter->pieces->list()->Find(row_key), key));
    }
  }
  return std::ranges::none_of(lines, [&key](const auto& line) { return line.MayHave(key); });
}

}  // namespace harbor
