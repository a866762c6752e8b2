// A standby's grant covers a line of terms, so a move on the primary needs no owner on DR.

#include <gtest/gtest.h>

#include "cluster/members/placement/landing_streams.h"
#include "log/commit/landed_terms.h"
#include "testkit/simulator/faults.h"
#include "testkit/simulator/landing_pair.h"
#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/seed_range.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr LogId kLog = Scenario::kLog;

const Grant& GrantOnDr(Scenario& scenario, LogId log = kLog) {
  return scenario.monitor().grants(scenario.dr()).GrantOf(log);
}

Term LastTerm(Scenario& scenario, Site& site) {
  return StateOf(scenario, site).history.terms.back();
}

// The term that begins with a batch which a lander confirms.
std::optional<Term> TermLandedBy(const Message& message) {
  if (message.method != Land::kMethod || message.reply == nullptr || !message.reply->ok() ||
      !Unpack<Landed>(**message.reply).refused.empty()) {
    return std::nullopt;
  }
  for (const LandingBatch& batch : BatchesIn(Unpack<Land>(message.request))) {
    if (batch.begins) return Unpack<Term>(*batch.begins);
  }
  return std::nullopt;
}

class LineAfter : public testing::TestWithParam<Move> {};
INSTANTIATE_TEST_SUITE_P(Both, LineAfter, testing::Values(Move::kPlanned, Move::kKill));

TEST_P(LineAfter, NoTroubleOfTheSinksRaisesTheExposure) {
  for (const auto& [trouble, delay] : {std::pair<Trouble, Duration>{Trouble::kSlowCommits, 200ms},
                                       {Trouble::kSlowCalls, 50ms},
                                       {Trouble::kPause, 2s}}) {
    SCOPED_TRACE(Raw(trouble));
    LandingPair pair(1);
    const Grant before = GrantOnDr(pair);
    const Term former = LastTerm(pair, pair.primary());
    EXPECT_LE(CostOfMove(pair, GetParam(), trouble, delay).worst / 1ms, 100);
    EXPECT_EQ(GrantOnDr(pair).id, before.id);
    const Term term = LastTerm(pair, pair.dr());
    EXPECT_GT(term.first, former.first);
    EXPECT_EQ(term.id, LastTerm(pair, pair.primary()).id);
    pair.Finish();
  }
}

// It then has to connect to the landers, which is still much quicker than the sink's failover.
TEST_P(LineAfter, AnHeirWhoseDoorFailsStillLandsAhead) {
  LandingPair pair(1);
  auto& of_fabric = pair.world().fabric().intercept;
  of_fabric = [usual = of_fabric](const Message& message) {
    if (message.method == Land::kMethod && message.reply != nullptr &&
        (message.from.site == message.to.site || Unpack<Land>(message.request).route.pass_on)) {
      *message.reply = Error(Fault::kUnavailable, "the door is stopping");
    }
    return usual(message);
  };
  EXPECT_LE(CostOfMove(pair, GetParam(), Trouble::kPause, 2s).worst / 1ms, 300);
  pair.Finish();
}

TEST_P(LineAfter, TheStandbyLearnsWhereItsSourceIsNow) {
  LandingPair pair(1);
  const Address before = StateOf(pair, pair.dr()).origin.addresses.at(0);
  pair.MoveOnPrimary(GetParam());
  const Address after = StateOf(pair, pair.dr()).origin.addresses.at(0);
  EXPECT_NE(after, before);
  EXPECT_EQ(after, pair.primary().view().Find(pair.Owner(pair.primary()).id())->link_address);
}

TEST(Line, ATermThatTheClockBeginsNeedsNoSink) {
  LandingPair pair(1);
  size_t at_sink = 0;
  std::optional<Term> landed;
  pair.intercept = [&](const Message& message) {
    at_sink += IsRequest(message, Batch::kMethod) ? 1 : 0;
    if (auto term = TermLandedBy(message)) landed = term;
    return Fate{};
  };
  for (Node& node : pair.primary().nodes()) {
    node.machine.SetWallSkew(-200ms);
  }
  ASSERT_TRUE(pair.RunUntil([&] { return landed.has_value(); }, 60s));
  EXPECT_EQ(StateOf(pair, pair.dr()).history.IdAt(landed->first), landed->id);
  EXPECT_EQ(at_sink, 0);
  pair.Finish();
}

