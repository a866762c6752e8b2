// A copy counts only while it adds to the margin.

#include <gtest/gtest.h>

#include <ranges>

#include "testkit/fakes/repair_rig.h"

namespace harbor {
namespace {

constexpr Code kWide{10, 4};

// Tables would be moved to level the disks.
void FillWithLogs(RepairRig& rig) { rig.Fill(0, 0, 10); }

size_t CopiesNamedOn(RepairRig& rig, const StoreRig::Node& node) {
  size_t copies = 0;
  for (const Extent& extent : rig.catalog.extents) {
    copies += std::ranges::count(extent.holders, node.member.id(), &Holder::node);
  }
  return copies;
}

size_t MostInOneDomain(RepairRig& rig) {
  size_t most = 0;
  for (const Extent& extent : rig.catalog.extents) {
    std::map<std::string, size_t> in_domain;
    for (const Holder& holder : extent.holders) {
      most = std::max(most, ++in_domain[rig.nodes.at(holder.node).member.domain]);
    }
  }
  return most;
}

TEST(Margin, AnExtentThatHasNoRoomToBeRebuiltIsLostOnlyIfItDoesNotDecode) {
  for (const bool decodes : {true, false}) {
    RepairRig rig({1, 2}, 3);
    const Extent extent = rig.Seal(rig.WriteTable(100'000));
    for (size_t index = 0; index < 3; ++index) {
      rig.FlipBit(extent, index, decodes ? 100 + 30'000 * index : 100);
      rig.HolderOf(extent, index).member.fullness = Fullness::kFull;
      rig.Mark(rig.HolderOf(extent, index), /*up=*/true);
    }
    EXPECT_EQ(rig.world.Run(rig.repair->Scrub()).copies_unrepaired, 3);
    EXPECT_EQ(rig.repair->LostExtents().empty(), decodes);
    EXPECT_EQ(rig.repair->UnreadableExtents().empty(), decodes);
  }
}

TEST(Margin, ADeadDiskUnderARunningNodeCountsAsLostAndIsRebuiltAfterTheDelay) {
  for (const bool still_lists : {false, true}) {
    RepairRig rig(kWide, 16, {.delay = 2min});
    FillWithLogs(rig);
    ASSERT_TRUE(rig.Heals());
    sim::Drive& drive = rig.First().machine.drive();
    drive.dead = true;
    drive.error_chance = still_lists ? 0 : 1;
    rig.world.RunFor(1min);
    EXPECT_GT(rig.Degraded(), 0);
    EXPECT_TRUE(rig.catalog.replaced.empty());
    rig.world.RunFor(150s);
    ASSERT_EQ(CopiesNamedOn(rig, rig.First()), 0);
    EXPECT_TRUE(rig.Heals() && rig.Whole());
  }
}

TEST(Margin, ADiskThatFailsBrieflyOrOnlyToWriteStartsNoRebuild) {
  RepairRig rig(kWide, 16, {.delay = 2min});
  FillWithLogs(rig);
  rig.First().machine.drive().error_chance = 1;
  rig.nodes.rbegin()->second.machine.drive().read_only = true;
  rig.world.RunFor(1min);
  rig.First().machine.drive().error_chance = 0;
  rig.world.RunFor(5min);
  EXPECT_TRUE(rig.Heals());
  EXPECT_EQ(rig.Counters().bytes_read, 0);
}

TEST(Margin, WithNoSpareNodeNothingIsReadForADeadDisk) {
  RepairRig rig(kWide, 14, {.delay = 5s});
  rig.Fill(10);
  rig.First().machine.drive().error_chance = 1;
  rig.world.RunFor(2min);
  EXPECT_GT(rig.Degraded(), 0);
  EXPECT_EQ(rig.Counters().bytes_read, 0);
}

TEST(Margin, ItIsUnknownWhileAHolderIsSilentAndNotMarkedDown) {
  RepairRig rig(kWide, 14, {.delay = 5s});
  rig.Fill(10);
  ASSERT_TRUE(rig.Heals());
  rig.First().machine.Crash();
  rig.world.RunFor(1min);
  EXPECT_FALSE(rig.repair->health().surveyed);
  rig.Mark(rig.First(), false);
  rig.world.RunFor(1s);
  EXPECT_TRUE(rig.repair->health().surveyed);
  EXPECT_GT(rig.Degraded(), 0);
}

TEST(Margin, BlocksLeaveADomainThatHasComeToHoldMoreThanM) {
  for (const bool wiped : {true, false}) {
    RepairRig rig(kWide, 20);
    size_t placed = 0;
    for (auto& [id, node] : rig.nodes) {
      node.member.domain = std::to_string(placed++ / 4);
      rig.Mark(node, true);
    }
    rig.Fill(40, 1000);
    ASSERT_EQ(MostInOneDomain(rig), 4);
    StoreRig::Node& moved = rig.nodes.rbegin()->second;
    moved.member.domain = "0";
    wiped ? rig.Wipe(moved) : rig.Start(moved);
    EXPECT_TRUE(rig.Heals() && rig.Whole());
    EXPECT_EQ(MostInOneDomain(rig), 4);
  }
}

// `domains` has a letter for each node.
std::vector<StoreRig::Node*> PutInDomains(RepairRig& rig, std::string_view domains) {
  std::vector<StoreRig::Node*> nodes;
  for (auto& [id, node] : rig.nodes) {
    node.member.domain = domains.at(nodes.size());
    rig.Mark(node, true);
    nodes.push_back(&node);
  }
  return nodes;
}

StoreRig::Written WriteOnFirstFour(RepairRig& rig) {
  const auto ids = std::views::keys(rig.nodes);
  return rig.WriteLog({17, 5000}, {ids.begin(), std::next(ids.begin(), 4)});
}

// An heir's view may not have a new node yet, and so cannot tell which domain that one fills.
TEST(Margin, NoBlockIsPlacedBesideAHolderThatIsNotKnownYet) {
  RepairRig rig({3, 2}, 8, {.delay = 10s});
  Extent extent = rig.Seal(rig.WriteTable(1000));
  extent.holders[0].node = NodeIdOf("new");
  rig.catalog.extents.Put(extent);
  rig.TakeOver();
  rig.SetDuty(rig.nodes.at(extent.holders[1].node), Duty::kDraining);
  rig.world.RunFor(3s);
  EXPECT_EQ(rig.catalog.replaced.size(), 0);
  // One that never appears is replaced like any that stays away.
  rig.world.RunFor(30s);
  EXPECT_EQ(rig.catalog.replaced.size(), 2);
}

TEST(Margin, AnExtraHolderThatIsGoneTakesNoRoomInItsDomain) {
  RepairRig rig({1, 2}, 5);
  const auto nodes = PutInDomains(rig, "aabba");
  rig.Seal(WriteOnFirstFour(rig));
  rig.Evict(*nodes[0]);
  rig.Evict(*nodes[2]);
  EXPECT_TRUE(rig.Heals());
  rig.world.RunFor(1min);
  for (const size_t left : {1, 3, 4}) {
    EXPECT_EQ(rig.CopiesOn(*nodes[left]), 1);
  }
  EXPECT_EQ(MostInOneDomain(rig), 2);
}

TEST(Margin, AnExtraHolderIsRefilledIfOnlyItsDomainHasRoom) {
  RepairRig rig({1, 2}, 4);
  const StoreRig::Written written = WriteOnFirstFour(rig);
  const auto nodes = PutInDomains(rig, "baaa");
  rig.Wipe(*nodes[0]);
  rig.Wipe(*nodes[1]);
  const CopyId id = rig.Seal(written).id;
  EXPECT_TRUE(rig.Heals());
  rig.world.RunFor(1min);
  EXPECT_EQ(MostInOneDomain(rig), 2);
  for (StoreRig::Node* node : std::span(nodes).last(3)) {
    rig.Kill(*node);
  }
  EXPECT_EQ(rig.world.Run(rig.ReadAll(rig.catalog.extents.at(id))), written.payloads);
}

// As when a copy that was given up returns, after another was rebuilt in its domain.
class CrowdedExtra : public testing::Test {
 protected:
  void ExpectACopyInEachDomain() {
    EXPECT_TRUE(rig_.Heals());
    rig_.world.RunFor(1min);
    const Extent extent = rig_.catalog.extents.at(id_);
    EXPECT_EQ(extent.extras(), 0);
    ASSERT_EQ(MostInOneDomain(rig_), 1);
    rig_.Kill(*nodes_[0]);
    rig_.Kill(*nodes_[1]);
    EXPECT_EQ(rig_.world.Run(rig_.ReadAll(extent)), written_.payloads);
  }

  RepairRig rig_{{2, 1}, 5, {.delay = 10min}};
  const StoreRig::Written written_ = WriteOnFirstFour(rig_);
  const std::vector<StoreRig::Node*> nodes_ = PutInDomains(rig_, "aabcc");
  const CopyId id_ = rig_.Seal(written_).id;
  StoreRig::Node& alone_ = *nodes_[3];  // The only holder in its domain.
};

TEST_F(CrowdedExtra, DoesNotDisplaceACopyThatIsBrieflyAway) {
  rig_.Evict(*nodes_[4]);
  rig_.Kill(alone_);
  rig_.world.RunFor(20s);
  EXPECT_EQ(CopiesNamedOn(rig_, alone_), 1);
  rig_.Start(alone_);
  ExpectACopyInEachDomain();
}

TEST_F(CrowdedExtra, DoesNotDisplaceACopyWhoseCheckGetsNoAnswer) {
  alone_.machine.Pause();
  rig_.world.RunFor(30s);
  EXPECT_EQ(CopiesNamedOn(rig_, alone_), 1);
  alone_.machine.Resume();
  ExpectACopyInEachDomain();
}

TEST_F(CrowdedExtra, DoesNotDisplaceADrainingCopyThatHasNowhereToGo) {
  rig_.Kill(*nodes_[4]);
  rig_.SetDuty(alone_, Duty::kDraining);
  rig_.world.RunFor(20s);
  EXPECT_EQ(CopiesNamedOn(rig_, alone_), 1);
  rig_.Start(*nodes_[4]);
  ExpectACopyInEachDomain();
  EXPECT_EQ(CopiesNamedOn(rig_, alone_), 0);
}

TEST_F(CrowdedExtra, MovesAtOnceToTheDomainOfACopyThatIsAway) {
  rig_.Kill(alone_);
  ExpectACopyInEachDomain();
}

TEST_F(CrowdedExtra, DoesNotKeepAnEvictedCopyFromBeingRebuilt) {
  rig_.Evict(alone_);
  ExpectACopyInEachDomain();
}

TEST_F(CrowdedExtra, DoesNotKeepAWipedNodeFromBeingRefilled) {
  rig_.Evict(*nodes_[4]);
  rig_.Wipe(alone_);
  ExpectACopyInEachDomain();
}

}  // namespace
}  // namespace harbor
