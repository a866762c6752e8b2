#include "cluster/members/placement/planning.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "cluster/members/placement/former_owners.h"
#include "cluster/members/placement/placement.h"

namespace harbor {
namespace {

class Planning : public testing::Test {
 protected:
  Planning() {
    view_.settings.logs = 12;
    for (const char* name : {"a", "b", "c"}) {
      Join(name);
    }
  }

  void Join(const std::string& name) { view_.members[NodeIdOf(name)] = {.name = name, .up = true}; }
  Member& member(std::string_view name) { return view_.members.at(NodeIdOf(name)); }

  // Makes one move at a time, and expects the rest of the plan to stand.
  std::vector<Move> CarryOut(bool balance) {
    const std::vector<Move> plan = PlanMoves(view_, balance);
    for (size_t i = 0; i < plan.size(); ++i) {
      const Move next = PlanMoves(view_, balance).at(0);
      EXPECT_EQ(std::tie(next.log, next.from, next.to),
                std::tie(plan[i].log, plan[i].from, plan[i].to));
      view_.Merge(
          {OwnerKey(next.log), PackMeta(NextOwner(view_, next.log, next.to, {}, 0)), ++revision_});
    }
    EXPECT_TRUE(PlanMoves(view_, balance).empty());
    return plan;
  }

  size_t LogsOf(std::string_view name) const {
    size_t logs = 0;
    for (uint32_t log = 0; log < view_.settings.logs; ++log) {
      logs += view_.OwnerOf(LogId{log}).node == NodeIdOf(name) ? 1 : 0;
    }
    return logs;
  }

