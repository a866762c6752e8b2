// A library may send a refused write again unseen, so no wait that was sent with it may confirm.

#include <gtest/gtest-spi.h>

#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

const auto kFails = HasSubstr("-ERR an earlier write");
const std::string kByText = "EVAL return(7) 1 b";
const std::string kBySha = "EVALSHA bc70ae583496ef68242126e5f723b4224435af02 1 b";

// Its parameter is a wait. The key b is in log 0, and a in log 1.
class RefusedWrite : public SessionTest, public testing::WithParamInterface<std::string> {
 protected:
  // All replies, once the peer has caught up.
  std::string Confirmed() {
    for (const uint32_t log : {0, 1}) {
      router.log(log).SetWatermark("dr", router.log(log).last());
    }
    return caller.Replies();
  }

  std::string AskAndWait(const std::string& commands) {
    caller.Send(commands + GetParam());
    return Confirmed();
  }

  void SendRefused(const std::string& commands, Fault fault = Fault::kUnavailable) {
    router.log(0).refusal = fault;
    caller.Send(commands);
    router.log(0).refusal.reset();
  }

  void MoveAway() {
    router.Close(0);
    router.SetOwner(0, "there");
  }

  void MoveBack() {
    router.SetOwner(0, "here");
    router.Open(0);
  }

  Caller& caller = Connect();
};

INSTANTIATE_TEST_SUITE_P(Waits, RefusedWrite, testing::Values("HARBOR.WAIT b 50", "WAIT 1 50"));

// It may be another caller's, while the library still has the refused one to send.
TEST_P(RefusedWrite, ALikeWriteDoesNotPassForItsRetry) {
  for (const std::string write : {"SET b 1", "INCR b", "MULTI;INCR b;INCR b;EXEC"}) {
    for (int attempt = 0; attempt < 3; ++attempt) {
      SendRefused(write);
    }
    EXPECT_THAT(AskAndWait(""), kFails) << write;
    EXPECT_THAT(AskAndWait(write + ";"), kFails) << write;
    EXPECT_THAT(AskAndWait(""), kFails) << write;
    world.RunFor(RefusedWrites::kMemory);
    EXPECT_EQ(AskAndWait(""), ":1") << write;
  }
}

TEST_P(RefusedWrite, MayBeAScriptThatAStandbyRefused) {
  const std::string script = "EVAL \"return redis.call('INCR', 'b')\" 1 b";
  for (const std::string& write : {script, "MULTI;" + script + ";EXEC"}) {
    router.settings().role = Role::kStandby;
    EXPECT_THAT(caller.Ask(write), HasSubstr("-READONLY"));
    router.settings().role = Role::kPrimary;
    EXPECT_THAT(AskAndWait(""), kFails) << write;
    EXPECT_THAT(AskAndWait(write + ";"), kFails) << write;
    EXPECT_THAT(AskAndWait(""), kFails) << write;
    world.RunFor(RefusedWrites::kMemory);
    EXPECT_EQ(AskAndWait(""), ":1") << write;
  }
}

TEST_P(RefusedWrite, DoesNotCountIfNoLibraryWouldRetryIt) {
  SendRefused("SET b 1", Fault::kNoSpace);
  EXPECT_THAT(AskAndWait("SET b 2;"), testing::MatchesRegex("-OOM .*OK :1"));
}

// Every first use of a script on a node is like this.
TEST_P(RefusedWrite, TheRetryOfAnUnknownScriptMakesUpForItAtOnce) {
  for (const std::string& write : {kBySha, "MULTI;INCR b;" + kBySha + ";EXEC"}) {
    EXPECT_THAT(caller.Ask("SCRIPT FLUSH;" + write), HasSubstr("-NOSCRIPT"));
    caller.Ask("SCRIPT LOAD return(7)");
    EXPECT_THAT(AskAndWait(""), kFails) << write;
    EXPECT_THAT(AskAndWait(write + ";"), EndsWith(":7 :1")) << write;
  }
}

