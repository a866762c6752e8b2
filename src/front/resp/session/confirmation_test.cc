// What a confirming user is told, and when.

#include "front/resp/session/confirmation.h"

#include "front/resp/scripting/script_api.h"
#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

const std::string kInDoubt = fmt::format("-{}", kUnconfirmed);

class ConfirmingTest : public SessionTest {
 protected:
  ConfirmingTest() {
    static const std::string kHash = HashPassword("secret");
    options.users = {{"pay", kHash, Access::kAdmin, /*confirms=*/true},
                     {"plain", kHash, Access::kAdmin}};
    audit().paused = true;
  }

  Peer& audit() { return router.settings().peers[1]; }

  Caller& LogIn(const std::string& user = "pay") {
    Caller& caller = Connect();
    caller.Send("AUTH " + user + " secret");
    world.RunFor(100ms);
    EXPECT_EQ(caller.Replies(), "+OK");
    return caller;
  }

  void CatchUp(const std::string& peer = "dr") {
    for (const uint32_t log : {0, 1}) {
      router.log(log).SetWatermark(peer, router.log(log).last());
    }
  }

  // Demands that nothing is answered before the peer's next receipt, and gives what that frees.
  std::string AskThrough(const std::string& peer, Caller& caller, const std::string& commands) {
    EXPECT_EQ(caller.Ask(commands), "") << commands;
    CatchUp(peer);
    return caller.Replies();
  }
};

TEST_F(ConfirmingTest, AWriteCommitsAtOnceAndOnlyItsReplyWaits) {
  Caller& payer = LogIn();
  Caller& other = LogIn("plain");
  EXPECT_EQ(payer.Ask("SET a 1"), "");
  EXPECT_EQ(other.Ask("INCR a"), ":2");
  router.log(1).SetWatermark("dr", 1);
  EXPECT_EQ(payer.Replies(), "+OK");
  EXPECT_EQ(router.log(1).last(), 2) << "a write is its own proof, and needs no further entry";
}

TEST_F(ConfirmingTest, ANewEntryIsNotEnoughIfItIsAheadOfTheWrite) {
  Caller& payer = LogIn();
  Caller& other = LogIn("plain");
  router.log(1).manual = true;
  other.Send("SET a 1");
  payer.Send("INCR a");
  router.log(1).RunNext();
  router.log(1).RunNext();
  router.log(1).SetWatermark("dr", 1);
  EXPECT_EQ(payer.Replies(), "");
  router.log(1).SetWatermark("dr", 2);
  EXPECT_EQ(payer.Replies(), ":2");
}

TEST_F(ConfirmingTest, NoReplyRestsOnAReceiptFromBeforeItsCommand) {
  Caller& payer = LogIn();
  LogIn("plain").Ask("SET a text");
  const std::pair<std::string, std::string> cases[] = {
      {"GET a", "$4 text"},
      {"GET {a}missing", "$-1"},
      {"SET a 2 NX", "$-1"},
      {"INCR a", "-ERR value is not an integer"},
      {"HSCAN a 0", "-WRONGTYPE"},
      {"EVAL_RO \"return redis.call('GET', KEYS[1])\" 1 a", "$4 text"},
      {"EVAL \"return redis.error_reply('declined')\" 1 a", "-"},
      {"SCAN 0", "*2 $1 0 *1 $1 a"},
      {"HARBOR.SCAN {0}", "*2 "},
      {"HARBOR.POSITION a", "*2 :1 "},
      {"HARBOR.LOG 1 1 1", "*1 *3 :1 "}};
  for (const auto& [command, reply] : cases) {
    CatchUp();
    const std::string replies = AskThrough("dr", payer, command);
    EXPECT_THAT(replies, StartsWith(reply)) << command;
    EXPECT_THAT(replies, testing::Not(HasSubstr("UNCONFIRMED"))) << command;
  }
}

