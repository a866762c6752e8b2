#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster/members/placement/landing_streams.h"
#include "log/commit/collection.h"
#include "log/format/formats.h"
#include "mirror/wire/messages.h"
#include "storage/blocks/directory_listing.h"
#include "storage/blocks/messages.h"
#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr Code kWide{10, 4};
constexpr LogId kLog = Scenario::kLog;
constexpr LogId kFirstStream{kFirstLandingStream};

Plan QuietPair(Code code = {2, 2}, size_t nodes = 12) {
  Plan plan = MakePlan(Topology::kPair, code);
  plan.sites[1].nodes = nodes;
  plan.options.open_log.heartbeat_interval = 24h;
  return plan;
}

bool IsRequest(const Message& message, std::string_view method) {
  return message.method == method && message.reply == nullptr;
}

// Writes until a batch needs nothing from the sink.
void AwaitLanding(Scenario& scenario) {
  size_t direct = 0;
  scenario.intercept = [&](const Message& message) {
    direct += IsRequest(message, Batch::kMethod) ? 1 : 0;
    return Fate{};
  };
  for (size_t in_a_row = 0; in_a_row < 10;
       in_a_row = std::exchange(direct, 0) > 0 ? 0 : in_a_row + 1) {
    scenario.AwaitWatermark(scenario.Write());
    ASSERT_LT(scenario.world().elapsed(), 60s);
  }
  scenario.intercept = nullptr;
}

// Yields the end of some writes that only a landing stream holds.
Position LandUncollected(Scenario& scenario) {
  scenario.intercept = [](const Message& message) {
    return Fate{.lost = IsRequest(message, Remind::kMethod)};
  };
  scenario.RunFor(100ms);
  const Position last = scenario.Write(3);
  scenario.AwaitWatermark(last);
  EXPECT_LT(scenario.Status(scenario.dr()).last, last);
  return last;
}

Duration WorstLagOfWrites(Scenario& scenario, size_t count) {
  Duration worst{};
  for (size_t i = 0; i < count; ++i) {
    const Position last = scenario.Write();
    const Duration began = scenario.world().elapsed();
    EXPECT_TRUE(scenario.RunUntil([&] { return scenario.Watermark() >= last; }, 10s));
    worst = std::max(worst, scenario.world().elapsed() - began);
  }
  return worst;
}

// All that is sent to the node is lost, but for the blocks that it holds and its pings.
void Deafen(Scenario& scenario, const Node& node) {
  scenario.intercept = [&node](const Message& message) {
    const bool of_mirror =
        message.method.starts_with("mirror.") || message.method.starts_with("landing.");
    return Fate{.lost = of_mirror && message.to.name == node.name()};
  };
}

TEST(Landing, AWatermarkWaitsForNoOwner) {
  Scenario scenario(QuietPair());
  AwaitLanding(scenario);
  const Duration healthy = WorstLagOfWrites(scenario, 10);
  Deafen(scenario, scenario.Owner(scenario.dr()));
  EXPECT_LT(WorstLagOfWrites(scenario, 40), healthy + 20ms);
  scenario.Finish();
}

TEST(Landing, ASilentLanderCostsOneMoreTrip) {
  Scenario scenario(QuietPair());
  AwaitLanding(scenario);
  const Duration healthy = WorstLagOfWrites(scenario, 10);
  Deafen(scenario, *scenario.dr().Owner(kFirstStream));
  EXPECT_LT(WorstLagOfWrites(scenario, 40), 2 * healthy + 20ms);
  scenario.Finish();
}

TEST(Landing, WithBothLandersSilentTheSinkTakesTheBatches) {
  Scenario scenario(QuietPair());
  AwaitLanding(scenario);
  scenario.intercept = [](const Message& message) {
    return Fate{.lost = IsRequest(message, Land::kMethod)};
  };
  EXPECT_LT(WorstLagOfWrites(scenario, 10), 1s);
  scenario.Finish();
}

