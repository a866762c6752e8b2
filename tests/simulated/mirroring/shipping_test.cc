#include <gtest/gtest.h>

#include "log/format/formats.h"
#include "mirror/wire/messages.h"
#include "storage/blocks/messages.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using enum Clients::Request;
using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr LogId kLog = Scenario::kLog;

// Extents of a few entries, batches of one, and no entries kept in memory.
Plan TinyLimits(Topology topology = Topology::kPair) {
  Plan plan = MakePlan(topology);
  plan.options.open_log.extent_bytes = 500;
  plan.options.open_log.tail_bytes = 1;
  plan.options.mirror.batch_bytes = 1;
  plan.options.mirror.window_bytes = 4 * kKiB;
  return plan;
}

// Returns the last position that the standby has.
Position BuildBacklog(Scenario& scenario, size_t writes) {
  scenario.AwaitWatermark(scenario.Write());
  scenario.world().fabric().Cut("primary", "dr");
  scenario.RunFor(100ms);
  scenario.Write(writes);
  return scenario.Status(scenario.dr()).last;
}

TEST(Trimming, KeepsEverythingWhileThePeerIsUnknownAndEtcdIsDown) {
  Scenario scenario(TinyLimits());
  const Position shipped = BuildBacklog(scenario, 50);
  scenario.Owner(scenario.primary()).machine.Crash();
  scenario.Write();
  EXPECT_EQ(scenario.Watermark(), std::nullopt);
  scenario.primary().etcd().down = true;
  scenario.Checkpoint(scenario.primary());
  EXPECT_LE(scenario.Status(scenario.primary()).first, shipped + 1);
  scenario.primary().etcd().down = false;
  scenario.Finish();
  AwaitTrimmed(scenario, scenario.primary());
}

TEST(Trimming, GoesOnWhenEveryEntryIsFilteredOut) {
  Plan plan = TinyLimits();
  plan.sites[1].ships_to.clear();
  plan.sites[1].filter = {{"no such key"}};
  Scenario scenario(plan);
  const Position last = scenario.Write(30);
  scenario.Owner(scenario.primary()).machine.Crash();
  scenario.AwaitWatermark(last);
  AwaitTrimmed(scenario, scenario.primary());
  scenario.Finish();
}

TEST(Trimming, WaitsForTheSlowestPeerWhichSlowsNoOther) {
  Scenario scenario(TinyLimits(Topology::kFanOut));
  scenario.AwaitWatermark(scenario.Write(), "far");
  scenario.world().fabric().Cut("primary", "far");
  const Position last = scenario.Write(50);
  scenario.Await("the quick peer", [&] { return scenario.Watermark() >= last; }, 2s);
  scenario.Checkpoint(scenario.primary());
  EXPECT_LE(scenario.Status(scenario.primary()).first, *scenario.Watermark("far") + 1);
  scenario.Finish();
  AwaitTrimmed(scenario, scenario.primary());
}

TEST(Shipping, LeavesASilentSinkThatItWasSentToAsSoonAsTheLogMoves) {
  Scenario scenario;
  scenario.AwaitWatermark(scenario.Write());
  Node& sink = scenario.Owner(scenario.dr());
  bool probed = false;
  scenario.intercept = [&](const Message& message) {
    const bool lost = message.method == Probe::kMethod && message.to.name == sink.machine.name();
    probed |= lost;
    return Fate{.lost = lost};
  };
  scenario.Owner(scenario.primary()).machine.Crash();
  const Position last = scenario.Write();
  scenario.Await("a probe", [&] { return probed; }, 2s);
  sink.machine.Crash();
  // The probe alone would wait for 2 s.
  scenario.Await("the new sink", [&] { return scenario.Watermark() >= last; }, 1200ms);
  scenario.Finish();
}

TEST(Shipping, AKilledSinkIsMarkedDownAtOnceWhateverThePhaseOfThePings) {
  for (Duration phase = 0ms; phase < 250ms; phase += 50ms) {
    Scenario scenario;
    scenario.AwaitWatermark(scenario.Write());
    scenario.RunFor(2s + phase);
    Node& sink = scenario.Owner(scenario.dr());
    sink.machine.Crash();
    scenario.Await("the mark", [&] { return !scenario.dr().view().Find(sink.id())->up; }, 30ms);
    scenario.Finish();
  }
}

