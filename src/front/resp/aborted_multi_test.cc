// Transactions that do not run.

#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

class AbortedMultiTest : public SessionTest {
 protected:
  Caller& caller = Connect();
};

TEST_F(AbortedMultiTest, ChangesNothing) {
  Caller& other = Connect();
  caller.Ask("CLIENT SETNAME before");
  const std::string queued = "MULTI;CLIENT SETNAME after;CLIENT KILL ID 2;";
  EXPECT_THAT(caller.Ask(queued + "NOPE;EXEC"), HasSubstr("-EXECABORT"));
  EXPECT_THAT(caller.Ask(queued + "DISCARD"), EndsWith("+OK"));
  router.log(0).refusal = Fault::kNoSpace;
  EXPECT_THAT(caller.Ask(queued + "SET b 1;EXEC"), HasSubstr(" -"));
  EXPECT_EQ(caller.Ask("CLIENT GETNAME"), "$6 before");
  EXPECT_FALSE(other.session().killed());
}

TEST_F(AbortedMultiTest, NothingBehindAWatchGetsAnErrorOnWhichLibrariesReconnect) {
  caller.Ask("WATCH b");
  router.store(0).rows->unreadable = true;
  for (const char* command : {"GET {b}hold", "WATCH {b}hold"}) {
    EXPECT_EQ(caller.Ask(command),
              "-ERR the watched transaction cannot go on now: five blocks are lost");
  }
  EXPECT_EQ(caller.Ask("UNWATCH;GET b"), "+OK -CLUSTERDOWN five blocks are lost");
}

TEST_F(AbortedMultiTest, AWatchedOneGetsNoReadOnly) {
  caller.Ask("WATCH b");
  router.settings().role = Role::kStandby;
  router.log(0).refusal = Fault::kReadOnly;
  EXPECT_THAT(caller.Ask("SET b 1;MULTI;SET b 1;EXEC"),
              testing::MatchesRegex(R"(-ERR the watched .* \+OK \+QUEUED -EXECABORT .*)"));
}

TEST_F(AbortedMultiTest, OneThatRunsKeepsItsOrder) {
  EXPECT_THAT(caller.Ask("MULTI;CLIENT GETNAME;CLIENT SETNAME x;CLIENT GETNAME;EXEC"),
              EndsWith("*3 $-1 +OK $1 x"));
  EXPECT_THAT(caller.Ask("MULTI;PING;INCR b;ECHO y;EXEC"), EndsWith("*3 +PONG :1 $1 y"));
}

}  // namespace
}  // namespace harbor::resp
