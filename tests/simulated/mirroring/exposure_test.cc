// The worst log's exposure when its heir on the primary knows nothing of DR, or only what is stale.

#include <gtest/gtest.h>

#include "cluster/members/placement/landing_streams.h"
#include "cluster/members/placement/planning.h"
#include "testkit/simulator/landing_pair.h"
#include "testkit/simulator/seed_range.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr LogId kLog = Scenario::kLog;

// More nodes than logs, so that heirs have never shipped, and a link whose connections take time.
class WatchedPair : public Scenario {
 public:
  explicit WatchedPair(uint64_t seed, uint32_t logs = 1) : Scenario(SparsePlan(logs), seed) {
    // Delays then keep the order of a connection.
    world().fabric().between_sites.jitter = world().fabric().within_site.jitter = 0s;
    intercept = [this](const Message& message) {
      NoteReceipts(message);
      Fate fate = trouble(message);
      fate.delay += Handshake(message);
      return fate;
    };
    AwaitMirrored(*this, primary());
    RunFor(5s);
    load_.Spawn(KeepWriting());
    RunFor(4s);
  }

  std::function<Fate(const Message&)> trouble = [](const Message&) { return Fate{}; };

  // In ms: the age of the oldest acknowledged write that a disaster would lose.
  int64_t WorstFor(Duration time) {
    Duration worst{};
    for (const Duration end = world().elapsed() + time; world().elapsed() < end;) {
      RunFor(2ms);
      for (const LogId log : logs()) {
        worst = std::max(worst, ExposureOf(log));
      }
    }
    return worst / 1ms;
  }

  void Kill(Node& node) {
    node.machine.Crash();
    std::erase_if(connected_at_, [&](const auto& one) {
      return std::get<0>(one.first) == node.name() || std::get<1>(one.first) == node.name();
    });
  }

  void Revive(Site& site, Node& node) {
    if (node.machine.running()) return node.machine.Resume();
    site.Boot(node);
  }

  Node& NodeAt(const sim::Host& host) { return site(host.site).node(NodeIdOf(host.name)); }

 private:
  struct Progress {
    Position safe = 0;
    std::set<std::pair<Position, Position>> landed;
    std::map<Position, Duration> acknowledged_at;
  };

  static Plan SparsePlan(uint32_t logs) {
    Plan plan = LandingPair::SmallWrites(FormatLevel::kNewest);
    plan.logs = logs;
    plan.sites[0].nodes = 4 + 2 * logs;
    return plan;
  }

  Task<> KeepWriting() {
    while (true) {
      co_await Sleep(rng().Between(0us, 30ms / logs().size()));
      const LogId log = rng().Pick(logs());
      for (Node& node : primary().nodes()) {
        if (!node.machine.loop().paused() && node.Find(log)) load_.Spawn(WriteAt(node, log));
      }
    }
  }

  Task<> WriteAt(Node& node, LogId log) {
    auto last = co_await Try(clients().Send(primary(), node, log, Request::kBlindWrite));
    if (last.ok()) progress_[log].acknowledged_at.emplace(*last, world().elapsed());
  }

  // TCP and TLS take a round trip each. A question that waits at the peer has its own connection.
  Duration Handshake(const Message& message) {
    if (!CrossesLink(message) || message.from.site != "primary") return 0s;
    if (!NodeAt(message.to).machine.running()) return 0s;
    const bool waits =
        message.method == Locate::kMethod && Unpack<Locate>(message.request).wait_ms > 0;
    const Duration now = world().elapsed();
    Duration& ready_at =
        connected_at_.try_emplace({message.from.name, message.to.name, waits}, now + 80ms)
            .first->second;
    return now < ready_at ? ++ready_at - now : 0s;
  }

  void NoteReceipts(const Message& message) {
    if (!IsOfBatch(message) || message.reply == nullptr || !message.reply->ok()) return;
    if (const auto receipt = ReceiptIn(message)) {
      progress_[Unpack<Batch>(message.request).route.log].landed.emplace(0, receipt->last);
      return;
    }
    const auto answer = Unpack<Landed>(**message.reply);
    uint32_t place = 0;
    for (const LandingBatch& batch : BatchesIn(Unpack<Land>(message.request))) {
      if (answer.refused.contains(place++)) continue;
      progress_[batch.log].landed.emplace(batch.chunk.first, batch.chunk.last);
    }
  }

  Duration ExposureOf(LogId log) {
    auto& [safe, landed, acknowledged_at] = progress_[log];
    safe = std::max(safe, dr().ledger(log).floor());
    for (; !landed.empty() && landed.begin()->first <= safe + 1; landed.erase(landed.begin())) {
      safe = std::max(safe, landed.begin()->second);
    }
    acknowledged_at.erase(acknowledged_at.begin(), acknowledged_at.upper_bound(safe));
    return acknowledged_at.empty() ? 0s : world().elapsed() - acknowledged_at.begin()->second;
  }

  std::map<LogId, Progress> progress_;
  std::map<std::tuple<std::string, std::string, bool>, Duration> connected_at_;
  Scope load_;
};

// So that a batch which has to go to DR's owner shows in the exposure.
Fate SlowSink(const Message& message) {
  return {.delay = WritesOnDr(message, StreamKind::kLog) ? 150ms : 0ms};
}