TEST(Landing, StreamsThatHaveMetOnOneNodeArePartedAgain) {
  Scenario scenario(QuietPair());
  Site& dr = scenario.dr();
  AwaitLanding(scenario);
  const LogId second{kFirstLandingStream + 1};
  const Owner joined{dr.Owner(kFirstStream)->id(), Epoch{Raw(dr.view().OwnerOf(second).epoch) + 1}};
  dr.etcd().Apply({.put = {{OwnerKey(second), PackMeta(joined)}}});
  scenario.RunFor(5s);
  ASSERT_NE(dr.Owner(second), nullptr);
  EXPECT_NE(dr.Owner(second), dr.Owner(kFirstStream));
  AwaitLanding(scenario);
  scenario.Finish();
}

TEST(Landing, AReadHasWhatOnlyALanderHolds) {
  Scenario scenario(QuietPair());
  AwaitLanding(scenario);
  const Position last = LandUncollected(scenario);
  EXPECT_GE(scenario.ReadAll(scenario.dr()), last);
  scenario.Finish();
}

TEST(Landing, WhatLandedOutlivesBothOwnersAndThePrimary) {
  Scenario scenario(QuietPair(kWide, 18));
  AwaitLanding(scenario);
  const Position last = LandUncollected(scenario);
  for (Node& node : scenario.primary().nodes()) {
    node.machine.LosePower();
  }
  for (Node* node : {scenario.dr().Owner(kFirstStream), &scenario.Owner(scenario.dr())}) {
    scenario.dr().Destroy(*node);
  }
  Operator user(scenario);
  user.Complete("promote", [&] { return user.Promote(scenario.dr(), false); });
  EXPECT_GE(scenario.ReadAll(scenario.dr()), last);
}

TEST(Landing, WhatLandedIsKeptWhenALossAfterItIsAccepted) {
  Scenario scenario(QuietPair());
  Site& dr = scenario.dr();
  AwaitLanding(scenario);
  const Position last = LandUncollected(scenario);
  scenario.world().fabric().Cut("primary", "dr");
  scenario.Owner(dr).machine.Crash();
  // As if later entries had been lost with another stream.
  auto pointer = UnpackMeta<Pointer>(dr.etcd().Get(PointerKey(kLog)).value);
  pointer.committed = last + 10;
  dr.etcd().Apply({.put = {{PointerKey(kLog), PackMeta(pointer)}}});
  EXPECT_EQ(*Accept(scenario, dr, kLog, AcceptedLoss::kTail), last);
  scenario.Owner(dr).machine.LosePower();
  EXPECT_EQ(scenario.ReadAll(dr), last);
}

// Its next owner finds it shorter than its mark.
void CrashAndLoseEnd(Site& site, LogId stream) {
  site.node(site.view().OwnerOf(stream).node).machine.Crash();
  auto pointer = UnpackMeta<Pointer>(site.etcd().Get(PointerKey(stream)).value);
  pointer.committed += 1000;
  site.etcd().Apply({.put = {{PointerKey(stream), PackMeta(pointer)}}});
}

TEST(Landing, AWatermarkEndsWhenEveryStreamHasLostData) {
  for (const bool sink_moves : {true, false}) {
    SCOPED_TRACE(sink_moves);
    Scenario scenario(QuietPair());
    Site& dr = scenario.dr();
    AwaitLanding(scenario);
    LandUncollected(scenario);
    Node& sink = scenario.Owner(dr);
    for (const DirectoryState state = StateOf(scenario, dr); LogId stream : state.grant.streams) {
      ASSERT_NE(dr.Owner(stream), &sink);
      CrashAndLoseEnd(dr, stream);
    }
    if (sink_moves) dr.Boot(sink);
    scenario.RunFor(20s);
    EXPECT_EQ(scenario.Watermark(), std::nullopt) << scenario.Describe();
  }
}