// The primary is then gone. Yields the term, which only a stream has, and what landed of it.
std::pair<Term, Position> LandATermUnseen(LandingPair& pair) {
  std::optional<Term> landed;
  pair.intercept = [&](const Message& message) {
    if (auto term = TermLandedBy(message)) landed = term;
    return Fate{.lost = IsRequest(message, Remind::kMethod)};
  };
  pair.clients().Stop();
  pair.RunFor(100ms);
  pair.MoveOnPrimary(Move::kKill);
  const Position last = pair.Write(3);
  pair.AwaitWatermark(last);
  EXPECT_LT(pair.Status(pair.dr()).last, landed.value().first);
  for (Node& node : pair.primary().nodes()) {
    node.machine.LosePower();
  }
  pair.intercept = nullptr;
  return {landed.value(), last};
}

TEST(Line, AnHeirOnTheStandbyFindsATermThatHasOnlyLanded) {
  LandingPair pair(1);
  const auto [term, last] = LandATermUnseen(pair);
  pair.Owner(pair.dr()).machine.LosePower();
  EXPECT_GE(pair.ReadAll(pair.dr()), last);
  EXPECT_EQ(StateOf(pair, pair.dr()).history.IdAt(last), term.id);
  pair.Finish();
}

TEST(Line, APromotionKeepsATermThatHasOnlyLanded) {
  LandingPair pair(1);
  const auto [term, last] = LandATermUnseen(pair);
  Operator user(pair);
  user.Complete("promote", [&] { return user.Promote(pair.dr(), false); });
  const Position written = pair.Write(pair.dr());
  const History history = StateOf(pair, pair.dr()).history;
  EXPECT_EQ(history.IdAt(last), term.id);
  EXPECT_NE(history.At(written)->line(), term.line());
}

TEST(Line, BelowFullWidthAStandbyShowsATermThatHasOnlyLanded) {
  for (const bool owner_stays : {true, false}) {
    SCOPED_TRACE(owner_stays);
    Plan plan = LandingPair::SmallWrites(FormatLevel::kNewest);
    plan.sites[1].nodes = 4;
    LandingPair pair(1, plan);
    const auto [term, last] = LandATermUnseen(pair);
    const Node& owner = pair.Owner(pair.dr());
    const auto falls = [&](const Node& node) { return (&node != &owner) == owner_stays; };
    std::ranges::find_if(pair.dr().nodes(), falls)->machine.LosePower();
    EXPECT_GE(pair.ReadAll(pair.dr()), last);
    Node& heir = pair.Owner(pair.dr());
    {
      const auto entered = heir.machine.Enter();
      EXPECT_EQ(heir.Find(kLog)->TermAt(last), term.id);
    }
    pair.Finish();
  }
}

TEST(Line, TheStandbysOwnerMayLosePowerAtAnyBlockOfALandedTerm) {
  for (size_t blocks = 1; blocks <= 24; blocks += 2) {
    SCOPED_TRACE(blocks);
    LandingPair pair(blocks);
    Node& sink = pair.Owner(pair.dr());
    bool has_landed = false;
    size_t sent = 0;
    pair.intercept = [&](const Message& message) {
      has_landed |= TermLandedBy(message).has_value();
      const bool writes =
          WritesOnDr(message, StreamKind::kLog) || WritesOnDr(message, StreamKind::kDirectory);
      return Fate{.lost = has_landed && writes && ++sent > blocks};
    };
    pair.MoveOnPrimary(Move::kKill);
    ASSERT_TRUE(pair.RunUntil([&] { return sent >= blocks; }, 10s));
    pair.RunFor(1ms);
    sink.machine.LosePower();
    pair.Finish();
  }
}

