#include "log/rocks/merge_plan.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>

#include "core/base/error.h"

namespace harbor {
namespace {

// With level 0, a slice's output and the estimate's lag, this keeps tables within 1.5 times the
// live data.
constexpr double kWastefulShare = 0.2;
// A slice writes at most about this many tables before it frees any. When the tree is wasteful
// already, a slice takes a twelfth of it or the smaller number.
constexpr uint64_t kTablesInSmallSlice = 8;
constexpr uint64_t kTablesInLargeSlice = 40;
// Enough for the whole first tier, which then needs no sweep.
constexpr uint64_t kTablesTakenWithLevel0 = 16;
// A run joins a sweep only if the older ones are at most this many times its size.
constexpr uint64_t kLikeRunsFactor = 20;
constexpr int kLevelsKeptFree = 16;
constexpr int kLeastMoveDown = 4;
// Tables grow with their run, up to a point, to keep the manifest short at terabytes.
constexpr uint64_t kTablesInLargeRun = 1024;
constexpr uint64_t kMostTableGrowth = 8;
// Half of the least reserve that a disk keeps.
constexpr uint64_t kTablesOnFullDisks = 4;

struct Sizes {
  uint64_t bytes = 0;
  uint64_t dead_bytes = 0;
  size_t runs = 0;
  size_t count = 0;

  void Add(std::span<const TreeTable> tables) {
    runs += !tables.empty();
    count += tables.size();
    for (const TreeTable& table : tables) {
      bytes += table.bytes;
      dead_bytes += table.dead_bytes;
    }
  }
  double dead_share() const { return static_cast<double>(dead_bytes) / (bytes + 1); }
};

Sizes SizesOf(const Tree& tree, int top, int bottom) {
  Sizes sizes;
  for (int level = top; level <= bottom; ++level) {
    sizes.Add(tree[level]);
  }
  return sizes;
}

uint64_t BytesOf(const Tree& tree, int level) { return SizesOf(tree, level, level).bytes; }

// Some tables of one run, and all that they overlap in the runs added since.
class Slice {
 public:
  explicit Slice(std::span<const TreeTable> tables)
      : first_key_(tables.front().first_key), last_key_(tables.back().last_key) {
    sizes_.Add(tables);
  }

  void AddRun(const Level& run) {
    const auto begin = std::ranges::lower_bound(run, first_key_, {}, &TreeTable::last_key);
    const auto end = std::ranges::upper_bound(run, last_key_, {}, &TreeTable::first_key);
    if (begin >= end) return;
    sizes_.Add({begin, end});
    first_key_ = std::min<BytesView>(first_key_, begin->first_key);
    last_key_ = std::max<BytesView>(last_key_, (end - 1)->last_key);
  }

  const Sizes& sizes() const { return sizes_; }