TEST(Landing, AWatermarkEndsWhenOneStreamHasLostDataAndTheOtherIsSilent) {
  Scenario scenario(QuietPair());
  Site& dr = scenario.dr();
  AwaitLanding(scenario);
  LandUncollected(scenario);
  const std::vector<LogId> streams = StateOf(scenario, dr).grant.streams;
  scenario.intercept = [&](const Message& message) {
    return Fate{.lost = IsRequest(message, Collect::kMethod) &&
                        Unpack<Collect>(message.request).stream == streams[1]};
  };
  CrashAndLoseEnd(dr, streams[0]);
  scenario.RunFor(5s);
  scenario.Write();
  scenario.RunFor(20s);
  EXPECT_EQ(scenario.Watermark(), std::nullopt) << scenario.Describe();
}

TEST(Landing, AWatermarkEndsWhenStreamsLoseDataBelowFullWidth) {
  Scenario scenario(QuietPair(kWide, 14));
  Site& dr = scenario.dr();
  AwaitLanding(scenario);
  const std::vector<LogId> streams = StateOf(scenario, dr).grant.streams;
  scenario.Owner(dr).machine.Crash();
  scenario.RunFor(20s);
  ASSERT_NE(scenario.Watermark(), std::nullopt);
  for (const LogId stream : streams) {
    Node& lander = *dr.Owner(stream);
    ASSERT_NE(&lander, &scenario.Owner(dr));
    CrashAndLoseEnd(dr, stream);
    dr.Boot(lander);
  }
  scenario.Write();
  scenario.RunFor(20s);
  EXPECT_EQ(scenario.Watermark(), std::nullopt) << scenario.Describe();
}

TEST(Landing, AGrantEndsThoughEveryLanderThatKnewOfALossHasRestarted) {
  Scenario scenario(QuietPair());
  Site& dr = scenario.dr();
  AwaitLanding(scenario);
  const Grant grant = StateOf(scenario, dr).grant;
  scenario.intercept = [](const Message& message) {
    return Fate{.lost = IsRequest(message, Collect::kMethod)};
  };
  CrashAndLoseEnd(dr, grant.streams[0]);
  ASSERT_TRUE(Accept(scenario, dr, grant.streams[0], AcceptedLoss::kTail).ok());
  for (const LogId stream : grant.streams) {
    dr.Boot(*dr.Owner(stream));
  }
  scenario.intercept = nullptr;
  scenario.RunFor(10s);
  AwaitLanding(scenario);
  EXPECT_GT(StateOf(scenario, dr).grant.id, grant.id);
}

TEST(Landing, WhatLandedIsReadBelowFullWidth) {
  Scenario scenario(QuietPair(kWide, 14));
  AwaitLanding(scenario);
  const Position last = LandUncollected(scenario);
  scenario.dr().Owner(kFirstStream)->machine.LosePower();
  EXPECT_GE(scenario.ReadAll(scenario.dr()), last);
  scenario.Owner(scenario.dr()).machine.LosePower();
  EXPECT_GE(scenario.ReadAll(scenario.dr()), last);
  scenario.Finish();
}

void CutAllPower(Scenario& scenario) {
  for (Site& site : scenario.sites()) {
    for (Node& node : site.nodes()) {
      node.machine.LosePower();
    }
  }
  scenario.intercept = nullptr;
}

void BootAllBut(Site& site, std::span<Node* const> off) {
  for (Node& node : site.nodes()) {
    if (std::ranges::count(off, &node) == 0) site.Boot(node);
  }
}

// Lets only so many more blocks into the log's extents on DR. Notes where each was sent.
void PassBlocks(Scenario& scenario, LogId log, size_t blocks, std::vector<Node*>& holders) {
  scenario.intercept = [&, log, blocks](const Message& message) {
    if (message.to.site != "dr" || !AppendsEntries(message) ||
        Unpack<AppendBlocks>(message.request).copy.log != log) {
      return Fate{};
    }
    holders.push_back(&scenario.dr().node(NodeIdOf(message.to.name)));
    return Fate{.lost = holders.size() > blocks};
  };
}

