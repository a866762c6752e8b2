// A landing stream sends a stripe while others are uncommitted.

#include "cluster/members/placement/landing_streams.h"
#include "core/erasure/overlap.h"
#include "core/runtime/promise.h"
#include "storage/stream/extent_writer.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/stream_commit_fixture.h"

namespace harbor::simulate {
namespace {

using enum Clients::Request;
using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr LogId kStream{kFirstLandingStream};
constexpr uint32_t kLogs = 3;

// Of the first block in a request to store a stripe of the first stream.
std::optional<size_t> OverlapIn(const Message& message) {
  if (!AppendsEntries(message)) return std::nullopt;
  const auto append = Unpack<AppendBlocks>(message.request);
  if (append.copy.log != kStream) return std::nullopt;
  const std::optional<Block> block = ParseAnyBlock(append.bytes, {append.copy, append.offset});
  return block ? std::optional<size_t>(OverlapOf(*block)) : std::nullopt;
}

class OverlappingStripes : public StreamCommitTest {
 protected:
  static Plan WithLogs(size_t spare_nodes) {
    Plan plan = WithSpareNodes(spare_nodes);
    plan.logs = kLogs;
    return plan;
  }

  // So many blocks decode a stripe of the stream.
  size_t k() const { return GetParam().k == 1 ? 1 : 6; }

  Future<Position> BeginWrite(uint32_t log) {
    return harbor::Start(writes_, scenario_->clients().Send(site(), LogId{log}, kBlindWrite));
  }

  // Each log's write makes one stripe, which reaches so many holders. No other is stored anywhere.
  void Tear(const std::array<size_t, kLogs>& reach) {
    holders_ = HoldersOf(kStream);
    std::ranges::partition(holders_, [&](Node* node) { return node != &LanderOf(kStream); });
    std::set<size_t> overlaps;
    scenario_->intercept = [&](const Message& message) {
      const std::optional<size_t> overlap = OverlapIn(message);
      if (!overlap) return Fate{.lost = AppendsEntries(message)};
      overlaps.insert(*overlap);
      const auto reached = std::span(holders_).first(reach.at(*overlap));
      return Fate{.lost = std::ranges::count(reached, message.to.name, &Node::name) == 0};
    };
    for (uint32_t log = 0; log < kLogs; ++log) {
      BeginWrite(log);
      scenario_->RunFor(30ms);
    }
    EXPECT_EQ(overlaps.size(), kLogs);
    CutAllPower();
    scenario_->intercept = nullptr;
  }

  std::vector<Position> ReadEach() {
    std::vector<Position> ends;
    for (const LogId log : scenario_->logs()) {
      ends.push_back(AwaitAnswer(*scenario_, site(), log, kReadAll));
    }
    return ends;
  }

  // How many entries each log has gained.
  std::vector<Position> ReadSince(const std::vector<Position>& before) {
    std::vector<Position> ends = ReadEach();
    std::ranges::transform(ends, before, ends.begin(), std::minus());
    return ends;
  }

  // The most that any stripe overlaps, while the logs take turns at a write every 4 ms.
  size_t OverlapWhenHoldersTake(Duration time) {
    size_t most = 0;
    scenario_->intercept = [&](const Message& message) {
      const std::optional<size_t> overlap = OverlapIn(message);
      most = std::max(most, overlap.value_or(0));
      return Fate{.delay = overlap ? time : 0s};
    };
    for (uint32_t write = 0; write < 200; ++write) {
      BeginWrite(write % kLogs);
      scenario_->RunFor(4ms);
    }
    scenario_->intercept = nullptr;
    return most;
  }

  // With holders that take 100 ms, and 60 ms into the commit of another.
  Duration TimeOfASecondWrite() {
    scenario_->intercept = [](const Message& message) {
      return Fate{.delay = AppendsEntries(message) ? 100ms : 0ms};
    };
    // So that the senders expect that, and hedge nothing.
    for (uint32_t write = 0; write < 60; ++write) {
      AwaitAnswer(*scenario_, site(), LogId{write % 2}, kBlindWrite);
    }
    BeginWrite(0);
    scenario_->RunFor(60ms);
    const Instant began = Now();
    *scenario_->Attempt(BeginWrite(1).Get());
    return Now() - began;
  }

