// etcd is lost, and every disk but one goes back. That one has later blocks of a landing stream,
// and is off during `recover`.

#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/stream_commit_fixture.h"

namespace harbor::simulate {
namespace {

using LateStreamBlocks = StreamCommitTest;
INSTANTIATE_TEST_SUITE_P(Codes, LateStreamBlocks, testing::Values(Code{4, 2}));

TEST_P(LateStreamBlocks, StopTheLogsThatOpenedWithoutThem) {
  Plan plan = WithSpareNodes(24);
  plan.options.open_log.extent_bytes = kKiB;
  plan.every_value_bytes = 100;
  plan.engine.buffer_bytes = kMiB;
  Start(plan);
  const LogId stream = streams_[0];
  const Position kept = scenario_->ReadAll(site());
  const DirectorySnapshot known = *scenario_->Attempt(ReadDirectory(site(), stream));
  std::map<Node*, sim::Drive::Image> past;
  for (Node& node : site().nodes()) {
    past[&node] = node.machine.drive().SyncedImage();
  }
  for (int i = 0; i < 60; ++i) {
    WriteToStream();
  }
  Node* late = nullptr;
  for (const Extent& extent : {*known.state.open, *known.state.spare}) {
    for (const Holder& holder : extent.holders) {
      if (std::ranges::count(known.self.holders, holder.node, &Holder::node) > 0) continue;
      late = &site().node(holder.node);
    }
  }
  ASSERT_NE(late, nullptr);

  CutAllPower();
  site().etcd().Wipe();
  for (Node& node : site().nodes()) {
    if (&node == late) continue;
    node.machine.drive().Restore(past.at(&node));
    site().Boot(node);
  }
  site().ledger(kLog).AllowGoingBack();
  site().ledger(kLog).Fork(Epoch{uint64_t{1} << kGenerationShift}, kept);
  scenario_->RunFor(3s);
  *scenario_->Attempt(Operator(*scenario_).Recover(site(), ListedNodes(site())));
  scenario_->Owner(site());

  site().Boot(*late);
  scenario_->Await("the stream's stop", [&] { return FindLost(site(), stream).has_value(); });
  scenario_->RunFor(20s);
  EXPECT_EQ(site().Owner(kLog), nullptr);

  ASSERT_TRUE(Accept(*scenario_, site(), stream, FindLost(site(), stream)->remedy).ok());
  scenario_->Await("the log's loss", [&] { return FindLost(site(), kLog).has_value(); });
  ASSERT_TRUE(Accept(*scenario_, site(), kLog, AcceptedLoss::kTail).ok());
  EXPECT_GE(scenario_->ReadAll(site()), kept);
}

}  // namespace
}  // namespace harbor::simulate