Plan QuietWidePair() {
  Plan plan = QuietPair(kWide, 18);
  plan.options.open_log.extent_bytes = kMiB;
  return plan;
}

// The first 18 blocks are a stream's stripe. In the log itself it is 16, and the next 16 are its
// trailer's.
class Blackout : public testing::TestWithParam<std::tuple<LogId, size_t>> {};
INSTANTIATE_TEST_SUITE_P(Stream, Blackout,
                         testing::Combine(testing::Values(kFirstStream),
                                          testing::Values(1, 5, 6, 9, 10, 14)));
INSTANTIATE_TEST_SUITE_P(Log, Blackout,
                         testing::Combine(testing::Values(kLog),
                                          testing::Values(1, 5, 6, 9, 10, 14, 17, 22, 25, 26, 30)));

TEST_P(Blackout, AStandbyIsPromotedWithFourHoldersLeftOff) {
  const auto [torn, blocks] = GetParam();
  Scenario scenario(QuietWidePair());
  AwaitLanding(scenario);
  scenario.RunFor(2s);
  std::vector<Node*> holders;
  PassBlocks(scenario, torn, blocks, holders);
  scenario.Write();
  ASSERT_TRUE(scenario.RunUntil([&] { return holders.size() >= std::max(blocks, 16UL); }, 2s));
  scenario.RunFor(25ms);
  const Position watermark = *scenario.Watermark();
  CutAllPower(scenario);

  BootAllBut(scenario.dr(), std::span(holders).subspan(12, kWide.m));
  EXPECT_GE(scenario.ReadAll(scenario.dr()), watermark);
  Operator user(scenario);
  user.Complete("promote", [&] { return user.Promote(scenario.dr(), false); });
  EXPECT_GT(scenario.Write(scenario.dr()), watermark);
}

// A write gets its receipt. Then four of its stripe's holders stay off and three forget it, which
// leaves nine blocks, as a tear might. Yields the write, and one of those that are off.
std::pair<Position, Node*> LeaveNineBlocks(Scenario& scenario, LogId log) {
  scenario.RunFor(2s);
  std::map<Node*, sim::Drive::Image> images;
  for (Node& node : scenario.dr().nodes()) {
    images[&node] = node.machine.drive().SyncedImage();
  }
  std::vector<Node*> holders;
  // A stream has two more holders, which never get it.
  PassBlocks(scenario, log, IsLandingStream(log) ? 16 : SIZE_MAX, holders);
  scenario.dr().etcd().down = true;
  const Position last = scenario.Write();
  scenario.AwaitWatermark(last);
  CutAllPower(scenario);
  scenario.dr().etcd().down = false;

  HARBOR_CHECK(holders.size() >= 16);
  for (Node* forgetful : std::span(holders).first(3)) {
    forgetful->machine.drive().Restore(images.at(forgetful));
  }
  BootAllBut(scenario.dr(), std::span(holders).subspan(12, kWide.m));
  return {last, holders[12]};
}

TEST(Landing, WhatLandedIsReadFromNineBlocks) {
  Scenario scenario(QuietWidePair());
  AwaitLanding(scenario);
  const Position last = LeaveNineBlocks(scenario, kFirstStream).first;
  EXPECT_GE(scenario.ReadAll(scenario.dr()), last);
  scenario.Finish();
}

TEST(Trailer, KeepsWhatHadAReceiptForTheHoldersThatAreOff) {
  Plan plan = QuietWidePair();
  plan.options.open_log.landing = false;
  Scenario scenario(plan);
  scenario.AwaitWatermark(scenario.Write(3));
  const auto [last, off] = LeaveNineBlocks(scenario, kLog);
  scenario.RunFor(20s);
  EXPECT_EQ(scenario.dr().Owner(kLog), nullptr);
  scenario.dr().Boot(*off);
  EXPECT_GE(scenario.ReadAll(scenario.dr()), last);
  scenario.Finish();
}