// Its heir has the stored grant, and DR's owner cannot tell it that it is short.
TEST(Line, APrimaryThatIsPutBackLandsNothing) {
  Plan plan = LandingPair::SmallWrites(FormatLevel::kNewest);
  Scenario pair(plan);
  AwaitMirrored(pair, pair.primary());
  pair.RunFor(8s);
  ASSERT_TRUE(StateOf(pair, pair.primary()).peer_evidence->at("dr").used);
  pair.primary().etcd().down = true;
  std::map<Node*, sim::Drive::Image> images;
  for (Node& node : pair.primary().nodes()) {
    images[&node] = node.machine.drive().SyncedImage();
  }
  const Position kept = pair.Status(pair.primary()).last;
  pair.AwaitWatermark(kept + 2);
  Position landed = 0;
  pair.intercept = [&](const Message& message) {
    if (IsRequest(message, Land::kMethod)) landed = std::max(landed, FirstLandingIn(message));
    return Fate{.lost = message.method == Probe::kMethod || message.method == "mirror.recall"};
  };
  for (auto& [node, image] : images) {
    // The site keeps its time, since a new spell would begin a line in any case.
    node->machine.Crash();
    sim::Drive& drive = node->machine.drive();
    drive.LosePower(sim::Drive::Unsynced::kKept);
    image.files["clock"] = drive.SyncedImage().files.at("clock");
    drive.Restore(image);
  }
  pair.primary().etcd().down = false;
  pair.monitor().AllowGoingBack(pair.primary());
  pair.primary().ledger(kLog).Fork(Epoch{Raw(pair.primary().view().OwnerOf(kLog).epoch) + 1}, kept);
  pair.primary().BootStopped();
  pair.Owner(pair.primary());
  const Term term = LastTerm(pair, pair.primary());
  EXPECT_LE(term.first, kept + 2);
  EXPECT_NE(term.line(), GrantOnDr(pair).term);
  EXPECT_EQ(landed, 0);
}

TEST(Line, ALanderTakesOnlyTheTermThatItsBatchBegins) {
  const TermId line{3};
  const Term term{.first = 7, .id = TermId{5}, .tags = {ClusterId{1}}, .continues = line};
  EXPECT_FALSE(TermBegunAt(term, 8));
  const Bytes packed = TermBegunAt(term, 7).value();
  CheckTermBegunAt(packed, line, 7);
  EXPECT_THROW(CheckTermBegunAt(packed, line, 8), Error);
  EXPECT_THROW(CheckTermBegunAt(packed, TermId{9}, 7), Error);
  EXPECT_THROW(CheckTermBegunAt(packed.substr(1), line, 7), Error);
  Term unshipped = term;
  unshipped.tags.clear();
  EXPECT_THROW(CheckTermBegunAt(Pack(unshipped), line, 7), Error);
}

// So many logs and nodes that the senders have different streams.
class WidePair : public Scenario {
 public:
  explicit WidePair(uint64_t seed) : Scenario(WidePlan(), seed) {
    AwaitMirrored(*this, primary());
    RunFor(8s);
  }

  std::vector<LogId> StreamsWantedFor(LogId log) {
    return SharedStreamsFor(dr().view(), primary().view().OwnerOf(log).node);
  }

  // Yields a log whose heir has none of the streams that its grant names first.
  LogId KillAnOwner() {
    for (const LogId victim : logs()) {
      primary().Owner(victim)->machine.Crash();
      RunFor(700ms);
      for (const LogId log : logs()) {
        if (std::ranges::count(StreamsWantedFor(log), GrantOnDr(*this, log).streams.at(0)) == 0) {
          return log;
        }
      }
      primary().BootStopped();
      RunFor(15s);
    }
    throw Violation("every heir has its predecessor's streams");
  }

  // Yields whether the stream confirms an entry that the source will never get to.
  bool LandBeyondAGap(LogId log, LogId stream) {
    Bytes entry;
    AppendEntry(entry, WallMs{1} << 44, "");
    const Chunk chunk = PlainChunk(ParseRun(primary().Status(log)->last + 1'000'000, entry));
    const Grant& grant = GrantOnDr(*this, log);
    const Land land{.route = {log, primary().view().settings.id, dr().view().settings.id},
                    .stream = stream,
                    .batches = Pack(std::vector<LandingBatch>{{log, grant.id, grant.term, chunk}})};
    return Attempt(dr().CallOwner(stream, land))->refused.empty();
  }

