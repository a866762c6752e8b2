// More than m disks lose a sealed extent, while the log's directory and end survive.

#include <gtest/gtest.h>

#include "cluster/members/placement/landing_streams.h"
#include "testkit/simulator/lost_extents.h"

namespace harbor::simulate {
namespace {

constexpr LogId kLog = Scenario::kLog;

Plan ShortExtents(size_t buffer_bytes) {
  Plan plan = QuietSite({1, 2}, 3);
  plan.options.open_log.extent_bytes = kKiB;
  plan.options.open_log.retention = 24h;
  plan.options.open_log.store_interval = 1us;
  plan.engine.buffer_bytes = buffer_bytes;
  return plan;
}

CopyId AnyTable(const DirectoryState& state) {
  for (const auto& [name, file] : state.files) {
    if (!file.extents.empty()) return file.extents.front();
  }
  throw Violation("no table was written");
}

TEST(LostExtent, ATableIsBuiltAgainFromTheLog) {
  Scenario scenario(ShortExtents(4 * kKiB));
  Site& site = scenario.primary();
  const Position last = scenario.Write(100);
  Lose(site, AnyTable(StateOf(scenario, site)));
  EXPECT_GE(*Accept(scenario, site, kLog, AcceptedLoss::kTail), last);
  EXPECT_GE(scenario.ReadAll(site), last);
  scenario.Finish();
}

TEST(LostExtent, EntriesThatTheTablesHoldAreTrimmed) {
  Scenario scenario(ShortExtents(4 * kKiB));
  Site& site = scenario.primary();
  const Position last = scenario.Write(100);
  const Segment lost = StateOf(scenario, site).segments.at(1);
  Lose(site, lost.extent);
  scenario.Await("a trim", [&] { return scenario.Status(site).first > lost.last; });
  EXPECT_GE(scenario.ReadAll(site), last);
  scenario.Finish();
}

TEST(LostExtent, ALogGoesBackToBeforeEntriesThatNoTableHolds) {
  Scenario scenario(ShortExtents(kMiB));
  Site& site = scenario.primary();
  scenario.Write(100);
  const Segment lost = StateOf(scenario, site).segments.at(2);
  Lose(site, lost.extent);
  scenario.Await("a loss", [&] { return FindLost(site, kLog).has_value(); });
  site.ledger(kLog).AllowGoingBack();
  site.ledger(kLog).Fork(Epoch{Raw(FindLost(site, kLog)->epoch) + 1}, lost.first - 1);
  // The new owner's first heartbeat may follow.
  EXPECT_LE(*Accept(scenario, site, kLog, AcceptedLoss::kTail) - (lost.first - 1), 1);
  EXPECT_GT(site.view().settings.losses, 0) << "so that clients' waits end";
  scenario.Finish();
}

// Every wait needs a watermark that covers all that the log held at the call.
TEST(LostExtent, AWatermarkFromBeforeAStandbysLossConfirmsNoWaitAfterItIsAccepted) {
  Plan plan = MakePlan(Topology::kPair, {1, 2});
  plan.options.open_log.extent_bytes = kKiB;
  plan.options.open_log.store_interval = 1us;
  plan.options.open_log.retention = 24h;
  plan.engine.buffer_bytes = kMiB;
  Scenario scenario(plan);
  Site& dr = scenario.dr();
  for (int i = 0; i < 60; ++i) {
    scenario.AwaitWatermark(scenario.Write());
    scenario.RunFor(300ms);
  }
  const Segment lost = StateOf(scenario, dr).segments.at(2);
  // Batches and landing streams get through, so only the log's own answers are missing.
  scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = message.method == "mirror.probe" ||
                                  message.method.starts_with("mirror.check_in")};
  };
  dr.ledger(kLog).AllowGoingBack();
  Lose(dr, lost.extent);
  ASSERT_LT(*Accept(scenario, dr, kLog, AcceptedLoss::kTail), lost.last);
  for (const Instant end = Now() + 15s; Now() < end; scenario.RunFor(20ms)) {
    ASSERT_LT(scenario.Status(dr).last, lost.last);
    ASSERT_LT(scenario.Watermark().value_or(0), scenario.Status(scenario.primary()).last);
  }
}

TEST(LostExtent, ALandingStreamGoesOnWithoutIt) {
  constexpr LogId kStream{kFirstLandingStream};
  Plan plan = MakePlan(Topology::kPair, {1, 2});
  plan.options.open_log.extent_bytes = kKiB;
  plan.options.open_log.heartbeat_interval = 24h;
  Scenario scenario(plan);
  Site& dr = scenario.dr();
  for (int i = 0; i < 30; ++i) {
    scenario.AwaitWatermark(scenario.Write());
  }
  // The stream is not trimmed while it cannot tell the log's owner of more.
  scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = message.method == "landing.remind"};
  };
  for (int i = 0; i < 30; ++i) {
    scenario.AwaitWatermark(scenario.Write());
  }
  Lose(dr, StateOf(scenario, dr, kStream).segments.front().extent);
  scenario.intercept = nullptr;
  EXPECT_TRUE(Accept(scenario, dr, kStream, AcceptedLoss::kTail).ok());
  EXPECT_FALSE(FindLost(dr, kStream).has_value());
}

}  // namespace
}  // namespace harbor::simulate
