#include "cluster/members/placement/ownership.h"

#include <gtest/gtest.h>

#include "testkit/world/world.h"

namespace harbor {
namespace {

constexpr LogId kLog{0};

// etcd is restored between two claims of one log, which so have the same epoch and revision.
class TwinClaims : public testing::Test {
 protected:
  TwinClaims() {
    const auto restore = world_.etcd().Backup();
    former_.emplace(world_.Run(Claim::Win(of_former_, kLog)));
    restore();
    rival_.emplace(world_.Run(Claim::Win(of_rival_, kLog)));
  }

  Bytes PointerInEtcd() { return world_.etcd().Get(PointerKey(kLog)).value; }

  sim::World world_;
  Cluster of_former_{world_.network(), world_.meta(), NodeIdOf("former"), {}};
  Cluster of_rival_{world_.network(), world_.meta(), NodeIdOf("rival"), {}};
  std::optional<Claim> former_;
  std::optional<Claim> rival_;
};

TEST_F(TwinClaims, EtcdVouchesOnlyForTheOneThatItNames) {
  EXPECT_TRUE(world_.Run(Try(former_->Confirm())).Is(Fault::kFenced));
  EXPECT_TRUE(world_.Run(Try(rival_->Confirm())).ok());
}

TEST_F(TwinClaims, TheFormerDoesNotMoveItsRivalsPointer) {
  world_.Run(rival_->MovePointer("the rival's"));
  EXPECT_TRUE(world_.Run(Try(former_->MovePointer("the former's"))).Is(Fault::kFenced));
  EXPECT_EQ(PointerInEtcd(), "the rival's");
}

TEST_F(TwinClaims, TheFormerDoesNotHandOverItsRivalsLog) {
  world_.Run(former_->HandTo(NodeIdOf("heir")));
  EXPECT_TRUE(world_.Run(Try(rival_->Confirm())).ok());
}

TEST(TwinMoves, TheFormerDoesNotMoveAPointerThatItsRivalMovedAtTheSameRevision) {
  sim::World world;
  Cluster of_former(world.network(), world.meta(), NodeIdOf("former"), {});
  Cluster of_rival(world.network(), world.meta(), NodeIdOf("rival"), {});
  const auto restore = world.etcd().Backup();
  Claim former = world.Run(Claim::Win(of_former, kLog));
  world.Run(former.MovePointer("the former's first"));
  restore();
  Claim rival = world.Run(Claim::Win(of_rival, kLog));
  world.Run(rival.MovePointer("the rival's"));
  EXPECT_TRUE(world.Run(Try(former.MovePointer("the former's second"))).Is(Fault::kFenced));
  EXPECT_EQ(world.etcd().Get(PointerKey(kLog)).value, "the rival's");
}

}  // namespace
}  // namespace harbor
