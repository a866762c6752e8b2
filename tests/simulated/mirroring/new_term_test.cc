// What a term that begins a line asks of the log's owner on DR. line_test.cc has the other terms.

#include <gtest/gtest.h>

#include "cluster/members/records/levels.h"
#include "testkit/simulator/landing_pair.h"
#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/operator.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr LogId kLog = Scenario::kLog;

class BreakingPair : public LandingPair {
 public:
  explicit BreakingPair(uint64_t seed, FormatLevel level = FormatLevel::kNewest)
      : LandingPair(seed, level) {
    BreakLines();
  }
};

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
  BreakingPair pair(1);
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
    for (uint64_t seed = 1;; ++seed) {
      ASSERT_LE(seed, 10) << "every heir shipped a tail";
      BreakingPair pair(seed);
      const Cost cost = CostOfMove(pair, move, Trouble::kSlowCommits, kRound);
      EXPECT_GT(cost.worst / 1ms, kCommit / 1ms);
      // A tail of the former term must be stored before the new term's record.
      const Duration limit = (cost.shipped_a_tail ? 4 : 3) * kCommit + kRound;
      EXPECT_LT(cost.worst / 1ms, limit / 1ms);
      EXPECT_LT(cost.above_100ms / 1ms, limit / 1ms);
      pair.Finish();
      if (!cost.shipped_a_tail) break;
    }
  }
}

TEST(NewTerm, AProbeWaitsForNoCommitOfTheSinks) {
  BreakingPair pair(1);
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
void StopAtEmptyTerm(BreakingPair& pair) {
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
  BreakingPair pair(1);
  StopAtEmptyTerm(pair);
  ASSERT_TRUE(pair.monitor().grants(pair.dr()).GrantOf(kLog));
  pair.world().fabric().Cut("primary", "dr");
  pair.Owner(pair.dr());
  EXPECT_FALSE(pair.monitor().grants(pair.dr()).GrantOf(kLog));
  pair.Finish();
}

TEST(NewTerm, AStandbyIsPromotedWithAnEmptyTerm) {
  BreakingPair pair(1);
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
  BreakingPair pair(1);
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
    BreakingPair pair(blocks, GetParam());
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
  BreakingPair pair(1, FormatLevel::kSafeguards);
  StopAtEmptyTerm(pair);
  EXPECT_FALSE(pair.monitor().grants(pair.dr()).GrantOf(kLog));
  pair.Finish();
}

}  // namespace
}  // namespace harbor::simulate