  std::vector<Node*> holders_;  // Of the first stream, with its lander last.
  Scope writes_;
};

INSTANTIATE_TEST_SUITE_P(Codes, OverlappingStripes, BothCodes());

TEST_P(OverlappingStripes, SpareABatchTheWaitForTheCommitBeforeIt) {
  Start(WithLogs(6));
  EXPECT_LT(TimeOfASecondWrite(), 120ms);
  scenario_->Finish();
}

TEST_P(OverlappingStripes, WaitForLevel4) {
  Plan plan = WithLogs(6);
  plan.ceiling = FormatLevel{Raw(FormatLevel::kContinuity) - 1};
  Start(plan);
  EXPECT_GE(TimeOfASecondWrite(), 140ms);
  EXPECT_EQ(OverlapWhenHoldersTake(20ms), 0);
  scenario_->Finish();
}

TEST_P(OverlappingStripes, AreFewEvenIfCommitsAreVerySlow) {
  Start(WithLogs(6));
  const size_t most = OverlapWhenHoldersTake(60ms);
  EXPECT_GT(most, 0);
  EXPECT_LT(most, ExtentWriter::kMostUnderWay);
  scenario_->Finish();
}

TEST_P(OverlappingStripes, ProveNothingOfATornOneBeforeThem) {
  Start(WithLogs(6));
  const size_t writes = Writes();
  Tear({k() - 1, k() - 1, k() - 1});
  site().BootStopped();
  ReadEach();
  EXPECT_EQ(Writes(), writes);
  scenario_->Finish();
}

// The monitor fails an heir that seals an extent with any of them in it.
TEST_P(OverlappingStripes, ThatBarelyDecodeAreAllWrittenAgain) {
  Start(WithLogs(6));
  const size_t writes = Writes();
  Tear({k(), k(), k()});
  site().BootStopped();
  ReadEach();
  EXPECT_EQ(Writes(), writes + 1);
  CutAllPower();
  for (Node* node : std::span(holders_).first(GetParam().m)) {
    node->machine.drive().Wipe();
  }
  scenario_->Finish();
}

TEST_P(OverlappingStripes, AllGoToTheSpareIfTheirExtentFails) {
  Start(WithLogs(20));
  const CopyId extent = OpenExtentOf(kStream).id;
  std::set<size_t> overlaps;
  scenario_->intercept = [&](const Message& message) {
    if (message.method != AppendBlocks::kMethod) return Fate{};
    const CopyId copy = Unpack<AppendBlocks>(message.request).copy;
    if (const auto overlap = OverlapIn(message); overlap && copy == extent)
      overlaps.insert(*overlap);
    if (copy == extent && message.reply != nullptr) return Fate{.lost = true};
    return Fate{.lost = AppendsEntries(message) && copy.log != kStream};
  };
  for (uint32_t log = 0; log < kLogs; ++log) {
    BeginWrite(log);
    scenario_->RunFor(30ms);
  }
  EXPECT_EQ(overlaps.size(), kLogs);
  scenario_->Await("a move", [&] { return OpenExtentOf(kStream).id != extent; });
  scenario_->RunFor(1s);
  LanderOf(kStream).machine.LosePower();
  scenario_->Finish();
}

class OverlapsBelowFullWidth : public OverlappingStripes {};
INSTANTIATE_TEST_SUITE_P(Wide, OverlapsBelowFullWidth, testing::Values(Code{10, 4}));

TEST_P(OverlapsBelowFullWidth, AreAllCompletedAndThenOutlastEtcdAndFourDisks) {
  Start(WithLogs(0));
  const std::vector<Position> before = ReadEach();
  Tear({7, 6, 6});
  for (Node* node : std::span(holders_).first(10)) {
    site().Boot(*node);
  }
  scenario_->RunFor(30s);
  EXPECT_EQ(ReadSince(before), std::vector<Position>(kLogs, 1));

  const std::vector<Member> listed = ListedNodes(site());
  CutAllPower();
  site().etcd().Wipe();
  for (Node* node : std::span(holders_).first(4)) {
    node->machine.drive().Wipe();
  }
  site().BootStopped();
  scenario_->RunFor(2s);
  Operator user(*scenario_);
  user.Complete("recover", [&] { return user.Recover(site(), listed); });
  ReadEach();
  scenario_->Finish();
}

TEST_P(OverlapsBelowFullWidth, AreAllKeptInEtcdIfTheyCannotBeCompleted) {
  Start(WithLogs(0));
  const size_t writes = Writes();
  Tear({6, 6, 6});
  scenario_->intercept = [](const Message& message) {
    return Fate{.lost = message.method == "blocks.complete"};
  };
  for (Node* node : std::span(holders_).first(10)) {
    site().Boot(*node);
  }
  scenario_->RunFor(30s);
  for (const LogId log : scenario_->logs()) {
    const auto read = scenario_->Attempt(scenario_->clients().Send(site(), log, kReadAll));
    EXPECT_TRUE(read.Is(Fault::kUnavailable));
  }
  CutAllPower();
  holders_[0]->machine.drive().Wipe();
  site().BootStopped();
  ReadEach();
  EXPECT_EQ(Writes(), writes + 1);
  scenario_->Finish();
}

TEST(OverlapsOnAStandby, WithholdNothingConfirmedFromItsLastNode) {
  Plan plan = MakePlan(Topology::kPair, {1, 2});
  plan.sites[1].nodes = 3;
  plan.logs = 2;
  plan.expiring_share = 0;
  plan.options.open_log.heartbeat_interval = 24h;
  plan.options.open_log.extent_bytes = kMiB;
  Scenario scenario(plan);
  Site& dr = scenario.dr();
  for (int i = 0; i < 20; ++i) {
    AwaitAnswer(scenario, scenario.primary(), LogId{1}, kBlindWrite);
    scenario.AwaitWatermark(scenario.Write());
  }
  scenario.RunFor(3s);
  Node& survivor = *std::ranges::find_if(
      dr.nodes(), [&](Node& node) { return node.id() != dr.view().OwnerOf(kStream).node; });
  bool has_overlapped = false;
  scenario.intercept = [&](const Message& message) {
    if (message.to.site != dr.name()) return Fate{};
    const std::optional<size_t> overlap = OverlapIn(message);
    if (!overlap) return Fate{.lost = AppendsEntries(message)};
    has_overlapped |= *overlap > 0;
    return Fate{.lost = *overlap > 0 && message.to.name != survivor.name(), .delay = 60ms};
  };
  const Position confirmed = scenario.Write();
  scenario.RunFor(20ms);
  AwaitAnswer(scenario, scenario.primary(), LogId{1}, kBlindWrite);
  scenario.AwaitWatermark(confirmed);
  scenario.RunFor(30ms);
  ASSERT_TRUE(has_overlapped);
  for (Site& site : scenario.sites()) {
    for (Node& node : site.nodes()) {
      if (&node != &survivor) node.machine.LosePower();
    }
  }
  scenario.intercept = nullptr;
  scenario.RunFor(20s);
  EXPECT_EQ(scenario.ReadAll(dr), confirmed);
  const auto torn = scenario.Attempt(scenario.clients().Send(dr, LogId{1}, kReadAll));
  EXPECT_TRUE(torn.Is(Fault::kUnavailable));
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
