#include <gtest/gtest.h>

#include "node/host/log_host.h"
#include "testkit/simulator/scenario.h"
#include "testkit/simulator/storage_audit.h"

namespace harbor::simulate {
namespace {

using enum Clients::Request;

void LeaveFree(Site& site, uint64_t bytes) {
  for (Node& node : site.nodes()) {
    sim::Drive& drive = node.machine.drive();
    drive.capacity = drive.UsedBytes() + bytes;
  }
}

Duration TimeOfAWriteWithout(Scenario& scenario, std::span<Node* const> stalled) {
  for (Node* node : stalled) {
    node->machine.Pause();
  }
  const Instant start = Now();
  scenario.Write();
  const Duration time = Now() - start;
  for (Node* node : stalled) {
    node->machine.Resume();
  }
  return time;
}

TEST(Outage, WithoutEtcdLogsRunOnAndShip) {
  Scenario scenario;
  scenario.AwaitWatermark(scenario.Write());
  scenario.RunFor(1s);
  for (Site& site : scenario.sites()) {
    site.etcd().down = true;
  }
  // Long enough for extents to fill, and for one holder to die too.
  scenario.clients().Start(20ms);
  scenario.RunFor(5s);
  scenario.clients().Stop();
  scenario.RunFor(100ms);
  const std::vector<Node*> holders = scenario.Holders(scenario.primary());
  scenario.RunFor(10s);
  EXPECT_TRUE(scenario.TryOnce(scenario.primary(), kReadThenWrite).ok());
  scenario.AwaitWatermark(scenario.Write());
  EXPECT_TRUE(scenario.TryOnce(scenario.dr(), kReadAll).ok());
  holders.back()->machine.Crash();
  scenario.AwaitWatermark(scenario.Write());
  for (Site& site : scenario.sites()) {
    site.etcd().down = false;
  }
  scenario.Finish();
}

TEST(Outage, MoreStalledHoldersThanExtrasAreWaitedForOnlyOnce) {
  // With one node to spare, the spare extent and the directory share holders with the open one.
  for (const size_t first : {1, 2}) {
    Plan plan = QuietSite({1, 2}, 5);
    plan.options.open_log.slow_holder = 300ms;
    Scenario scenario(plan);
    scenario.Write();
    scenario.RunFor(1s);
    const std::vector<Node*> holders = scenario.Holders(scenario.primary());
    const Duration time = TimeOfAWriteWithout(scenario, std::span(holders).subspan(first, 2));
    EXPECT_GE(time, 300ms);
    EXPECT_LT(time, 550ms);
    scenario.Finish();
  }
}

TEST(Outage, OneStallAfterAnotherIsNotWaitedFor) {
  Plan plan = QuietSite({1, 2}, 4);
  plan.options.open_log.slow_holder = 300ms;
  Scenario scenario(plan);
  scenario.Write();
  scenario.RunFor(1s);
  const std::vector<Node*> holders = scenario.Holders(scenario.primary());
  for (const size_t stalled : {1, 2, 1, 3}) {
    EXPECT_LT(TimeOfAWriteWithout(scenario, std::span(holders).subspan(stalled, 1)), 30ms);
    scenario.RunFor(300ms);
  }
  scenario.Finish();
}

class BelowFullWidth : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(OwnerDies, BelowFullWidth, testing::Bool());

TEST_P(BelowFullWidth, ReadsGoOnAndShippingPauses) {
  Plan plan = MakePlan(Topology::kPair, {10, 4});
  plan.sites[1].nodes = 15;
  Scenario scenario(plan);
  const Position covered = scenario.Write(30);
  scenario.AwaitWatermark(covered);
  scenario.Checkpoint(scenario.dr());
  const std::vector<Node*> holders = scenario.Holders(scenario.dr());
  for (size_t i = 0; i < 4; ++i) {
    holders[GetParam() ? i : i + 1]->machine.LosePower();
  }
  scenario.RunFor(5s);
  const Position last = scenario.Write(5);
  scenario.RunFor(5s);
  EXPECT_GE(scenario.ReadAll(scenario.dr()), covered);
  EXPECT_LT(scenario.Watermark().value_or(0), last);
  EXPECT_FALSE(scenario.Status(scenario.primary()).peers["dr"].problem.empty());
  scenario.Finish();
}

TEST(Outage, FullStandbyPausesShippingAndPrimaryWritesGoOn) {
  Scenario scenario;
  scenario.AwaitWatermark(scenario.Write(10));
  LeaveFree(scenario.dr(), scenario.plan().options.blocks.disk_reserve / 2);
  scenario.RunFor(5s);
  const Position last = scenario.Write(50);
  scenario.RunFor(5s);
  EXPECT_LE(scenario.Watermark(), last - 50);
  EXPECT_NE(scenario.Status(scenario.primary()).peers["dr"].problem.find("full"),
            std::string::npos);
  EXPECT_TRUE(scenario.TryOnce(scenario.dr(), kReadAll).ok());
  LeaveFree(scenario.dr(), kGiB);
  scenario.Finish();
}

TEST(Outage, FullPrimaryRefusesWritesButReadsShipsAndRecoversByItself) {
  Scenario scenario;
  Site& primary = scenario.primary();
  scenario.AwaitWatermark(scenario.Write());
  scenario.world().fabric().Cut("primary", "dr");
  const Position last = scenario.Write(500);
  scenario.Checkpoint(primary);
  // Far enough inside the reserve that trimming the backlog leaves it, and dropping the directory's
  // old edits, as a move does, does not.
  const uint64_t backlog = scenario.Status(primary).log_bytes;
  LeaveFree(primary, scenario.plan().options.blocks.disk_reserve - backlog / 4);
  scenario.Await("a refusal",
                 [&] { return scenario.TryOnce(primary, kBlindWrite).Is(Fault::kNoSpace); });
  scenario.RunFor(10s);
  EXPECT_TRUE(scenario.TryOnce(primary, kBlindWrite).Is(Fault::kNoSpace));
  EXPECT_TRUE(scenario.TryOnce(primary, kReadAll).ok());
  EXPECT_LE(scenario.Status(primary).first, last - 499);

  scenario.world().fabric().Heal();
  scenario.AwaitWatermark(last);
  scenario.Write();
  EXPECT_GT(scenario.Status(primary).first, last - 499);
}

TEST(Outage, OneByteInsideTheReserveIsFull) {
  Scenario scenario(QuietSite({1, 2}, 3));
  Site& site = scenario.primary();
  scenario.Write(500);
  scenario.Checkpoint(site);
  scenario.RunFor(10s);
  LeaveFree(site, scenario.plan().options.blocks.disk_reserve - 1);
  scenario.RunFor(10s);
  EXPECT_TRUE(scenario.TryOnce(site, kBlindWrite).Is(Fault::kNoSpace));
  EXPECT_TRUE(scenario.TryOnce(site, kReadAll).ok());
}

uint64_t BytesRebuilt(Site& site) {
  uint64_t bytes = 0;
  for (Node& node : site.nodes()) {
    if (node.core == nullptr) continue;
    const auto entered = node.machine.Enter();
    bytes += node.core->Status().repair.bytes_rebuilt;
  }
  return bytes;
}

TEST(Outage, BriefOneStartsNoRebuildAndLongOneDoes) {
  Plan plan = QuietSite({2, 2}, 5);
  plan.options.repair.delay = 60s;
  plan.options.open_log.extent_bytes = kKiB;
  plan.options.open_log.store_interval = 1us;
  plan.options.open_log.retention = 24h;
  Scenario scenario(plan);
  Site& site = scenario.primary();
  scenario.Write(100);
  Node& node = *scenario.Holders(site).back();
  node.machine.LosePower();
  scenario.RunFor(30s);
  EXPECT_EQ(BytesRebuilt(site), 0);
  EXPECT_GT(scenario.Status(site).health.stripes_by_lost.at(1), 0);
  scenario.RunFor(60s);
  EXPECT_GT(BytesRebuilt(site), 0);

  // The proof that it is done: two more losses change nothing.
  const std::vector<Node*> holders = scenario.Holders(site);
  site.Destroy(*holders[0]);
  site.Destroy(*holders[1]);
  site.AddNode();
  site.AddNode();
  scenario.ReadAll(site);
}

}  // namespace
}  // namespace harbor::simulate
