// etcd is lost, and every disk but one goes back. That one has later blocks of a landing stream,
// and is off during `recover`.

#include "mirror/messages.h"
#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/stream_commit_fixture.h"

namespace harbor::simulate {
namespace {

using LateStreamBlocks = StreamCommitTest;
INSTANTIATE_TEST_SUITE_P(Codes, LateStreamBlocks, testing::Values(Code{4, 2}));

// Yields the end of the log on the disks that go back.
Position RecoverAndMeetLaterBlocks(Scenario& scenario, Site& site, LogId stream,
                                   const std::function<void()>& write) {
  const Position kept = scenario.ReadAll(site);
  const DirectorySnapshot known = *scenario.Attempt(ReadDirectory(site, stream));
  std::map<Node*, sim::Drive::Image> past;
  for (Node& node : site.nodes()) {
    past[&node] = node.machine.drive().SyncedImage();
  }
  for (int i = 0; i < 60; ++i) {
    write();
  }
  Node* late = nullptr;
  for (const Extent& extent : {*known.state.open, *known.state.spare}) {
    for (const Holder& holder : extent.holders) {
      if (std::ranges::count(known.self.holders, holder.node, &Holder::node) > 0) continue;
      late = &site.node(holder.node);
    }
  }
  HARBOR_CHECK(late != nullptr);

  for (Site& each : scenario.sites()) {
    for (Node& node : each.nodes()) {
      node.machine.LosePower();
    }
  }
  site.etcd().Wipe();
  for (Node& node : site.nodes()) {
    if (&node == late) continue;
    node.machine.drive().Restore(past.at(&node));
    site.Boot(node);
  }
  site.ledger(Scenario::kLog).AllowGoingBack();
  site.ledger(Scenario::kLog).Fork(Epoch{uint64_t{1} << kGenerationShift}, kept);
  scenario.RunFor(3s);
  *scenario.Attempt(Operator(scenario).Recover(site, ListedNodes(site)));
  scenario.Owner(site);

  site.Boot(*late);
  scenario.Await("the stream's stop", [&] { return FindLost(site, stream).has_value(); });
  scenario.RunFor(20s);
  return kept;
}

TEST_P(LateStreamBlocks, StopTheLogsThatOpenedWithoutThem) {
  Plan plan = WithSpareNodes(24);
  plan.options.open_log.extent_bytes = kKiB;
  plan.every_value_bytes = 100;
  plan.engine.buffer_bytes = kMiB;
  Start(plan);
  const LogId stream = streams_[0];
  const Position kept =
      RecoverAndMeetLaterBlocks(*scenario_, site(), stream, [this] { WriteToStream(); });
  EXPECT_EQ(site().Owner(kLog), nullptr);

  ASSERT_TRUE(Accept(*scenario_, site(), stream, FindLost(site(), stream)->remedy).ok());
  scenario_->Await("the log's loss", [&] { return FindLost(site(), kLog).has_value(); });
  ASSERT_TRUE(Accept(*scenario_, site(), kLog, AcceptedLoss::kTail).ok());
  EXPECT_GE(scenario_->ReadAll(site()), kept);
}

TEST_P(LateStreamBlocks, StopAStandbysLogsToo) {
  Plan plan = SlowToStore(MakePlan(Topology::kPair, GetParam()));
  plan.sites[1].nodes = 30;
  plan.options.open_log.extent_bytes = kKiB;
  plan.every_value_bytes = 100;
  plan.engine.buffer_bytes = kMiB;
  Scenario scenario(plan);
  Site& dr = scenario.dr();
  const auto write = [&] { scenario.AwaitWatermark(scenario.Write()); };
  std::optional<LogId> stream;
  scenario.intercept = [&](const Message& message) {
    if (message.method == Land::kMethod) stream = Unpack<Land>(message.request).stream;
    return Fate{};
  };
  for (int i = 0; i < 10; ++i) {
    write();
    scenario.RunFor(500ms);
  }
  RecoverAndMeetLaterBlocks(scenario, dr, stream.value(), write);
  EXPECT_EQ(dr.Owner(kLog), nullptr);

  ASSERT_TRUE(Accept(scenario, dr, *stream, FindLost(dr, *stream)->remedy).ok());
  scenario.ReadAll(dr);
}

}  // namespace
}  // namespace harbor::simulate