TEST_P(RefusedWrite, EachOfTwoAlikeNeedsItsOwnRetry) {
  caller.Ask(kBySha + ";" + kBySha);
  EXPECT_THAT(AskAndWait(kByText + ";"), kFails);
  EXPECT_EQ(AskAndWait(kByText + ";"), ":7 :1");
}

TEST_P(RefusedWrite, AnotherCallOfTheUnknownScriptIsNoRetry) {
  caller.Ask(kBySha);
  caller.Ask(kBySha);
  EXPECT_THAT(AskAndWait(kByText + ";"), kFails);
  EXPECT_EQ(AskAndWait(kByText + ";"), ":7 :1");
}

TEST_P(RefusedWrite, NorIsAScriptThatWasSentWithIt) {
  router.log(1).manual = true;
  caller.Send(kBySha + ";WATCH a;" + kByText + ";" + GetParam());
  router.log(1).manual = false;
  router.log(1).RunNext();
  world.RunFor(1ms);
  EXPECT_THAT(Confirmed(), testing::MatchesRegex("-NOSCRIPT.*OK :7 -ERR an earlier write.*"));
}

TEST_P(RefusedWrite, ALikeOneThatWasSentWithItIsNoRetry) {
  // The log refuses the first, and is well again by the time that WATCH lets the second go.
  router.log(1).manual = true;
  SendRefused("INCR b;WATCH a;INCR b;" + GetParam());
  router.log(1).manual = false;
  router.log(1).RunNext();
  world.RunFor(1ms);
  const std::string replies = Confirmed();
  EXPECT_THAT(replies, testing::MatchesRegex("-CLUSTERDOWN.*OK :1 .*"));
  EXPECT_THAT(replies, kFails);
}

TEST_P(RefusedWrite, FailsAWaitThatWasHeldUpBehindIt) {
  router.log(1).manual = true;
  SendRefused("INCR b;WATCH a;" + GetParam());
  world.RunFor(3s);
  router.log(1).manual = false;
  router.log(1).RunNext();
  world.RunFor(1ms);
  EXPECT_THAT(Confirmed(), kFails);
}

TEST_P(RefusedWrite, IsRememberedUntilASecondAfterItsReplyHasLeft) {
  router.log(1).manual = true;
  SendRefused("INCR a;INCR b");
  world.RunFor(3s);
  caller.Send(GetParam());
  router.log(1).manual = false;
  router.log(1).RunNext();
  world.RunFor(1ms);
  EXPECT_THAT(Confirmed(), kFails);
  world.RunFor(2s);
  EXPECT_EQ(AskAndWait(""), ":1");
}

TEST_P(RefusedWrite, CountsIfItWasRedirectedAndTheLogHasSinceCome) {
  for (const std::string write : {"INCR b", "MULTI;INCR b;EXEC"}) {
    Caller& fresh = Connect();
    MoveAway();
    EXPECT_THAT(fresh.Ask(write), HasSubstr("-MOVED"));
    MoveBack();
    fresh.Send(GetParam());
    Confirmed();
    EXPECT_THAT(fresh.Replies(), kFails) << write;
    fresh.Send(write + ";" + GetParam());
    Confirmed();
    EXPECT_THAT(fresh.Replies(), EndsWith(" :1")) << write;
  }
}

TEST_P(RefusedWrite, CountsIfOnlyExecOrAReadOfItsTransactionWasRedirected) {
  for (const std::string rest : {"EXEC", "GET b;EXEC"}) {
    Caller& fresh = Connect();
    fresh.Ask("MULTI;INCR b");
    MoveAway();
    EXPECT_THAT(fresh.Ask(rest), HasSubstr("-MOVED"));
    MoveBack();
    fresh.Send(GetParam());
    Confirmed();
    EXPECT_THAT(fresh.Replies(), kFails) << rest;
  }
}

