// The known issues in which a library sends the same requests as a correct client would. Each test
// demands the right answer, and is expected to fail. See journal/no-fix-exists.md.

#include <gtest/gtest-spi.h>

#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using testing::EndsWith;
using testing::StartsWith;

using OpenBug = SessionTest;

TEST_F(OpenBug, AnotherCallersExecEndsAWatchOnASharedConnection) {
  Caller& shared = Connect();
  shared.Ask("WATCH b;WATCH b;MULTI;SET b newer;EXEC");
  const std::string reply = shared.Ask("MULTI;SET b older;EXEC");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(reply, EndsWith("*-1")), "*1 +OK");
}

TEST_F(OpenBug, ATransactionRunsUncheckedWhileItsWatchsConnectionSeemsOpen) {
  Connect().Ask("WATCH b");
  Connect().Ask("SET b newer");
  const std::string reply = Connect().Ask("MULTI;SET b older;EXEC");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(reply, EndsWith("*-1")), "*1 +OK");
}

TEST_F(OpenBug, ACommandThatIsSentAgainTakesEffectTwice) {
  router.log(0).manual = true;
  Connect().Ask("INCR b");
  router.log(0).CommitAndLoseReply();
  router.Close(0);
  router.Open(0);
  const std::string reply = Connect().Ask("INCR b");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply, ":1"), ":2");
}

TEST_F(OpenBug, TheSecondOfTwoScansFromAnOutdatedSlotMapHearsOfNoMove) {
  const auto refused = StartsWith("-ERR logs are moving");
  Caller& shared = Connect();
  shared.Ask("SET a 1");
  world.RunFor(1s);
  router.Close(1);
  router.SetOwner(1, "there");
  world.RunFor(1min);
  ASSERT_THAT(shared.Ask("SCAN 0"), refused);
  const std::string second = shared.Ask("SCAN 0");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(second, refused), "*2 $1 0 *0");
}

// This copy has dropped nothing, as at the site that was promoted.
TEST_F(OpenBug, AReaderOfTheLogThatReconnectsWithNoTokenGoesOnAcrossAFork) {
  Caller& reader = Connect();
  reader.Ask("INCR b;INCR b");
  ASSERT_THAT(reader.Ask("HARBOR.LOG 0 1 1"), StartsWith("*1 "));
  router.store(0).terms[1] = TermId{7};
  const auto refused = StartsWith("-ERR the log has gone back");
  ASSERT_THAT(reader.Ask("HARBOR.LOG 0 2 1"), refused);
  const std::string reply = Connect().Ask("HARBOR.LOG 0 2 1");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(reply, refused), "*1 ");
}

}  // namespace
}  // namespace harbor::resp