  View view_;
  MetaStore::Revision revision_ = 0;
};

TEST_F(Planning, EmptiesASlowNodeUntilTooFewOthersAreLeft) {
  CarryOut(false);
  member("a").slow = true;
  EXPECT_EQ(CarryOut(false).size(), 4);
  EXPECT_TRUE(CarryOut(true).empty());
  EXPECT_EQ(LogsOf("a"), 0);
  member("b").up = member("c").up = false;
  CarryOut(false);
  EXPECT_EQ(LogsOf("a"), 12);
}

TEST_F(Planning, NodesThatReturnGetTheLogsWhoseFiltersTheyHave) {
  view_.settings.level = FormatLevel::kContinuity;
  view_.settings.logs = 36;
  for (int number = 3; number < 18; ++number) {
    Join(std::to_string(number));
  }
  const std::vector<Move> first = CarryOut(false);
  for (const std::vector<std::string>& names :
       {std::vector<std::string>{"a"}, {"7"}, {"b", "c", "12"}, {"a", "3", "4", "5"}}) {
    for (const bool up : {false, true}) {
      for (const std::string& name : names) {
        member(name).up = up;
      }
      EXPECT_EQ(CarryOut(true).size(), 2 * names.size());
    }
    for (const Move& home : first) {
      EXPECT_EQ(view_.OwnerOf(home.log).node, home.to) << "log " << Raw(home.log);
    }
  }
}

TEST_F(Planning, ANodeThatWarmsUpKeepsItsLogsAndGetsNoMore) {
  CarryOut(false);
  member("a").warming = true;
  member("b").up = false;
  CarryOut(false);
  EXPECT_TRUE(CarryOut(true).empty());
  EXPECT_EQ(LogsOf("a"), 4);
  member("a").warming = false;
  CarryOut(true);
  EXPECT_EQ(LogsOf("a"), 6);
}

TEST_F(Planning, PassesOverTheNeighboursOfANodeInTrouble) {
  view_.members.clear();
  view_.settings.logs = 160;
  for (int node = 0; node < 16; ++node) {
    Join(std::to_string(node));
    member(std::to_string(node)).address = fmt::format("host{}:{}", node % 4, node);
  }
  for (const bool is_slow : {true, false}) {
    member("0").slow = false;
    CarryOut(true);
    member("0").up = member("0").slow = is_slow;
    const std::vector<Move> moves = CarryOut(false);
    EXPECT_EQ(moves.size(), 10);
    for (const Move& move : moves) {
      EXPECT_FALSE(view_.Find(move.to)->address.starts_with("host0:"));
    }
  }
}

TEST_F(Planning, SpreadsNewLogsEvenly) {
  EXPECT_EQ(CarryOut(false).size(), 12);
  EXPECT_EQ(LogsOf("a"), 4);
  EXPECT_EQ(LogsOf("b"), 4);
}

TEST_F(Planning, NewLogsKeepTheirHeirsWhicheverIsClaimedFirst) {
  std::vector<Move> plan = PlanMoves(view_, false);
  while (!plan.empty()) {
    view_.Merge({OwnerKey(plan.back().log), PackMeta(Owner{plan.back().to}), ++revision_});
    plan.pop_back();
    EXPECT_TRUE(std::ranges::equal(PlanMoves(view_, false), plan, {}, &Move::to, &Move::to));
  }
}

TEST_F(Planning, MovesOnlyADeadNodesLogsAndDoesNotWaitForIt) {
  CarryOut(false);
  member("c").up = false;
  const std::vector<Move> moves = CarryOut(true);
  EXPECT_EQ(moves.size(), 4);
  EXPECT_EQ(std::ranges::count(moves, NodeId{}, &Move::from), 4);
  EXPECT_EQ(LogsOf("a"), 6);
}

TEST_F(Planning, ADeadNodesLogsKeepTheirHeirsThroughOtherDeathsAndClaimsInAnyOrder) {
  view_.members.clear();
  view_.settings.logs = 400;
  for (int node = 0; node < 40; ++node) {
    Join(std::to_string(node));
    member(std::to_string(node)).address = fmt::format("host{}:{}", node % 10, node);
  }
  CarryOut(false);
  std::map<LogId, NodeId> heirs;
  for (const char* name : {"17", "7", "37", "27"}) {
    Member dead = member(name);
    dead.up = false;
    view_.Merge({MemberKey(name), PackMeta(dead), ++revision_});
    const std::vector<Move> plan = PlanMoves(view_, false);
    for (const Move& move : plan) {
      EXPECT_EQ(heirs.try_emplace(move.log, move.to).first->second, move.to);
    }
    const Move& claimed = plan[plan.size() / 2];
    view_.Merge({OwnerKey(claimed.log), PackMeta(Owner{claimed.to}), ++revision_});
  }
  EXPECT_EQ(heirs.size(), 40);
}

TEST_F(Planning, HasALeavingNodeLetGoFirst) {
  CarryOut(false);
  member("b").duty = Duty::kDraining;
  member("c").stopping = true;
  EXPECT_EQ(std::ranges::count(CarryOut(false), NodeId{}, &Move::from), 0);
  EXPECT_EQ(LogsOf("a"), 12);
}

TEST_F(Planning, GivesANewNodeItsShareOnlyWhenAskedToBalance) {
  CarryOut(false);
  Join("d");
  EXPECT_TRUE(PlanMoves(view_, false).empty());
  EXPECT_EQ(CarryOut(true).size(), 3);
  EXPECT_EQ(LogsOf("d"), 3);
}

TEST_F(Planning, PlansNothingWhenNoNodeTakesWork) {
  for (auto& [id, node] : view_.members) {
    node.stopping = true;
  }
  EXPECT_TRUE(PlanMoves(view_, true).empty());
}

TEST_F(Planning, GivesALogToTheLightestNodeThatFollowsItsLastOwnerOnTheRing) {
  view_.settings.logs = 40;
  for (int node = 3; node < 40; ++node) {
    Join(std::to_string(node));
  }
  CarryOut(false);
  for (auto& [dead, record] : view_.members) {
    record.up = false;
    const auto distance = [last = dead](NodeId node) { return RingPlace(node) - RingPlace(last); };
    const std::vector<Move> moves = PlanMoves(view_, false);
    ASSERT_EQ(moves.size(), 1);
    EXPECT_EQ(moves[0].to, std::ranges::min(FitOwners(view_).nodes(), {}, distance));
    record.up = true;
  }
}

TEST_F(Planning, EveryOtherNodeStandsInButNeverMoreThanTwoAtOnce) {
  for (int node = 3; node < 20; ++node) {
    Join(std::to_string(node));
  }
  const FitOwners fit(view_);
  for (const Move& move : PlanMoves(view_, false)) {
    const StandIns line(fit, move);
    std::set<NodeId> had_turn;
    for (Duration ownerless{}; ownerless < 20 * 5s; ownerless += 1s) {
      const auto tries = [&](NodeId node) { return line.IsTurnOf(node, ownerless); };
      EXPECT_EQ(std::ranges::count_if(fit.nodes(), tries), std::min<int64_t>(ownerless / 5s, 2));
      std::ranges::copy_if(fit.nodes(), std::inserter(had_turn, had_turn.end()), tries);
    }
    EXPECT_EQ(had_turn.size(), 19);
    EXPECT_FALSE(had_turn.contains(move.to));
  }
}

}  // namespace
}  // namespace harbor
