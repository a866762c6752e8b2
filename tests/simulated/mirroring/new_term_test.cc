// What a log's move on the primary, which begins a new term, asks of its owner on DR.

#include <gtest/gtest.h>

#include "cluster/members/records/levels.h"
#include "storage/blocks/messages.h"
#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr LogId kLog = Scenario::kLog;

enum class Move : uint8_t { kPlanned, kKill };

bool IsRequest(const Message& message, std::string_view method) {
  return message.method == method && message.reply == nullptr;
}

// Whether DR's owner of the log is writing a block of this kind.
bool WritesOnDr(const Message& message, StreamKind kind) {
  if (!IsRequest(message, AppendBlocks::kMethod) || message.to.site != "dr") return false;
  const CopyId copy = Unpack<AppendBlocks>(message.request).copy;
  return copy.log == kLog && copy.kind == kind;
}

std::optional<BatchReceipt> ReceiptIn(const Message& message) {
  if (message.method != Batch::kMethod || message.reply == nullptr || !message.reply->ok()) {
    return std::nullopt;
  }
  return Unpack<BatchReceipt>(**message.reply);
}

// One log under a steady stream of writes, which all land.
class LandingPair : public Scenario {
 public:
  explicit LandingPair(uint64_t seed, FormatLevel level = FormatLevel::kNewest)
      : Scenario(SmallWrites(level), seed) {
    AwaitMirrored(*this, primary());
    // Sites note their reign's age when they first meet, which ends their grants.
    RunFor(5s);
    clients().Start(10ms);
    RunFor(2s);
  }

  void MoveOnPrimary(Move move) {
    Node& owner = Owner(primary());
    if (move == Move::kKill) return owner.machine.Crash();
    owner.machine.Spawn(owner.core->Leave());
  }

 private:
  static Plan SmallWrites(FormatLevel level) {
    Plan plan = MakePlan();
    plan.ceiling = level;
    plan.sites[1].nodes = 12;
    plan.every_value_bytes = 100;
    plan.expiring_share = 0;
    plan.options.open_log.extent_bytes = kMiB;
    plan.options.blocks.journal_bytes = kMiB;
    plan.engine.buffer_bytes = 64 * kMiB;
    return plan;
  }
};

// The age of the oldest committed entry that a disaster would lose, by DR's answers as they leave.
class Exposure {
 public:
  explicit Exposure(Scenario& scenario) : scenario_(scenario) {}

  void Saw(const Message& message) {
    if (!IsOfBatch(message) || message.reply == nullptr || !message.reply->ok()) return;
    if (const auto receipt = ReceiptIn(message)) {
      safe_ = std::max(safe_, receipt->last);
    } else if (Unpack<Landed>(**message.reply).refused.empty()) {
      for (const LandingBatch& batch : BatchesIn(Unpack<Land>(message.request))) {
        landed_.emplace(batch.chunk.first, batch.chunk.last);
      }
    }
  }

  Duration Sample() {
    if (const Node* owner = scenario_.primary().Owner(kLog)) {
      const auto entered = owner->machine.Enter();
      const std::shared_ptr<ServedLog> log = owner->Find(kLog);
      committed_at_.emplace(log->committed(), scenario_.world().elapsed());
      safe_ = std::max(safe_, log->Watermark("dr").value_or(0));
    }
    for (const auto& [first, last] : landed_) {
      if (first <= safe_ + 1) safe_ = std::max(safe_, last);
    }
    const auto oldest = committed_at_.upper_bound(safe_);
    return oldest == committed_at_.end() ? 0s : scenario_.world().elapsed() - oldest->second;
  }

 private:
  Scenario& scenario_;
  Position safe_ = 0;
  std::set<std::pair<Position, Position>> landed_;
  std::map<Position, Duration> committed_at_;
};

struct Cost {
  Duration worst{};
  Duration above_100ms{};  // For how long the exposure was.
};

enum class Trouble : uint8_t { kSlowCommits, kSlowCalls, kPause };

Cost CostOfMove(LandingPair& pair, Move move, Trouble trouble, Duration delay) {
  Node& sink = pair.Owner(pair.dr());
  Exposure exposure(pair);
  std::optional<Duration> taken_over_at;
  pair.intercept = [&](const Message& message) {
    exposure.Saw(message);
    if (!taken_over_at && IsRequest(message, FenceLog::kMethod)) {
      taken_over_at = pair.world().elapsed();
    }
    const bool is_call = message.from.name == sink.name() && message.reply == nullptr;
    const bool is_slow =
        trouble == Trouble::kSlowCalls ||
        (trouble == Trouble::kSlowCommits && message.method == AppendBlocks::kMethod);
    return Fate{.delay = is_call && is_slow ? delay : 0s};
  };
  Cost cost;
  for (Duration time = -1s; time < 5s; time += 1ms) {
    if (time == 0s) pair.MoveOnPrimary(move);
    if (trouble == Trouble::kPause && taken_over_at) {
      const Duration since = pair.world().elapsed() - *taken_over_at;
      if (since <= 1ms) sink.machine.Pause();
      if (since >= delay && sink.machine.loop().paused()) sink.machine.Resume();
    }
    pair.RunFor(1ms);
    const Duration now = exposure.Sample();
    if (time < 0s) continue;
    cost.worst = std::max(cost.worst, now);
    if (now > 100ms) cost.above_100ms += 1ms;
  }
  pair.intercept = nullptr;
  return cost;
}