// The torn stripe is kept by a lander that cannot write it again, and collected by an owner that
// was opened at full width.
TEST(Landing, WhatALanderShowsBelowFullWidthIsNotClaimed) {
  Scenario scenario(QuietPair({1, 2}, 3));
  AwaitLanding(scenario);
  Node& lander = *scenario.dr().Owner(kFirstStream);
  ASSERT_NE(&lander, &scenario.Owner(scenario.dr()));
  scenario.intercept = [&](const Message& message) {
    const bool appends = IsRequest(message, AppendBlocks::kMethod) && message.to.site == "dr";
    return Fate{.lost = appends && message.to.name == lander.name()};
  };
  const Position last = scenario.Write();
  scenario.RunFor(30ms);
  lander.machine.Crash();
  scenario.Owner(scenario.primary()).machine.Crash();
  scenario.RunFor(10s);
  EXPECT_LT(scenario.Watermark(), last);
  scenario.Finish();
}

// The second batch lands, and is dropped by a revocation that finds a gap before it.
TEST(Landing, WhatLandedBeyondAGapCountsForNothingOnceItsGrantIsRevoked) {
  Scenario scenario(QuietPair());
  AwaitLanding(scenario);
  const Position held_back = scenario.Status(scenario.primary()).last + 1;
  scenario.intercept = [&](const Message& message) {
    if (IsRequest(message, Land::kMethod)) {
      return Fate{.lost = FirstLandingIn(message) == held_back};
    }
    return Fate{.delay = IsRequest(message, Batch::kMethod) ? 400ms : 0ms};
  };
  scenario.Write();
  scenario.RunFor(30ms);
  const Position last = scenario.Write();
  scenario.RunFor(100ms);
  ASSERT_LT(scenario.Watermark(), held_back);
  scenario.dr().ChangeSettings([](Settings& settings) { ++settings.version; });
  scenario.AwaitWatermark(last);
  EXPECT_GE(*scenario.TryOnce(scenario.dr(), Clients::Request::kReadAll), last);
  scenario.Finish();
}

// The batch commits at its lander after the revocation has read the stream.
TEST(Landing, WhatLandsDuringARevocationIsNotShown) {
  Scenario scenario(QuietPair());
  AwaitLanding(scenario);
  scenario.RunFor(2s);
  const Position before = scenario.ReadAll(scenario.dr());
  scenario.intercept = [](const Message& message) {
    if (!IsRequest(message, AppendBlocks::kMethod) || message.to.site != "dr") {
      return Fate{.lost = IsRequest(message, Batch::kMethod)};
    }
    const CopyId copy = Unpack<AppendBlocks>(message.request).copy;
    if (copy.log != kLog) return Fate{.delay = 50ms};
    return Fate{.lost = copy.kind == StreamKind::kLog, .delay = 200ms};
  };
  scenario.Write();
  scenario.RunFor(30ms);
  scenario.dr().ChangeSettings([](Settings& settings) { ++settings.version; });
  scenario.RunFor(200ms);
  EXPECT_EQ(scenario.ReadAll(scenario.dr()), before);
  scenario.RunFor(300ms);
  scenario.Owner(scenario.dr()).machine.Crash();
  scenario.Finish();
}

// A batch of a new term starts the revocation, and one of the old term arrives after it has failed.
TEST(Landing, ASinkWhoseRevocationIsFencedAnswersNoMoreBatches) {
  Scenario scenario(QuietPair());
  AwaitLanding(scenario);
  scenario.RunFor(2s);
  Node& source = scenario.Owner(scenario.primary());
  const Epoch first = scenario.dr().view().OwnerOf(kLog).epoch;
  bool held_back = false;
  bool fenced = false;
  scenario.intercept = [&](const Message& message) {
    if (message.method == Collect::kMethod && message.reply != nullptr) {
      if (const auto request = Unpack<Collect>(message.request);
          request.close && request.order.first == first) {
        *message.reply = Error(Fault::kFenced, "the log has a newer owner");
        fenced = true;
      }
    }
    if (IsRequest(message, Batch::kMethod) && message.from.name == source.name()) {
      held_back = true;
      return Fate{.delay = 1s};
    }
    // With no holder to vouch for it, the source's heir begins a line.
    return Fate{.lost = IsRequest(message, Land::kMethod) ||
                        IsRequest(message, ListDirectories::kMethod) ||
                        (fenced && IsRequest(message, Probe::kMethod))};
  };
  scenario.Write();
  ASSERT_TRUE(scenario.RunUntil([&] { return held_back; }, 1s));
  source.machine.Crash();
  const Position last = scenario.Write();
  ASSERT_TRUE(scenario.RunUntil([&] { return fenced; }, 1s));
  scenario.RunFor(2s);
  EXPECT_GT(scenario.dr().view().OwnerOf(kLog).epoch, first);
  scenario.Finish();
  EXPECT_GE(scenario.ReadAll(scenario.dr()), last);
}