// A library follows MOVED at once, but pauses after CLUSTERDOWN, so the wait would get there first.
TEST_P(RefusedWrite, IsNotOvertakenByARedirectedWait) {
  SendRefused("INCR b");
  MoveAway();
  EXPECT_THAT(caller.Ask(GetParam()), kFails);
}

TEST_P(RefusedWrite, FailsAWaitThatStaysInTheSocketForSeconds) {
  router.log(1).manual = true;
  SendRefused("INCR b");
  const Bytes bulk = Encode({"SET", "a", Bytes(9000, 'v')});
  for (int i = 0; i < 1500; ++i) {
    caller.SendBytes(bulk);
    if (caller.unsent_bytes() > 256 * kKiB) break;
  }
  caller.Send(GetParam());
  world.RunFor(3s);
  ASSERT_GT(caller.unsent_bytes(), 0);
  router.log(1).manual = false;
  while (!router.log(1).pending.empty()) {
    router.log(1).RunNext();
  }
  world.RunFor(10ms);
  EXPECT_THAT(Confirmed(), kFails);
}

// A library may send the two again in either order.
TEST_P(RefusedWrite, IsNotOvertakenByAWaitThatIsRedirectedWithIt) {
  for (const std::string write : {"INCR b;", "MULTI;INCR b;EXEC;"}) {
    Caller& used = Connect();
    used.Ask("GET b");
    MoveAway();
    EXPECT_THAT(used.Ask(write + GetParam()), kFails) << write;
    EXPECT_THAT(Connect().Ask(write + GetParam()), kFails) << write;
    MoveBack();
  }
}

using RedirectedWrite = SessionTest;

// A client that has had the write's reply may have a map of slots that is still old.
TEST_F(RedirectedWrite, IsFollowedASecondLaterByAWaitThatCameAfterItsReply) {
  Caller& caller = Connect();
  router.Close(0);
  router.SetOwner(0, "there");
  EXPECT_THAT(caller.Ask("INCR b"), HasSubstr("-MOVED"));
  caller.Send("HARBOR.WAIT b 50");
  world.RunFor(900ms);
  EXPECT_EQ(caller.Replies(), "");
  world.RunFor(100ms);
  EXPECT_THAT(caller.Replies(), HasSubstr("-MOVED"));
}

TEST_F(RedirectedWrite, HasAWaitThatHoldsUpNoOtherCaller) {
  Caller& shared = Connect();
  router.Close(0);
  router.SetOwner(0, "there");
  shared.Ask("INCR b");
  shared.Send("HARBOR.WAIT b 50");
  shared.Send("GET a");
  world.RunFor(10ms);
  EXPECT_THAT(shared.Replies(), testing::MatchesRegex("-ERR an earlier write.* \\$-1"));
}

class AnnouncedWrite : public SessionTest {
 protected:
  AnnouncedWrite() {
    node().expected_writes.Connect([this](NodeId, const auto& writes) { return Tell(writes); });
    router.Close(0);
    router.SetOwner(0, "there");
    Caller& caller = Connect();
    EXPECT_EQ(caller.Ask("INCR b"), "");
    world.RunFor(10ms);
    EXPECT_THAT(caller.Replies(), HasSubstr("-MOVED"));
  }

  Task<Empty> Tell(std::vector<uint64_t> writes) {
    co_await Sleep(10ms);
    owner.expected_writes.Expect(writes);
    told += writes.size();
    co_return {};
  }

  std::string OnceConfirmed() {
    world.RunFor(1ms);
    owners_logs.log(0).SetWatermark("dr", owners_logs.log(0).last());
    return waiter.Replies();
  }

  size_t told = 0;
  FakeRouter owners_logs;
  Node owner{owners_logs, options};
  Caller waiter{world, owner};
};

TEST_F(AnnouncedWrite, IsNotOvertakenByAWaitThatGoesStraightToTheOwner) {
  waiter.Send("HARBOR.WAIT b 0");
  world.RunFor(2s);
  EXPECT_EQ(OnceConfirmed(), "");
  Caller(world, owner).Ask("INCR b");
  EXPECT_EQ(waiter.Replies(), "");
  EXPECT_EQ(OnceConfirmed(), ":1");
}

