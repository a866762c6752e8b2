// etcd is lost, and every disk but one goes back. That one has later blocks of a landing stream,
// and is off during `recover`.

#include "mirror/wire/messages.h"
#include "storage/blocks/messages.h"
#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/stream_commit_fixture.h"

namespace harbor::simulate {
namespace {

using LateStreamBlocks = StreamCommitTest;
INSTANTIATE_TEST_SUITE_P(Codes, LateStreamBlocks, testing::Values(Code{4, 2}));

enum class LateNode : uint8_t { kOfALaterExtent, kOutsideTheDirectory };

NodeId ChooseLate(LateNode which, const DirectorySnapshot& known, const DirectoryState& now) {
  if (which == LateNode::kOfALaterExtent) {
    const Extent later = now.extents.at(now.segments.back().extent);
    HARBOR_CHECK(later.id > known.state.spare->id);
    return later.holders[1].node;
  }
  std::optional<NodeId> late;
  for (const Extent& extent : {*known.state.open, *known.state.spare}) {
    for (const Holder& holder : extent.holders) {
      if (std::ranges::count(known.self.holders, holder.node, &Holder::node) > 0) continue;
      late = holder.node;
    }
  }
  return late.value();
}

// Yields the end of the log on the disks that go back.
Position RecoverAndMeetLaterBlocks(Scenario& scenario, Site& site, LogId stream, LateNode which,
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
  const DirectoryState now = scenario.Attempt(ReadDirectory(site, stream))->state;
  Node* late = &site.node(ChooseLate(which, known, now));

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
  for (const LateNode which : {LateNode::kOfALaterExtent, LateNode::kOutsideTheDirectory}) {
    SCOPED_TRACE(Raw(which));
    Start(plan);
    const LogId stream = streams_[0];
    const Position kept =
        RecoverAndMeetLaterBlocks(*scenario_, site(), stream, which, [this] { WriteToStream(); });
    EXPECT_EQ(site().Owner(kLog), nullptr);

    ASSERT_TRUE(Accept(*scenario_, site(), stream, FindLost(site(), stream)->remedy).ok());
    scenario_->Await("the log's loss", [&] { return FindLost(site(), kLog).has_value(); });
    ASSERT_TRUE(Accept(*scenario_, site(), kLog, AcceptedLoss::kTail).ok());
    EXPECT_GE(scenario_->ReadAll(site()), kept);
  }
}

// Here k disks stay true, so the stripe decodes once the last of them is back.
TEST_P(LateStreamBlocks, ReachTheLogIfItsStreamHasNotGoneOn) {
  Start(WithSpareNodes(9));
  const LogId stream = streams_[0];
  std::vector<Node*> holders = HoldersOf(stream);
  std::ranges::partition(holders, [&](Node* node) { return node != &LanderOf(stream); });
  const size_t k = OpenExtentOf(stream).code.k;
  Node* late = holders[k - 1];
  std::map<Node*, sim::Drive::Image> past;
  for (Node* node : std::span(holders).subspan(k)) {
    past[node] = node->machine.drive().SyncedImage();
  }
  const Position last = WriteToStream();
  scenario_->RunFor(100ms);
  CutAllPower();
  site().etcd().Wipe();
  for (Node& node : site().nodes()) {
    if (&node == late) continue;
    if (past.contains(&node)) node.machine.drive().Restore(past.at(&node));
    site().Boot(node);
  }
  scenario_->intercept = [stream](const Message& message) {
    return Fate{.lost = message.method == AppendBlocks::kMethod &&
                        Unpack<AppendBlocks>(message.request).copy.log == stream};
  };
  scenario_->RunFor(3s);
  *scenario_->Attempt(Operator(*scenario_).Recover(site(), ListedNodes(site())));
  EXPECT_FALSE(scenario_->RunUntil([&] { return site().Owner(kLog) != nullptr; }, 10s));

  site().Boot(*late);
  scenario_->RunFor(3s);
  site().Boot(LanderOf(stream));
  scenario_->intercept = nullptr;
  EXPECT_GE(scenario_->ReadAll(site()), last);
}

// A second `recover` leaves such a doubt if the witness is off again.
TEST_P(LateStreamBlocks, StopTheLogThoughTheDoubtNamesThemNoLonger) {
  Start(WithSpareNodes(9));
  CutAllPower();
  site().etcd().Wipe();
  // With a new grant, the log would wait for the stream anyway.
  scenario_->intercept = [](const Message& message) {
    return Fate{.lost = message.method == Collect::kMethod &&
                        !Unpack<Collect>(message.request).linearizable};
  };
  site().BootStopped();
  scenario_->RunFor(3s);
  *scenario_->Attempt(Operator(*scenario_).Recover(site(), ListedNodes(site())));
  scenario_->Owner(site());
  scenario_->RunFor(3s);
  ASSERT_FALSE(grants().GrantOf(kLog));

  CutAllPower();
  const LogId stream = streams_[0];
  auto pointer = UnpackMeta<Pointer>(site().etcd().Get(PointerKey(stream)).value);
  pointer.doubt = {.reason = "`recover` missed some writes",
                   .witness = CopyId{stream, Epoch{9}, 1, StreamKind::kDirectory}};
  site().etcd().Apply({.put = {{PointerKey(stream), PackMeta(pointer)}}});
  site().BootStopped();
  scenario_->RunFor(5s);
  *scenario_->Attempt(Operator(*scenario_).Recover(site(), ListedNodes(site()), /*force=*/true));
  scenario_->RunFor(20s);
  EXPECT_TRUE(FindLost(site(), stream));
  EXPECT_EQ(site().Owner(kLog), nullptr);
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
  scenario.intercept = [&](const Message& message) {
    return Fate{.lost = message.method == Land::kMethod &&
                        Unpack<Land>(message.request).stream != stream};
  };
  RecoverAndMeetLaterBlocks(scenario, dr, stream.value(), LateNode::kOfALaterExtent, write);
  EXPECT_EQ(dr.Owner(kLog), nullptr);

  ASSERT_TRUE(Accept(scenario, dr, *stream, FindLost(dr, *stream)->remedy).ok());
  scenario.ReadAll(dr);
}

}  // namespace
}  // namespace harbor::simulate
