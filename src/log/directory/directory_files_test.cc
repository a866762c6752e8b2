#include "log/directory/directory_files.h"

#include <gtest/gtest.h>

#include "core/runtime/promise.h"
#include "storage/blocks/messages.h"
#include "testkit/fakes/log_rig.h"

namespace harbor {
namespace {

// A table whose first extent waits, in no directory, while its second is written.
class SlowTable : public testing::Test {
 protected:
  SlowTable() { rig.world.Run(table->Add(first, Priority::kCompaction)); }

  std::vector<StoreRig::Node*> HoldersOfTables() {
    std::vector<StoreRig::Node*> holders;
    for (auto& [id, node] : rig.nodes) {
      const auto is_table = [](const auto& file) { return file.first.ends_with(".table"); };
      if (std::ranges::any_of(node.machine.drive().Files(), is_table)) holders.push_back(&node);
    }
    return holders;
  }

  void Replace(StoreRig::Node& node) {
    rig.Kill(node);
    node.machine.drive().Wipe();
    rig.Start(node);
    rig.world.RunFor(10s);
  }

  Result<> Finish() {
    Result<> added = rig.world.Run(Try(table->Add(second, Priority::kCompaction)));
    return added.ok() ? rig.world.Run(Try(table->Finish("1.sst"))) : added;
  }

  Future<> FinishWithAStalledCommit() {
    rig.world.fabric().intercept = [](const sim::Fabric::Message& message) {
      return sim::Fabric::Fate{
          .lost = message.method == AppendBlocks::kMethod && message.reply == nullptr &&
                  Unpack<AppendBlocks>(message.request).copy.kind == StreamKind::kDirectory};
    };
    const Future<> finished = Start(scope, table->Finish("1.sst"));
    rig.world.RunFor(100ms);
    return finished;
  }

  void ReplaceHolders(const Extent& extent, size_t holders) {
    for (size_t i = 0; i < holders; ++i) {
      Replace(rig.HolderOf(extent, i));
    }
  }