TEST_F(ConfirmingTest, ATransactionIsHeldAtExecEvenIfItsWatchFails) {
  Caller& payer = LogIn();
  EXPECT_EQ(payer.Ask("WATCH a;MULTI;INCR a"), "+OK +OK +QUEUED");
  EXPECT_EQ(AskThrough("dr", payer, "EXEC"), "*1 :1");
  EXPECT_EQ(payer.Ask("WATCH a;MULTI;INCR a"), "+OK +OK +QUEUED");
  LogIn("plain").Ask("INCR a");
  CatchUp();
  EXPECT_EQ(AskThrough("dr", payer, "EXEC"), "*-1");
}

TEST_F(ConfirmingTest, OneReceiptFromEachLogFreesAWholePipeline) {
  Caller& payer = LogIn();
  LogIn("plain").SendBytes(Encode({"SET", "{b}large", Bytes(64 * kKiB, 'v')}));
  for (int i = 0; i < 60; ++i) {
    payer.Send("INCR a;GET {b}large;SCAN 0 MATCH none;PING");
  }
  payer.Send("INCR a");
  EXPECT_EQ(payer.Replies(), "");
  CatchUp();
  world.RunFor(1ms);
  EXPECT_GT(payer.received.size(), 60 * 64 * kKiB);
  const std::string replies = payer.Replies();
  EXPECT_EQ(replies.find('-'), std::string::npos);
  EXPECT_TRUE(replies.ends_with("*2 $1 0 *0 +PONG :61"));
}

TEST_F(ConfirmingTest, ATimeoutIsAnErrorAndTheWriteStands) {
  Caller& payer = LogIn();
  payer.Send("INCR a;PING;SCAN 0;GET a");
  world.RunFor(options.confirm_timeout - 10ms);
  EXPECT_EQ(payer.Replies(), "");
  world.RunFor(10ms);
  EXPECT_EQ(payer.Replies(), fmt::format("{0} +PONG {0} {0}", kInDoubt));
  EXPECT_EQ(node().counters.unconfirmed, 3);
  EXPECT_EQ(AskThrough("dr", payer, "GET a"), "$1 1");
}

TEST_F(ConfirmingTest, TheNextOwnersWatermarkConfirmsNothingOfTheLasts) {
  Caller& payer = LogIn();
  payer.Send("SET a 1");
  router.Close(1);
  router.Open(1);
  CatchUp();
  EXPECT_EQ(payer.Replies(), kInDoubt);
}

TEST_F(ConfirmingTest, NothingIsConfirmedOnceTheReignHasEnded) {
  Caller& payer = LogIn();
  payer.Send("GET a");
  ++router.settings().demotions;
  CatchUp();
  EXPECT_EQ(payer.Replies(), kInDoubt);
}

TEST_F(ConfirmingTest, AnUnknownOutcomeIsAnsweredAndTheConnectionStays) {
  Caller& payer = LogIn();
  router.log(1).manual = true;
  payer.Send("INCR a");
  payer.Send("INCR a");
  router.log(1).CommitAndLoseReply();
  router.Close(1);
  router.Open(1);
  EXPECT_EQ(payer.Replies(), kInDoubt + " " + kInDoubt);
  EXPECT_EQ(AskThrough("dr", payer, "GET a"), "$1 1");
  EXPECT_FALSE(payer.session().finished());
}

TEST_F(ConfirmingTest, OnlyAPeerThatKeepsEveryKeyUsedConfirms) {
  audit() = {.name = "audit", .filter = {{"{a}pay"}}};
  router.settings().peers[0].paused = true;
  Caller& payer = LogIn();
  EXPECT_EQ(AskThrough("audit", payer, "SET {a}pay 1;SET {a}fee 1;INCR {a}pay"), "");
  world.RunFor(options.confirm_timeout);
  EXPECT_EQ(payer.Replies(), "+OK " + kInDoubt + " :2");
  router.settings().peers[0].paused = false;
  for (const char* command :
       {"MGET {a}pay {a}fee", "SCAN 0", "EVAL \"return redis.call('INCR', '{a}fee')\" 1 {a}pay"}) {
    EXPECT_EQ(AskThrough("audit", payer, command), "");
    CatchUp("dr");
    EXPECT_THAT(payer.Replies(), testing::MatchesRegex("[*:].*"));
  }
}

