// The stated limits in which a library sends the same requests as a correct client would. Each test
// demands the right answer, and is expected to fail. See journal/proofs-0.5.0.md.

#include <gtest/gtest-spi.h>

#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using testing::EndsWith;

using StatedLimit = SessionTest;

TEST_F(StatedLimit, AnotherCallersExecEndsAWatchOnASharedConnection) {
  Caller& shared = Connect();
  shared.Ask("WATCH b;WATCH b;MULTI;SET b newer;EXEC");
  const std::string reply = shared.Ask("MULTI;SET b older;EXEC");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(reply, EndsWith("*-1")), "*1 +OK");
}

TEST_F(StatedLimit, ATransactionRunsUncheckedWhileItsWatchsConnectionSeemsOpen) {
  Connect().Ask("WATCH b");
  Connect().Ask("SET b newer");
  const std::string reply = Connect().Ask("MULTI;SET b older;EXEC");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(reply, EndsWith("*-1")), "*1 +OK");
}

TEST_F(StatedLimit, ACommandThatIsSentAgainTakesEffectTwice) {
  router.log(0).manual = true;
  Connect().Ask("INCR b");
  router.log(0).CommitAndLoseReply();
  router.Close(0);
  router.Open(0);
  const std::string reply = Connect().Ask("INCR b");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply, ":1"), ":2");
}

}  // namespace
}  // namespace harbor::resp
