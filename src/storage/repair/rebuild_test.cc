#include <gtest/gtest.h>

#include "storage/repair/messages.h"
#include "testkit/fakes/repair_rig.h"

namespace harbor {
namespace {

using Node = StoreRig::Node;
using Message = sim::Fabric::Message;
using Fate = sim::Fabric::Fate;
constexpr Code kWide{10, 4};

double ReadRatio(RepairRig& rig) {
  const RepairCounters counters = rig.Counters();
  return static_cast<double>(counters.bytes_read) / static_cast<double>(counters.bytes_rebuilt);
}

TEST(Rebuild, ANodeThatReturnsEmptyIsRebuiltAtOnceEvenWithNoSpareNode) {
  for (const auto& [code, count] : {std::pair(kWide, 18), {kWide, 14}, {{1, 2}, 4}, {{1, 2}, 3}}) {
    RepairRig rig(code, count);
    rig.Fill(10);
    rig.Seal(rig.WriteLog({3 * kMiB, 10, 2 * kMiB}));
    ASSERT_TRUE(rig.Heals());
    const size_t copies = rig.CopiesOn(rig.First());
    rig.Wipe(rig.First());
    EXPECT_FALSE(rig.repair->health().surveyed);
    EXPECT_TRUE(rig.Heals(5s));
    EXPECT_EQ(rig.CopiesOn(rig.First()), copies);
    EXPECT_TRUE(rig.Whole());
  }
}

TEST(Rebuild, AWholeNodeCostsFewerReadsWithPiggybacksAndAllSurvivorsShareThem) {
  const std::map<Layout, double> most_reads = {
      {Layout::kPlainCells, 10}, {Layout::kPiggybackedCells, 7.6}, {Layout::kLayeredCells, 5}};
  for (const auto& [layout, most] : most_reads) {
    RepairRig rig(kWide, 18);
    for (int i = 0; i < 300; ++i) {
      rig.Seal(rig.WriteTable(4000, layout));
    }
    rig.Evict(rig.First());
    ASSERT_TRUE(rig.Heals());
    EXPECT_TRUE(rig.Whole());
    EXPECT_LE(ReadRatio(rig), most);
    const uint64_t mean = rig.Counters().bytes_read / 17;
    for (auto& [id, node] : rig.nodes) {
      if (!node.member.up) continue;
      EXPECT_GT(node.store->usage().bytes_read_for_repair, mean / 2);
      EXPECT_LT(node.store->usage().bytes_read_for_repair, mean * 3 / 2);
    }
  }
}

TEST(Rebuild, ARefilledNodeIsSentOnlyItsCopiesAndTheyShareCommits) {
  RepairRig rig(kWide, 14);
  rig.Fill(60, 100'000, 0);
  std::set<std::string> workers;
  rig.world.fabric().intercept = [&](const Message& message) {
    if (message.method == ReadRanges::kMethod && !message.reply) workers.insert(message.from.name);
    return Fate{};
  };
  rig.Wipe(rig.First());
  ASSERT_TRUE(rig.Heals());
  EXPECT_TRUE(rig.Whole());
  EXPECT_GT(workers.size(), 7);
  EXPECT_FALSE(workers.contains(rig.First().member.name));
  EXPECT_LT(rig.catalog.commit_times.size(), 20);
}

TEST(Rebuild, ALargeLossIsSpreadOverManyTargets) {
  RepairRig rig({1, 2}, 12);
  rig.Fill(80, 1000, 0);
  Settings many_logs = rig.cluster.settings();
  many_logs.logs = 1'000'000'000;
  rig.cluster.Learn({SettingsKey(), PackMeta(many_logs), 1'000'000});
  const size_t copies = rig.CopiesOn(rig.First());
  rig.Wipe(rig.First());
  ASSERT_TRUE(rig.Heals());
  EXPECT_LT(rig.CopiesOn(rig.First()), copies / 2);
  EXPECT_TRUE(rig.Whole());
}

TEST(Rebuild, FourLostBlocksComeFromOneSetOfReads) {
  RepairRig rig(kWide, 18);
  const Extent table = rig.Seal(rig.WriteTable(500'000));
  for (const size_t index : {0, 5, 10, 12}) {
    rig.Evict(rig.HolderOf(table, index));
  }
  ASSERT_TRUE(rig.Heals());
  EXPECT_TRUE(rig.Whole());
  EXPECT_EQ(ReadRatio(rig), 2.5);
}

TEST(Rebuild, ABriefOutageStartsNothingAndALongOneDoes) {
  RepairRig rig(kWide, 18, {.delay = 1min});
  rig.Fill(10);
  rig.Kill(rig.First());
  rig.world.RunFor(50s);
  EXPECT_GT(rig.Degraded(), 0);
  rig.Start(rig.First());
  EXPECT_TRUE(rig.Heals(1s));
  EXPECT_EQ(rig.Counters().bytes_read, 0);
  rig.Kill(rig.First());
  EXPECT_TRUE(rig.Heals(65s));
  EXPECT_TRUE(rig.Whole());
}

TEST(Rebuild, AStripeWithNoMarginWaitsLess) {
  RepairRig rig(kWide, 18, {.delay = 10min});
  const Extent table = rig.Seal(rig.WriteTable(1000));
  for (size_t index = 0; index < 4; ++index) {
    rig.Kill(rig.HolderOf(table, index));
  }
  EXPECT_FALSE(rig.Heals(50s));
  EXPECT_EQ(rig.repair->health().stripes_by_lost[4], table.stripes);
  EXPECT_TRUE(rig.Heals(15s));
}

TEST(Rebuild, ItStopsWhenTheNodeComesBackWhole) {
  RepairRig rig(kWide, 15, {.delay = 1s, .floor_bytes_per_second = 100 * kKiB});
  rig.lag = 1s;
  rig.Fill(60);
  rig.Kill(rig.First());
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.catalog.replaced.size() == 5; }));
  rig.Start(rig.First());
  EXPECT_TRUE(rig.Heals(2s));
  EXPECT_LE(rig.catalog.replaced.size(), 7);
  EXPECT_TRUE(rig.Whole());
}

TEST(Rebuild, TheWorstExtentGoesFirst) {
  RepairRig rig(kWide, 14);
  rig.Fill(30);
  const Extent worst = rig.Seal(rig.WriteTable(1000));
  rig.catalog.can_write = false;
  rig.Wipe(rig.HolderOf(worst, 0));
  rig.FlipBit(worst, 1, 0);
  rig.repair->ReportDamage(worst.id, worst.holders[1]);
  rig.world.RunFor(2s);
  EXPECT_TRUE(rig.catalog.replaced.empty());
  std::vector<CopyId> ordered;
  rig.world.fabric().intercept = [&](const Message& message) {
    if (message.method == RebuildCopies::kMethod)
      ordered.push_back(Unpack<RebuildCopies>(message.request).extent.id);
    return Fate{};
  };
  rig.catalog.can_write = true;
  ASSERT_TRUE(rig.Heals());
  EXPECT_EQ(ordered.at(0), worst.id);
}

TEST(Rebuild, AFlippedBitInAHelperIsRepairedNotSpread) {
  for (const size_t helper : {3, 10}) {
    RepairRig rig(kWide, 15);
    for (const Extent& extent : {rig.Seal(rig.WriteTable(300'000, Layout::kPiggybackedCells)),
                                 rig.Seal(rig.WriteLog({9000, 9000}))}) {
      rig.FlipBit(extent, helper, extent.length - 20);
      rig.Overwrite(extent, 5, "");
      rig.repair->ReportDamage(extent.id, extent.holders[5]);
    }
    ASSERT_TRUE(rig.Heals());
    EXPECT_TRUE(rig.Whole());
  }
}

TEST(Rebuild, AFlippedBitInAnyPartOfTheLayerThatIsReadIsRepairedNotSpread) {
  const Coder coder(kWide, Layout::kLayeredCells);
  for (size_t lost = 0; lost < kWide.width(); ++lost) {
    const BlockSet wanted = BlockSet().set(lost);
    const auto recipe = coder.Plan(~wanted, coder.PartsOf(wanted));
    for (const Part part : recipe->inputs()) {
      RepairRig rig(kWide, 15);
      const Extent table = rig.Seal(rig.WriteTable(300'000));
      rig.FlipBit(table, part.block, table.length / coder.parts() * (part.number + 1) - 20);
      rig.Overwrite(table, lost, "");
      rig.repair->ReportDamage(table.id, table.holders[lost]);
      ASSERT_TRUE(rig.Heals());
      EXPECT_TRUE(rig.Whole());
    }
  }
}

TEST(Rebuild, AHelperThatIsIntactButWrongIsLeftOut) {
  for (const size_t lost : {0, 13}) {
    RepairRig rig(kWide, 15);
    const Extent table = rig.Seal(rig.WriteTable(300'000));
    const Bytes original = rig.CopyOf(table, lost);
    const TableLayout layout(table.id, kWide, table.layout, table.payload_bytes);
    rig.Overwrite(table, 1, layout.Encode(Bytes(table.payload_bytes, 'x'))[1]);
    rig.Evict(rig.HolderOf(table, lost));
    ASSERT_TRUE(rig.Heals());
    EXPECT_TRUE(rig.CopyOf(rig.catalog.extents.at(table.id), lost) == original);
    EXPECT_EQ(rig.world.Run(rig.repair->Scrub()).copies_damaged, 1);
    EXPECT_TRUE(rig.Whole());
  }
}

TEST(Rebuild, AShortHelperAndAFrozenOneAreGoneAround) {
  RepairRig rig(kWide, 18);
  const Extent table = rig.Seal(rig.WriteTable(300'000));
  rig.Overwrite(table, 2, rig.CopyOf(table, 2).substr(0, table.length / 2));
  rig.HolderOf(table, 11).machine.Pause();
  rig.Evict(rig.HolderOf(table, 0));
  EXPECT_TRUE(rig.Heals());
  rig.HolderOf(table, 11).machine.Resume();
  EXPECT_TRUE(rig.Whole());
}

TEST(Rebuild, RebuiltCopiesSurviveAPowerCutRightAfterTheyCount) {
  RepairRig rig(kWide, 15);
  rig.catalog.commit_time = 0s;
  rig.Fill(5);
  rig.Evict(rig.First());
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.Degraded() > 0; }));
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.Degraded() == 0; }));
  rig.repair.reset();
  for (auto& [id, node] : rig.nodes) {
    node.machine.LosePower(sim::Drive::Unsynced::kLost);
  }
  for (auto& [id, node] : rig.nodes) {
    if (node.member.up) rig.Start(node);
  }
  EXPECT_TRUE(rig.Whole());
}

TEST(Rebuild, ATargetDeletedMidwayIsNeverCountedInPart) {
  RepairRig rig({1, 2}, 4);
  const Extent log = rig.Seal(rig.WriteLog({kMiB, kMiB, kMiB}));
  size_t removed = 0;
  rig.world.fabric().intercept = [&](const Message& message) {
    if (message.method == ReadRanges::kMethod && removed == 0 &&
        Unpack<ReadRanges>(message.request).ranges[0].offset > 2 * kMiB) {
      ++removed;
      rig.world.After(0s, [&rig, name = message.from.name] {
        rig.nodes.at(NodeIdOf(name)).machine.drive().Wipe();
      });
    }
    return Fate{};
  };
  rig.Evict(rig.HolderOf(log, 0));
  ASSERT_TRUE(rig.Heals());
  EXPECT_EQ(removed, 1);
  EXPECT_EQ(rig.catalog.replaced.size(), 1);
  EXPECT_TRUE(rig.Whole());
}

TEST(Rebuild, ATargetWipedBeforeItsCopyIsCommittedIsSurveyedAgain) {
  RepairRig rig({1, 2}, 3);
  rig.Seal(rig.WriteTable(1000));
  rig.catalog.commit_time = 700ms;
  rig.Wipe(rig.First());
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.Counters().bytes_rebuilt > 0; }));
  rig.world.RunFor(10ms);
  rig.Wipe(rig.First());
  EXPECT_TRUE(rig.Heals());
  EXPECT_TRUE(rig.Whole());
}

TEST(Rebuild, ANewOwnerGoesOnWhereTheLastStopped) {
  RepairRig rig(kWide, 14);
  rig.Fill(40, 100'000, 0);
  rig.Wipe(rig.First());
  ASSERT_TRUE(rig.world.RunUntil([&] { return rig.catalog.replaced.size() == 20; }));
  rig.TakeOver();
  ASSERT_TRUE(rig.Heals());
  EXPECT_EQ(rig.catalog.replaced.size(), 40);
  rig.world.Run(rig.repair->CollectGarbage());
  EXPECT_EQ(rig.CopiesOn(rig.First()), 40);
  EXPECT_TRUE(rig.Whole());
}

TEST(Rebuild, FadingExtentsAreLeftToGoUnlessTheirMarginIsThin) {
  RepairRig rig(kWide, 18);
  const Extent fading = rig.Seal(rig.WriteLog({100}));
  rig.catalog.fading.insert(fading.id);
  rig.Evict(rig.HolderOf(fading, 0));
  EXPECT_FALSE(rig.Heals(5s));
  rig.Evict(rig.HolderOf(fading, 1));
  rig.Evict(rig.HolderOf(fading, 2));
  EXPECT_TRUE(rig.Heals(1s));
}

TEST(Rebuild, AnOpenExtentIsAbandonedAndRebuiltOnceSealed) {
  RepairRig rig(kWide, 15);
  StoreRig::Written open = rig.WriteLog({100, 200});
  const Extent extent = rig.Seal(open);
  rig.catalog.extents.Take(extent.id);
  rig.catalog.open_extents = {extent};
  rig.Wipe(rig.HolderOf(extent, 3));
  EXPECT_FALSE(rig.Heals(3s));
  EXPECT_EQ(rig.Degraded(), 2);
  EXPECT_TRUE(rig.catalog.abandoned.contains(extent.id));
  rig.catalog.open_extents.clear();
  rig.catalog.extents.Put(extent);
  EXPECT_TRUE(rig.Heals(3s));
  EXPECT_TRUE(rig.Whole());
}

TEST(Rebuild, ADrainCopiesWithoutDecodingAndEmptiesTheNode) {
  RepairRig rig(kWide, 15);
  rig.Fill(10);
  rig.SetDuty(rig.First(), Duty::kDraining);
  ASSERT_TRUE(
      rig.world.RunUntil([&] { return rig.Degraded() > 0 || rig.CopiesOn(rig.First()) == 0; }));
  EXPECT_EQ(rig.Degraded(), 0);
  EXPECT_EQ(ReadRatio(rig), 1);
  EXPECT_TRUE(rig.Whole());
}

TEST(Rebuild, LagSlowsItToAFloorThatRisesAsTheMarginShrinks) {
  const auto seconds_to_heal = [](Duration lag, size_t losses) {
    RepairRig rig(kWide, 14, {.floor_bytes_per_second = 200 * kKiB});
    rig.Fill(60, 100'000, 0);
    rig.lag = lag;
    const Extent any = *rig.catalog.extents.First();
    for (size_t index = 0; index < losses; ++index) {
      rig.Wipe(rig.HolderOf(any, index));
    }
    const Duration start = rig.world.elapsed();
    EXPECT_TRUE(rig.Heals(60s));
    return (rig.world.elapsed() - start) / 1.0s;
  };
  // 2.9 MB of reads for one loss, and 6 MB for more.
  EXPECT_LT(seconds_to_heal(50ms, 1), 2);
  EXPECT_NEAR(seconds_to_heal(1s, 1), 14, 2);
  EXPECT_NEAR(seconds_to_heal(1s, 3), 7.5, 1.5);
}

TEST(Rebuild, RandomFaultsWithinTheMarginAlwaysHeal) {
  for (uint64_t seed = 0; seed < 25; ++seed) {
    RepairRig rig({4, 2}, 9, {.delay = 2s}, seed);
    sim::Rng& rng = rig.world.rng();
    rig.Fill(8, 30'000);
    rig.world.fabric().within_site = {.loss = 0.01, .duplication = 0.05, .reordering = 0.05};
    for (int round = 0; round < 4; ++round) {
      const ExtentTable& extents = rig.catalog.extents;
      const Extent damaged = extents.at(extents.IdAt(rng.Below(extents.size())));
      rig.FlipBit(damaged, rng.Below(6), rng.Below(damaged.length));
      Node& node = rng.Pick(rig.nodes).second;
      rng.Chance(0.5) ? rig.Wipe(node) : rig.Kill(node);
      rig.world.RunFor(rng.Between(0s, 2100ms));
      if (rng.Chance(0.3)) rig.TakeOver();
      Node& restarted = rng.Pick(rig.nodes).second;
      restarted.machine.LosePower();
      rig.Start(restarted);
      ASSERT_TRUE(rig.Heals(20min)) << seed;
      if (!node.machine.running()) rig.Start(node);
      // A lost message leaves a copy unchecked, or its repair slower than scrub waits for.
      while (rig.world.Run(rig.repair->Scrub(), 1h).copies_unchecked > 0) {
      }
      ASSERT_TRUE(rig.Heals(20min)) << seed;
      ASSERT_TRUE(rig.Whole()) << seed;
    }
  }
}

}  // namespace
}  // namespace harbor