TEST_F(AnnouncedWrite, HoldsUpNoOtherKeyAndNoneForLongIfItNeverComes) {
  waiter.Send("HARBOR.WAIT {b}other 0");
  EXPECT_EQ(OnceConfirmed(), ":1");
  waiter.Send("HARBOR.WAIT b 0");
  world.RunFor(ExpectedWrites::kLifetime);
  EXPECT_EQ(OnceConfirmed(), ":1");
}

TEST_F(AnnouncedWrite, IsRedirectedThoughItsClientKeepsSending) {
  Caller& caller = Connect();
  for (int write = 0; write < 15; ++write) {
    caller.Send(fmt::format("INCR {{b}}{}", write));
  }
  // Only the first has been announced.
  EXPECT_THAT(caller.Replies(), testing::MatchesRegex("-MOVED [^ ]+ [^ ]+"));
  world.RunFor(10ms);
  EXPECT_THAT(caller.Replies(), HasSubstr("-MOVED"));
}

TEST_F(AnnouncedWrite, ADeepPipelineTakesAFewCallsAndNoRedirectLeavesBeforeItsOwn) {
  constexpr size_t kWrites = 20'000;
  Bytes writes;
  for (size_t write = 0; write < kWrites; ++write) {
    writes += fmt::format("SET {{b}}{} {}\n", write, Bytes(200, 'x'));
  }
  told = 0;
  Caller& caller = Connect();
  caller.SendBytes(writes);
  size_t redirected = 0;
  for (int ms = 0; ms < 70; ++ms) {
    redirected += std::ranges::count(caller.Replies(), '-');
    ASSERT_LE(redirected, told);
  }
  EXPECT_EQ(redirected, kWrites);
}

TEST_F(AnnouncedWrite, KeepsNoWriteToAnotherLogFromRunning) {
  Caller& caller = Connect();
  caller.Send("INCR b");
  caller.Send("INCR a");
  EXPECT_EQ(Connect().Ask("GET a"), "$1 1");
  EXPECT_EQ(caller.Replies(), "");
  world.RunFor(10ms);
  EXPECT_THAT(caller.Replies(), testing::MatchesRegex("-MOVED [^ ]+ [^ ]+ :1"));
}

// In both, the caller has not awaited its write, and the library has yet to send it again.
using StatedLimit = SessionTest;

TEST_F(StatedLimit, AnotherCallersLikeScriptPassesForTheRetryOfAnUnknownOne) {
  Caller& shared = Connect();
  ASSERT_THAT(shared.Ask(kBySha), HasSubstr("-NOSCRIPT"));
  ASSERT_EQ(shared.Ask(kByText), ":7");
  shared.Send("HARBOR.WAIT b 50");
  router.log(0).SetWatermark("dr", router.log(0).last());
  const std::string reply = shared.Replies();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(reply, kFails), "\":1\"");
}

TEST_F(StatedLimit, AWaitOvertakesARedirectedWriteWhoseRetryTakesLong) {
  Caller& caller = Connect();
  router.Close(0);
  router.SetOwner(0, "there");
  ASSERT_THAT(caller.Ask("INCR b"), HasSubstr("-MOVED"));
  caller.Send("HARBOR.WAIT b 50");
  world.RunFor(ExpectedWrites::kLifetime);
  ASSERT_THAT(caller.Replies(), HasSubstr("-MOVED"));

  // A new connection stands for the one to the new owner.
  router.SetOwner(0, "here");
  router.Open(0);
  Caller& redirected = Connect();
  redirected.Send("HARBOR.WAIT b 50");
  router.log(0).SetWatermark("dr", router.log(0).last());
  const std::string reply = redirected.Replies();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(reply, kFails), "\":1\"");
}

}  // namespace
}  // namespace harbor::resp