TEST_F(ConfirmingTest, EveryPeerThatKeepsAnyKeyUsedIsAwaited) {
  audit() = {.name = "audit", .filter = {{"{a}pay"}}};
  Caller& payer = LogIn();
  EXPECT_EQ(AskThrough("dr", payer, "SET {a}fee 1"), "+OK");
  for (const char* command : {"INCR {a}pay", "MGET {a}fee {a}pay", "SCAN 0"}) {
    EXPECT_EQ(AskThrough("dr", payer, command), "");
    CatchUp("audit");
    EXPECT_THAT(payer.Replies(), testing::MatchesRegex("[*:].*"));
  }
}

TEST_F(ConfirmingTest, APeerWhoseFilterIsNotKnownIsAwaitedForEveryKey) {
  audit() = {.name = "audit", .filter = {{"{a}pay"}}};
  router.log(1).knows_filters = false;
  Caller& payer = LogIn();
  EXPECT_EQ(AskThrough("dr", payer, "SET {a}fee 1"), "");
  CatchUp("audit");
  EXPECT_EQ(payer.Replies(), "+OK");
}

TEST_F(ConfirmingTest, APeerThatIsAddedWhileAWriteWaitsIsAwaited) {
  Caller& payer = LogIn();
  router.log(1).manual = true;
  payer.Send("SET a 1");
  router.settings().peers.push_back({.name = "third"});
  router.log(1).RunNext();
  CatchUp("dr");
  EXPECT_EQ(payer.Replies(), "");
  CatchUp("third");
  EXPECT_EQ(payer.Replies(), "+OK");
}

TEST_F(ConfirmingTest, AWatermarkThatIsWithdrawnWhileAnotherPeerIsLateCountsNoLonger) {
  audit().paused = false;
  Caller& payer = LogIn();
  EXPECT_EQ(AskThrough("dr", payer, "SET a 1"), "");
  router.log(1).ForgetWatermark("dr");
  CatchUp("audit");
  EXPECT_EQ(payer.Replies(), "");
}

TEST_F(ConfirmingTest, TheErrorNamesALatePeerAndAPauseSetsItAside) {
  audit().paused = false;
  Caller& payer = LogIn();
  for (const char* command : {"INCR a", "HARBOR.POSITION a"}) {
    EXPECT_EQ(AskThrough("dr", payer, command), "");
    world.RunFor(options.confirm_timeout);
    EXPECT_THAT(payer.Replies(),
                testing::MatchesRegex("-UNCONFIRMED no receipt came from audit;.*peer pause'"));
  }
  audit().paused = true;
  EXPECT_EQ(AskThrough("dr", payer, "INCR a"), ":2");
  router.settings().peers[0].paused = true;
  EXPECT_EQ(AskThrough("dr", payer, "INCR a"), "");
  world.RunFor(options.confirm_timeout);
  EXPECT_EQ(payer.Replies(), kInDoubt);
}

TEST_F(ConfirmingTest, MorePeersThanCanBeAwaitedAreRefused) {
  router.settings().peers.resize(Keepers::kMostPeers + 1);
  EXPECT_THAT(LogIn().Ask("SET a 1"), StartsWith("-NOREPLICAS"));
}

TEST_F(ConfirmingTest, APeerWhoseCopyProvesNarrowerConfirmsNothing) {
  Caller& payer = LogIn();
  payer.Send("SET a 1");
  router.log(1).copy_filter = Filter{{"pay:"}};
  CatchUp();
  world.RunFor(options.confirm_timeout);
  EXPECT_EQ(payer.Replies(), kInDoubt);
}

