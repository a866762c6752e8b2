// No wait on a connection from before writes were dropped may confirm.

#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using testing::StartsWith;

// Its parameter is a wait.
class DroppedWrites : public SessionTest, public testing::WithParamInterface<std::string> {
 protected:
  std::string Wait(Caller& caller) {
    caller.Send(GetParam());
    for (const uint32_t log : {0, 1}) {
      router.log(log).SetWatermark("dr", router.log(log).last());
    }
    return caller.Replies();
  }
};

INSTANTIATE_TEST_SUITE_P(Waits, DroppedWrites, testing::Values("HARBOR.WAIT b 50", "WAIT 1 50"));

// A cluster client may have made the write on another of its connections.
TEST_P(DroppedWrites, ARejoinEndsTheWaitsOfAConnectionThatUsedNoKey) {
  Caller& older = Connect();
  Connect().Ask("SET b 1");
  ++router.settings().demotions;
  EXPECT_THAT(Wait(older), StartsWith("-UNBLOCKED"));
  // A library would send one that got no answer again, on a new connection.
  world.RunFor(500ms);
  EXPECT_THAT(Wait(older), StartsWith("-UNBLOCKED"));
  world.RunFor(600ms);
  EXPECT_TRUE(older.session().finished());
  EXPECT_EQ(Wait(Connect()), ":1");
}

TEST_P(DroppedWrites, AnAcceptedLossEndsTheWaitsOfOlderConnections) {
  Caller& idle = Connect();
  Caller& writer = Connect();
  writer.Ask("SET b 1;" + GetParam());
  ++router.settings().losses;
  router.Close(0);
  router.Open(0);
  router.log(0).SetWatermark("dr", 100);
  EXPECT_THAT(writer.Replies(), StartsWith("-UNBLOCKED"));
  EXPECT_THAT(Wait(idle), StartsWith("-UNBLOCKED"));
  EXPECT_THAT(Connect().Ask("HARBOR.WAIT {b}x 50"), StartsWith("-ERR the key does not exist"));
}

TEST_P(DroppedWrites, AWaitIsNotSentOnToANodeThatKnowsNothingOfThem) {
  Caller& older = Connect();
  older.Ask("SET b 1");
  ++router.settings().demotions;
  router.Close(0);
  router.SetOwner(0, "there");
  EXPECT_THAT(older.Ask(GetParam()), StartsWith("-UNBLOCKED"));
}

TEST_P(DroppedWrites, AConnectionToAStandbyOutlastsItsPromotion) {
  router.settings().role = Role::kStandby;
  Caller& caller = Connect();
  router.settings().role = Role::kPrimary;
  ++router.settings().era;
  caller.Ask("SET b 1");
  EXPECT_EQ(Wait(caller), ":1");
}

using MissingKey = SessionTest;

TEST_F(MissingKey, IsNotConfirmedByAWaitThatWasHeldAcrossAPromotion) {
  router.settings().role = Role::kStandby;
  router.Close(0);
  Caller& caller = Connect();
  caller.Send("HARBOR.WAIT b 50");
  router.settings().role = Role::kPrimary;
  router.settings().era = 2;
  router.Open(0);
  router.log(0).SetWatermark("dr", router.log(0).last());
  EXPECT_THAT(caller.Replies(), StartsWith("-ERR the key does not exist"));
}

TEST_F(MissingKey, HasNotBeenReadByACommandThatFailed) {
  const auto in_doubt = testing::HasSubstr(" -ERR the key does not exist");
  router.settings().era = 2;
  router.log(0).SetWatermark("dr", 100);
  EXPECT_THAT(Connect().Ask("INCRBY b x;HARBOR.WAIT b 50"), in_doubt);

  Caller& caller = Connect();
  router.log(0).manual = true;
  caller.Send("GET b;HARBOR.WAIT b 50");
  router.log(0).manual = false;
  router.log(0).FailNext(Fault::kUnavailable);
  EXPECT_THAT(caller.Replies(), in_doubt);
  EXPECT_EQ(caller.Ask("GET b;HARBOR.WAIT b 50"), "$-1 :1");
  EXPECT_THAT(Connect().Ask("MULTI;INCRBY b x;EXEC;HARBOR.WAIT b 50"), in_doubt);
  EXPECT_THAT(Connect().Ask("INCRBY {b}x x;GET b;HARBOR.WAIT b 50"), testing::EndsWith(" $-1 :1"));
}

TEST_F(MissingKey, HasNotBeenReadByACommandThatOnlyNamesIt) {
  router.settings().era = 2;
  router.log(0).SetWatermark("dr", 100);
  Connect().Ask("SET {b}x 1");
  for (const std::string names :
       {"WATCH b", "MSETNX {b}x 1 b 1", "EVAL return(1) 1 b", "MULTI;EVAL return(1) 1 b;EXEC",
        R"lua(EVAL "return redis.call('GET', KEYS[1])" 2 {b}x b)lua",
        R"lua(EVAL "return redis.call('MSETNX', KEYS[1], 1, 'b', 1)" 2 {b}x b)lua",
        R"lua(EVAL "redis.pcall('INCRBY', 'b', 'x')" 1 b)lua"}) {
    EXPECT_THAT(Connect().Ask(names + ";HARBOR.WAIT b 50;GET b"),
                testing::HasSubstr(" -ERR the key does not exist"))
        << names;
    for (const std::string& reads : {"GET b;" + names, names + ";GET b"}) {
      EXPECT_THAT(Connect().Ask(reads + ";HARBOR.WAIT b 50"), testing::EndsWith(" :1")) << reads;
    }
  }
}

TEST_F(MissingKey, MayBeReadByAScriptOrAWatchedTransaction) {
  router.settings().era = 2;
  router.log(0).SetWatermark("dr", 100);
  for (const std::string reads :
       {R"lua(EVAL "return redis.call('GET', 'b')" 2 {b}x b)lua", "WATCH b;MULTI;GET b;EXEC"}) {
    EXPECT_THAT(Connect().Ask(reads + ";HARBOR.WAIT b 50"), testing::EndsWith("$-1 :1")) << reads;
  }
}

TEST_F(MissingKey, HasNotBeenReadByATransactionThatAWatchStopped) {
  router.settings().era = 2;
  router.log(0).SetWatermark("dr", 100);
  EXPECT_THAT(Connect().Ask("WATCH b {b}x;SET {b}x 1;MULTI;GET b;EXEC;HARBOR.WAIT b 50"),
              testing::HasSubstr("*-1 -ERR the key does not exist"));
}

TEST_F(MissingKey, StaysReadWhateverElseNamesIt) {
  router.settings().era = 2;
  router.log(0).SetWatermark("dr", 100);
  for (const char* read : {"GET b", R"lua(EVAL "return redis.call('GET', 'b')" 1 b)lua"}) {
    for (const char* other :
         {"EVAL return(1) 1 b", "INCRBY b x", "WATCH {b}x;SET {b}x 1;MULTI;SET b 1;EXEC"}) {
      for (const auto& [first, second] : {std::pair(read, other), std::pair(other, read)}) {
        const std::string commands = fmt::format("{};{};HARBOR.WAIT b 50", first, second);
        EXPECT_THAT(Connect().Ask(commands), testing::EndsWith(" :1")) << commands;
      }
    }
  }
}

}  // namespace
}  // namespace harbor::resp
