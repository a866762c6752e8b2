#include <gtest/gtest.h>

#include "core/base/checksum.h"
#include "storage/repair/messages.h"
#include "testkit/fakes/repair_rig.h"

namespace harbor {
namespace {

TEST(Balance, ANewNodeIsFilledByPlainCopyingAndThenNothingMoves) {
  RepairRig rig({3, 2}, 8, {.delay = 10s});
  rig.SetDuty(rig.First(), Duty::kDraining);
  rig.Fill(80, 3000, 0);
  rig.world.RunFor(5s);
  ASSERT_EQ(rig.CopiesOn(rig.First()), 0);

  rig.SetDuty(rig.First(), Duty::kServing);
  rig.world.RunFor(30s);
  const size_t fair_share = 80 * 5 / 8;
  EXPECT_EQ(rig.CopiesOn(rig.First()), fair_share);
  EXPECT_EQ(rig.catalog.replaced.size(), fair_share);
  EXPECT_EQ(rig.Counters().bytes_read, rig.Counters().bytes_rebuilt);
  EXPECT_TRUE(rig.Whole());
  rig.world.RunFor(60s);
  EXPECT_EQ(rig.catalog.replaced.size(), fair_share);
}

TEST(Balance, ASmallLogGivesItsShareToANodeWhoseWholeDiskIsFarEmptier) {
  for (const bool other_logs : {false, true}) {
    RepairRig rig({1, 2}, 6, {.delay = 10s});
    rig.SetDuty(rig.First(), Duty::kDraining);
    rig.Fill(6, 3000, 0);
    for (auto& [id, node] : rig.nodes) {
      if (!other_logs || &node == &rig.First()) continue;
      const AppendBlocks append{.copy = {.log = LogId{7}, .kind = StreamKind::kTable},
                                .incarnation = node.member.incarnation,
                                .bytes = Bytes(2 * kMiB, 'x')};
      rig.world.Run(rig.cluster.Call(id, append));
    }
    rig.SetDuty(rig.First(), Duty::kServing);
    rig.world.RunFor(60s);
    EXPECT_EQ(rig.CopiesOn(rig.First()), other_logs ? 3 : 0);
    EXPECT_EQ(rig.catalog.replaced.size(), other_logs ? 3 : 0);
    EXPECT_TRUE(rig.Whole());
  }
}

TEST(Balance, ALargeLogGoesOnToTheMeanThoughThatTakesSeveralRounds) {
  RepairRig rig({1, 2}, 4, {.delay = 10s});
  rig.SetDuty(rig.First(), Duty::kDraining);
  rig.Fill(1600, 100, 0);
  rig.SetDuty(rig.First(), Duty::kServing);
  rig.world.RunFor(60s);
  EXPECT_EQ(rig.catalog.replaced.size(), 1600 * 3 / 4);
}

TEST(Balance, ASteadyClusterMovesLittleAndThenNothing) {
  size_t copies = 0;
  size_t moved = 0;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    const Code code = seed % 2 == 0 ? Code{10, 4} : Code{1, 2};
    RepairRig rig(code, code.width() + 1 + seed % 5, {.delay = 10s}, seed);
    for (size_t table = 0; table < seed * seed / 40 + 1; ++table) {
      rig.Seal(rig.WriteTable(1000 + 4000 * (Mix(seed + table) % 5)));
      copies += code.width();
    }
    rig.world.RunFor(60s);
    const size_t at_first = rig.catalog.replaced.size();
    rig.world.RunFor(30s);
    EXPECT_EQ(rig.catalog.replaced.size(), at_first) << "seed " << seed;
    moved += at_first;
  }
  EXPECT_LT(moved, copies / 100);
  RecordProperty("moved", fmt::format("{} of {}", moved, copies));
}

std::map<NodeId, size_t> CopiesByNode(std::span<RepairRig::OwnedLog* const> logs) {
  std::map<NodeId, size_t> copies;
  for (const RepairRig::OwnedLog* log : logs) {
    for (const Extent& extent : log->catalog.extents) {
      for (const Holder& holder : extent.holders) {
        ++copies[holder.node];
      }
    }
  }
  return copies;
}

size_t CopiesMoved(std::span<RepairRig::OwnedLog* const> logs) {
  size_t moved = 0;
  for (const RepairRig::OwnedLog* log : logs) {
    moved += log->catalog.replaced.size();
  }
  return moved;
}

TEST(Balance, ManySmallLogsTogetherGiveADiskOnlyWhatItLacks) {
  constexpr size_t kTables = 8;
  constexpr size_t kMean = 3 * kTables;
  RepairRig rig({1, 2}, 80, {.delay = 10min});
  rig.SetDuty(rig.First(), Duty::kDraining);
  // Logs that open together look together, and none sees what the others are about to give.
  std::vector<RepairRig::OwnedLog*> logs;
  for (auto& [id, node] : rig.nodes) {
    logs.push_back(&rig.AddLog(node, 0, 0));
  }
  rig.world.fabric().intercept = [](const sim::Fabric::Message& message) {
    return sim::Fabric::Fate{.delay = message.method == RebuildCopies::kMethod ? 2s : 0s};
  };
  for (RepairRig::OwnedLog* log : logs) {
    rig.AddTables(*log, kTables, 1000);
  }
  std::map<NodeId, size_t> before = CopiesByNode(logs);
  rig.world.RunFor(3min);  // Until every sweep has seen every disk.
  rig.SetDuty(rig.First(), Duty::kServing);
  rig.world.RunFor(5min);

  const std::map<NodeId, size_t> after = CopiesByNode(logs);
  size_t surplus = 0;
  for (const auto& [node, copies] : after) {
    if (copies > before[node]) surplus += copies - std::min(copies, kMean);
  }
  EXPECT_LT(surplus, kMean);
  EXPECT_LT(CopiesMoved(logs), logs.size() * kMean / 10);
  EXPECT_GE(after.at(rig.First().member.id()), kMean * 3 / 4);
}

TEST(Balance, DisksThatHaveAllShrunkDoNotLookEmpty) {
  RepairRig rig({1, 2}, 80, {.delay = 10min});
  std::vector<RepairRig::OwnedLog*> logs;
  for (auto& [id, node] : rig.nodes) {
    logs.push_back(&rig.AddLog(node, 8, 1000));
  }
  rig.world.RunFor(5min);
  const CopyId passing{.log = LogId{999}, .kind = StreamKind::kTable};
  for (auto& [id, node] : rig.nodes) {
    const AppendBlocks append{
        .copy = passing, .incarnation = node.member.incarnation, .bytes = Bytes(100'000, 'x')};
    rig.world.Run(rig.cluster.Call(id, append));
  }
  rig.SetDuty(rig.First(), Duty::kDraining);
  rig.world.RunFor(3min);

  // Each sweep now holds figures that are too high, and corrects one in 2 s.
  for (auto& [id, node] : rig.nodes) {
    rig.world.Run(rig.cluster.Call(id, DeleteCopies{Epoch{1}, {passing}}));
  }
  rig.SetDuty(rig.First(), Duty::kServing);
  const size_t before = CopiesMoved(logs);
  rig.world.RunFor(5min);
  EXPECT_LT(CopiesMoved(logs) - before, 100U) << "the drained node is due 24";
  RecordProperty("moved", CopiesMoved(logs) - before);
}

TEST(Balance, GoesOnWhileANodeIsDownButLeavesItsExtentsAlone) {
  RepairRig rig({3, 2}, 8, {.delay = 100s});
  rig.SetDuty(rig.First(), Duty::kDraining);
  rig.Fill(80, 3000, 0);
  RepairRig::Node& down = rig.nodes.rbegin()->second;
  const size_t held = rig.CopiesOn(down);
  rig.Kill(down);
  rig.SetDuty(rig.First(), Duty::kServing);
  rig.world.RunFor(60s);
  EXPECT_GT(rig.CopiesOn(rig.First()), 10);
  for (const CopyId& moved : rig.catalog.replaced) {
    const Extent extent = rig.catalog.extents.at(moved);
    EXPECT_EQ(std::ranges::count(extent.holders, down.member.id(), &Holder::node), 0);
  }
  EXPECT_EQ(rig.CopiesOn(down), held);

  rig.Start(down);
  rig.world.RunFor(60s);
  EXPECT_GE(rig.CopiesOn(rig.First()), 80 * 5 / 8 * 3 / 4);
  EXPECT_TRUE(rig.Whole());
}

}  // namespace
}  // namespace harbor
