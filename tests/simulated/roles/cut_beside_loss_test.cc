// A consistent promotion builds each state again from a checkpoint, which may have been lost
// unseen.

#include <gtest/gtest.h>

#include "core/runtime/promise.h"
#include "storage/blocks/messages.h"
#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/operator.h"

namespace harbor::simulate {
namespace {

// The parameter says whether the log still has those entries in memory, for a peer that is behind.
class ConsistentPromotion : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(InMemory, ConsistentPromotion, testing::Bool());

TEST_P(ConsistentPromotion, IsRefusedIfALogCouldNotBeBuiltAgain) {
  Plan plan = MakePlan(Topology::kChain, {1, 2});
  plan.logs = 2;
  plan.options.open_log.extent_bytes = kKiB;
  plan.options.open_log.retention = 24h;
  plan.options.open_log.heartbeat_interval = 24h;
  plan.engine.buffer_bytes = 4 * kKiB;
  Scenario scenario(plan);
  Site& dr = scenario.dr();
  Operator user(scenario);
  scenario.world().fabric().Cut("dr", "far");
  const auto write = [&](size_t count) {
    for (size_t i = 0; i < count; ++i) {
      scenario.AwaitWatermark(scenario.Write());
    }
    return scenario.Status(dr).last;
  };
  const Position cut = write(100);
  // The other log then stays quiet, so the cut falls here.
  AwaitAnswer(scenario, scenario.primary(), LogId{1}, Clients::Request::kBlindWrite);
  scenario.RunFor(1s);
  const Position last = write(100);
  scenario.world().fabric().Cut("primary", "dr");
  scenario.RunFor(3s);

  const DirectoryState state = StateOf(scenario, dr);
  DirectoryState rewound = state;
  rewound.RestoreCheckpoint(cut);
  const auto replayed = std::ranges::find_if(state.segments, [&](const Segment& segment) {
    return segment.first > rewound.checkpoints.back().low;
  });
  ASSERT_TRUE(replayed != state.segments.end() && replayed->last < cut);
  if (GetParam()) {
    scenario.intercept = [&](const Scenario::Message& message) {
      const bool reads = message.method == ReadRanges::kMethod && !message.reply;
      return Scenario::Fate{.lost = reads &&
                                    Unpack<ReadRanges>(message.request).copy == replayed->extent};
    };
  } else {
    Lose(dr, replayed->extent);
  }
  ASSERT_GE(scenario.ReadAll(dr), last);

  const Result<> refused = scenario.Attempt(user.Promote(dr, true));
  ASSERT_TRUE(refused.Is(Fault::kRefused));
  EXPECT_NE(std::string(refused.error().what()).find("without --consistent"), std::string::npos);
  EXPECT_EQ(dr.view().settings.role, Role::kStandby);
  EXPECT_TRUE(scenario.Attempt(user.Promote(dr, false)).ok());
  EXPECT_GE(scenario.ReadAll(dr), last);
}

Plan QuietLogsWithShortExtents() {
  Plan plan = MakePlan(Topology::kPair, {1, 2});
  plan.logs = 2;
  plan.options.open_log.extent_bytes = kKiB;
  plan.options.open_log.retention = 24h;
  plan.options.open_log.heartbeat_interval = 24h;
  plan.engine.buffer_bytes = 4 * kKiB;
  return plan;
}

// The command is killed as it orders log 0 back. The parameter says whether that order arrived.
class InterruptedCut : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Ordered, InterruptedCut, testing::Bool());

TEST_P(InterruptedCut, CanBeGivenUpOnceALossHasPutItOutOfReach) {
  Scenario scenario(QuietLogsWithShortExtents());
  Site& dr = scenario.dr();
  Operator user(scenario);
  const auto write = [&](size_t count) {
    for (size_t i = 0; i < count; ++i) {
      scenario.AwaitWatermark(scenario.Write());
    }
    return scenario.Status(dr).last;
  };
  const Position cut = write(40);
  AwaitAnswer(scenario, scenario.primary(), LogId{1}, Clients::Request::kBlindWrite);
  scenario.RunFor(1s);
  write(60);
  scenario.world().fabric().Cut("primary", "dr");
  const auto segments = StateOf(scenario, dr).segments;
  const Segment lost = *std::ranges::lower_bound(segments, cut, {}, &Segment::last);
  {
    bool ordered = false;
    scenario.intercept = [&](const Scenario::Message& message) {
      const bool orders = message.method == RewindLog::kMethod &&
                          Unpack<RewindLog>(message.request).log == Scenario::kLog;
      ordered |= orders && (message.reply || !GetParam());
      return Scenario::Fate{.lost = orders && !GetParam()};
    };
    Scope command;
    Start(command, user.Promote(dr, true));
    ASSERT_TRUE(scenario.RunUntil([&] { return ordered; }, 60s));
    scenario.intercept = nullptr;
  }
  Lose(dr, lost.extent);
  ASSERT_TRUE(Accept(scenario, dr, Scenario::kLog, AcceptedLoss::kTail).ok());
  // Either the tables from after the cut are left, or the entries before the loss.
  const Position last = scenario.Status(dr).last;
  ASSERT_EQ(last < cut, GetParam());

  const Result<> refused = scenario.Attempt(user.Promote(dr, true));
  ASSERT_TRUE(refused.Is(Fault::kRefused));
  EXPECT_NE(std::string(refused.error().what()).find("--force"), std::string::npos);
  harbor::Site console(dr.name(), dr.admin().network(), dr.admin().meta());
  const Result<Promotion> unforced = scenario.Attempt(Promote(console, {}));
  ASSERT_TRUE(unforced.Is(Fault::kRefused));
  EXPECT_STREQ(unforced.error().what(), refused.error().what());
  ASSERT_TRUE(scenario.Attempt(user.Promote(dr, false)).ok());
  EXPECT_EQ(scenario.Status(dr).role, Role::kPrimary);
  EXPECT_GE(scenario.Status(dr).applied, last);
}

}  // namespace
}  // namespace harbor::simulate