TEST(Shipping, FindsASinkThatMovesLateWithoutSittingOutItsPause) {
  for (Duration phase = 0ms; phase < 250ms; phase += 50ms) {
    Scenario scenario;
    scenario.AwaitWatermark(scenario.Write());
    scenario.dr().etcd().down = true;
    scenario.Owner(scenario.dr()).machine.Crash();
    const Position last = scenario.Write();
    scenario.RunFor(2s + phase);
    scenario.dr().etcd().down = false;
    const Epoch lost = scenario.dr().view().OwnerOf(kLog).epoch;
    scenario.Await("a claim", [&] { return scenario.dr().view().OwnerOf(kLog).epoch > lost; }, 5s);
    scenario.Await("the new sink", [&] { return scenario.Watermark() >= last; }, 180ms);
    scenario.Finish();
  }
}

TEST(Shipping, NeverSendsAnUncommittedEntry) {
  Plan plan = MakePlan();
  plan.options.open_log.heartbeat_interval = 24h;
  Scenario scenario(plan);
  const Position before = scenario.Write();
  scenario.AwaitWatermark(before);
  Node& owner = scenario.Owner(scenario.primary());
  scenario.intercept = [&](const Message& message) {
    return Fate{.lost = AppendsEntries(message) && message.from.site == "primary" &&
                        message.to.name != owner.name()};
  };
  scenario.Begin(scenario.primary(), owner, kBlindWrite);
  scenario.RunFor(3s);
  EXPECT_EQ(scenario.Status(scenario.dr()).last, before);
  owner.machine.LosePower();
  owner.machine.drive().Wipe();
  scenario.Finish();
}

TEST(Shipping, ReadsAroundADamagedBlockInTheBacklog) {
  Scenario scenario(TinyLimits());
  BuildBacklog(scenario, 50);
  const std::vector<Node*> holders = scenario.Holders(scenario.primary());
  for (const size_t i : {0, 1}) {
    sim::Drive& drive = holders[i]->machine.drive();
    for (const auto& [path, size] : drive.Files()) {
      if (path.ends_with(".log")) drive.FlipBit(path, size / 2);
    }
  }
  scenario.Finish();
}

TEST(Shipping, DrainsWhenTheOwnerDiesAtEachExtentBoundary) {
  Scenario scenario(TinyLimits());
  Site& primary = scenario.primary();
  BuildBacklog(scenario, 1);
  for (size_t writes = 0; writes < 12; ++writes) {
    scenario.Write(writes);
    primary.Boot(scenario.Owner(primary));
    scenario.Owner(primary);
  }
  scenario.Finish();
}

TEST(Shipping, DrainsWhenHeirsDieAndPeerSettingsChange) {
  Scenario scenario(TinyLimits());
  Site& primary = scenario.primary();
  const Position shipped = BuildBacklog(scenario, 300);
  scenario.world().fabric().Heal();
  for (Position step = 1; step <= 4; ++step) {
    ASSERT_TRUE(scenario.RunUntil(
        [&] { return scenario.dr().ledger(kLog).floor() >= shipped + 40 * step; }, 60s));
    primary.ChangeSettings(
        [=](Settings& settings) { settings.peers[0].bytes_per_second = step * kMiB; });
    scenario.RunFor(20ms);
    primary.Boot(scenario.Owner(primary));
  }
  scenario.Finish();
}

TEST(Shipping, LostRepeatedAndReorderedBatchesHaveNoEffect) {
  Scenario scenario(TinyLimits());
  sim::LinkConditions& link = scenario.world().fabric().between_sites;
  const sim::LinkConditions good = link;
  link.loss = 0.02;
  link.duplication = 0.5;
  link.reordering = 0.1;
  link.reordering_delay = 1s;
  scenario.clients().Start(50ms);
  scenario.RunFor(30s);
  EXPECT_GT(scenario.Watermark(), 20);
  link = good;
  scenario.Finish();
}

TEST(Shipping, ReplayingEveryOldBatchChangesNothing) {
  Plan plan = TinyLimits();
  plan.options.open_log.heartbeat_interval = 24h;
  Scenario scenario(plan);
  std::vector<std::pair<std::string, Bytes>> sent;
  scenario.intercept = [&](const Message& message) {
    if (CrossesLink(message) && message.from.site == "primary")
      sent.emplace_back(message.method, message.request);
    return Fate{};
  };
  const Position last = scenario.Write(40);
  scenario.AwaitWatermark(last);
  scenario.intercept = nullptr;
  ASSERT_GT(sent.size(), 10);
  scenario.rng().Shuffle(sent);
  const Address sink = scenario.Owner(scenario.dr()).machine.address();
  for (const auto& [method, body] : sent) {
    (void)scenario.Attempt(
        scenario.primary().admin().network().Send(AnyoneAt(sink), method, body, {}).Get());
  }
  EXPECT_EQ(scenario.ReadAll(scenario.dr()), last);
  scenario.Finish();
}

