// Completing a copy whose writer is gone.

#include <gtest/gtest.h>

#include "storage/blocks/complete_copy.h"
#include "testkit/fakes/block_store_rig.h"

namespace harbor::one_store {
namespace {

constexpr Epoch kHeir{3};

TEST(Completion, ReplacesATornEndAndLasts) {
  Rig rig;
  *rig.Append(Id(1), 0, "abcd??");
  rig.Start();
  *rig.Ask(CompleteCopy{kHeir, Id(1), 3, "defgh"});
  EXPECT_EQ(*rig.Read(Id(1)), "abcdefgh");
  EXPECT_EQ(rig.Ask(FenceLog{kHeir, Id(1)})->length, 8);
  EXPECT_EQ(rig.List().at(0).length, 8);
  rig.node.LosePower(Unsynced::kLost);
  rig.Start();
  EXPECT_EQ(*rig.Read(Id(1)), "abcdefgh");
}

TEST(Completion, FollowsAppendsThatAreOnlyInTheJournal) {
  Rig rig;
  for (uint64_t offset = 0; offset < 4; ++offset) {
    *rig.Append(Id(1), offset, "a");
  }
  *rig.Ask(CompleteCopy{kHeir, Id(1), 4, "bc"});
  EXPECT_TRUE(rig.Append(Id(1), 4, "b").Is(Fault::kFenced));
  rig.node.LosePower(Unsynced::kLost);
  rig.Start();
  EXPECT_EQ(*rig.Read(Id(1)), "aaaabc");
}

TEST(Completion, APowerCutTearsNothingThatTheCopyHad) {
  const Bytes block(8 * kKiB, 'b');
  for (uint64_t seed = 0; seed < 60; ++seed) {
    Rig rig(seed);
    *rig.Append(Id(1), 0, block);
    rig.Start();
    rig.node.drive().SetTripwire(seed % 3, [&rig] { rig.node.LosePower(); });
    std::ignore = rig.Ask(CompleteCopy{kHeir, Id(1), 0, block + block});
    rig.Start();
    EXPECT_TRUE(rig.Read(Id(1))->starts_with(block));
  }
}

TEST(Completion, MakesNoCopyAndNoHoleAndObeysFences) {
  Rig rig;
  *rig.Append(Id(1), 0, "abc");
  *rig.Append(Id(2), 0, "abc");
  EXPECT_TRUE(rig.Ask(CompleteCopy{kEpoch, Id(1), 3, "d"}).Is(Fault::kInvalid));
  EXPECT_TRUE(rig.Ask(CompleteCopy{kHeir, Id(1), 4, "e"}).Is(Fault::kRefused));
  EXPECT_TRUE(rig.Ask(CompleteCopy{kHeir, Id(3), 0, "a"}).Is(Fault::kNotFound));
  *rig.Ask(DeleteCopies{kHeir, {Id(2)}});
  EXPECT_TRUE(rig.Ask(CompleteCopy{kHeir, Id(2), 0, "abc"}).Is(Fault::kNotFound));
  *rig.Ask(FenceLog{Epoch{4}, Id(1)});
  EXPECT_TRUE(rig.Ask(CompleteCopy{kHeir, Id(1), 3, "d"}).Is(Fault::kFenced));
  EXPECT_EQ(*rig.Read(Id(1)), "abc");
  EXPECT_EQ(rig.List().size(), 1);
}

}  // namespace
}  // namespace harbor::one_store
