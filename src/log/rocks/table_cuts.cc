#include "log/rocks/table_cuts.h"

#include <algorithm>
#include <span>

#include "core/base/error.h"

namespace harbor {
namespace {

// Bounds the slice that merges a table with the next run, however large that run is.
constexpr ptrdiff_t kMostTablesBeneath = 16;
// Bounds a table's index, however well its keys compress.
constexpr uint64_t kMostLongKeyBytes = 64 * kMiB;

// The keys of the last two large rows that this thread met. No row has an empty key.
thread_local Bytes latest_key;
thread_local Bytes earlier_key;

bool IsLarge(BytesView key) { return key == latest_key || key == earlier_key; }

// A table's first key lies a little after the key at which it was cut. If each run were cut at the
// first keys of the one before, the cuts would creep, every table would touch the next one in an
// older run, and a slice would spread through them all. So all keep to the earliest.
Bytes CommonStart(const Tree& tree, int level, const TreeTable& table) {
  BytesView start = table.first_key;
  if (&table == tree[level].data()) return Bytes(start);
  const Bytes& end_before = (&table - 1)->last_key;
  for (const Level& older : std::span(tree).subspan(level + 1)) {
    const auto next = std::ranges::upper_bound(older, end_before, {}, &TreeTable::first_key);
    if (next != older.end()) start = std::min<BytesView>(start, next->first_key);
  }
  return Bytes(start);
}

}  // namespace

class TableCuts::Partitioner final : public rocksdb::SstPartitioner {
 public:
  Partitioner(std::shared_ptr<const Guide> guide, bool large_rows_alone)
      : guide_(std::move(guide)), large_rows_alone_(large_rows_alone) {}

  const char* Name() const override { return "TableCuts"; }

  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
    const BytesView before = request.prev_user_key->ToStringView();
    const BytesView after = request.current_user_key->ToStringView();
    const std::vector<Bytes>& starts = guide_->starts_beneath;
    if (!table_start_) table_start_ = next_ = std::ranges::upper_bound(starts, before);
    const auto passed = next_;
    while (next_ != starts.end() && *next_ <= after) {
      ++next_;
    }
    const uint64_t bytes = request.current_output_file_size;
    const bool at_start =
        next_ != passed && (guide_->at_every_start || bytes >= guide_->table_bytes / 2 ||
                            next_ - *table_start_ >= kMostTablesBeneath);
    if (before.size() > kLongKeyBytes) long_key_bytes_ += before.size();
    const bool full = bytes >= guide_->table_bytes * (starts.empty() ? 1 : 2) ||
                      long_key_bytes_ >= kMostLongKeyBytes;
    const bool large = large_rows_alone_ && (IsLarge(before) || IsLarge(after));
    // The versions of one row stay together.
    if (!(at_start || full || large) || before == after) return rocksdb::kNotRequired;
    table_start_ = next_;
    long_key_bytes_ = 0;
    return rocksdb::kRequired;
  }

  bool CanDoTrivialMove(const rocksdb::Slice&, const rocksdb::Slice&) override { return true; }

 private:
  const std::shared_ptr<const Guide> guide_;
  const bool large_rows_alone_;
  uint64_t long_key_bytes_ = 0;  // In this table.
  // The first of the starts beneath that lie after the last key, and after this table's first.
  std::vector<Bytes>::const_iterator next_;
  std::optional<std::vector<Bytes>::const_iterator> table_start_;
};

void TableCuts::NoteRow(BytesView key, size_t value_bytes) {
  if (value_bytes < kLargeRowBytes) return;
  earlier_key.swap(latest_key);
  latest_key = key;
}

bool TableCuts::FitsAlone(rocksdb::DB& db, BytesView key, size_t value_bytes) const {
  if (value_bytes < kLargeRowBytes || !has_room_) return false;
  rocksdb::ColumnFamilyMetaData tree;
  db.GetColumnFamilyMetaData(&tree);
  return std::ranges::none_of(tree.levels.back().files, [key](const auto& table) {
    return table.smallestkey != table.largestkey && table.smallestkey <= key &&
           key <= table.largestkey;
  });
}

void TableCuts::Prepare(const Tree& tree, const Merge& merge) {
  Guide guide{.table_bytes = merge.table_bytes, .at_every_start = merge.splits};
  // A run that is half merged leaves some keys to the next.
  std::optional<std::pair<BytesView, BytesView>> covered;
  for (int level = merge.to_level + 1; level < kLevels; ++level) {
    const Level& run = tree[level];
    if (run.empty()) continue;
    for (const TreeTable& table : run) {
      if (covered && covered->first <= table.first_key && table.first_key <= covered->second) {
        continue;
      }
      guide.starts_beneath.push_back(CommonStart(tree, level, table));
    }
    if (!covered) covered.emplace(run.front().first_key, run.back().last_key);
    covered = {std::min<BytesView>(covered->first, run.front().first_key),
               std::max<BytesView>(covered->second, run.back().last_key)};
  }
  std::ranges::sort(guide.starts_beneath);
  const std::lock_guard lock(mutex_);
  guides_[merge.to_level] = std::make_shared<const Guide>(std::move(guide));
}

std::unique_ptr<rocksdb::SstPartitioner> TableCuts::CreatePartitioner(
    const rocksdb::SstPartitioner::Context& context) const {
  const std::lock_guard lock(mutex_);
  HARBOR_CHECK(guides_[context.output_level] != nullptr);
  return std::make_unique<Partitioner>(guides_[context.output_level], has_room_);
}

}  // namespace harbor
