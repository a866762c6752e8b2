#include "log/rocks/merge_plan.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "log/rocks/rocks_engine.h"
#include "log/rocks/tuning.h"

namespace harbor {
namespace {

// A tree of new, evenly spread keys, in which merges take time. A run's tables split the keys into
// equal parts, a power of two of them, so that they line up as TableCuts has them do.
class ModelTree {
 public:
  static constexpr uint64_t kFlushBytes = 12 * kMiB;

  // Each merge writes `speed` times as fast as flushes do.
  ModelTree(double merge_ratio, uint64_t speed)
      : plan_(ShapeOf(LogId{}, 64 * kMiB, merge_ratio), RocksOptions().compaction_threads),
        speed_(speed) {}

  void Flush() {
    Add(0, 0, kKeys, kFlushBytes);
    StartMerges();
    for (uint64_t step = 0; step < speed_; ++step) {
      const size_t ended = std::erase_if(running_, [this](Running& running) {
        running.written += kFlushBytes;
        if (running.written < running.bytes) return false;
        Install(running);
        return true;
      });
      if (ended > 0) StartMerges();
    }
    const auto is_used = [](const Level& level) { return !level.empty(); };
    most_runs = std::max<size_t>(most_runs, std::ranges::count_if(tree_, is_used));
    most_in_level0 = std::max(most_in_level0, tree_[0].size());
  }

  uint64_t compacted = 0;
  uint64_t largest_merge = 0;
  size_t most_runs = 0;
  size_t most_in_level0 = 0;

 private:
  static constexpr uint64_t kKeys = 1 << 24;

  struct Running {
    Merge merge;
    std::vector<TreeTable> inputs;
    uint64_t bytes = 0;
    uint64_t written = 0;
  };

  void Add(int level, uint64_t first, uint64_t end, uint64_t bytes) {
    Level& run = tree_[level];
    const TreeTable table{++tables_, std::to_string(kBase + first), std::to_string(kBase + end - 1),
                          bytes};
    run.insert(std::ranges::upper_bound(run, table.first_key, {}, &TreeTable::first_key), table);
  }

  void StartMerges() {
    while (const std::optional<Merge> merge = plan_.Next(tree_)) {
      for (const Running& other : running_) {
        EXPECT_TRUE(other.merge.to_level < merge->from_level ||
                    merge->to_level < other.merge.from_level);
      }
      Running& running = running_.emplace_back(*merge);
      Bytes first = "9";
      Bytes last;
      for (int level = merge->from_level; level <= merge->to_level; ++level) {
        for (const TreeTable& table : tree_[level]) {
          const bool taken = level == merge->from_level
                                 ? std::ranges::count(merge->tables, table.number) > 0
                                 : table.first_key <= last && first <= table.last_key;
          if (!taken) continue;
          EXPECT_TRUE(ever_taken_.insert(table.number).second);
          running.inputs.push_back(table);
          running.bytes += table.bytes;
          first = std::min(first, table.first_key);
          last = std::max(last, table.last_key);
        }
      }
    }
  }

  void Install(const Running& running) {
    uint64_t first = kKeys;
    uint64_t end = 0;
    for (const TreeTable& input : running.inputs) {
      first = std::min<uint64_t>(first, std::stoull(input.first_key) - kBase);
      end = std::max<uint64_t>(end, std::stoull(input.last_key) - kBase + 1);
      for (Level& level : tree_) {
        std::erase_if(level, [&](const TreeTable& table) { return table.number == input.number; });
      }
    }
    uint64_t width = kKeys;
    const auto bytes_of = [&](uint64_t keys) { return running.bytes * keys / (end - first); };
    while (bytes_of(width) > running.merge.table_bytes) {
      width /= 2;
    }
    for (uint64_t from = first, to = 0; from < end; from = to) {
      to = std::min(end, (from / width + 1) * width);
      Add(running.merge.to_level, from, to, bytes_of(to - from));
    }
    compacted += running.bytes;
    largest_merge = std::max(largest_merge, running.bytes);
    plan_.Finished(running.merge);
  }

  static constexpr uint64_t kBase = 100'000'000;  // So that all keys have as many digits.
  MergePlan plan_;
  const uint64_t speed_;
  Tree tree_ = Tree(kLevels);
  std::list<Running> running_;
  std::set<uint64_t> ever_taken_;
  uint64_t tables_ = 0;
};

constexpr int kFlushes = 6000;

double RewritesOf(ModelTree& tree) {
  for (int flush = 0; flush < kFlushes; ++flush) {
    tree.Flush();
  }
  return static_cast<double>(tree.compacted) / (kFlushes * ModelTree::kFlushBytes);
}

// Slow merges overlap, and so leave runs above empty levels.
TEST(MergePlan, TiersKeepTheirShapeHoweverLongMergesTake) {
  for (const uint64_t speed : {6, 10, 50}) {
    ModelTree tree(RocksOptions().merge_ratio, speed);
    EXPECT_LT(RewritesOf(tree), 4.5) << speed;
    EXPECT_LE(tree.most_runs, 24) << speed;
    EXPECT_LE(tree.most_in_level0, 32) << speed;
    EXPECT_LT(tree.largest_merge, 2 * kGiB) << speed;
  }
}

TEST(MergePlan, LevelsHaveFewerRunsAndRewriteMore) {
  ModelTree tiered(RocksOptions().merge_ratio, 50);
  ModelTree leveled(0.25, 50);
  EXPECT_GT(RewritesOf(leveled), 1.5 * RewritesOf(tiered));
  EXPECT_LT(leveled.most_runs, tiered.most_runs);
}

// Its runs are of tables that line up.
class CrowdedTree : public testing::Test {
 protected:
  void AddRuns(int top, int bottom, int tables) {
    for (int level = top; level <= bottom; ++level) {
      for (int i = 0; i < tables; ++i) {
        const std::string key = std::to_string(1000 + i);
        tree_[level].push_back({++tables_, key + "a", key + "z", shape_.table_bytes});
      }
    }
  }