// Prints the table of journal/heirs-and-the-sink.md.
TEST(NewTerm, DISABLED_Table) {
  const std::vector<std::tuple<std::string, Trouble, Duration>> troubles{
      {"healthy", Trouble::kSlowCommits, 0ms},
      {"commits 50", Trouble::kSlowCommits, 50ms},
      {"commits 200", Trouble::kSlowCommits, 200ms},
      {"calls 50", Trouble::kSlowCalls, 50ms},
      {"paused 2000", Trouble::kPause, 2s}};
  for (const FormatLevel level : {FormatLevel::kNewest, FloorOf(FormatLevel::kNewest)}) {
    for (const auto& [name, trouble, delay] : troubles) {
      for (const Move move : {Move::kPlanned, Move::kKill}) {
        fmt::print("level {} {:12} {:8}", static_cast<int>(level), name,
                   move == Move::kKill ? "kill" : "planned");
        for (uint64_t seed = 1; seed <= 3; ++seed) {
          LandingPair pair(seed, level);
          const Cost cost = CostOfMove(pair, move, trouble, delay);
          fmt::print(" | {:5} for {:5}", cost.worst / 1ms, cost.above_100ms / 1ms);
        }
        fmt::print("\n");
      }
    }
  }
}

TEST(NewTerm, OneCommitEndsTheGrantAddsTheTermAndMakesTheNextGrant) {
  LandingPair pair(1);
  const Grant before = StateOf(pair, pair.dr()).grant;
  std::set<uint64_t> records;
  std::optional<BatchReceipt> first;
  pair.intercept = [&](const Message& message) {
    const auto receipt = ReceiptIn(message);
    if (!first && receipt && receipt->last_term != before.term) first = receipt;
    if (!first && WritesOnDr(message, StreamKind::kDirectory)) {
      records.insert(Unpack<AppendBlocks>(message.request).offset);
    }
    return Fate{.delay = WritesOnDr(message, StreamKind::kLog) ? 20ms : 0ms};
  };
  pair.MoveOnPrimary(Move::kKill);
  ASSERT_TRUE(pair.RunUntil([&] { return first.has_value(); }, 5s));
  EXPECT_EQ(records.size(), 2) << "a stripe and its trailer";
  EXPECT_GT(first->grant.id, before.id);
  EXPECT_EQ(first->grant.term, first->last_term);
  pair.Finish();
}

// It stores what had landed, records the term, and appends. Then landers take over.
TEST(NewTerm, ASlowSinkCostsThreeOfItsCommits) {
  constexpr Duration kRound = 200ms;
  constexpr Duration kCommit = 2 * kRound;  // A stripe and its trailer.
  for (const Move move : {Move::kPlanned, Move::kKill}) {
    LandingPair pair(1);
    const Cost cost = CostOfMove(pair, move, Trouble::kSlowCommits, kRound);
    EXPECT_GT(cost.worst / 1ms, kCommit / 1ms);
    EXPECT_LT(cost.worst / 1ms, (3 * kCommit + kRound) / 1ms);
    EXPECT_LT(cost.above_100ms / 1ms, (3 * kCommit + kRound) / 1ms);
    pair.Finish();
  }
}

TEST(NewTerm, AProbeWaitsForNoCommitOfTheSinks) {
  LandingPair pair(1);
  pair.intercept = [](const Message& message) {
    return Fate{.delay = WritesOnDr(message, StreamKind::kLog) ? 1s : 0s};
  };
  const Position landed = pair.Write();
  pair.AwaitWatermark(landed);
  pair.MoveOnPrimary(Move::kKill);
  pair.Owner(pair.primary());
  pair.RunFor(100ms);
  EXPECT_GE(pair.Watermark(), landed);
  for (Node& node : pair.primary().nodes()) {
    node.machine.LosePower();
  }
  pair.Owner(pair.dr()).machine.LosePower();
  pair.intercept = nullptr;
  EXPECT_GE(pair.ReadAll(pair.dr()), landed);
}