 private:
  BytesView first_key_;
  BytesView last_key_;
  Sizes sizes_;
};

Sizes SliceSizes(const Tree& tree, std::span<const TreeTable> tables, int level, int bottom) {
  Slice slice(tables);
  while (level < bottom) {
    slice.AddRun(tree[++level]);
  }
  return slice.sizes();
}

bool IsBeyondLevel0(const Tree& tree, const TreeTable& table) {
  const auto ends_before = [&](const TreeTable& flushed) {
    return flushed.last_key < table.first_key;
  };
  return !tree[0].empty() && std::ranges::all_of(tree[0], ends_before);
}

std::vector<uint64_t> NumbersOf(std::span<const TreeTable> tables) {
  std::vector<uint64_t> numbers;
  for (const TreeTable& table : tables) {
    numbers.push_back(table.number);
  }
  return numbers;
}

}  // namespace

bool MergePlan::IsWasteful(const Tree& tree, uint64_t least_dead_bytes) {
  const Sizes sizes = SizesOf(tree, 1, kLastLevel);
  return sizes.dead_bytes >= least_dead_bytes && sizes.dead_share() >= kWastefulShare;
}

void MergePlan::Clean(Cleaning cleaning) {
  wanted_ = std::max(wanted_, cleaning);
  DrainLevel0();
}

void MergePlan::CleanRange(KeyRange range) {
  HARBOR_CHECK(cleaning() == Cleaning::kNone);
  range_to_clean_ = std::move(range);
  Clean(Cleaning::kOneRange);
}

MergePlan::Cleaning MergePlan::cleaning() const {
  Cleaning most = wanted_;
  for (const Sweep& sweep : sweeps_) {
    most = std::max(most, sweep.cleaning);
  }
  return most;
}

std::optional<Merge> MergePlan::Next(const Tree& tree) {
  HARBOR_CHECK(tree.size() == kLevels);
  if (tree[0].empty()) drain_level0_ = false;
  if (IsLevel1InTheWay(tree)) omissions_ += std::exchange(drain_level0_, false);
  if (wanted_ != Cleaning::kNone) StartCleaning(tree);
  if (wanted_ == Cleaning::kNone) {
    // Sweeps come first, or a busy level 0 could keep the runs that they need.
    if (auto merge = NextOfAnySweep(tree)) return merge;
  }
  return NextOfLevel0(tree);
}

void MergePlan::Finished(const Merge& merge) {
  if (Sweep* sweep = End(merge)) {
    (merge.splits ? sweep->split_through : sweep->done_through) = sweep->slice_end;
  }
}

void MergePlan::FoundNoRoom(const Merge& merge) {
  const uint64_t half = std::min(room_, merge.input_bytes) / 2;
  const bool tries_again = !IsCramped();
  omissions_ += !tries_again;
  room_ = std::clamp(half, shape_.table_bytes, kTablesOnFullDisks * merge.table_bytes);
  if (merge.from_level == 0) drain_level0_ = tries_again && (drain_level0_ || draining_level0_);
  Sweep* sweep = End(merge);
  if (sweep != nullptr && !tries_again) sweep->done_through = sweep->slice_end;
}

MergePlan::Sweep* MergePlan::End(const Merge& merge) {
  if (merge.from_level == 0) {
    level0_merges_to_.reset();
    draining_level0_ = false;
    return nullptr;
  }
  const auto sweep = std::ranges::find(sweeps_, merge.from_level, &Sweep::level);
  HARBOR_CHECK(sweep != sweeps_.end() && sweep->merging);
  sweep->merging = false;
  return &*sweep;
}

void MergePlan::NoteFlush(uint64_t table_bytes) {
  room_ += std::min(table_bytes / 4, UINT64_MAX - room_);
}

bool MergePlan::IsTaken(int level) const {
  return level <= level0_merges_to_.value_or(0) ||
         std::ranges::any_of(sweeps_, [level](const Sweep& sweep) {
           return sweep.level <= level && level <= sweep.bottom;
         });
}

// A merge's output goes as deep as it can, which keeps the levels at the top free.
int MergePlan::LastEmptyBelow(const Tree& tree, int level) const {
  while (level < kLastLevel && tree[level + 1].empty() && !IsTaken(level + 1)) {
    ++level;
  }
  return level;
}

// Runs that arrive during a sweep are left above the levels that it empties. So are all the runs of
// a tree that was made with fewer levels.
bool MergePlan::ShouldMoveDown(const Tree& tree, int level) const {
  return level < kLevelsKeptFree && LastEmptyBelow(tree, level) >= level + kLeastMoveDown;
}

void MergePlan::StartSweep(const Tree& tree, int top, int bottom, Cleaning cleaning) {
  Sweep sweep{.level = top, .bottom = bottom, .cleaning = cleaning};
  sweep.table_bytes = std::clamp(SizesOf(tree, top, bottom).bytes / kTablesInLargeRun,
                                 shape_.table_bytes, kMostTableGrowth * shape_.table_bytes);
  for (const TreeTable& table : tree[bottom]) {
    sweep.last_old_table = std::max(sweep.last_old_table, table.number);
  }
  sweeps_.push_back(std::move(sweep));
}

void MergePlan::StartCleaning(const Tree& tree) {
  std::erase_if(sweeps_, [](const Sweep& sweep) { return !sweep.merging; });
  const int top = level0_merges_to_.value_or(0) + 1;
  if (!sweeps_.empty() || drain_level0_ || draining_level0_ || top > kLastLevel) return;
  // That merge may have taken along the deletes which the sweep is for.
  if (wanted_ == Cleaning::kEverySlice && level0_merges_to_) return;
  StartSweep(tree, top, kLastLevel, std::exchange(wanted_, Cleaning::kNone));
}

bool MergePlan::StartSweepOfLikeRuns(const Tree& tree, uint64_t most_in_all) {
  // Level 0 would have to wait for a sweep of level 1, and can as well take that run along.
  for (int top = IsLevel0Due(tree) ? 2 : 1; top < kLastLevel; ++top) {
    if (tree[top].empty() || IsTaken(top)) continue;
    const uint64_t top_bytes = BytesOf(tree, top);
    const uint64_t most_bytes =
        std::max(kLikeRunsFactor * top_bytes, kTablesInSmallSlice * shape_.table_bytes);
    const int oldest = OldestDue(tree, top, most_bytes, 0);
    // The next merge of level 0 moves small runs down, as far as its keys reach.
    const bool needs_sweep = top_bytes > kTablesInSmallSlice * shape_.table_bytes / 2 ||
                             IsBeyondLevel0(tree, tree[top].back());
    if (oldest == top && !(needs_sweep && ShouldMoveDown(tree, top))) continue;
    if (SizesOf(tree, top, oldest).bytes > most_in_all) continue;
    StartSweep(tree, top, LastEmptyBelow(tree, oldest), Cleaning::kNone);
    return true;
  }
  return false;
}

int MergePlan::OldestDue(const Tree& tree, int top, uint64_t most_bytes,
                         uint64_t small_bytes) const {
  const uint64_t top_bytes = BytesOf(tree, top);
  int oldest = top;
  bool follows_due = false;
  Sizes older;
  for (int level = top + 1; level <= kLastLevel && !IsTaken(level); ++level) {
    if (tree[level].empty()) continue;
    const uint64_t newer_bytes = top_bytes + older.bytes;
    const uint64_t bytes = BytesOf(tree, level);
    older.Add(tree[level]);
    if (older.bytes > most_bytes || (top == 0 && older.runs >= most_runs_)) break;
    // A run left beneath a much larger one would soon have that one rewritten for its sake.
    follows_due = older.bytes <= small_bytes || newer_bytes >= shape_.merge_ratio * bytes ||
                  (follows_due && newer_bytes >= bytes * 3 / 2) || ShouldMoveDown(tree, level);
    if (follows_due) oldest = level;
  }
  return oldest;
}

bool MergePlan::IsLevel1InTheWay(const Tree& tree) const { return BytesOf(tree, 1) > room_; }

bool MergePlan::IsLevel0Due(const Tree& tree) const {
  if (IsLevel1InTheWay(tree)) return false;
  return tree[0].size() >= shape_.level0_tables || BytesOf(tree, 0) >= shape_.level0_bytes;
}

std::optional<Merge> MergePlan::NextOfLevel0(const Tree& tree) {
  if (level0_merges_to_ || IsTaken(1) || !(IsLevel0Due(tree) || drain_level0_)) return std::nullopt;

  // The oldest come last.
  size_t count = 0;
  uint64_t bytes = 0;
  for (const TreeTable& table : std::views::reverse(tree[0])) {
    if (count > 0 && bytes + table.bytes > room_) break;
    ++count;
    bytes += table.bytes;
  }
  // Runs that are small, or that would be due next, are taken along.
  const uint64_t small_bytes =
      wanted_ != Cleaning::kNone ? shape_.level0_bytes : shape_.table_bytes / 8;
  const uint64_t most_bytes =
      std::min(kTablesTakenWithLevel0 * shape_.table_bytes, room_ - std::min(room_, bytes));
  // A run in level 1 is rewritten in any case.
  const int oldest = std::max(OldestDue(tree, 0, most_bytes, small_bytes), tree[1].empty() ? 0 : 1);
  level0_merges_to_ = std::max(LastEmptyBelow(tree, oldest), 1);
  draining_level0_ = drain_level0_;
  if (count == tree[0].size()) drain_level0_ = false;
  return Merge{NumbersOf(std::span(tree[0]).last(count)), 0, *level0_merges_to_, shape_.table_bytes,
               bytes + SizesOf(tree, 1, *level0_merges_to_).bytes};
}

// The smallest goes first. New runs pile up above a sweep, so one that queued behind the long
// slices of older ones would use up the free levels.
std::optional<Merge> MergePlan::NextOfAnySweep(const Tree& tree) {
  sweeps_.remove_if([&](Sweep& sweep) { return !sweep.merging && !Advance(tree, sweep); });
  if (std::cmp_greater_equal(std::ranges::count(sweeps_, true, &Sweep::merging), threads_)) {
    return std::nullopt;
  }
  if (sweeps_.empty() && !IsTaken(1) && IsLevel1InTheWay(tree)) {
    StartSweep(tree, 1, LastEmptyBelow(tree, 2), Cleaning::kNone);
  }
  Sweep* next = nullptr;
  uint64_t least_bytes = UINT64_MAX;
  for (Sweep& sweep : sweeps_) {
    const uint64_t bytes = SizesOf(tree, sweep.level, sweep.bottom).bytes;
    if (sweep.merging || bytes >= least_bytes) continue;
    next = &sweep;
    least_bytes = bytes;
  }
  // One of like size waits for those begun, and then finds their levels free. So does one that
  // may never fit, since it would go first again and again.
  const bool may_start = sweeps_.empty() || !IsCramped();
  if (may_start && StartSweepOfLikeRuns(tree, least_bytes / 2)) next = &sweeps_.back();
  if (next == nullptr) return std::nullopt;
  next->merging = true;
  return SliceFrom(tree, *next, Advance(tree, *next).value());
}

std::optional<Level::const_iterator> MergePlan::Advance(const Tree& tree, Sweep& sweep) const {
  const auto is_wanted = [&](const TreeTable& table) {
    if (sweep.done_through && table.first_key <= *sweep.done_through) return false;
    // Tables at the bottom are rewritten in place, and only to clean them.
    const bool in_place = sweep.level == sweep.bottom;
    if (in_place && (sweep.cleaning == Cleaning::kNone || table.number > sweep.last_old_table)) {
      return false;
    }
    if (sweep.cleaning == Cleaning::kOneRange) return range_to_clean_.Overlaps(table);
    return sweep.cleaning != Cleaning::kDeadSlices ||
           SliceSizes(tree, {&table, 1}, sweep.level, sweep.bottom).dead_share() >=
               (in_place ? kWastefulShare : kWastefulShare / 2);
  };
  for (; sweep.level <= sweep.bottom; ++sweep.level) {
    const Level& run = tree[sweep.level];
    const auto first = std::ranges::find_if(run, is_wanted);
    if (first != run.end()) return first;
    sweep.done_through = sweep.split_through = std::nullopt;
  }
  return std::nullopt;
}

Merge MergePlan::SliceFrom(const Tree& tree, Sweep& sweep, Level::const_iterator first) const {
  // Small neighbours are joined.
  auto end = first + 1;
  while (end != tree[sweep.level].end() &&
         SliceSizes(tree, {first, end + 1}, sweep.level, sweep.bottom).bytes <=
             std::min(2 * sweep.table_bytes, room_)) {
    ++end;
  }
  sweep.slice_end = (end - 1)->last_key;

  // A small run's table spans too much of a large run. It stops on the way, as narrower tables.
  uint64_t most_bytes = kTablesInLargeSlice * sweep.table_bytes;
  if (sweep.cleaning != Cleaning::kNone) {
    most_bytes = std::clamp(SizesOf(tree, 1, kLastLevel).bytes / 12,
                            kTablesInSmallSlice * sweep.table_bytes, most_bytes);
  }
  most_bytes = std::min(most_bytes, room_);
  Slice slice({first, end});
  int to_level = sweep.level;
  for (bool has_met_run = false; to_level < sweep.bottom; ++to_level) {
    const Level& run = tree[to_level + 1];
    slice.AddRun(run);
    const bool too_large = slice.sizes().bytes > most_bytes || slice.sizes().runs > most_runs_;
    if (too_large && has_met_run) break;
    has_met_run |= !run.empty();
  }
  // It joins the last run that it met, and does not start one in an empty level.
  while (to_level < sweep.bottom && tree[to_level].empty()) {
    --to_level;
  }
  const Sizes sizes = SliceSizes(tree, {first, end}, sweep.level, to_level);
  // Range deletes can keep a piece wide, so none is split again.
  const bool is_piece = sweep.split_through && first->first_key <= *sweep.split_through;
  if (sizes.bytes > room_ && sizes.count > 2 && !is_piece) {
    return {{first->number}, sweep.level, sweep.level, sweep.table_bytes, first->bytes, true};
  }
  return {NumbersOf({first, end}), sweep.level, to_level, sweep.table_bytes, sizes.bytes};
}

}  // namespace harbor