bool IsEarlyProbe(const Message& message) {
  return IsRequest(message, Probe::kMethod) && message.from.site == "primary" &&
         Unpack<Probe>(message.request).route.pass_on;
}

class ColdHeir : public testing::TestWithParam<uint64_t> {
 protected:
  // Once the heir first calls on DR, `strike` is given the node that it calls.
  int64_t WorstAfterKill(const std::function<void(Node& door)>& strike) {
    bool has_struck = false;
    pair.trouble = [&](const Message& message) {
      if (IsEarlyProbe(message) && !std::exchange(has_struck, true)) {
        pair.world().After(0s, [&, door = &pair.NodeAt(message.to)] { strike(*door); });
      }
      return SlowSink(message);
    };
    pair.Kill(pair.Owner(pair.primary()));
    const int64_t worst = pair.WorstFor(2s);
    pair.trouble = SlowSink;
    EXPECT_TRUE(has_struck);
    RecordProperty("worst_ms", worst);
    return worst;
  }

  WatchedPair pair{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Seeds, ColdHeir, testing::Range<uint64_t>(1, 4));

TEST_P(ColdHeir, LandsThoughItsDoorIsDead) {
  EXPECT_LE(WorstAfterKill([&](Node& door) { pair.Kill(door); }), 100);
}

TEST_P(ColdHeir, LandsThoughItsDoorIsSilent) {
  EXPECT_LE(WorstAfterKill([](Node& door) { door.machine.Pause(); }), 100);
}

TEST_P(ColdHeir, LandsThoughItsFirstLanderIsSilent) {
  Node* lander = pair.dr().Owner(pair.monitor().grants(pair.dr()).GrantOf(kLog).streams.at(0));
  EXPECT_LE(WorstAfterKill([&](Node&) { lander->machine.Pause(); }), 100);
}

TEST_P(ColdHeir, LandsThoughTheLandersThatItKnewHaveMoved) {
  const auto planned_heir = [&] {
    View view = pair.primary().view();
    view.members.at(view.OwnerOf(kLog).node).up = false;
    return PlanMoves(view, /*balance=*/false).at(0).to;
  };
  std::set<NodeId> former;
  while (!former.contains(planned_heir())) {
    Node& owner = pair.Owner(pair.primary());
    former.insert(owner.id());
    owner.machine.Pause();
    pair.RunFor(2s);
    owner.machine.Resume();
    pair.RunFor(2s);
  }
  for (const LogId stream : ExistingStreams(pair.dr().view())) {
    pair.Kill(*pair.dr().Owner(stream));
    pair.RunFor(8s);
  }
  EXPECT_LE(WorstAfterKill([](Node&) {}), 100);
  EXPECT_TRUE(former.contains(pair.Owner(pair.primary()).id()));
}

// A new line needs DR's owner for its first batches, but no longer than that.
TEST_P(ColdHeir, LandsAsSoonAsItsNewLineHasAGrant) {
  const TermId former = pair.monitor().grants(pair.dr()).GrantOf(kLog).term;
  std::optional<Duration> granted_at;
  size_t at_sink = 0;
  pair.trouble = [&](const Message& message) {
    const Duration now = pair.world().elapsed();
    const auto receipt = message.to.site == "primary" ? ReceiptIn(message) : std::nullopt;
    if (!granted_at && receipt && receipt->grant && receipt->grant.term != former) granted_at = now;
    if (granted_at && now > *granted_at + 21ms && CrossesLink(message)) {
      at_sink += message.method == Batch::kMethod ? 1 : 0;
    }
    // No holder vouches for the takeover, and no lander can be found.
    return Fate{.lost =
                    (message.method == ListDirectories::kMethod && message.to.site == "primary") ||
                    (message.method == Locate::kMethod &&
                     IsLandingStream(Unpack<Locate>(message.request).log))};
  };
  pair.Kill(pair.Owner(pair.primary()));
  pair.RunFor(1500ms);
  pair.trouble = SlowSink;
  EXPECT_TRUE(granted_at);
  EXPECT_EQ(at_sink, 0);
}

// A primary's owner fails while a node of DR has lately failed, and both return.
TEST(Exposure, StaysLowWhileNodesOfBothSitesFail) {
  for (const uint64_t seed : SeedRange("HARBOR_EXPOSURE_SEEDS", 1)) {
    SCOPED_TRACE(seed);
    WatchedPair pair(seed, 2);
    const auto fail_one = [&](Site& site, Node& node) {
      pair.rng().Chance(0.35) ? node.machine.Pause() : pair.Kill(node);
      EXPECT_LE(pair.WorstFor(pair.rng().Between(1s, 4s)), 200) << node.name();
      return std::pair(&site, &node);
    };
    for (int turn = 0; turn < 4; ++turn) {
      const auto on_dr = fail_one(pair.dr(), pair.rng().Pick(pair.dr().nodes()));
      const auto on_primary = fail_one(pair.primary(), pair.Owner(pair.primary()));
      for (const auto& [site, node] : {on_dr, on_primary}) {
        pair.Revive(*site, *node);
        EXPECT_LE(pair.WorstFor(pair.rng().Between(2s, 4s)), 200) << node->name() << " is back";
      }
    }
  }
}

}  // namespace
}  // namespace harbor::simulate
