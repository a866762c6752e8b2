// Requests that would keep a log's turn for long.

#include <gtest/gtest-spi.h>

#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using LongTurns = SessionTest;

TEST_F(LongTurns, AWatchOfLongStringsTakesSeveralAndMissesNoKey) {
  Caller& caller = Connect();
  caller.Ask("SETRANGE b 16777215 v");
  FakeLog& log = router.log(0);
  log.manual = true;
  caller.Send("WATCH b b b b b {b}last");
  for (int turn = 0; turn < 3; ++turn) {
    ASSERT_EQ(caller.Replies(), "");
    log.RunNext();
  }
  log.manual = false;
  EXPECT_EQ(caller.Ask("SET {b}last 1;MULTI;DEL b;EXEC"), "+OK +OK +OK +QUEUED *-1");
}

TEST_F(LongTurns, ATransactionEndsAtTheCommandThatPassesTheLimitOfAnEntry) {
  // The last would fail with an error of its own.
  EXPECT_THAT(Connect().Ask("MULTI;SETRANGE {b}1 16777215 v;SETRANGE {b}2 16777215 v;"
                            "SETRANGE {b}3 16777216 v;EXEC"),
              testing::EndsWith("over the limit of 32 MiB"));
}

TEST_F(LongTurns, ALongReadGivesUpItsPlaceAmongTheShortOnes) {
  const auto reading = Reading::Create(router.store(0).rows, WallNow(), WallNow());
  reading->transaction().CountWork(kMiB);
  EXPECT_THROW(reading->transaction().CountWork(64 * kMiB), NeedsThread);
}

// See journal/bugs/write-of-many-cold-keys-stops-a-log.md.
using OpenBugOfTurns = SessionTest;
TEST_F(OpenBugOfTurns, LookupsOfShortStringsDoNotCount) {
  const auto workspace = Workspace::Create(*router.store(0).rows);
  Transaction& data = workspace->Begin(router.store(0).rows, WallNow());
  data.AllowRows(100);
  const auto look_up_many = [&] {
    for (int key = 0; key < 100'000; ++key) {
      data.Get(std::to_string(key));
    }
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW(look_up_many(), TurnTooLong), "throws nothing");
}

// See journal/bugs/excess-writes-wait-in-their-clients.md.
using OpenBugOfOverload = SessionTest;
TEST_F(OpenBugOfOverload, WritesBeyondALogsRateWaitAndAreNotRefused) {
  Caller& caller = Connect();
  router.log(0).manual = true;
  caller.Send(boost::replace_all_copy(Bytes(200'000, 'x'), "x", "INCR b;"));
  for (int second = 0; second < 5; ++second) {
    world.RunFor(1s);
    router.log(0).RunNext();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(caller.unsent_bytes(), 0), "unsent_bytes");
}

}  // namespace
}  // namespace harbor::resp
