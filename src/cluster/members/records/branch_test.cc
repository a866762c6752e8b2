#include <gtest/gtest.h>

#include "cluster/members/records/view.h"

namespace harbor {
namespace {

TEST(Branches, ALaterOneHasNewLogIdsButTheSameRecords) {
  Branches branches;
  const Branch first = branches.Add({.name = "a"}, 8);
  const Branch beside = branches.Add({.name = "b"}, 8);
  branches.End(first.number);
  const Branch later = branches.Add({.name = "a"}, 8);
  const LogId parent{7};
  EXPECT_NE(later.LogFor(parent), first.LogFor(parent));
  EXPECT_EQ(OwnerKey(later.LogFor(parent)), OwnerKey(first.LogFor(parent)));
  EXPECT_NE(OwnerKey(later.LogFor(parent)), OwnerKey(beside.LogFor(parent)));
  EXPECT_EQ(ParentOf(later.LogFor(parent)), parent);
  EXPECT_EQ(branches.Of(later.LogFor(parent))->number, later.number);
  EXPECT_TRUE(branches.HasEnded(first.LogFor(parent)));
}

TEST(Branches, SettingsThatNeverHadOneDoNotEndIt) {
  Branches branches;
  const Branches before = branches;
  EXPECT_FALSE(before.HasEnded(branches.Add({.name = "a"}, 1).number));
}

TEST(Branches, RefuseATakenNameAndTooMany) {
  Branches branches;
  branches.Add({.name = "0"}, kSlots);
  EXPECT_THROW(branches.Add({.name = "0"}, 1), Error);
  EXPECT_THROW(branches.Add({.name = "1"}, kSlots), Error);
  for (uint32_t i = 1; i < kMostBranches; ++i) {
    branches.Add({.name = std::to_string(i)}, 4096);
  }
  EXPECT_THROW(branches.Add({.name = "more"}, 1), Error);
}

TEST(Branches, ALogOfOneHasNoPeerOrReignAndWritesOnlyWhileOpen) {
  Settings site{.role = Role::kPrimary, .peers = {{"dr"}}, .followed = {ClusterId{1}, 5}};
  const Branch branch = site.branches.Add({.name = "a"}, 1);
  for (const auto stage :
       {Branch::Stage::kFilling, Branch::Stage::kOpen, Branch::Stage::kClosing}) {
    site.branches.Advance(branch.number, stage);
    const auto own = UnpackMeta<Settings>(PackMeta(site.OfLog(branch.LogFor(LogId{0}))));
    EXPECT_EQ(own.TakesWrites(), stage == Branch::Stage::kOpen);
    EXPECT_FALSE(own.TakesEntries());
    EXPECT_TRUE(own.peers.empty() && own.followed.empty());
  }
}

TEST(Branches, AnAddressKeepsItsHost) {
  EXPECT_EQ(Branch{.port_offset = 20}.AddressBeside("[::1]:7100"), "[::1]:7120");
}

}  // namespace
}  // namespace harbor
