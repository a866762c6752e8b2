// Every block is read from its disk once in a period.

#include <gtest/gtest.h>

#include "storage/repair/messages.h"
#include "testkit/fakes/repair_rig.h"

namespace harbor {
namespace {

constexpr Code kCopies{1, 2};
constexpr Duration kPeriod = 10min;

void DamageEveryExtent(RepairRig& rig) {
  for (const Extent& extent : rig.catalog.extents) {
    rig.FlipBit(extent, 1, 20);
  }
}

TEST(ScrubRound, ItReadsTheDiskAndNotTheCache) {
  RepairRig rig(kCopies, 3);
  const Extent table = rig.Seal(rig.WriteTable(kMiB));
  rig.HolderOf(table, 1).machine.drive().FlipBitBeneathCache(PathOf(table.id), 20);
  EXPECT_EQ(rig.world.Run(rig.repair->Scrub()).copies_damaged, 1);
  EXPECT_TRUE(rig.Whole());
}

TEST(ScrubRound, ItReturnsToOldExtentsWhileNewOnesComeAndGo) {
  RepairRig rig(kCopies, 3, {.scrub_period = kPeriod});
  rig.Fill(5, 1000, 0);
  const auto churn_for = [&rig](Duration time) {
    for (const Instant end = Now() + time; Now() < end;) {
      const CopyId fresh = rig.Seal(rig.WriteTable(1000)).id;
      rig.world.RunFor(15s);
      rig.catalog.extents.Take(fresh);
    }
  };
  churn_for(2 * kPeriod);
  DamageEveryExtent(rig);
  churn_for(kPeriod + 20s);
  EXPECT_TRUE(rig.Whole());
}

TEST(ScrubRound, EachOwnerGoesOnWhereTheLastStoppedHoweverLongAgo) {
  RepairRig rig(kCopies, 3, {.scrub_period = kPeriod});
  rig.Fill(40, 1000, 0);
  DamageEveryExtent(rig);
  size_t checks = 0;
  rig.world.fabric().intercept = [&](const sim::Fabric::Message& message) {
    checks += message.method == "repair.check" && message.reply == nullptr ? 1 : 0;
    return sim::Fabric::Fate{};
  };
  for (const Instant end = Now() + kPeriod; Now() < end;) {
    rig.repair.reset();
    rig.world.RunFor(25s);
    rig.TakeOver();
    rig.world.RunFor(35s);
  }
  rig.world.RunFor(20s);
  EXPECT_TRUE(rig.Whole());
  EXPECT_LT(checks, 3 * 50);
}

TEST(ScrubRound, AnOwnerThatSoonLeavesFinishesItsFirstTurn) {
  RepairRig rig(kCopies, 3, {.scrub_period = kPeriod});
  rig.Fill(10, 1000, 0);
  rig.world.RunFor(2min);
  rig.repair.reset();
  rig.world.RunFor(kPeriod);
  size_t checks = 0;
  rig.world.fabric().intercept = [&](const sim::Fabric::Message& message) {
    checks += message.method == "repair.check" && message.reply == nullptr ? 1 : 0;
    return sim::Fabric::Fate{};
  };
  rig.TakeOver();
  rig.world.RunFor(5s);
  EXPECT_GE(checks, 3 * 10);
}

TEST(ScrubRound, ItsPlaceDoesNotPassDamageUntilThatIsNoted) {
  for (const bool takes_notes : {false, true}) {
    SCOPED_TRACE(takes_notes);
    RepairRig rig(kCopies, 3, {.scrub_period = 10 * kPeriod});
    rig.catalog.takes_notes = takes_notes;
    rig.Fill(1, 1000, 0);
    DamageEveryExtent(rig);
    WallMs found_ms = 0;
    rig.world.fabric().intercept = [&](const sim::Fabric::Message& message) {
      const bool mends = message.method == RebuildCopies::kMethod;
      if (mends && found_ms == 0) found_ms = rig.cluster.clock().Steady();
      return sim::Fabric::Fate{.lost = mends};
    };
    while (found_ms == 0) {
      rig.world.RunFor(1min);
    }
    rig.world.RunFor(5 * kPeriod);
    EXPECT_EQ(rig.catalog.scrubbed_through() >= found_ms, takes_notes);
    rig.world.fabric().intercept = nullptr;
    rig.TakeOver();
    rig.world.RunFor(1min);
    EXPECT_TRUE(rig.Whole());
  }
}

TEST(ScrubRound, ACopyThatWasAwayForItsTurnIsCheckedOnItsReturn) {
  RepairRig rig(kCopies, 3, {.delay = 1h, .scrub_period = kPeriod});
  rig.Fill(10, 1000, 0);
  for (const Extent& extent : rig.catalog.extents) {
    rig.First().machine.drive().FlipBit(PathOf(extent.id), 20);
  }
  rig.world.RunFor(1s);
  rig.Mark(rig.First(), false);
  rig.world.RunFor(kPeriod + 20s);
  rig.Mark(rig.First(), true);
  rig.world.RunFor(30s);
  EXPECT_TRUE(rig.Whole());
}

}  // namespace
}  // namespace harbor
