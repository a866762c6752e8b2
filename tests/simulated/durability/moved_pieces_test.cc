// A landing stream commits old pieces again, so that it can be trimmed.

#include <gtest/gtest.h>

#include "cluster/members/placement/landing_streams.h"
#include "log/commit/record_limits.h"
#include "node/host/log_host.h"
#include "testkit/simulator/lost_etcd_fixture.h"

namespace harbor::simulate {
namespace {

using enum Clients::Request;

constexpr LogId kStream{kFirstLandingStream};

Plan WithLargeBatches(Code code, uint32_t logs, size_t extent_bytes) {
  Plan plan = MakePlan(Topology::kPair, code);
  plan.sites[1].nodes = code.width();
  plan.logs = logs;
  plan.every_value_bytes = 30000;
  plan.expiring_share = 0;
  plan.engine.buffer_bytes = 16 * kMiB;
  plan.options.open_log.heartbeat_interval = 24h;
  plan.options.open_log.extent_bytes = extent_bytes;
  plan.options.open_log.store_interval = 50ms;
  return plan;
}

// Its standby's log 0 cannot collect.
class StuckLog : public Scenario {
 public:
  explicit StuckLog(Plan plan) : Scenario(std::move(plan)) {
    for (int i = 0; i < 20; ++i) {
      AwaitWatermark(Write());
    }
    RunFor(3s);
    intercept = [](const Message& message) { return Fate{.lost = IsCollection(message)}; };
  }

  static bool IsCollection(const Message& message) {
    return message.method == Collect::kMethod && Unpack<Collect>(message.request).log == kLog;
  }

  Node& LandersNode() { return *dr().Owner(kStream); }
  Lander& lander() { return dynamic_cast<LogHost&>(LandersNode().core->logs()).GetLander(kStream); }

  // Of all that the stream has now.
  StoredPieces Pieces() {
    std::vector<Extent> extents;
    for (const Segment& segment : lander().state().segments) {
      extents.push_back(lander().state().extents.at(segment.extent));
    }
    for (const LogExtent& unsealed : lander().writer->unsealed()) {
      extents.push_back(unsealed.extent);
    }
    return *Attempt(LandersNode().machine.Call(ReadPieces(lander().context, extents)));
  }
};

TEST(MovedPieces, FillRecordsOfBoundedSizeAndThenRest) {
  StuckLog scenario(WithLargeBatches({1, 2}, 2, 64 * kKiB));
  Position last = 0;
  for (int i = 0; i < 60; ++i) {
    last = scenario.Write();
    scenario.RunFor(20ms);
  }
  scenario.AwaitWatermark(last);
  const Position pinned = scenario.lander().stored_end().position;
  for (int writes = 0; scenario.lander().state().trimmed.position < pinned; ++writes) {
    ASSERT_LT(writes, 400);
    AwaitAnswer(scenario, scenario.primary(), LogId{1}, kBlindWrite);
    scenario.RunFor(10ms);
  }
  scenario.RunFor(1500ms);
  const Position end = scenario.lander().stored_end().position;
  scenario.RunFor(1s);
  EXPECT_EQ(scenario.lander().stored_end().position, end);
  ASSERT_LT(scenario.Status(scenario.dr()).last, last - 50);

  std::map<Position, size_t> bytes_by_record;
  for (const auto& [piece, record] : scenario.Pieces()) {
    bytes_by_record[record] += piece.chunk.bytes.size();
  }
  for (const auto& [record, bytes] : bytes_by_record) {
    EXPECT_LE(bytes, kMaxRecordBytes);
  }
  scenario.dr().Boot(scenario.LandersNode());
  scenario.intercept = nullptr;
  EXPECT_GE(scenario.ReadAll(scenario.dr()), last);
  scenario.Finish();
}

// As 0.4.0 did, with no limit.
Task<> CommitInOneRecord(Lander& lander, std::vector<Piece> pieces) {
  const Position position = lander.stored_end().position + 1;
  std::vector<Chunk> record{{.first = position, .last = position, .bytes = Pack(pieces)}};
  co_await FirstOf(lander.writer->Append(std::move(record)), Pause(150ms));
}

class TornLargeRecord : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Blocks, TornLargeRecord, testing::Values(6, 10));

TEST_P(TornLargeRecord, OfAnEarlierReleaseIsReadWithAnyFourNodesOff) {
  StuckLog scenario(WithLargeBatches({10, 4}, 1, 4 * kMiB));
  Site& dr = scenario.dr();
  const Position confirmed = scenario.Write(3);
  scenario.AwaitWatermark(confirmed);
  ASSERT_LT(scenario.Status(dr).last, confirmed);
  CutPower(AllOf(scenario.primary()));

  const auto order = [](const auto& one) { return std::pair(one.second, one.first.chunk.last); };
  const Piece newest = std::ranges::max(scenario.Pieces(), {}, order).first;
  ASSERT_EQ(newest.chunk.last, confirmed);
  const std::vector<Node*> nodes = AllOf(dr);
  const std::span missed = std::span(nodes).subspan(GetParam());
  scenario.intercept = [missed](const Scenario::Message& message) {
    const bool misses = std::ranges::count(missed, message.to.name, &Node::name) > 0;
    return Scenario::Fate{.lost = StuckLog::IsCollection(message) ||
                                  (misses && AppendsEntries(message))};
  };
  const std::vector<Piece> moved(2 * kMiB / newest.chunk.bytes.size(), newest);
  *scenario.Attempt(
      scenario.LandersNode().machine.Call(CommitInOneRecord(scenario.lander(), moved)));

  for (const std::span up : {std::span(nodes).first(10), std::span(nodes).last(10)}) {
    CutPower(nodes);
    scenario.intercept = nullptr;
    for (Node* node : up) {
      dr.Boot(*node);
    }
    scenario.RunFor(30s);
    Result<Position> shown = scenario.TryOnce(dr, kReadAll);
    ASSERT_TRUE(shown.ok()) << shown.error().what();
    EXPECT_EQ(*shown, confirmed);
  }
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
