// A wait that names an entry confirms that very write, or fails.

#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class EntryWaitTest : public SessionTest {
 protected:
  EntryWaitTest() { router.store(0).terms[1] = TermId{0xa1}; }

  std::string Write() {
    const std::string reply = caller.Ask("MULTI;INCR b;HARBOR.ENTRY b;EXEC");
    return reply.substr(reply.rfind(' ') + 1);
  }

  void Confirm(const std::string& peer, Position position) {
    router.log(0).SetWatermark(peer, position);
  }

  Caller& caller = Connect();
};

TEST_F(EntryWaitTest, TheNameIsOfTheTransactionsOwnEntryWhereverItIsAskedFor) {
  EXPECT_EQ(Write(), "3300-00000000000000a1-1");
  EXPECT_THAT(caller.Ask("MULTI;HARBOR.ENTRY b;INCR b;EXEC"), HasSubstr("a1-2 :2"));
  EXPECT_THAT(caller.Ask("EVAL \"return redis.call('HARBOR.ENTRY', 'b')\" 1 b"), HasSubstr("a1-3"));
  EXPECT_EQ(router.log(0).last(), 3) << "one that only reads makes an entry too";
  caller.Ask("MULTI;GET b;EXEC;EVAL \"return 1\" 1 b");
  EXPECT_EQ(router.log(0).last(), 3);
  EXPECT_THAT(caller.Ask("HARBOR.ENTRY b"), StartsWith("-ERR HARBOR.ENTRY names the write"));
}

TEST_F(EntryWaitTest, NeedsANewReceiptFromEveryPeerButForNoLaterEntry) {
  const std::string entry = Write();
  Confirm("dr", 1);
  caller.Ask("INCR b");
  Caller& other = Connect();
  EXPECT_EQ(other.Ask("HARBOR.WAIT b 0 ENTRY " + entry), "");
  Confirm("audit", 1);
  EXPECT_EQ(other.Replies(), "");
  Confirm("dr", 1);
  EXPECT_EQ(other.Replies(), ":1");
}

TEST_F(EntryWaitTest, FailsIfAnotherEntryHasThatPositionOrNoneHas) {
  const std::string entry = Write();
  EXPECT_THAT(caller.Ask("HARBOR.WAIT b 0 ENTRY 3300-00000000000000a1-2"), StartsWith("-STALEERA"));
  EXPECT_EQ(caller.Ask("HARBOR.WAIT b 0 ENTRY " + entry), "");
  router.store(0).terms[1] = TermId{0xb3};
  Confirm("dr", 1);
  Confirm("audit", 1);
  EXPECT_THAT(caller.Replies(), StartsWith("-STALEERA"));
  EXPECT_THAT(Connect().Ask("HARBOR.WAIT b 0 ENTRY " + entry), StartsWith("-STALEERA"));
}

TEST_F(EntryWaitTest, IsNotHeldUpByAnotherWritesRefusal) {
  const std::string entry = Write();
  EXPECT_THAT(caller.Ask("EVALSHA " + Bytes(40, 'a') + " 1 b;HARBOR.WAIT b 0 ENTRY " + entry),
              StartsWith("-NOSCRIPT"));
  Confirm("dr", 1);
  Confirm("audit", 1);
  EXPECT_EQ(caller.Replies(), ":1");
}

TEST_F(EntryWaitTest, RefusesWhatIsNoNameOrIsOfAnotherSlotOrSite) {
  const std::string entry = Write();
  for (const std::string bad :
       {"0", "3300", "3300-a1-1", "3300-0000000000000000-9", "--", "68836-00000000000000a1-1",
        "3300-00000000000000a1-0", "3300-00000000000000a1-1-"}) {
    EXPECT_THAT(caller.Ask("HARBOR.WAIT b 0 ENTRY " + bad), StartsWith("-ERR ENTRY takes")) << bad;
  }
  EXPECT_THAT(caller.Ask("HARBOR.WAIT a 0 ENTRY " + entry), StartsWith("-ERR that entry was not"));
  router.settings().role = Role::kStandby;
  EXPECT_THAT(caller.Ask("HARBOR.WAIT b 0 ENTRY " + entry), StartsWith("-READONLY"));
}

}  // namespace
}  // namespace harbor::resp
