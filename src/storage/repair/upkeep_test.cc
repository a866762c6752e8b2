// Scrubbing, garbage, and the cost of watching.

#include <gtest/gtest.h>

#include "testkit/fakes/repair_rig.h"

namespace harbor {
namespace {

constexpr Code kWide{10, 4};

TEST(Scrub, FindsAndRepairsDamageThatNoReadWouldMeet) {
  RepairRig rig(kWide, 14);
  const Extent table = rig.Seal(rig.WriteTable(12 * kMiB));
  const Extent log = rig.Seal(rig.WriteLog({100, 11 * kMiB, 100}));
  rig.catalog.fading.insert(log.id);
  rig.FlipBit(table, 13, table.length - 1);
  rig.FlipBit(log, 12, log.length - 1);
  rig.Overwrite(log, 11, rig.CopyOf(log, 11).substr(0, 26));

  const Duration start = rig.world.elapsed();
  const ScrubReport report = rig.world.Run(rig.repair->Scrub());
  EXPECT_LT(rig.world.elapsed() - start, 5s);
  EXPECT_EQ(report.bytes_checked, 14 * (table.length + log.length));
  EXPECT_EQ(report.copies_damaged, 3);
  EXPECT_EQ(report.copies_unrepaired + report.copies_unchecked + report.extents_unreadable, 0);
  EXPECT_TRUE(rig.Whole());
  EXPECT_EQ(rig.world.Run(rig.repair->Scrub()).copies_damaged, 0);
}

TEST(Scrub, ReportsWhatItCannotRepairOrReachAndStoresNothingWrong) {
  RepairRig rig(kWide, 15);
  const Extent table = rig.Seal(rig.WriteTable(1000));
  rig.Kill(rig.HolderOf(table, 13));
  for (size_t index = 0; index < 5; ++index) {
    rig.Overwrite(table, index, Bytes(table.length, '\0'));
  }
  const ScrubReport report = rig.world.Run(rig.repair->Scrub());
  EXPECT_EQ(report.copies_unrepaired, 5);
  EXPECT_EQ(report.copies_unchecked, 1);
  EXPECT_EQ(report.extents_unreadable, 1);
  EXPECT_TRUE(rig.catalog.replaced.empty());
}

TEST(Scrub, TheBackgroundCoversEverythingInAPeriod) {
  RepairRig rig(kWide, 14, {.scrub_period = 100s});
  rig.Fill(10, 1000);
  for (const Extent& extent : rig.catalog.extents) {
    rig.FlipBit(extent, 12, 20);
  }
  rig.world.RunFor(55s);
  EXPECT_LT(rig.catalog.replaced.size(), 8);
  rig.world.RunFor(60s);
  EXPECT_TRUE(rig.Whole());
}

TEST(Garbage, OnlyOrphansOfThisOrEarlierEpochsGo) {
  RepairRig rig({1, 2}, 3);
  rig.WriteTable(10);
  const Extent kept = rig.Seal(rig.WriteTable(10));
  rig.Wipe(rig.First());
  ASSERT_TRUE(rig.Heals());
  rig.TakeOver();
  rig.WriteTable(10);
  const StoreRig::Written draft = rig.WriteTable(10);
  rig.catalog.open_extents = {rig.WriteLog({10}).extent()};
  CopyIds successor(StoreRig::kLog, Epoch{99});
  rig.world.Run(WriteTableExtent(rig.cluster, successor, "later", Priority::kFlush));

  rig.catalog.can_write = false;
  rig.world.Run(rig.repair->CollectGarbage());
  EXPECT_GE(rig.CopiesOn(rig.First()), 5);
  rig.catalog.can_write = true;
  rig.world.Run(rig.repair->CollectGarbage());
  for (auto& [id, node] : rig.nodes) {
    EXPECT_EQ(rig.CopiesOn(node), 4);
  }
  EXPECT_TRUE(rig.Whole());
}

TEST(Garbage, ACopyCommittedDuringASurveyStays) {
  RepairRig rig({1, 2}, 3);
  std::optional<StoreRig::Written> draft = rig.WriteTable(10);
  rig.world.fabric().within_site.latency = 100ms;
  Gather<> collecting;
  collecting.Add(0, rig.repair->CollectGarbage());
  rig.world.RunFor(50ms);
  rig.Seal(*std::exchange(draft, std::nullopt));
  EXPECT_TRUE(rig.world.Run(collecting.Next())->result.ok());
  EXPECT_TRUE(rig.Whole());
}

TEST(Garbage, ReleasedCopiesGoSoonAndTheSweepFindsTheRest) {
  RepairRig rig(kWide, 14);
  const Extent released = rig.WriteTable(10).extent();
  rig.WriteTable(10);
  rig.repair->Release(released.holders);
  rig.world.RunFor(500ms);
  EXPECT_EQ(rig.CopiesOn(rig.First()), 1);
  rig.world.RunFor(35s);
  for (auto& [id, node] : rig.nodes) {
    EXPECT_EQ(rig.CopiesOn(node), 0);
  }
}

TEST(Sweep, NoticesFilesRemovedUnderARunningNode) {
  RepairRig rig(kWide, 14);
  rig.Fill(5);
  ASSERT_TRUE(rig.Heals());
  rig.First().machine.drive().Wipe();
  rig.world.RunFor(35s);
  EXPECT_TRUE(rig.Whole());
}

TEST(Sweep, OneMissingCopyBringsItsNodeForward) {
  RepairRig rig(kWide, 14);
  rig.Fill(5);
  const Extent met = *rig.catalog.extents.First();
  for (const size_t index : {0, 1, 2}) {
    rig.HolderOf(met, index).machine.drive().Wipe();
    rig.repair->ReportDamage(met.id, met.holders[index]);
  }
  rig.world.RunFor(5s);
  EXPECT_TRUE(rig.Whole());
}

// Prints what a log of Tidewater's size costs to watch.
TEST(Sweep, DISABLED_CostOfALargeLog) {
  RepairRig rig(kWide, 200, {.delay = 1000h, .scrub_period = 0s});
  // The extents are empty, so the nodes have all that is expected of them.
  for (uint64_t i = 0; i < 140'000; ++i) {
    const Extent extent =
        NewExtent(rig.cluster, rig.ids, StreamKind::kTable, PlaceInGroup(rig.cluster, i)).extent;
    rig.catalog.extents.Put(extent);
  }
  const auto measure = [&rig](std::string_view what, Duration time) {
    const std::clock_t start = std::clock();
    rig.world.RunFor(time);
    fmt::print("{}: {} ms of CPU\n", what, (std::clock() - start) / 1000);
  };
  rig.TakeOver();
  measure("takeover and survey", 2s);
  EXPECT_TRUE(rig.repair->health().surveyed);
  measure("ten idle minutes", 10min);
  rig.Kill(rig.First());
  measure("a node's loss", 1s);
  EXPECT_GT(rig.Degraded(), 9000);
}

TEST(Sweep, ItsMessagesDoNotGrowWithTheCluster) {
  for (const size_t count : {14, 100}) {
    RepairRig rig(kWide, count);
    rig.Fill(20, 1000);
    size_t messages = 0;
    rig.world.fabric().intercept = [&](const sim::Fabric::Message& message) {
      messages += message.reply == nullptr ? 1 : 0;
      return sim::Fabric::Fate{};
    };
    rig.world.RunFor(60s);
    EXPECT_LE(messages, 30);
  }
}

size_t CountListings(RepairRig& rig, const std::function<void()>& run) {
  size_t listings = 0;
  rig.world.fabric().intercept = [&](const sim::Fabric::Message& message) {
    listings += message.reply == nullptr && message.method.starts_with("blocks.list") ? 1 : 0;
    return sim::Fabric::Fate{};
  };
  run();
  rig.world.fabric().intercept = nullptr;
  return listings;
}

TEST(Sweep, ItsMessagesDoNotGrowWithTheLogsOfANode) {
  RepairRig rig({1, 2}, 64);
  rig.SetLogCount(640);
  for (int i = 0; i < 10; ++i) {
    rig.AddLog(rig.First(), 0, 0);
  }
  rig.world.RunFor(10s);
  // The rig's own log is an eleventh.
  EXPECT_LE(CountListings(rig, [&] { rig.world.RunFor(60s); }), 33);
}

TEST(Survey, AnOwnerAsksARestartedNodeAboutAllItsLogsAtOnce) {
  RepairRig rig({1, 2}, 4);
  std::vector<RepairRig::OwnedLog*> logs;
  for (int i = 0; i < 20; ++i) {
    logs.push_back(&rig.AddLog(rig.First(), 20, 100));
  }
  rig.world.RunFor(2500ms);
  const size_t listings = CountListings(rig, [&] {
    rig.Start(rig.nodes.rbegin()->second);
    rig.world.RunFor(500ms);
  });
  EXPECT_GE(listings, 1);
  EXPECT_LE(listings, 6);
  for (const RepairRig::OwnedLog* log : logs) {
    EXPECT_TRUE(log->repair->health().surveyed);
  }
}

}  // namespace
}  // namespace harbor