 private:
  static Plan WidePlan() {
    Plan plan = LandingPair::SmallWrites(FormatLevel::kNewest);
    plan.logs = 34;
    plan.sites[0].nodes = 8;
    plan.sites[1].nodes = 17;
    return plan;
  }
};

TEST(MovingGrant, FollowsTheHeirAndSendsNoBatchToTheSink) {
  WidePair pair(1);
  size_t at_sink = 0;
  pair.intercept = [&](const Message& message) {
    at_sink += IsRequest(message, Batch::kMethod) ? 1 : 0;
    return Fate{};
  };
  const LogId log = pair.KillAnOwner();
  const GrantId id = GrantOnDr(pair, log).id;
  at_sink = 0;
  pair.clients().Start(10ms);
  pair.Await(
      "the move", [&] { return GrantOnDr(pair, log).streams == pair.StreamsWantedFor(log); }, 20s);
  pair.RunFor(1s);
  EXPECT_EQ(GrantOnDr(pair, log).id, id);
  EXPECT_EQ(at_sink, 0);
  pair.Finish();
}

TEST(MovingGrant, KeepsAStreamThatHasABatchBeyondAGap) {
  WidePair pair(1);
  const LogId log = pair.KillAnOwner();
  const LogId former = GrantOnDr(pair, log).streams.at(0);
  pair.Await("the wider grant", [&] { return GrantOnDr(pair, log).streams.size() > 2; });
  ASSERT_TRUE(pair.LandBeyondAGap(log, former));
  pair.RunFor(15s);
  EXPECT_TRUE(GrantOnDr(pair, log).Names(former));
}

// The source never hears of the new streams, and the standby is slow to store.
TEST(MovingGrant, ClosesAStreamAndStoresItsBatchesBeforeItDropsIt) {
  WidePair pair(1);
  const LogId log = pair.KillAnOwner();
  const LogId former = GrantOnDr(pair, log).streams.at(0);
  pair.Await("the wider grant", [&] { return GrantOnDr(pair, log).streams.size() > 2; });
  bool is_closed = false;
  pair.intercept = [&](const Message& message) {
    if (IsRequest(message, Collect::kMethod)) {
      const auto request = Unpack<Collect>(message.request);
      if (request.log == log && request.stream == former) is_closed = request.close;
    }
    const bool stores = AppendsEntries(message) && message.to.site == "dr" &&
                        Unpack<AppendBlocks>(message.request).copy.log == log;
    return Fate{.lost = message.method == CheckInForGrant::kMethod, .delay = stores ? 700ms : 0ms};
  };
  ASSERT_TRUE(pair.RunUntil([&] { return !GrantOnDr(pair, log).Names(former); }, 30s));
  EXPECT_TRUE(is_closed);
  EXPECT_FALSE(pair.LandBeyondAGap(log, former));
  pair.Finish();
}

// Logs keep moving on the primary, so that faults meet landed terms and grants that are moving.
TEST(MovingGrant, HoldsUnderRandomFaults) {
  for (const uint64_t seed : SeedRange("HARBOR_MOVING_GRANT_SEEDS", 2)) {
    SCOPED_TRACE(seed);
    WidePair pair(seed);
    pair.clients().Start(20ms);
    Faults faults(pair);
    const auto move_logs = [&] {
      std::deque<Node>& nodes = pair.primary().nodes();
      Node& node = nodes[pair.rng().Below(nodes.size())];
      if (!node.machine.running()) return;
      node.machine.Crash();
      pair.RunFor(pair.rng().Between(500ms, 3s));
      if (!node.gone && !node.machine.running()) pair.primary().Boot(node);
    };
    move_logs();
    pair.RunFor(pair.rng().Between(0s, 7s));
    faults.Start();
    for (int round = 0; round < 3; ++round) {
      pair.RunFor(pair.rng().Between(0s, 4s));
      move_logs();
    }
    faults.Heal();
    pair.clients().Stop();
    AwaitMirrored(pair, pair.primary());
  }
}

}  // namespace
}  // namespace harbor::simulate