TEST(Shipping, SinkRefusesAGapAndAForkOfEqualLength) {
  Plan plan = MakePlan();
  plan.options.open_log.heartbeat_interval = 24h;
  Scenario scenario(plan);
  scenario.AwaitWatermark(scenario.Write(3));
  std::optional<Batch> next;
  scenario.intercept = [&](const Message& message) {
    if (message.method != Batch::kMethod || message.from.site != "primary") return Fate{};
    next = Unpack<Batch>(message.request);
    return Fate{.lost = true};
  };
  const Position last = scenario.Write();
  ASSERT_TRUE(scenario.RunUntil([&] { return next.has_value(); }, 1s));
  scenario.intercept = nullptr;
  const auto offer = [&](const Batch& batch) {
    const Address sink = scenario.Owner(scenario.dr()).machine.address();
    return scenario.Attempt(scenario.primary().admin().network().Call(sink, batch));
  };

  Batch gap = *next;
  gap.chunk.first = gap.chunk.last = last + 1;
  EXPECT_TRUE(offer(gap).Is(Fault::kRefused));
  Batch fork = *next;
  fork.term_before = fork.term.id = TermId{2};
  EXPECT_TRUE(offer(fork).Is(Fault::kRefused));
  EXPECT_EQ(scenario.Status(scenario.dr()).last, last - 1);
  EXPECT_EQ(offer(*next)->last, last);
}

class LargestEntry final : public Job {
 public:
  void Run(Transaction& transaction) override {
    Bytes value(kMaxValueBytes - 64, '\0');
    std::ranges::generate(value, [rng = sim::Rng(1)]() mutable { return rng.Next(); });
    transaction.SetString("a0", value, 0);
    transaction.SetString("b0", value, 0);
    transaction.EndEntry();
  }
};

TEST(Shipping, CarriesTheLargestEntryThroughAHandoff) {
  Plan plan = MakePlan();
  plan.engine.part_bytes = 16 * kMiB;
  Scenario scenario(plan);
  scenario.Write();
  scenario.world().fabric().Cut("primary", "dr");
  Node& owner = scenario.Owner(scenario.primary());
  const auto submit = [&] {
    const auto entered = owner.machine.Enter();
    return owner.Find(kLog)->Submit(std::make_shared<LargestEntry>());
  };
  const Position last = *scenario.Attempt(owner.machine.Call(submit().Get()));
  owner.machine.Crash();
  scenario.world().fabric().Heal();
  scenario.AwaitWatermark(last);
  EXPECT_GE(scenario.ReadAll(scenario.dr()), last);
}

TEST(Shipping, ResumesAfterMoreHandoffsThanTermsAreRemembered) {
  Scenario scenario;
  BuildBacklog(scenario, 1);
  for (size_t handoffs = 0; handoffs < 600; ++handoffs) {
    if (handoffs == 300) scenario.Finish();
    scenario.primary().Boot(scenario.Owner(scenario.primary()));
    scenario.Write();
  }
  scenario.Finish();
  AwaitTrimmed(scenario, scenario.primary());
  scenario.dr().Boot(scenario.Owner(scenario.dr()));
  scenario.Finish();
}

TEST(Shipping, KeepsItsWholeWindowAfterManyErrors) {
  Scenario scenario(TinyLimits());
  for (size_t round = 0; round < 100; ++round) {
    scenario.Write(3);
    scenario.RunFor(25ms);
    scenario.dr().Boot(scenario.Owner(scenario.dr()));
  }
  scenario.Finish();
  const Position last = scenario.Write(15);
  scenario.Await("a prompt watermark", [&] { return scenario.Watermark() >= last; }, 300ms);
}