TEST(Landing, ASourcesHeirNeedsNeitherToFindTheSinkNorToConnect) {
  Scenario scenario(QuietPair());
  AwaitLanding(scenario);
  scenario.RunFor(5s);
  using Call = std::pair<std::string, std::string>;  // Its method, and where it went.
  std::map<std::string, std::vector<Call>> asked;
  scenario.intercept = [&](const Message& message) {
    if (!CrossesLink(message)) return Fate{};
    if (message.method == Locate::kMethod) return Fate{.lost = true};
    asked[message.from.name].emplace_back(message.method, message.to.name);
    return Fate{};
  };
  scenario.Owner(scenario.primary()).machine.Crash();
  const Position last = scenario.Write();
  const Duration written_at = scenario.world().elapsed();
  scenario.AwaitWatermark(last);
  // The probe's round trip and the batch's. An heir that tried to find the sink first would wait.
  EXPECT_LT((scenario.world().elapsed() - written_at) / 1ms, 100);
  const std::vector<Call>& by_heir = asked[scenario.Owner(scenario.primary()).name()];
  ASSERT_GE(by_heir.size(), 2);
  EXPECT_EQ(by_heir[0].first, Probe::kMethod);
  EXPECT_EQ(by_heir[1], Call(Land::kMethod, by_heir[0].second));
  scenario.Finish();
}

bool IsProbeOfDr(const Message& message) {
  return CrossesLink(message) && message.method == Probe::kMethod && message.to.site == "dr";
}

TEST(Failover, AnHeirProbesTheSinkWhileItTakesOver) {
  Scenario scenario(QuietPair());
  AwaitLanding(scenario);
  scenario.RunFor(5s);
  size_t probes = 0;
  scenario.intercept = [&](const Message& message) {
    probes += IsProbeOfDr(message) ? 1 : 0;
    return Fate{.delay = IsRequest(message, FenceLog::kMethod) ? 200ms : 0ms};
  };
  scenario.Owner(scenario.primary()).machine.Crash();
  ASSERT_TRUE(scenario.RunUntil([&] { return probes > 0; }, 5s));
  EXPECT_EQ(scenario.primary().Owner(kLog), nullptr);
  scenario.AwaitWatermark(scenario.Write());
  EXPECT_EQ(probes, 1);
  scenario.Finish();
}

TEST(Failover, ASinksHeirIsSentWhatASilentSinkHadWithoutAProbe) {
  Plan plan = QuietPair();
  plan.options.open_log.landing = false;
  Scenario scenario(plan);
  scenario.AwaitWatermark(scenario.Write());
  scenario.RunFor(2s);
  size_t probes = 0;
  scenario.intercept = [&](const Message& message) {
    probes += IsProbeOfDr(message) ? 1 : 0;
    return Fate{};
  };
  Node& sink = scenario.Owner(scenario.dr());
  sink.machine.Pause();
  EXPECT_LT(WorstLagOfWrites(scenario, 1), 900ms);
  EXPECT_EQ(probes, 0);
  sink.machine.Resume();
  scenario.Finish();
}

