#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "log/directory/fixed_files.h"
#include "log/directory/log_context.h"
#include "storage/blocks/checked_reads.h"
#include "storage/stream/first_release.h"
#include "testkit/fakes/store_rig.h"

namespace harbor {
namespace {

constexpr size_t kBytes = 3'000'000;

std::vector<Bytes> CopiesOfAnotherCluster(Code code) {
  StoreRig other(code, code.width(), /*seed=*/2);
  const Extent extent = other.WriteTable(kBytes).extent();
  std::vector<Bytes> copies(code.width());
  for (size_t block = 0; block < copies.size(); ++block) {
    copies[block] = other.CopyOf(extent, block);
  }
  return copies;
}

// A rig counts its serials from 1, as every cluster of 0.1.0 did.
class FirstReleaseTable : public testing::TestWithParam<Code> {
 protected:
  FixedFiles FilesOf(const Extent& extent) {
    ExtentTable extents;
    extents.Put(extent);
    const StoredFiles files{{"1.sst", {.extents = {extent.id}, .size = kBytes}}};
    return {rig_.cluster, StoreRig::kLog, files, std::move(extents),
            [this](const CopyId&, const Holder& holder) { reported_.insert(holder.node); }};
  }

  Result<Bytes> Read(Priority priority = Priority::kRead) {
    return rig_.world.Attempt(files_.Read("1.sst", 5000, 100, priority));
  }
  Bytes ReadInABatch() { return rig_.world.Run(files_.ReadMany({{"1.sst", 5000, 100}})).at(0); }

  const std::vector<Bytes> strays_ = CopiesOfAnotherCluster(GetParam());
  StoreRig rig_{GetParam(), GetParam().width()};
  const StoreRig::Written written_ = rig_.WriteTable(kBytes);
  const Extent& extent_ = written_.extent();
  const Bytes own_ = written_.payloads[0].substr(5000, 100);
  std::set<NodeId> reported_;
  FixedFiles files_ = FilesOf(extent_);
};

TEST_P(FirstReleaseTable, AnotherClustersCopiesAreReadAroundAndReported) {
  rig_.Overwrite(extent_, 0, strays_[0]);
  rig_.Overwrite(extent_, 1, strays_[1]);
  EXPECT_EQ(*Read(), own_);
  EXPECT_EQ(*Read(Priority::kCompaction), own_);
  EXPECT_EQ(ReadInABatch(), own_);
  EXPECT_EQ(reported_, std::set({extent_.holders[0].node, extent_.holders[1].node}));
}

TEST_P(FirstReleaseTable, AnotherClustersCopyIsNotServedWhenTooFewOthersAreUp) {
  ASSERT_EQ(*Read(), own_);
  rig_.Overwrite(extent_, 0, strays_[0]);
  rig_.Kill(rig_.HolderOf(extent_, 1));
  rig_.Kill(rig_.HolderOf(extent_, 2));
  rig_.HolderOf(extent_, 0).machine.Crash();
  rig_.Start(rig_.HolderOf(extent_, 0));
  EXPECT_TRUE(Read().Is(Fault::kUnavailable));
  EXPECT_EQ(ReadInABatch(), "");
}

TEST_P(FirstReleaseTable, CopiesThatAreReplacedAfterTheirCheckAreNotServed) {
  ASSERT_EQ(*Read(), own_);
  for (size_t block = 0; block < strays_.size(); ++block) {
    rig_.Overwrite(extent_, block, strays_[block]);
  }
  EXPECT_TRUE(Read().Is(Fault::kUnavailable));
}

TEST_P(FirstReleaseTable, IsReadWholeWithMHoldersOff) {
  rig_.Kill(rig_.HolderOf(extent_, 0));
  rig_.Kill(rig_.HolderOf(extent_, 1));
  EXPECT_TRUE(rig_.world.Run(files_.Read("1.sst", 0, kBytes, Priority::kRead)) ==
              written_.payloads[0]);
  EXPECT_TRUE(reported_.empty());
}

TEST_P(FirstReleaseTable, IsReadFromHoldersThatCannotCheck) {
  for (auto& [id, node] : rig_.nodes) {
    RpcServer& earlier = node.machine.Own(std::make_unique<RpcServer>());
    earlier.Identify(CalleeFor(rig_.cluster.view(), node.member).party);
    earlier.Handle<ReadRanges>([store = node.store](const ReadRanges& request) {
      return store->Read({request.copy, request.ranges.at(0).offset, request.ranges.at(0).size});
    });
    node.machine.network().Serve(&earlier);
  }
  EXPECT_EQ(*Read(), own_);
}

TEST_P(FirstReleaseTable, NewTablesAreNotChecked) {
  for (int claim = 0; claim < 2000; ++claim) {
    rig_.world.RunFor(1us);
    rig_.ids = CopyIds(StoreRig::kLog, StoreRig::kEpoch, SeedForIds(rig_.cluster));
    ASSERT_GE(rig_.ids.start(), kFirstReleaseSerials);
  }
  const StoreRig::Written fresh = rig_.WriteTable(kBytes);
  rig_.world.fabric().intercept = [](const sim::Fabric::Message& message) {
    EXPECT_NE(message.method, ReadCheckedRanges::kMethod);
    return sim::Fabric::Fate{};
  };
  FixedFiles files = FilesOf(fresh.extent());
  EXPECT_EQ(rig_.world.Run(files.Read("1.sst", 0, 100, Priority::kRead)),
            fresh.payloads[0].substr(0, 100));
}

INSTANTIATE_TEST_SUITE_P(Codes, FirstReleaseTable, testing::Values(Code{1, 2}, Code{3, 2}));

// No checksum of a log's extent is stored outside its copies.
TEST(OpenBug, AnotherClustersEntriesOfTheFirstReleaseAreRead) {
  Bytes stray;
  {
    StoreRig other({1, 2}, 3, /*seed=*/2);
    stray = other.CopyOf(other.WriteLog({1000}).extent(), 0);
  }
  StoreRig rig({1, 2}, 3);
  const StoreRig::Written own = rig.WriteLog({1000});
  Result<std::vector<Bytes>> before = rig.world.Attempt(rig.ReadAll(own.extent()));
  rig.Overwrite(own.extent(), 0, stray);
  Result<std::vector<Bytes>> after = rig.world.Attempt(rig.ReadAll(own.extent()));
  const bool is_wrong = after.ok() && *after != *before;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_wrong), "is_wrong");
}

}  // namespace
}  // namespace harbor
