#include "cluster/members/placement/former_owners.h"

#include <gtest/gtest.h>

#include "cluster/members/site/revision_ages.h"
#include "testkit/world/world.h"

namespace harbor {
namespace {

constexpr LogId kLog{3};

class FormerOwnersTest : public testing::Test {
 protected:
  FormerOwnersTest() { view.settings.level = FormatLevel::kContinuity; }

  void Put(const Owner& owner) { view.Merge({OwnerKey(kLog), PackMeta(owner), ++revision}); }
  void MoveTo(uint32_t node, MetaStore::Revision hour_old = 0) {
    Put(NextOwner(view, kLog, NodeId{node}, Epoch{1}, hour_old));
  }

  // One letter for each of the nodes 1 to 4: yes, no or unknown.
  std::string Shown(MetaStore::Revision hour_old = 0) const {
    std::string letters;
    for (uint32_t node = 1; node <= 4; ++node) {
      letters += "uny"[static_cast<size_t>(WasShownFor(view, kLog, NodeId{node}, hour_old))];
    }
    return letters;
  }

  View view;
  MetaStore::Revision revision = 0;
};

TEST_F(FormerOwnersTest, EachCountsUntilTheRecordThatReplacedItIsAnHourOld) {
  EXPECT_EQ(Shown(), "yyyy") << "a map shows any node for a log that has no owner";
  MoveTo(1);
  EXPECT_EQ(Shown(), "ynnn");
  MoveTo(2);
  MoveTo(2);
  MoveTo(3);
  EXPECT_EQ(Shown(1), "yyyn");
  EXPECT_EQ(Shown(2), "nyyn");
  EXPECT_EQ(Shown(3), "nyyn");
  EXPECT_EQ(Shown(4), "nnyn");
  MoveTo(4, 2);
  EXPECT_EQ(Shown(), "nyyy") << "a node that has just started knows what the writer knew";
}

TEST_F(FormerOwnersTest, BeforeFinalizingNoneIsStoredAndSoAllAreUnknownForAnHour) {
  view.settings.level = FormatLevel::kSafeguards;
  MoveTo(1);
  MoveTo(2);
  EXPECT_FALSE(view.OwnerOf(kLog).former);
  EXPECT_EQ(Shown(1), "uyuu");
  EXPECT_EQ(Shown(2), "nynn");
  view.settings.level = FormatLevel::kContinuity;
  MoveTo(3);
  EXPECT_EQ(Shown(1), "uyyu");
  EXPECT_EQ(Shown(2), "nyyn");
}

TEST_F(FormerOwnersTest, AfterRecoverAllAreUnknownUntilAnHourAfterTheClaim) {
  Put({});
  MoveTo(1, 1);
  EXPECT_EQ(Shown(1), "yuuu");
  EXPECT_EQ(Shown(2), "ynnn");
}

TEST_F(FormerOwnersTest, ANodeCountsForTheAddressesThatItHasHadWithinTheHour) {
  const auto join = [this](const std::string& name, const Address& address,
                           MetaStore::Revision hour_old = 0) {
    Member record{.name = name, .client_address = address};
    NoteFormerAddresses(view, record, hour_old);
    view.Merge({MemberKey(name), PackMeta(record), ++revision});
    return record;
  };
  const NodeId owner = join("owner", "a:1").id();
  MoveTo(Raw(owner));
  EXPECT_FALSE(join("owner", "a:1").former_client_addresses);
  join("owner", "b:1");
  const MetaStore::Revision moved = revision;
  join("owner", "c:1");
  const NodeId other = join("other", "a:1").id();
  EXPECT_EQ(WasShownFor(view, kLog, other, moved - 1), Truth::kYes);
  EXPECT_EQ(WasShownFor(view, kLog, other, moved), Truth::kNo);
  EXPECT_EQ(join("owner", "c:1", moved).former_client_addresses->size(), 1);
  view.settings.level = FormatLevel::kSafeguards;
  EXPECT_FALSE(join("owner", "d:1").former_client_addresses);
}

TEST(RevisionAges, NoneIsOldBeforeItsHourIsOver) {
  sim::World world;
  RevisionAges ages;
  ages.NoteSeen(5);
  world.RunFor(30min);
  ages.NoteSeen(9);
  world.RunFor(30min - 1ms);
  EXPECT_EQ(ages.HourOld(), 0);
  world.RunFor(61s);
  ages.NoteSeen(12);
  EXPECT_EQ(ages.HourOld(), 5);
  ages.NoteOld(7);
  EXPECT_EQ(ages.HourOld(), 7);
  world.RunFor(30min);
  EXPECT_EQ(ages.HourOld(), 9);
}

}  // namespace
}  // namespace harbor
