#include "storage/stream/recovery.h"

#include <gtest/gtest.h>

#include "testkit/fakes/store_rig.h"

namespace harbor {
namespace {

// The last holder is accounted for between two looks at the evidence, and a report is then due.
TEST(Recovery, ReportsNoLossOnceItCanDecide) {
  StoreRig rig({1, 2}, 3);
  const StoreRig::Written written = rig.WriteLog({100, 100, 100});
  for (auto& [id, node] : rig.nodes) {
    rig.Start(node);
  }
  StoreRig::Node& silent = rig.HolderOf(written.extent(), 0);
  silent.machine.Pause();
  rig.Mark(silent, false);
  Loop::current->At(Now() + 500ms, [&] { rig.SetDuty(silent, Duty::kEvicted); });
  const auto waiting = [](const RecoveryWait& wait) {
    EXPECT_FALSE(wait.hopeless);
    return false;
  };
  const RecoveredExtent recovered =
      rig.world.Run(RecoverExtent(rig.cluster, Epoch{9}, written.extent(), {}, waiting));
  EXPECT_EQ(recovered.stripes.size(), written.payloads.size());
}

// An open extent on six holders, of which one has died, with 10 ms for a round trip.
class RecoveryReads : public testing::Test {
 protected:
  static constexpr Duration kRoundTrip = 10ms;
  using Message = sim::Fabric::Message;

  RecoveryReads() {
    rig_.Kill(rig_.HolderOf(extent_, 0));
    sim::Fabric& fabric = rig_.world.fabric();
    fabric.between_sites = fabric.within_site = {.latency = kRoundTrip / 2};
    fabric.intercept = [this](const Message& message) {
      if (message.reply && message.reply->ok()) bytes_read_ += (*message.reply)->size();
      return sim::Fabric::Fate{.delay = delay_(message)};
    };
  }

  std::vector<Bytes> Recover(ExtentEnd end) {
    Extent open = extent_;
    open.length = 0;
    const Duration start = rig_.world.elapsed();
    const RecoveredExtent recovered = rig_.world.Run(RecoverExtent(
        rig_.cluster, Epoch{9}, open, end, [](const RecoveryWait&) { return false; }));
    took_ = rig_.world.elapsed() - start;
    EXPECT_TRUE(recovered.vouched);
    rig_.world.RunFor(1s);
    std::vector<Bytes> payloads(recovered.stripes.size());
    std::ranges::transform(recovered.stripes, payloads.begin(), &Stripe::payload);
    return payloads;
  }

  // Gives one more stripe to the holders from `first` on, and yields all payloads.
  std::vector<Bytes> AppendFrom(size_t first) {
    std::vector<Bytes> payloads = written_.payloads;
    const std::vector<Bytes> blocks = EncodeStripe(extent_.code, {extent_.id, extent_.length},
                                                   payloads.emplace_back("last"), extent_.extras());
    for (size_t i = first; i < blocks.size(); ++i) {
      const auto& [node, copy, process] = extent_.holders[i];
      std::ignore = rig_.cluster.Call(
          node, AppendBlocks{copy, process, extent_.length, Priority::kCommit, blocks[i]},
          {Priority::kFlush});
    }
    return payloads;
  }

  // So that it takes the first share.
  void FenceFirst(size_t index) {
    delay_ = [name = rig_.HolderOf(extent_, index).machine.name()](const Message& message) {
      return message.method == FenceLog::kMethod && message.to.name != name ? 2ms : 0ms;
    };
  }

  StoreRig rig_{{1, 2}, 6};
  const StoreRig::Written written_ = rig_.WriteLog(
      {10, 100'000, 100'000}, AddExtras(rig_.cluster, PlaceInGroup(rig_.cluster, 1), 3));
  const Extent& extent_ = written_.extent();
  std::function<Duration(const Message&)> delay_ = [](const Message&) { return 0s; };
  size_t bytes_read_ = 0;
  Duration took_{};
};

TEST_F(RecoveryReads, TakeOneRoundTripForAShortExtent) {
  EXPECT_EQ(Recover({}), written_.payloads);
  EXPECT_LT(took_, 2 * kRoundTrip);
}

TEST_F(RecoveryReads, FindAStripeThatCommitsBetweenThemAndTheFence) {
  delay_ = [](const Message& message) {
    if (message.method == AppendBlocks::kMethod) return 2 * kRoundTrip;
    return message.method == FenceLog::kMethod ? 4 * kRoundTrip : 0s;
  };
  const std::vector<Bytes> payloads = AppendFrom(1);
  EXPECT_EQ(Recover({}), payloads);
}

TEST_F(RecoveryReads, BringALongExtentOnceThoughTheFirstHolderIsBehind) {
  const std::vector<Bytes> payloads = AppendFrom(2);
  rig_.world.RunFor(1s);
  FenceFirst(1);
  EXPECT_EQ(Recover({.is_long = true}), payloads);
  EXPECT_LT(bytes_read_, extent_.length + kKiB);
  EXPECT_LT(took_, 3 * kRoundTrip);
}

TEST_F(RecoveryReads, GoRoundAFirstHolderWhoseCopyIsDamaged) {
  rig_.FlipBit(extent_, 1, extent_.length - 100);
  FenceFirst(1);
  EXPECT_EQ(Recover({.is_long = true}), written_.payloads);
  EXPECT_LT(took_, 200ms);
}

TEST_F(RecoveryReads, GoRoundAFirstHolderThatFallsSilent) {
  FenceFirst(1);
  Loop::current->At(Now() + kRoundTrip, [&] { rig_.HolderOf(extent_, 1).machine.Pause(); });
  EXPECT_EQ(Recover({.is_long = true}), written_.payloads);
  EXPECT_LT(took_, 200ms);
}

}  // namespace
}  // namespace harbor
