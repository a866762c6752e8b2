#include "storage/stream/extent_reader.h"

#include <gtest/gtest.h>

#include "testkit/fakes/store_rig.h"

namespace harbor {
namespace {

using Written = StoreRig::Written;
constexpr Code kWide{10, 4};

// The names of the machines that are asked to read from now on.
std::shared_ptr<std::multiset<std::string>> WatchReads(StoreRig& rig) {
  auto asked = std::make_shared<std::multiset<std::string>>();
  rig.world.fabric().intercept = [asked](const sim::Fabric::Message& message) {
    if (message.method == ReadRanges::kMethod && !message.reply) asked->insert(message.to.name);
    return sim::Fabric::Fate{};
  };
  return asked;
}

// What holds for log extents, plain table extents and piggybacked ones alike.
class AnyExtent : public testing::TestWithParam<Layout> {
 protected:
  Written Write() {
    if (GetParam() != Layout::kBlocks) return rig_.WriteTable(400'000, GetParam());
    return rig_.WriteLog({0, 1, 100, 20'000, 300'000, 639, 640, 641, 70'000});
  }

  Result<std::vector<Bytes>> Read(const Extent& extent) {
    const auto report = [this](const CopyId&, const Holder& holder) {
      reported_.insert(holder.node);
    };
    return rig_.world.Attempt(rig_.ReadAll(extent, report, 50'000));
  }
  bool ReadsBack() { return *Read(extent_) == written_.payloads; }

  StoreRig rig_{kWide, 14};
  Written written_ = Write();
  const Extent& extent_ = written_.extent();
  std::set<NodeId> reported_;
};

TEST_P(AnyExtent, AHealthyReadAsksNoParityHolder) {
  const auto asked = WatchReads(rig_);
  EXPECT_TRUE(ReadsBack());
  for (size_t index = 0; index < 14; ++index) {
    EXPECT_EQ(asked->contains(rig_.HolderOf(extent_, index).member.name), index < 10);
  }
  EXPECT_TRUE(reported_.empty());
}

TEST_P(AnyExtent, AllWaysToLoseFourReadBack) {
  for (const BlockSet lost : LossPatterns(kWide, 4)) {
    Extent extent = extent_;
    for (size_t index = 0; index < 14; ++index) {
      if (lost[index]) extent.holders[index].copy.serial = 999;
    }
    ASSERT_TRUE(*Read(extent) == written_.payloads) << lost;
  }
}

TEST_P(AnyExtent, FourFrozenHoldersCostOnlyTheHedgeDelay) {
  for (const size_t index : {0, 4, 9, 10}) {
    rig_.HolderOf(extent_, index).machine.Pause();
  }
  const Duration start = rig_.world.elapsed();
  EXPECT_TRUE(ReadsBack());
  EXPECT_LT(rig_.world.elapsed() - start, 1s);
  EXPECT_TRUE(reported_.empty());
}

TEST_P(AnyExtent, FiveDeadHoldersAreAnError) {
  for (const size_t index : {0, 4, 9, 10, 13}) {
    rig_.Kill(rig_.HolderOf(extent_, index));
  }
  EXPECT_TRUE(Read(extent_).Is(Fault::kUnavailable));
}

TEST_P(AnyExtent, HoldersWronglyMarkedDownAreALastResort) {
  for (size_t index = 0; index < 8; ++index) {
    rig_.Mark(rig_.HolderOf(extent_, index), false);
  }
  EXPECT_TRUE(ReadsBack());
}

TEST_P(AnyExtent, SwappedFlippedAndShortCopiesAreReadAroundAndReported) {
  const Bytes first = rig_.CopyOf(extent_, 0);
  rig_.Overwrite(extent_, 0, rig_.CopyOf(extent_, 1));
  rig_.Overwrite(extent_, 1, first);
  rig_.FlipBit(extent_, 2, extent_.length / 2);
  rig_.Overwrite(extent_, 3, rig_.CopyOf(extent_, 3).substr(0, extent_.length - 1));
  EXPECT_TRUE(ReadsBack());
  std::set<NodeId> damaged;
  for (size_t index = 0; index < 4; ++index) {
    damaged.insert(extent_.holders[index].node);
  }
  EXPECT_EQ(reported_, damaged);
}

TEST_P(AnyExtent, SixCopiesDamagedInDifferentStripesStillRead) {
  for (size_t index = 0; index < 6; ++index) {
    rig_.FlipBit(extent_, index, index < 3 ? 100 : extent_.length - 100);
  }
  EXPECT_TRUE(ReadsBack());
}

INSTANTIATE_TEST_SUITE_P(Layouts, AnyExtent,
                         testing::Values(Layout::kBlocks, Layout::kPlainCells,
                                         Layout::kPiggybackedCells, Layout::kLayeredCells));

TEST(ReadStripes, BytesPastTheCommittedLengthAreNeverRead) {
  StoreRig rig(kWide, 14);
  const Written written = rig.WriteLog({500, 500});
  Extent extent = written.extent();
  extent.length /= 2;
  EXPECT_EQ(rig.world.Run(rig.ReadAll(extent)), std::vector<Bytes>{written.payloads[0]});
}

TEST(ReadStripes, AnIntactBlockOfAnotherAttemptIsLeftOut) {
  StoreRig rig(kWide, 14);
  const Written written = rig.WriteLog({500});
  const Extent& extent = written.extent();
  rig.Overwrite(extent, 2, EncodeStripe(kWide, {extent.id, 0}, Bytes(500, 'x'))[2]);
  EXPECT_EQ(rig.world.Run(rig.ReadAll(extent)), written.payloads);
}

TEST(ReadStripes, ThreeCopiesPreferTheLocalOne) {
  StoreRig rig({1, 2}, 3);
  const Written written = rig.WriteLog({500});
  StoreRig::Node& node = rig.HolderOf(written.extent(), 2);
  rig.HolderOf(written.extent(), 0).machine.Pause();
  rig.HolderOf(written.extent(), 1).machine.Pause();
  const auto stripes = rig.world.Run(
      node.machine.Call(ReadStripes(*node.cluster, written.extent(), 0, kMiB, Priority::kRead, {})),
      50ms);
  EXPECT_EQ(stripes.at(0).payload, written.payloads[0]);
}

TEST(TableExtent, AnyRangeOfAnySizeReadsBack) {
  for (const Code code : {kWide, Code{1, 2}, Code{2, 1}}) {
    StoreRig rig(code, code.width() + 1);
    sim::Rng& rng = rig.world.rng();
    for (const size_t size : {0, 1, 39, 40, 41, 163'519, 163'520, 163'521, 5'000'000}) {
      const Written written = rig.WriteTable(size);
      Extent extent = written.extent();
      for (int i = 0; i < 20; ++i) {
        if (i == 10) extent.holders[rng.Below(code.k)].copy.serial = 999;
        const size_t offset = i % 10 == 0 ? 0 : rng.Below(size + 1);
        const size_t length = i % 5 == 0 ? size - offset : rng.Below(size - offset + 1);
        const Bytes read = rig.world.Run(
            ReadTableExtent(rig.cluster, extent, offset, length, Priority::kRead, {}));
        ASSERT_TRUE(read == written.payloads[0].substr(offset, length)) << size;
      }
      EXPECT_TRUE(
          rig.world.Attempt(ReadTableExtent(rig.cluster, extent, size, 1, Priority::kRead, {}))
              .Is(Fault::kInvalid));
    }
  }
}

TEST(TableExtent, ASmallReadAsksOneHolder) {
  StoreRig rig(kWide, 14);
  const Written written = rig.WriteTable(4 * kMiB);
  const auto asked = WatchReads(rig);
  rig.world.Run(
      ReadTableExtent(rig.cluster, written.extent(), kMiB, 16 * kKiB, Priority::kRead, {}));
  EXPECT_EQ(std::set(asked->begin(), asked->end()).size(), 1);
}

TEST(TableExtent, AWriteMovesOnFromAFrozenHolderAndWaitsForEnoughNodes) {
  StoreRig rig(kWide, 15);
  StoreRig::Node& frozen = rig.nodes.begin()->second;
  StoreRig::Node& late = rig.nodes.rbegin()->second;
  frozen.machine.Pause();
  rig.Kill(late);
  Gather<DraftExtent> write;
  write.Add(0, WriteTableExtent(rig.cluster, rig.ids, "payload", Priority::kFlush));
  EXPECT_FALSE(rig.world.Run(write.Next(Now() + 10s)));
  rig.Start(late);
  const Extent extent = rig.world.Run(write.Next())->result->extent;
  EXPECT_EQ(std::ranges::count(extent.holders, frozen.member.id(), &Holder::node), 0);
  EXPECT_EQ(rig.world.Run(rig.ReadAll(extent)), std::vector<Bytes>{"payload"});
}

TEST(TableExtent, AFencedWriteGivesUp) {
  StoreRig rig({1, 2}, 3);
  rig.world.Run(rig.cluster.Call(rig.nodes.begin()->first, FenceLog{Epoch{9}, {StoreRig::kLog}}));
  EXPECT_TRUE(rig.world.Attempt(WriteTableExtent(rig.cluster, rig.ids, "x", Priority::kFlush))
                  .Is(Fault::kFenced));
}

}  // namespace
}  // namespace harbor