// The record of a new term is committed, and the term's first entry is on no disk.
void StopAtEmptyTerm(LandingPair& pair) {
  const TermId before = StateOf(pair, pair.dr()).grant.term;
  bool is_recording = false;
  bool is_appending = false;
  pair.intercept = [&](const Message& message) {
    is_recording |= WritesOnDr(message, StreamKind::kDirectory);
    const bool appends = is_recording && WritesOnDr(message, StreamKind::kLog);
    is_appending |= appends;
    return Fate{.lost = appends};
  };
  pair.MoveOnPrimary(Move::kKill);
  ASSERT_TRUE(pair.RunUntil([&] { return is_appending; }, 5s));
  pair.RunFor(5ms);
  ASSERT_NE(pair.monitor().grants(pair.dr()).GrantOf(kLog).term, before);
  pair.Owner(pair.dr()).machine.Crash();
  pair.intercept = nullptr;
}

TEST(NewTerm, AnHeirDropsTheGrantOfAnEmptyTerm) {
  LandingPair pair(1);
  StopAtEmptyTerm(pair);
  ASSERT_TRUE(pair.monitor().grants(pair.dr()).GrantOf(kLog));
  pair.world().fabric().Cut("primary", "dr");
  pair.Owner(pair.dr());
  EXPECT_FALSE(pair.monitor().grants(pair.dr()).GrantOf(kLog));
  pair.Finish();
}

TEST(NewTerm, AStandbyIsPromotedWithAnEmptyTerm) {
  LandingPair pair(1);
  const Position landed = *pair.Watermark();
  StopAtEmptyTerm(pair);
  for (Node& node : pair.primary().nodes()) {
    node.machine.LosePower();
  }
  Operator user(pair);
  user.Complete("promote", [&] { return user.Promote(pair.dr(), false); });
  EXPECT_GT(pair.Write(pair.dr()), landed);
}

// A former owner's batch is answered between the record and the term's first entry.
TEST(NewTerm, NoReceiptNamesTheGrantOfAnEmptyTerm) {
  LandingPair pair(1);
  const TermId before = StateOf(pair, pair.dr()).grant.term;
  const std::string former = pair.Owner(pair.primary()).name();
  bool is_held_back = false;
  bool has_begun = false;
  std::vector<BatchReceipt> meanwhile;
  pair.intercept = [&](const Message& message) {
    const auto receipt = ReceiptIn(message);
    if (has_begun && receipt && receipt->last_term == before) meanwhile.push_back(*receipt);
    has_begun |= WritesOnDr(message, StreamKind::kDirectory);
    if (message.from.name == former && IsRequest(message, Batch::kMethod)) {
      is_held_back = true;
      return Fate{.delay = 1s};
    }
    return Fate{.lost = message.from.name == former && IsRequest(message, Land::kMethod),
                .delay = WritesOnDr(message, StreamKind::kDirectory) ? 500ms : 0ms};
  };
  ASSERT_TRUE(pair.RunUntil([&] { return is_held_back; }, 5s));
  pair.MoveOnPrimary(Move::kKill);
  ASSERT_TRUE(pair.RunUntil([&] { return !meanwhile.empty(); }, 5s));
  ASSERT_NE(pair.monitor().grants(pair.dr()).GrantOf(kLog).term, before);
  EXPECT_FALSE(meanwhile.front().grant);
  pair.Finish();
}

class NewTermAtLevel : public testing::TestWithParam<FormatLevel> {};
INSTANTIATE_TEST_SUITE_P(Both, NewTermAtLevel,
                         testing::Values(FloorOf(FormatLevel::kNewest), FormatLevel::kNewest));

TEST_P(NewTermAtLevel, TheSinkMayLosePowerAtAnyBlock) {
  for (size_t blocks = 1; blocks <= 24; blocks += 2) {
    SCOPED_TRACE(blocks);
    LandingPair pair(blocks, GetParam());
    Node& sink = pair.Owner(pair.dr());
    size_t sent = 0;
    pair.intercept = [&](const Message& message) {
      const bool writes =
          WritesOnDr(message, StreamKind::kLog) || WritesOnDr(message, StreamKind::kDirectory);
      return Fate{.lost = writes && ++sent > blocks};
    };
    pair.MoveOnPrimary(Move::kKill);
    ASSERT_TRUE(pair.RunUntil([&] { return sent >= blocks; }, 5s));
    pair.RunFor(1ms);
    sink.machine.LosePower();
    pair.Finish();
  }
}

// An heir of the release before would keep it, and take the next term's entries for the last's.
TEST(NewTerm, BelowLevel4NoGrantIsMadeForAnEmptyTerm) {
  LandingPair pair(1, FormatLevel::kSafeguards);
  StopAtEmptyTerm(pair);
  EXPECT_FALSE(pair.monitor().grants(pair.dr()).GrantOf(kLog));
  pair.Finish();
}

}  // namespace
}  // namespace harbor::simulate