  LogRig rig{{3, 2}, 30};
  const std::unique_ptr<LogContext> context = rig.Win();
  const std::unique_ptr<OpenLog> open_log = rig.Open(*context);
  DirectoryFiles files{*context, *open_log->directory, [](Priority) { return 0; }};
  const std::unique_ptr<FileStore::TableWriter> table = files.NewTable();
  const Bytes first = RandomBytes(rig.world.rng(), 50'000);
  const Bytes second = RandomBytes(rig.world.rng(), 50'000);
  Scope scope;
};

TEST_F(SlowTable, SurvivesMLossesFromTheMomentThatItIsFinished) {
  const std::vector<StoreRig::Node*> holders = HoldersOfTables();
  ASSERT_EQ(holders.size(), 5U);
  Replace(*holders[0]);
  rig.Kill(*holders[1]);
  rig.world.RunFor(10s);
  ASSERT_TRUE(Finish().ok());

  rig.Kill(*holders[2]);
  rig.Kill(*holders[3]);
  EXPECT_EQ(rig.world.Run(files.Read("1.sst", 0, kMiB, Priority::kRead)), first + second);
}

TEST_F(SlowTable, IsNeverFinishedIfItsHoldersWereReplacedOneByOne) {
  const std::vector<StoreRig::Node*> holders = HoldersOfTables();
  ASSERT_EQ(holders.size(), 5U);
  for (size_t i = 0; i < 3; ++i) {
    Replace(*holders[i]);
  }
  EXPECT_TRUE(Finish().Is(Fault::kUnavailable));
  EXPECT_FALSE(files.SizeOf("1.sst"));
}

TEST_F(SlowTable, IsCheckedAgainAfterItsLastExtent) {
  const std::vector<StoreRig::Node*> holders = HoldersOfTables();
  Replace(*holders.at(0));
  ASSERT_TRUE(rig.world.Run(Try(table->Finish("1.sst"))).ok());

  rig.Kill(*holders.at(1));
  rig.Kill(*holders.at(2));
  EXPECT_EQ(rig.world.Run(files.Read("1.sst", 0, kMiB, Priority::kRead)), first);
}

TEST_F(SlowTable, CountsAsDegradedUntilItIsStoredAgain) {
  const Extent extent = context->unfinished.List().at(0);
  const auto degraded = [&] { return open_log->repair->health().stripes_by_lost[1]; };
  Replace(rig.HolderOf(extent, 0));
  EXPECT_EQ(degraded(), extent.stripes);

  rig.world.Run(table->Add(second, Priority::kCompaction));
  rig.world.RunFor(1s);
  EXPECT_EQ(degraded(), 0);
}

TEST_F(SlowTable, IsScrubbedAndStoredAgainIfDamaged) {
  for (auto& [id, node] : rig.nodes) {
    const auto entered = node.machine.Enter();
    const auto no_lag = [] { return Duration{}; };
    node.machine.Own(Repairer::Create(*node.cluster, *node.server, *node.store, no_lag, {}));
  }
  const Extent extent = context->unfinished.List().at(0);
  rig.FlipBit(extent, 0, 100);
  EXPECT_EQ(rig.world.Run(open_log->repair->Scrub()).copies_damaged, 1);
  ASSERT_TRUE(Finish().ok());

  EXPECT_FALSE(open_log->state().extents.contains(extent.id));
  EXPECT_EQ(rig.world.Run(open_log->repair->Scrub()).copies_damaged, 0);
  EXPECT_EQ(rig.world.Run(files.Read("1.sst", 0, kMiB, Priority::kRead)), first + second);
}

TEST_F(SlowTable, CountsAsDegradedWhileItsCommitIsStalled) {
  const Extent extent = context->unfinished.List().at(0);
  const Future<> finished = FinishWithAStalledCommit();
  ReplaceHolders(extent, 1);
  ASSERT_FALSE(finished.ready());
  EXPECT_GE(open_log->repair->health().stripes_by_lost[1], extent.stripes);
}

TEST_F(SlowTable, IsNeverFinishedIfItsHoldersWereReplacedWhileItsCommitWasStalled) {
  const Extent extent = context->unfinished.List().at(0);
  const Future<> finished = FinishWithAStalledCommit();
  ReplaceHolders(extent, 3);
  ASSERT_FALSE(finished.ready());
  rig.world.fabric().intercept = nullptr;
  EXPECT_TRUE(rig.world.Run(Try(finished.Get())).Is(Fault::kUnavailable));
}

TEST_F(SlowTable, IsFinishedIfItsHoldersOnlyRestartedWhileItsCommitWasStalled) {
  const Extent extent = context->unfinished.List().at(0);
  const Future<> finished = FinishWithAStalledCommit();
  for (size_t i = 0; i < 3; ++i) {
    rig.Kill(rig.HolderOf(extent, i));
    rig.Start(rig.HolderOf(extent, i));
  }
  rig.world.RunFor(10s);
  ASSERT_FALSE(finished.ready());
  rig.world.fabric().intercept = nullptr;
  ASSERT_TRUE(rig.world.Run(Try(finished.Get())).ok());
  EXPECT_EQ(rig.world.Run(files.Read("1.sst", 0, kMiB, Priority::kRead)), first);
}

TEST_F(SlowTable, IsWrittenOnceIfNoHolderLeaves) {
  const std::vector<StoreRig::Node*> holders = HoldersOfTables();
  ASSERT_TRUE(Finish().ok());
  const DirectoryState& state = open_log->state();
  const Extent extent = state.extents.at(state.files.at("1.sst").extents[0]);
  for (const StoreRig::Node* node : holders) {
    EXPECT_EQ(std::ranges::count(extent.holders, node->member.id(), &Holder::node), 1);
  }
}

// Each refused try is deleted, so the reserve need never count as spent.
TEST_F(SlowTable, GivesItsSpaceBackIfFullDisksRefuseTheRest) {
  for (auto& [id, node] : rig.nodes) {
    node.machine.drive().capacity = node.machine.drive().UsedBytes() + 300 * kKiB;
    node.member.fullness = Fullness::kFull;
    rig.Mark(node, /*up=*/true);
  }
  rig.world.RunFor(2s);
  const Bytes rest(kMiB, 'r');
  const auto flushed = files.NewTable();
  const Future<> flush = Start(scope, flushed->Add(rest, Priority::kFlush));
  const Future<> merge = Start(scope, table->Add(rest, Priority::kCompaction));
  rig.world.RunFor(20s);
  EXPECT_TRUE(merge.ready() && rig.world.Run(Try(merge.Get())).Is(Fault::kNoSpace));
  EXPECT_TRUE(HoldersOfTables().empty());
  EXPECT_FALSE(flush.ready());
  scope.Cancel();
}

}  // namespace
}  // namespace harbor