TEST(Failover, AFormerOwnerShipsItsLastEntriesAfterHandingOver) {
  Scenario scenario(QuietPair());
  AwaitLanding(scenario);
  Node& owner = scenario.Owner(scenario.primary());
  const std::shared_ptr<ServedLog> served = owner.Find(kLog);
  // Receipts are slow, and the heir is held up.
  bool handed_over = false;
  scenario.intercept = [&](const Message& message) {
    const bool fences = IsRequest(message, FenceLog::kMethod);
    handed_over |= fences;
    const bool is_receipt = message.reply != nullptr && message.method == Land::kMethod;
    return Fate{.delay = fences ? 1s : is_receipt ? 200ms : 0ms};
  };
  const Position last = scenario.Write();
  owner.machine.Spawn(owner.core->Leave());
  ASSERT_TRUE(scenario.RunUntil([&] { return handed_over; }, 5s));
  ASSERT_LT(served->Watermark("dr"), last);
  EXPECT_TRUE(scenario.RunUntil([&] { return served->Watermark("dr") == last; }, 500ms));
  owner.machine.Crash();
  scenario.Finish();
}

TEST(Landing, AStuckLogDoesNotKeepItsStreamFromBeingTrimmed) {
  Plan plan = QuietPair();
  plan.logs = 3;
  plan.options.open_log.extent_bytes = 2 * kKiB;
  Scenario scenario(plan);
  AwaitLanding(scenario);
  scenario.intercept = [](const Message& message) {
    // A quiet log is probed after 5 s, which would make it collect too.
    const bool probes =
        IsRequest(message, Probe::kMethod) && Unpack<Probe>(message.request).route.log == kLog;
    return Fate{.lost = probes || (IsRequest(message, Remind::kMethod) &&
                                   Unpack<Remind>(message.request).log == kLog)};
  };
  const Position last = scenario.Write(3);
  const auto stream = [&] {
    const Node& lander = *scenario.dr().Owner(kFirstStream);
    const auto entered = lander.machine.Enter();
    return lander.core->Status().streams.at(0);
  };
  scenario.AwaitWatermark(last);
  const Position pinned = stream().last;
  for (int writes = 0; stream().first <= pinned; ++writes) {
    ASSERT_LT(writes, 2000);
    AwaitAnswer(scenario, scenario.primary(), LogId{2}, Clients::Request::kBlindWrite);
    scenario.RunFor(20ms);
  }
  ASSERT_LT(scenario.Status(scenario.dr()).last, last);
  scenario.dr().Owner(kFirstStream)->machine.Crash();
  EXPECT_GE(scenario.ReadAll(scenario.dr()), last);
  scenario.Finish();
}

// Two of four nodes die and a third restarts, so the streams that they owned wait for them.
TEST(OpenBug, AStandbysLogWaitsForItsStreamsBelowFullWidth) {
  Plan plan = MakePlan();
  plan.sites[1].code = {1, 2};
  plan.sites[1].nodes = 4;
  Scenario scenario(plan);
  Site& dr = scenario.dr();
  scenario.RunFor(15s);
  const Position last = scenario.Write(3);
  scenario.AwaitWatermark(last);
  scenario.RunFor(10s);
  const std::vector<Node*> holders = scenario.Holders(dr);
  ASSERT_GE(scenario.ReadAll(dr), last);
  for (Node* node : std::span(holders).subspan(1)) {
    node->machine.Crash();
  }
  dr.Boot(*holders[3]);
  scenario.RunFor(30s);
  ASSERT_EQ(dr.Owner(Scenario::kLog), holders[0]);
  auto read = scenario.TryOnce(dr, Scenario::Request::kReadAll);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(read.ok()), "read.ok()");
  ASSERT_FALSE(read.ok());
  EXPECT_NE(std::string_view(read.error().what()).find("landing stream"), std::string_view::npos)
      << read.error().what();
  dr.BootStopped();
  EXPECT_GE(scenario.ReadAll(dr), last);
}

}  // namespace
}  // namespace harbor::simulate
