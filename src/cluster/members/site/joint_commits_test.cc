#include "cluster/members/site/joint_commits.h"

#include <gtest/gtest.h>

#include "cluster/members/placement/ownership.h"
#include "testkit/world/world.h"

namespace harbor {
namespace {

TEST(JointCommits, ALogThatWasClaimedByAnotherStopsOnlyItsOwnPointer) {
  sim::World world;
  Cluster cluster(world.network(), world.meta(), NodeIdOf("owner"), {});
  std::vector<Claim> claims;
  for (const uint32_t log : {0, 1, 2}) {
    claims.push_back(world.Run(Claim::Win(cluster, LogId{log})));
  }
  world.etcd().Apply({.put = {{OwnerKey(LogId{1}), PackMeta(Owner{NodeIdOf("heir"), Epoch{2}})}}});

  JointCommits joint;
  Gather<> moves;
  for (size_t log = 0; log < claims.size(); ++log) {
    moves.Add(log, claims[log].MovePointer(fmt::format("mark {}", log), &joint));
  }
  while (auto moved = world.Run(moves.Next())) {
    EXPECT_EQ(moved->result.Is(Fault::kFenced), moved->tag == 1);
  }
  EXPECT_EQ(world.etcd().Get(PointerKey(LogId{0})).value, "mark 0");
  EXPECT_EQ(world.etcd().Get(PointerKey(LogId{1})).value, "");
  EXPECT_EQ(world.etcd().Get(PointerKey(LogId{2})).value, "mark 2");
}

TEST(JointCommits, AGathererAppliesNoPartWhoseConditionFailsAndNoKeyTwice) {
  sim::World world;
  Cluster cluster(world.network(), world.meta(), NodeIdOf("gatherer"), {});
  JointCommits joint;
  const auto applied = [&](std::vector<JoinCommit> requests) {
    Gather<JoinCommit::Reply> calls;
    for (size_t i = 0; i < requests.size(); ++i) {
      calls.Add(i, joint.Serve(cluster, requests[i]));
    }
    std::vector<Bytes> values;
    while (auto call = world.Run(calls.Next())) {
      if (!call->result.ok()) continue;
      const MetaStore::Record written = world.etcd().Get(requests[call->tag].put.at(0).first);
      EXPECT_EQ(written.revision, *call->result);
      values.push_back(written.value);
    }
    return values;
  };
  const auto create = [](const std::string& key, const Bytes& value) {
    return JoinCommit{{{key, 0}}, {{key, value}}};
  };
  EXPECT_EQ(applied({create("a", "first"), create("a", "second"), create("b", "third")}),
            std::vector<Bytes>({"first", "third"}));
  EXPECT_TRUE(applied({create("c", "sound"), create("a", "stale")}).empty());
  EXPECT_EQ(world.etcd().Get("a").value, "first");
  EXPECT_EQ(world.etcd().Get("c").revision, 0);
}

}  // namespace
}  // namespace harbor