  void FillLevel0() {
    while (tree_[0].size() < shape_.level0_tables) {
      tree_[0].push_back({++tables_, "0", "9", shape_.table_bytes / 8});
    }
  }

  const TreeShape shape_ = ShapeOf(LogId{}, 64 * kMiB, RocksOptions().merge_ratio);
  Tree tree_ = Tree(kLevels);
  uint64_t tables_ = 0;
};

TEST_F(CrowdedTree, Level0TakesTheRunOfLevel1DownAndWaitsForNoSweep) {
  MergePlan plan(shape_, 2);
  AddRuns(1, 1, 20);
  AddRuns(kLastLevel, kLastLevel, 200);
  FillLevel0();
  const Merge merge = plan.Next(tree_).value();
  EXPECT_EQ(merge.from_level, 0);
  EXPECT_EQ(merge.to_level, kLastLevel - 1);
}

TEST_F(CrowdedTree, ASweepOfNewRunsGoesBeforeTheNextSliceOfOldOnes) {
  MergePlan plan(shape_, 1);
  AddRuns(kLastLevel - 6, kLastLevel, 50);
  const Merge old = plan.Next(tree_).value();
  AddRuns(kLastLevel - 13, kLastLevel - 7, 2);
  EXPECT_FALSE(plan.Next(tree_));
  plan.Finished(old);
  EXPECT_EQ(plan.Next(tree_).value().from_level, kLastLevel - 13);
  EXPECT_FALSE(plan.Next(tree_));
}

// It would stay near the top, and hold writers back for good.
TEST_F(CrowdedTree, ASmallRunThatNoFlushOverlapsIsMovedDownToo) {
  MergePlan plan(shape_, 2);
  AddRuns(10, 10, 1);
  AddRuns(kLastLevel, kLastLevel, 200);
  tree_[0].push_back({++tables_, "0", "9", 1});
  EXPECT_FALSE(plan.Next(tree_));
  tree_[0].back().last_key = "1";
  EXPECT_EQ(plan.Next(tree_).value().to_level, kLastLevel - 1);
}

TEST_F(CrowdedTree, OnFullDisksASweepTakesALargeRunOutOfLevel0sWay) {
  MergePlan plan(shape_, 2);
  AddRuns(1, 1, 20);
  AddRuns(kLastLevel, kLastLevel, 200);
  FillLevel0();
  const Merge whole = plan.Next(tree_).value();
  ASSERT_EQ(whole.from_level, 0);
  plan.FoundNoRoom(whole);
  const Merge slice = plan.Next(tree_).value();
  EXPECT_EQ(slice.from_level, 1);
  EXPECT_LE(slice.input_bytes, 4 * shape_.table_bytes);
  EXPECT_FALSE(plan.Next(tree_));
}

TEST_F(CrowdedTree, MergesGrowAgainOnceFlushesGoOn) {
  MergePlan plan(shape_, 2);
  while (tree_[0].size() < 20) {
    tree_[0].push_back({100 - tree_[0].size(), "0", "9", shape_.table_bytes});
  }
  plan.FoundNoRoom(plan.Next(tree_).value());
  const Merge oldest = plan.Next(tree_).value();
  EXPECT_EQ(oldest.tables, (std::vector<uint64_t>{84, 83, 82, 81}));
  plan.Finished(oldest);
  plan.NoteFlush(64 * shape_.table_bytes);
  EXPECT_EQ(plan.Next(tree_).value().tables.size(), 20);
}

TEST_F(CrowdedTree, CleaningTakesTheRunThatLevel0TookAlongMeanwhile) {
  MergePlan plan(shape_, 1);
  AddRuns(kLastLevel - 6, kLastLevel, 50);
  const Merge slice = plan.Next(tree_).value();
  AddRuns(kLastLevel - 7, kLastLevel - 7, 1);
  plan.Clean(MergePlan::Cleaning::kEverySlice);
  EXPECT_FALSE(plan.Next(tree_));
  FillLevel0();
  const Merge of_level0 = plan.Next(tree_).value();
  ASSERT_EQ(of_level0.to_level, kLastLevel - 7);
  plan.Finished(slice);
  EXPECT_FALSE(plan.Next(tree_));
  tree_[0].clear();
  plan.Finished(of_level0);
  EXPECT_EQ(plan.Next(tree_).value().from_level, kLastLevel - 7);
}

// The runs that it passes over are due for sweeps of their own, which are smaller.
TEST_F(CrowdedTree, CleaningGetsThroughEveryRunThoughNoMergeFits) {
  MergePlan plan(shape_, 1);
  AddRuns(kLastLevel - 12, kLastLevel - 1, 1);
  AddRuns(kLastLevel, kLastLevel, 200);
  plan.Clean(MergePlan::Cleaning::kEverySlice);
  for (int merges = 0; plan.cleaning() != MergePlan::Cleaning::kNone; ++merges) {
    ASSERT_LT(merges, 300);
    plan.FoundNoRoom(plan.Next(tree_).value());
  }
}

}  // namespace
}  // namespace harbor