TEST(Shipping, LagGrowsWhenThePeerWasNeverReached) {
  Scenario scenario;
  // The peer has to answer once, before the primary creates its log.
  bool is_cut = false;
  sim::Etcd& etcd = scenario.primary().etcd();
  const auto watcher = etcd.on_commit;
  etcd.on_commit = [&](const MetaStore::Transaction& transaction) {
    if (watcher) watcher(transaction);
    if (!is_cut && scenario.primary().view().settings.TakesWrites()) {
      EXPECT_EQ(scenario.primary().view().OwnerOf(Scenario::kLog).epoch, Epoch{});
      scenario.world().fabric().Cut("primary", "dr");
      is_cut = true;
    }
  };
  scenario.Await("founding", [&] { return is_cut; });
  etcd.on_commit = watcher;
  scenario.Write();
  scenario.RunFor(20s);
  const PeerStatus peer = scenario.Status(scenario.primary()).peers["dr"];
  EXPECT_EQ(peer.watermark, std::nullopt);
  EXPECT_GE(peer.lag_ms.value_or(20'000), 20'000);
  EXPECT_FALSE(peer.problem.empty());
  scenario.Finish();
}

// In simulated time, which the machine's load cannot touch.
TEST(Shipping, WritesTakeNoLongerWithTheLinkCut) {
  // They span all of the shipper's timeouts, and overflow its window and the log's tail.
  const auto sorted_latencies = [](bool cut) {
    Scenario scenario(TinyLimits());
    scenario.AwaitWatermark(scenario.Write());
    if (cut) scenario.world().fabric().Cut("primary", "dr");
    std::vector<Duration> latencies;
    for (int i = 0; i < 1000; ++i) {
      const Instant start = Now();
      EXPECT_TRUE(scenario.TryOnce(scenario.primary(), Scenario::Request::kBlindWrite).ok());
      latencies.push_back(Now() - start);
      scenario.RunFor(100ms);
    }
    scenario.Finish();
    std::ranges::sort(latencies);
    return latencies;
  };
  const std::vector<Duration> whole = sorted_latencies(false);
  const std::vector<Duration> cut = sorted_latencies(true);
  // The two runs draw different jitter, and the simulator holds one disk call in 50 for up to 10
  // ms.
  EXPECT_LT(cut[500], whole[500] * 11 / 10);
  EXPECT_LT(cut[750], whole[750] * 11 / 10);
  EXPECT_LT(cut.back(), 100ms);
}

TEST(Shipping, SilentSinkIsReportedAndWritesDoNotWaitForIt) {
  Scenario scenario(TinyLimits());
  scenario.AwaitWatermark(scenario.Write());
  for (Node& node : scenario.dr().nodes()) {
    node.machine.Pause();
  }
  const Instant start = Now();
  scenario.Write(200);
  EXPECT_LT(Now() - start, 200 * 10ms);
  scenario.RunFor(15s);
  const PeerStatus peer = scenario.Status(scenario.primary()).peers["dr"];
  EXPECT_GE(peer.lag_ms, 15'000);
  EXPECT_FALSE(peer.problem.empty());
  for (Node& node : scenario.dr().nodes()) {
    node.machine.Resume();
  }
  scenario.Finish();
}

TEST(Shipping, AVeryLargeCommitGoesInABatchOfItsOwn) {
  Plan plan = MakePlan();
  plan.large_value_bytes = kMaxValueBytes;
  Scenario scenario(plan);
  bool stored_large = false;
  scenario.intercept = [&stored_large](const Message& message) {
    stored_large |= AppendsEntries(message) && message.request.size() > kFullCommitBytes + 2 * kMiB;
    return Fate{};
  };
  BuildBacklog(scenario, 150);
  while (!stored_large) {
    scenario.Write();
  }
  size_t large = 0;
  scenario.intercept = [&large](const Message& message) {
    if (message.method != Batch::kMethod || message.reply != nullptr) return Fate{};
    const Chunk chunk = Unpack<Batch>(message.request).chunk;
    if (chunk.bytes.size() > kFullCommitBytes + kMiB) {
      ++large;
      EXPECT_EQ(chunk.first, chunk.last);
    }
    return Fate{};
  };
  scenario.world().fabric().Heal();
  scenario.AwaitWatermark(scenario.Write());
  EXPECT_GT(large, 0);
}

TEST(Shipping, LargeCommitsGoAsTheyWereStoredAmongSmallOnes) {
  Plan plan = MakePlan(Topology::kChain);
  plan.large_value_bytes = 200 * kKiB;
  plan.compressible = true;
  Scenario scenario(plan);
  std::vector<Bytes> stored;
  size_t reused = 0;
  scenario.intercept = [&](const Message& message) {
    if (AppendsEntries(message) && message.from.site == "primary") {
      const auto append = Unpack<AppendBlocks>(message.request);
      if (append.copy.log != Scenario::kLog) return Fate{};
      const Bytes& block = append.bytes;
      const Stripe stripe{.payload = block.substr(kBlockHeaderBytes)};
      const Bytes frames = UnpackStripe<LogStripe>({}, stripe).chunks.back().bytes;
      if (frames.size() > 16 * kKiB) stored.push_back(frames);
    }
    if (message.method != Batch::kMethod || message.reply != nullptr) return Fate{};
    const Chunk chunk = Unpack<Batch>(message.request).chunk;
    for (const Bytes& frames : stored) {
      if (chunk.first < chunk.last && chunk.bytes.find(frames) != Bytes::npos) ++reused;
    }
    return Fate{};
  };
  BuildBacklog(scenario, 150);
  while (stored.empty()) {
    scenario.Write(10);
  }
  scenario.world().fabric().Heal();
  scenario.AwaitWatermark(scenario.Write());
  EXPECT_GT(reused, 0);
  scenario.Finish();
}

TEST(Shipping, EntriesOfManySecondsEachPassARateLimitAndKeepToIt) {
  Plan plan = MakePlan();
  plan.ship_bytes_per_second = 64 * kKiB;
  plan.large_value_bytes = 600 * kKiB;
  plan.engine.part_bytes = 2 * kMiB;
  Scenario scenario(plan);
  BuildBacklog(scenario, 400);
  while (scenario.Status(scenario.primary()).log_bytes <= 2 * plan.large_value_bytes) {
    scenario.Write();
  }
  const uint64_t backlog = scenario.Status(scenario.primary()).log_bytes;
  ASSERT_GT(backlog, 2 * plan.large_value_bytes);
  const Instant start = Now();
  scenario.world().fabric().Heal();
  scenario.AwaitWatermark(scenario.Write());
  const uint64_t allowed = plan.ship_bytes_per_second * ((Now() - start) / 1s);
  EXPECT_GT(allowed + plan.large_value_bytes, backlog);
  EXPECT_LT(allowed, backlog * 3 / 2);
  scenario.Finish();
}

TEST(Shipping, StandbyGrowsStaleWhileItsSourceIsSilent) {
  Scenario scenario;
  BuildBacklog(scenario, 1);
  scenario.RunFor(20s);
  EXPECT_GE(scenario.Status(scenario.dr()).staleness_ms, 19'000);
}

TEST(Shipping, CatchesUpAtOnceAfterALongIdlePause) {
  Scenario scenario;
  scenario.AwaitWatermark(scenario.Write());
  scenario.primary().ChangeSettings([](Settings& settings) { settings.peers[0].paused = true; });
  scenario.RunFor(10min);
  const Position last = scenario.Write();
  EXPECT_LT(scenario.Watermark(), last - 500);
  scenario.primary().ChangeSettings([](Settings& settings) { settings.peers[0].paused = false; });
  scenario.Await("a prompt watermark", [&] { return scenario.Watermark() >= last; }, 2s);
}

class Peers : public testing::TestWithParam<Topology> {};
INSTANTIATE_TEST_SUITE_P(Topologies, Peers,
                         testing::Values(Topology::kPair, Topology::kChain, Topology::kRing,
                                         Topology::kDiamond));

TEST_P(Peers, EveryEntryTakesEffectOnceNothingCirclesAndAllIsTrimmed) {
  Scenario scenario(MakePlan(GetParam()));
  scenario.clients().Start(20ms);
  scenario.RunFor(3s);
  scenario.Finish();
  for (Site& site : scenario.sites()) {
    AwaitTrimmed(scenario, site);
  }
  uint64_t bytes_out = 0;
  uint64_t bytes_back = 0;
  scenario.intercept = [&](const Message& message) {
    if (!CrossesLink(message)) return Fate{};
    if (message.from.site == "primary") bytes_out += message.request.size();
    if (message.to.site == "primary") bytes_back += message.request.size();
    return Fate{};
  };
  scenario.Write(500);
  AwaitMirrored(scenario, scenario.primary());
  EXPECT_LT(bytes_back, bytes_out / 3);
}

}  // namespace
}  // namespace harbor::simulate
