#include "storage/stream/extent_writer.h"

#include <gtest/gtest.h>

#include "core/runtime/promise.h"
#include "testkit/fakes/store_rig.h"

namespace harbor {
namespace {

constexpr Duration kSlowHolder = 300ms;
constexpr Duration kQuick = 30ms;

// An open extent with as many extra holders as may be late.
class ExtraHolders : public testing::TestWithParam<std::tuple<Code, Duration>> {
 protected:
  ExtraHolders() {
    EXPECT_TRUE(rig_.world.Run(writer_.Open(StripeKeys().Wrap(payloads_[0]))).empty());
  }

  ExtentWriter NewWriter() {
    const auto nodes = AddExtras(rig_.cluster, PlaceInGroup(rig_.cluster, 1), extras_);
    return {rig_.cluster,
            NewExtent(rig_.cluster, rig_.ids, StreamKind::kLog, nodes),
            {Priority::kCommit, kSlowHolder, std::get<1>(GetParam())}};
  }
  sim::Machine& MachineAt(size_t place) { return rig_.HolderOf(writer_.extent(), place).machine; }
  void PauseFirst(size_t count) {
    for (size_t place = 0; place < count; ++place) {
      MachineAt(place).Pause();
    }
  }
  bool Append(size_t size = 100) {
    return rig_.world.Run(writer_.Append(
        StripeKeys().Wrap(payloads_.emplace_back(RandomBytes(rig_.world.rng(), size)))));
  }
  bool Vouch() { return rig_.world.Run(HoldersVouch(rig_.cluster, writer_.extent(), kSlowHolder)); }

