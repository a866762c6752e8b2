#include "cluster/members/placement/move_pacing.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

class MovePacing : public testing::Test {
 protected:
  // Ten nodes share the logs.
  void Start(uint32_t logs) {
    view_ = {};
    view_.settings.logs = logs;
    while (view_.members.size() < 10) {
      Join();
    }
    CarryOut();
  }

  Member& Join() {
    const std::string name = fmt::format("n{}", view_.members.size());
    return view_.members[NodeIdOf(name)] = {.name = name, .up = true};
  }

  // Yields how many logs moved in each turn.
  std::vector<size_t> CarryOut() {
    for (std::vector<size_t> turns;;) {
      const std::vector<Move> moves = MovesToBegin(view_, PlanMoves(view_, /*balance=*/true));
      if (moves.empty()) return turns;
      turns.push_back(moves.size());
      for (const Move& move : moves) {
        view_.Merge({OwnerKey(move.log), PackMeta(Owner{move.to}), ++revision_});
      }
    }
  }

  View view_;
  MetaStore::Revision revision_ = 0;
};

TEST_F(MovePacing, ANewNodeGetsItsShareAFewAtATime) {
  Start(110);
  Join();
  EXPECT_EQ(CarryOut(), std::vector<size_t>(5, 2));
  Start(4096);
  Join();
  EXPECT_LE(CarryOut().size(), 16);
  EXPECT_TRUE(PlanMoves(view_, /*balance=*/true).empty());
}

TEST_F(MovePacing, LogsThatMustLeaveDoNotWait) {
  Start(1000);
  view_.members.begin()->second.slow = true;
  view_.members.rbegin()->second.up = false;
  EXPECT_EQ(CarryOut(), std::vector<size_t>{200});
}

}  // namespace
}  // namespace harbor
