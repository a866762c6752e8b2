#pragma once

#include <list>
#include <optional>

#include "log/rocks/tree.h"

namespace harbor {

// One compaction. It also takes the tables that overlap these, down to `to_level`.
struct Merge {
  std::vector<uint64_t> tables;
  int from_level = 0;
  int to_level = 0;
  uint64_t table_bytes = 0;
  uint64_t input_bytes = 0;
  // It only cuts its table into pieces, each of which overlaps one table of the next run.
  bool splits = false;
};

// Chooses a log's compactions. Runs of like size are merged, so a row is rewritten about once each
// time that the data around it grows by the merge ratio. All runs are merged when much of the tree
// is dead. Either is a *sweep*, which takes one slice of keys at a time and so needs little spare
// disk. Nothing here is stored: the tree that a takeover finds is enough to go on from.
class MergePlan {
 public:
  enum class Cleaning { kNone, kOneRange, kDeadSlices, kEverySlice };

  // Sweeps share `threads`. Level 0 has one of its own.
  MergePlan(TreeShape shape, size_t threads) : shape_(shape), threads_(threads) {}

  // A merge that can start beside those not yet finished. `tree` must show all that have finished.
  // Merges under way never share a level.
  std::optional<Merge> Next(const Tree& tree);
  void Finished(const Merge& merge);
  // Instead of Finished, for one that changed nothing since the disks are full. Merges are smaller
  // from now on. If they cannot be, the plan goes on without this one.
  void FoundNoRoom(const Merge& merge);
  // New tables show that there is room again, so merges grow with them.
  void NoteFlush(uint64_t table_bytes);

  // Asks for a sweep of level 0 and all runs, which replaces the other sweeps.
  void Clean(Cleaning cleaning);
  // The same, for the tables that overlap `range`. No other cleaning may be wanted or under way.
  void CleanRange(KeyRange range);
  // The sweep of that kind that is wanted or under way.
  Cleaning cleaning() const;
  // Counts the times that it has gone on without some tables, for lack of room.
  uint64_t omissions() const { return omissions_; }
  // Whether so much is dead that it should be asked for.
  static bool IsWasteful(const Tree& tree, uint64_t least_dead_bytes);

  // Has the next merge take level 0 however little it holds.
  void DrainLevel0() { drain_level0_ = true; }
  // A merge holds a row of each input in memory.
  void LimitRunsInAMerge(size_t runs) { most_runs_ = runs; }

 private:
  // It has the levels from `level` to `bottom` to itself.
  struct Sweep {
    int level = 0;
    int bottom = 0;
    uint64_t table_bytes = 0;
    Cleaning cleaning = Cleaning::kNone;
    uint64_t last_old_table = 0;
    // These three are keys in `level`.
    std::optional<Bytes> done_through;
    std::optional<Bytes> split_through;
    Bytes slice_end;
    bool merging = false;
  };

  // Yields its sweep, if it has one.
  Sweep* End(const Merge& merge);
  // Whether merges are as small as they can be.
  bool IsCramped() const { return room_ < 2 * shape_.table_bytes; }
  bool IsTaken(int level) const;
  int LastEmptyBelow(const Tree& tree, int level) const;
  bool ShouldMoveDown(const Tree& tree, int level) const;
  void StartSweep(const Tree& tree, int top, int bottom, Cleaning cleaning);
  void StartCleaning(const Tree& tree);
  bool StartSweepOfLikeRuns(const Tree& tree, uint64_t most_in_all);
  // The deepest level to merge with `top`, or else `top`. The runs beneath it total at most
  // `most_bytes`, and are all due while they total at most `small_bytes`.
  int OldestDue(const Tree& tree, int top, uint64_t most_bytes, uint64_t small_bytes) const;
  // Whether level 0 would have to take along a run for which there is no room.
  bool IsLevel1InTheWay(const Tree& tree) const;
  bool IsLevel0Due(const Tree& tree) const;
  std::optional<Merge> NextOfLevel0(const Tree& tree);
  std::optional<Merge> NextOfAnySweep(const Tree& tree);
  // The first table of its next slice, after moving it down to that one's level. None if it is
  // over.
  std::optional<Level::const_iterator> Advance(const Tree& tree, Sweep& sweep) const;
  Merge SliceFrom(const Tree& tree, Sweep& sweep, Level::const_iterator first) const;

  const TreeShape shape_;
  const size_t threads_;
  std::list<Sweep> sweeps_;
  std::optional<int> level0_merges_to_;
  Cleaning wanted_ = Cleaning::kNone;
  KeyRange range_to_clean_;
  bool drain_level0_ = false;
  bool draining_level0_ = false;
  uint64_t omissions_ = 0;
  size_t most_runs_ = kLevels;
  uint64_t room_ = UINT64_MAX;  // The input that a merge should keep to.
};

}  // namespace harbor