  const Code code_ = std::get<0>(GetParam());
  const size_t extras_ = MostLate(code_);
  StoreRig rig_{code_, code_.width() + extras_};
  ExtentWriter writer_ = NewWriter();
  std::vector<Bytes> payloads_ = {"first"};
};
INSTANTIATE_TEST_SUITE_P(Codes, ExtraHolders,
                         testing::Combine(testing::Values(Code{1, 2}, Code{10, 4}),
                                          testing::Values<Duration>(0ms, 3ms)));

TEST_P(ExtraHolders, NoCommitWaitsForThatManyAndTheSealedExtentSurvivesMMoreLosses) {
  PauseFirst(extras_);
  for (int i = 0; i < 5; ++i) {
    const Instant start = Now();
    ASSERT_TRUE(Append());
    EXPECT_LT(Now() - start, kQuick);
  }
  const Extent sealed = writer_.Sealed();
  ASSERT_EQ(sealed.holders.size(), code_.width());
  EXPECT_EQ(sealed.BlockAt(0), extras_);
  for (size_t place = 0; place < code_.m; ++place) {
    rig_.Kill(rig_.HolderOf(sealed, place));
  }
  EXPECT_EQ(rig_.world.Run(rig_.ReadAll(sealed)), payloads_);
}

// There are no other nodes to go to.
TEST_P(ExtraHolders, OneMoreStopsTheCommitAndTheExtentIsLeftInTheEnd) {
  PauseFirst(extras_ + 1);
  const Instant start = Now();
  EXPECT_FALSE(Append());
  EXPECT_GE(Now() - start, 4 * kSlowHolder);
  EXPECT_LT(Now() - start, 4 * kSlowHolder + 100ms);
  EXPECT_EQ(writer_.extent().stripes, 1U);
  // Nothing says which of the silent ones still have their copies.
  EXPECT_EQ(writer_.Sealed().holders.size(), code_.width() + extras_);
}

TEST_P(ExtraHolders, ADeadHolderCostsACommitNothingAndIsNotSealedIn) {
  ASSERT_TRUE(Append());
  rig_.Kill(rig_.HolderOf(writer_.extent(), 1));
  const Instant start = Now();
  EXPECT_TRUE(Append());
  EXPECT_LT(Now() - start, kQuick);
  EXPECT_FALSE(writer_.Sound());
  EXPECT_EQ(std::ranges::count(writer_.Sealed().holders, writer_.extent().holders[1]), 0);
}

TEST_P(ExtraHolders, ALateHolderCatchesUpInOrderAndCountsAgain) {
  PauseFirst(extras_);
  for (int i = 0; i < 20; ++i) {
    ASSERT_TRUE(Append());
  }
  for (size_t place = 0; place < extras_; ++place) {
    MachineAt(place).Resume();
    MachineAt(extras_ + place).Pause();
  }
  ASSERT_TRUE(Append());
  const Extent sealed = writer_.Sealed();
  ASSERT_EQ(sealed.holders[0], writer_.extent().holders[0]);
  for (size_t place = code_.k; place < code_.width(); ++place) {
    rig_.Kill(rig_.HolderOf(sealed, place));
  }
  EXPECT_EQ(rig_.world.Run(rig_.ReadAll(sealed)), payloads_);
}

TEST_P(ExtraHolders, TheQueueForALateHolderIsBounded) {
  PauseFirst(1);
  for (int megabytes = 0; megabytes < 11; ++megabytes) {
    ASSERT_TRUE(Append(kMiB));
    if (megabytes < 8) EXPECT_TRUE(writer_.Sound());
  }
  EXPECT_FALSE(writer_.Sound());
}

TEST_P(ExtraHolders, AnExtentOpensOnlyOnAllAndSoonNamesThoseThatAreLate) {
  ExtentWriter second = NewWriter();
  PauseFirst(1);
  const Instant start = Now();
  EXPECT_EQ(rig_.world.Run(second.Open(StripeKeys().Wrap("first"))),
            std::vector{writer_.nodes()[0]});
  EXPECT_LT(Now() - start, kSlowHolder / 3);
}

TEST_P(ExtraHolders, AnyKPlusMVouchForTheOwnerAndNoFewer) {
  PauseFirst(extras_);
  const Instant start = Now();
  EXPECT_TRUE(Vouch());
  EXPECT_LT(Now() - start, kQuick);
  MachineAt(extras_).Pause();
  EXPECT_FALSE(Vouch());
}

TEST(WholeCopies, CommitAndVouchWithAllHoldersButOneAndAreSealedWithThree) {
  for (const size_t count : {5, 6}) {
    StoreRig rig({1, 2}, count);
    const auto nodes = AddExtras(rig.cluster, PlaceInGroup(rig.cluster, 1), count - 3);
    ExtentWriter writer(rig.cluster, NewExtent(rig.cluster, rig.ids, StreamKind::kLog, nodes),
                        {Priority::kCommit, kSlowHolder, 3ms});
    ASSERT_TRUE(rig.world.Run(writer.Open(StripeKeys().Wrap("first"))).empty());
    for (const size_t place : {0, 1}) {
      rig.HolderOf(writer.extent(), place).machine.Pause();
      EXPECT_EQ(rig.world.Run(HoldersVouch(rig.cluster, writer.extent(), kSlowHolder)), place == 0);
      EXPECT_EQ(rig.world.Run(writer.Append(StripeKeys().Wrap("entries"))), place == 0);
    }
    EXPECT_EQ(writer.Sealed().holders.size(), 3U);
  }
}

// Whether an append commits although one holder stalls for three times the allowance.
bool OutlastsAStall(size_t others_failed, Duration calm = 0s) {
  StoreRig rig({1, 2}, 12);
  const std::vector<NodeId> holders = PlaceInGroup(rig.cluster, 1);
  ExtentWriter writer(rig.cluster, NewExtent(rig.cluster, rig.ids, StreamKind::kLog, holders),
                      {.slow_holder = kSlowHolder});
  for (const auto& [id, node] : rig.nodes) {
    if (others_failed == 0 || std::ranges::count(holders, id) > 0) continue;
    rig.cluster.NoteFailure(id);
    --others_failed;
  }
  rig.world.RunFor(calm);
  sim::Machine& stalled = rig.nodes.at(holders[0]).machine;
  stalled.Pause();
  Loop::current->At(Now() + 900ms, [&stalled] { stalled.Resume(); });
  return rig.world.Run(writer.Append(StripeKeys().Wrap("entries")));
}

TEST(SlowHolder, IsLeftWhileFewNodesAreSlow) {
  EXPECT_FALSE(OutlastsAStall(0));
  EXPECT_FALSE(OutlastsAStall(2));
}

TEST(SlowHolder, IsWaitedForWhileManyAre) {
  EXPECT_TRUE(OutlastsAStall(6));
  EXPECT_FALSE(OutlastsAStall(6, 6s));
}

TEST(SlowHolder, ThatKeepsStallingIsLeftAsSoonEachTime) {
  StoreRig rig({1, 2}, 12);
  const std::vector<NodeId> holders = PlaceInGroup(rig.cluster, 1);
  rig.nodes.at(holders[0]).machine.Pause();
  for (int stall = 0; stall < 8; ++stall) {
    ExtentWriter writer(rig.cluster, NewExtent(rig.cluster, rig.ids, StreamKind::kLog, holders),
                        {.slow_holder = kSlowHolder});
    const Instant start = Now();
    EXPECT_FALSE(rig.world.Run(writer.Append(StripeKeys().Wrap("entries"))));
    EXPECT_LT(Now() - start, 400ms);
    rig.world.RunFor(5100ms);
  }
}

// Each holder gets the second stripe of two first, and refuses it.
TEST(Overlaps, CommitInOrderThoughTheirCallsPassEachOther) {
  StoreRig rig({1, 2}, 3);
  ExtentWriter writer(
      rig.cluster, NewExtent(rig.cluster, rig.ids, StreamKind::kLog, PlaceInGroup(rig.cluster, 1)),
      {.most_calls = 2});
  ASSERT_TRUE(rig.world.Run(writer.Open(StripeKeys().Wrap("zero"))).empty());
  size_t calls = 0;
  rig.world.fabric().intercept = [&calls](const sim::Fabric::Message& message) {
    return sim::Fabric::Fate{.delay = message.reply == nullptr && ++calls <= 3 ? 10ms : 0ms};
  };
  Scope scope;
  const Future<bool> first = Start(scope, writer.Append(StripeKeys().Wrap("one")));
  writer.Overlap(StripeKeys().Wrap("two"));
  EXPECT_TRUE(rig.world.Run(first.Get()));
  EXPECT_EQ(writer.extent().stripes, 2);
  EXPECT_TRUE(rig.world.Run(writer.Finish(ExtentWriter::Telling::kNone)));
  EXPECT_EQ(calls, 9);
  EXPECT_TRUE(writer.Sound());
  EXPECT_EQ(rig.world.Run(rig.ReadAll(writer.extent())),
            (std::vector<Bytes>{"zero", "one", "two"}));
}

}  // namespace
}  // namespace harbor
