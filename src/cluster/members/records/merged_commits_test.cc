#include "cluster/members/records/merged_commits.h"

#include <gtest/gtest.h>

#include "cluster/members/placement/ownership.h"
#include "testkit/world/world.h"

namespace harbor {
namespace {

class MergedClaims : public testing::Test {
 protected:
  static constexpr uint32_t kLogs = 10;

  std::map<size_t, Claim> ClaimAll() {
    Gather<Claim> claiming;
    for (uint32_t log = 0; log < kLogs; ++log) {
      claiming.Add(log, Claim::Win(cluster_, LogId{log}));
    }
    std::map<size_t, Claim> won;
    while (auto claim = world_.Run(claiming.Next())) {
      if (!claim->result.Is(Fault::kRefused)) won.emplace(claim->tag, std::move(*claim->result));
    }
    return won;
  }

  sim::World world_;
  Cluster cluster_{world_.network(), world_.meta(), NodeIdOf("owner"), {}};
};

TEST_F(MergedClaims, TakeOneCallAndEachReadsItsOwnPointer) {
  std::map<size_t, Claim> first = ClaimAll();
  Gather<> moves;
  for (auto& [log, claim] : first) {
    moves.Add(log, claim.MovePointer(std::to_string(log)));
  }
  while (auto moved = world_.Run(moves.Next())) {
    *moved->result;
  }
  const std::map<size_t, Claim> second = ClaimAll();
  EXPECT_EQ(world_.etcd().counts().calls, 3);
  ASSERT_EQ(second.size(), kLogs);
  for (const auto& [log, claim] : second) {
    EXPECT_EQ(claim.pointer(), std::to_string(log));
  }
}

TEST_F(MergedClaims, LoseOnlyTheLogThatAnotherHasWon) {
  const NodeId rival = NodeIdOf("rival");
  Cluster other(world_.network(), world_.meta(), rival, {});
  world_.Run(Claim::Win(other, LogId{3}));
  const std::map<size_t, Claim> won = ClaimAll();
  EXPECT_EQ(won.size(), kLogs - 1);
  EXPECT_FALSE(won.contains(3));
  EXPECT_EQ(cluster_.view().OwnerOf(LogId{3}).node, rival);
}

TEST_F(MergedClaims, DoNotReachContentsThatTheNodeJoinedWhileTheyWaited) {
  Gather<Claim> claiming;
  claiming.Add(0, Claim::Win(cluster_, LogId{0}));
  const std::string lineage = LineageKey(cluster_.settings());
  world_.etcd().Apply({.put = {{lineage, ""}}});
  View rebuilt;
  rebuilt.Merge(world_.etcd().Get(lineage));
  cluster_.Reset(rebuilt);
  EXPECT_TRUE(world_.Run(claiming.Next())->result.Is(Fault::kRefused));
  EXPECT_EQ(world_.etcd().Get(OwnerKey(LogId{0})).revision, 0);
}

}  // namespace
}  // namespace harbor