TEST_F(ConfirmingTest, AKeyThatNoPeerKeepsFailsItsWholeRequest) {
  router.log(1).copy_filter = Filter{{"{a}pay"}};
  Caller& payer = LogIn();
  EXPECT_THAT(AskThrough("dr", payer, "SET a 1"), StartsWith("-NOREPLICAS"));
  EXPECT_THAT(AskThrough("dr", payer,
                         "EVAL \"redis.call('SET', KEYS[1], 1) redis.pcall('SET', 'a', 1)\" 1 "
                         "{a}pay"),
              StartsWith("-NOREPLICAS"));
  EXPECT_THAT(payer.Ask("HARBOR.POSITION a"), StartsWith("-NOREPLICAS"));
  EXPECT_EQ(LogIn("plain").Ask("EXISTS a {a}pay"), ":0");
}

TEST_F(ConfirmingTest, WithNoPeerOrOnAStandbyNothingRuns) {
  Caller& payer = LogIn();
  const auto expect_refusal = [&](const std::string& code) {
    for (const char* command : {"SET a 1", "GET a", "SCAN 0", "EVAL \"return 1\" 1 a"}) {
      EXPECT_THAT(payer.Ask(command), StartsWith(code)) << command;
    }
    EXPECT_THAT(payer.Ask("MULTI;GET a;EXEC"), StartsWith("+OK +QUEUED " + code));
    EXPECT_EQ(router.log(0).jobs + router.log(1).jobs, 0);
  };
  const auto peers = std::exchange(router.settings().peers, {});
  expect_refusal("-NOREPLICAS");
  router.settings().peers = peers;
  router.settings().role = Role::kStandby;
  expect_refusal("-READONLY");
}

TEST_F(ConfirmingTest, ARequestKeepsTheUserThatSentIt) {
  Caller& caller = LogIn();
  LogIn("plain");
  EXPECT_EQ(AskThrough("dr", caller, "INCR a;RESET;AUTH plain secret;INCR a"), ":1 +RESET +OK :2");
  EXPECT_EQ(caller.Ask("INCR a"), ":3");
  EXPECT_THAT(caller.Ask("INFO harbor"), HasSubstr("harbor_user_confirms:0"));
  EXPECT_THAT(LogIn().Ask("INFO harbor"), HasSubstr("harbor_user_confirms:1"));
}

// The two stories in which a bare wait is fooled.
TEST_F(ConfirmingTest, ALibrarysUnseenRetryCarriesItsOwnConfirmation) {
  Caller& payer = LogIn();
  const std::string script = "return redis.call('INCR', KEYS[1])";
  EXPECT_THAT(AskThrough("dr", payer, fmt::format("EVALSHA {} 1 a", Sha1Hex(script))),
              StartsWith("-NOSCRIPT"));
  EXPECT_EQ(AskThrough("dr", payer, fmt::format("EVAL \"{}\" 1 a", script)), ":1");

  router.SetUp("there", true);
  router.Close(1);
  router.SetOwner(1, "there");
  EXPECT_THAT(payer.Ask("INCR a"), StartsWith("-MOVED"));
  router.Open(1);
  CatchUp();
  EXPECT_EQ(AskThrough("dr", LogIn(), "INCR a"), ":2");
}

TEST_F(ConfirmingTest, HeldRepliesTakeNoRoomFromOtherUsers) {
  options.node_buffer_bytes = 16 * kMiB;
  Caller& other = LogIn("plain");
  other.SendBytes(Encode({"SET", "a", Bytes(200 * kKiB, 'v')}));
  EXPECT_EQ(other.Replies(), "+OK");
  std::vector<Caller*> payers(100);
  std::ranges::generate(payers, [this] { return &LogIn(); });
  for (Caller* payer : payers) {
    payer->Send("GET a;GET a;GET a");
  }
  EXPECT_EQ(node().jobs->budget.used(), 0);
  EXPECT_LT(node().jobs->confirming_budget.used(), 6 * kMiB);
  EXPECT_GT(other.Ask("GET a").size(), 200 * kKiB);
  for (int receipt = 0; receipt < 100; ++receipt) {
    CatchUp();
    world.RunFor(1ms);
  }
  for (Caller* payer : payers) {
    EXPECT_GT(payer->received.size(), 600 * kKiB);
  }
  EXPECT_EQ(node().jobs->used_bytes(), 0);
}

}  // namespace
}  // namespace harbor::resp
