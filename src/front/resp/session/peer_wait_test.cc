// Which peers a wait counts, and what goes on while it is pending.

#include "front/resp/scripting/script_api.h"
#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using testing::StartsWith;
using Filters = std::vector<Filter>;

std::string Times(size_t count, std::string_view text) {
  return boost::replace_all_copy(Bytes(count, 'x'), "x", text);
}

class WaitTest : public SessionTest {
 protected:
  void CatchUp(const std::string& peer) {
    for (const uint32_t log : {0, 1}) {
      router.log(log).SetWatermark(peer, router.log(log).last());
    }
  }

  // Sends the commands, lets the peer catch up, and lets waits of 50 ms time out.
  std::string AskWithPeer(Caller& caller, const std::string& commands, const std::string& peer) {
    caller.Send(commands);
    CatchUp(peer);
    world.RunFor(50ms);
    return caller.Replies();
  }

  void FilterAudit() { router.settings().peers[1].filter = {{"pay:", "fee:"}}; }
};

TEST_F(WaitTest, CoversAllThatTheNodesLogsHeld) {
  CatchUp("dr");
  Connect().Ask("SET a 1");
  Caller& caller = Connect();
  EXPECT_EQ(caller.Ask("SET b 1;WAIT 1 0"), "+OK");
  router.log(0).SetWatermark("dr", 1);
  Connect().Ask("SET a 2");
  EXPECT_EQ(caller.Replies(), "");
  router.log(1).SetWatermark("dr", 1);
  EXPECT_EQ(caller.Replies(), ":1");
}

TEST_F(WaitTest, CountsNoPeerThatHasBeenSilentSinceTheCall) {
  Caller& caller = Connect();
  caller.Ask("SET b 1");
  CatchUp("dr");
  CatchUp("audit");
  EXPECT_EQ(AskWithPeer(Connect(), "WAIT 1 50", "nobody"), ":0");
  CatchUp("dr");
  EXPECT_EQ(AskWithPeer(caller, "WAITAOF 0 2 50", "audit"), "*2 :1 :1");
}

TEST_F(WaitTest, ANodeWithoutLogsCountsNobody) {
  for (const uint32_t log : {0, 1}) {
    router.Close(log);
    router.SetOwner(log, "there");
  }
  Caller& caller = Connect();
  caller.Send("WAIT 0 0;WAIT 1 50;WAIT 1 0");
  world.RunFor(50ms);
  EXPECT_THAT(caller.Replies(), StartsWith(":0 :0 -UNBLOCKED"));
}

TEST_F(WaitTest, ADeposedPrimaryVouchesOnlyForWhatTheConnectionSaw) {
  Connect().Ask("SET b 1");
  router.settings().role = Role::kDeposed;
  EXPECT_EQ(AskWithPeer(Connect(), "WAIT 1 50", "dr"), ":0");
  EXPECT_EQ(AskWithPeer(Connect(), "GET b;WAIT 1 50", "dr"), "$1 1 :1");
}

TEST_F(WaitTest, AlsoCoversALogThatIsStillOpening) {
  Connect().Ask("SET a 1");
  CatchUp("dr");
  router.Close(1);
  Caller& caller = Connect();
  caller.Ask("SET b 1;WAIT 1 0");
  router.log(0).SetWatermark("dr", 1);
  EXPECT_EQ(caller.Replies(), "");
  router.Open(1);
  EXPECT_EQ(caller.Replies(), "");
  CatchUp("dr");
  EXPECT_EQ(caller.Replies(), ":1");
}

TEST_F(WaitTest, NoWaitConfirmsAKeyThatTheFilterDrops) {
  FilterAudit();
  Caller& caller = Connect();
  EXPECT_EQ(AskWithPeer(caller, "WAIT 1 50", "audit"), ":0");
  for (int i = 0; i < 100; ++i) {
    caller.Ask(fmt::format("SET pay:{0} 1;SET fee:{0} 1", i));
  }
  EXPECT_EQ(AskWithPeer(caller, "WAIT 1 50;SET other 1;WAIT 1 50", "audit"), ":0 +OK :0");
  EXPECT_EQ(AskWithPeer(caller, "HARBOR.WAIT pay:1 audit 50;HARBOR.WAIT other 50", "audit"),
            ":1 :0");
  EXPECT_EQ(caller.Ask("HARBOR.WAIT other audit 0"),
            "-ERR the filter of peer 'audit' drops this key");
  EXPECT_EQ(AskWithPeer(caller, "WAIT 2 50;HARBOR.WAIT other 50", "dr"), ":1 :1");
}

TEST_F(WaitTest, NoWaitConfirmsAScriptsUndeclaredKeyThatTheFilterDrops) {
  FilterAudit();
  Caller& caller = Connect();
  const std::string set = R"lua(EVAL "return redis.call('SET', ARGV[1], 1)" 1 pay:{b} )lua";
  EXPECT_EQ(AskWithPeer(caller, set + "pay:{b};HARBOR.WAIT pay:{b} 50", "audit"), "+OK :1");
  EXPECT_EQ(AskWithPeer(caller, set + "other:{b};WAIT 1 50", "audit"), "+OK :0");
  EXPECT_EQ(AskWithPeer(caller, "WAIT 1 50", "dr"), ":1");
}

TEST_F(WaitTest, AFilterAppliesToKeysFromBeforeItWasSet) {
  Caller& kept = Connect();
  Caller& dropped = Connect();
  dropped.Ask("MULTI;SET other 1;EXEC");
  for (int i = 0; i < 100; ++i) {
    kept.Ask(fmt::format("SET pay:{} 1", i));
    dropped.Ask(fmt::format("SET pay:{} 1", i));
  }
  FilterAudit();
  EXPECT_EQ(AskWithPeer(kept, "HARBOR.WAIT pay:1 50", "audit"), ":1");
  EXPECT_EQ(AskWithPeer(dropped, "WAIT 1 50", "audit"), ":0");
}

TEST_F(WaitTest, CountsNoFilteredPeerSinceAnotherConnectionMayHaveMadeTheWrite) {
  FilterAudit();
  Caller& caller = Connect();
  caller.Ask("SET pay:1 1");
  Connect().Ask("SET other 1");
  EXPECT_EQ(AskWithPeer(caller, "WAIT 1 50;WAITAOF 0 1 50", "audit"), ":0 *2 :1 :0");
}

TEST_F(WaitTest, CountsNoPeerWhoseCopyOfAnotherNodesLogIsFiltered) {
  options.await_peer = [](std::string) -> Task<Filters> { co_return Filters{Filter{{"pay:"}}}; };
  EXPECT_EQ(AskWithPeer(Connect(), "SET pay:1 1;WAIT 1 50", "dr"), "+OK :0");
}

TEST_F(WaitTest, TheFilterOfThePeersCopyCountsAndNotTheOneAskedFor) {
  router.log(0).copy_filter = Filter{{"pay:"}};
  EXPECT_EQ(AskWithPeer(Connect(), "SET b 1;WAIT 1 50;HARBOR.WAIT b 50", "dr"), "+OK :0 :0");
}

TEST_F(WaitTest, WithNoNameAnyPeerWillDoEvenOneThatComesLater) {
  router.settings().peers.clear();
  Caller& caller = Connect();
  EXPECT_EQ(AskWithPeer(caller, "SET b 1;HARBOR.WAIT b 50;HARBOR.WAIT b 0", "dr"), "+OK :0");
  router.settings().peers = {{.name = "old-primary"}};
  CatchUp("old-primary");
  EXPECT_EQ(caller.Replies(), ":1");
  EXPECT_THAT(caller.Ask("HARBOR.WAIT b old-primary 1 2"), StartsWith("-ERR wrong number"));
}

TEST_F(WaitTest, LaterCommandsRunMeanwhileAndRepliesKeepTheirOrder) {
  Caller& caller = Connect();
  EXPECT_EQ(caller.Ask("INCR b;HARBOR.WAIT b 0;PING;INCR a;WAIT 2 0;WATCH b;MULTI;INCR b;EXEC"),
            ":1");
  EXPECT_EQ(Connect().Ask("GET b;GET a"), "$1 2 $1 1");
  CatchUp("dr");
  EXPECT_EQ(caller.Replies(), ":1 +PONG :1");
  CatchUp("audit");
  EXPECT_EQ(caller.Replies(), ":2 +OK +OK +QUEUED *1 :2");
  EXPECT_EQ(node().jobs->budget.used(), 0);
}

TEST_F(WaitTest, AWaitCoversAnEarlierWriteThatIsStillInFlight) {
  CatchUp("dr");
  router.log(0).manual = true;
  Caller& caller = Connect();
  EXPECT_EQ(caller.Ask("SET b 1;HARBOR.WAIT b 0;WAIT 1 0"), "");
  CatchUp("dr");
  router.log(0).RunNext();
  EXPECT_EQ(caller.Replies(), "+OK");
  CatchUp("dr");
  EXPECT_EQ(caller.Replies(), ":1 :1");
}

TEST_F(WaitTest, TimeoutsRunSideBySide) {
  EXPECT_EQ(AskWithPeer(Connect(), Times(20, "SET b 1;HARBOR.WAIT b 50;WAIT 1 50;") + "PING", "x"),
            Times(20, "+OK :0 :0 ") + "+PONG");
}

TEST_F(WaitTest, AWriteInDoubtClosesTheConnectionBeforeItsWaitIsAnswered) {
  router.log(0).manual = true;
  Caller& caller = Connect();
  caller.Send("SET b 1;HARBOR.WAIT b 0");
  router.log(0).CommitAndLoseReply();
  CatchUp("dr");
  EXPECT_EQ(caller.Replies(), "");
  EXPECT_TRUE(caller.session().finished());
}

TEST_F(WaitTest, NoWaitRestsOnAReceiptFromBeforeItsCall) {
  Caller& caller = Connect();
  const std::string era = " ERA " + EraOf(router.settings());
  caller.Ask("SET b 1");
  for (const std::string& rest : std::vector<std::string>{"0", "dr 0", "0" + era}) {
    CatchUp("dr");
    CatchUp("audit");
    EXPECT_EQ(caller.Ask("HARBOR.WAIT b " + rest), "") << rest;
    CatchUp("dr");
    CatchUp("audit");
    EXPECT_EQ(caller.Replies(), ":1") << rest;
  }
}

TEST_F(WaitTest, AWaitWithAnEraNeedsEveryPeerThatIsAwaited) {
  Caller& caller = Connect();
  const std::string era = " ERA " + EraOf(router.settings());
  const auto answer_by_dr_alone = [&](const std::string& wait) {
    caller.Send("SET b 1;" + wait + era);
    CatchUp("dr");
    world.RunFor(100ms);
    return caller.Replies();
  };
  Peer& audit = router.settings().peers[1];
  EXPECT_EQ(answer_by_dr_alone("HARBOR.WAIT b 50"), "+OK :0");
  EXPECT_EQ(answer_by_dr_alone("HARBOR.WAIT b dr 50"), "+OK :0");
  audit.filter = {{"other"}};
  EXPECT_EQ(answer_by_dr_alone("HARBOR.WAIT b 50"), "+OK :1");
  router.log(0).knows_filters = false;
  EXPECT_EQ(answer_by_dr_alone("HARBOR.WAIT b 50"), "+OK :0");
  audit.paused = true;
  EXPECT_EQ(answer_by_dr_alone("HARBOR.WAIT b 50"), "+OK :1");
  router.settings().peers[0].paused = true;
  EXPECT_EQ(answer_by_dr_alone("HARBOR.WAIT b 50"), "+OK :0");
}

TEST_F(WaitTest, PendingWaitsLeaveRoomForOtherClients) {
  options.node_buffer_bytes = 8 * kMiB;
  std::vector<Caller*> waiting;
  for (int i = 0; i < 4; ++i) {
    waiting.push_back(&Connect());
    waiting.back()->SendBytes(Times(6000, "HARBOR.WAIT b 0\n"));
  }
  EXPECT_LT(node().jobs->budget.used(), 6 * kMiB);
  Caller& other = Connect();
  other.SendBytes(Encode({"SET", "a", Bytes(kMiB, 'v')}));
  EXPECT_EQ(other.Replies(), "+OK");
  // Those that have yet to be read need later receipts.
  router.log(0).SetWatermark("dr", 1'000'000);
  for (Caller* caller : waiting) {
    EXPECT_EQ(caller->Replies() + " ", Times(6000, ":1 "));
  }
  EXPECT_EQ(node().jobs->budget.used(), 0);
}

TEST_F(WaitTest, AWriteRunsBehindAWaitAndALargeReply) {
  Caller& client = Connect();
  client.SendBytes(Encode({"SET", "b", Bytes(2 * kMiB, 'v')}));
  client.Replies();
  client.Send("HARBOR.WAIT b 0;GET b;SET {b}x 1");
  EXPECT_EQ(client.Replies(), "");
  EXPECT_EQ(router.log(0).last(), 3);  // Both writes, and the wait's own entry.
}

TEST_F(WaitTest, AfterAPromotionAMissingKeyMayBeADroppedWrite) {
  const std::string wait = "HARBOR.WAIT b 50";
  EXPECT_EQ(AskWithPeer(Connect(), wait, "dr"), ":1");
  Connect().Ask("DEL b");
  router.settings().era = 2;
  EXPECT_THAT(AskWithPeer(Connect(), wait, "dr"), StartsWith("-ERR the key does not exist"));
  EXPECT_EQ(AskWithPeer(Connect(), "GET b;" + wait, "dr"), "$-1 :1");
  EXPECT_THAT(AskWithPeer(Connect(), wait, "dr"), StartsWith("-ERR the key does not exist"));
  Connect().Ask("EXPIRE b 5;SET b 1 XX;MULTI;DEL b;DISCARD");
  EXPECT_THAT(AskWithPeer(Connect(), wait, "dr"), StartsWith("-ERR the key does not exist"));
  EXPECT_EQ(AskWithPeer(Connect(), "DEL b;" + wait, "dr"), ":0 :1");
  EXPECT_THAT(AskWithPeer(Connect(), "MULTI;GET b;EXEC;" + wait, "dr"), testing::EndsWith(" :1"));
  Connect().Ask("SET b 1;SET {b}x 1;DEL {b}x");
  EXPECT_EQ(AskWithPeer(Connect(), "HARBOR.WAIT {b}x 50", "dr"), ":1");
  router.settings().era = 3;
  EXPECT_EQ(AskWithPeer(Connect(), wait, "dr"), ":1");
}

TEST_F(WaitTest, OnlyAConnectionsFirstWaitLooksAtEachWatermark) {
  Caller& caller = Connect();
  caller.Send("SET b 1;" + Times(500, "WAIT 2 0;HARBOR.WAIT b audit 0;") + "PING");
  CatchUp("dr");
  caller.Replies();
  const size_t before = router.log(0).watermark_reads;
  CatchUp("dr");
  EXPECT_EQ(caller.Replies(), "");
  EXPECT_LT(router.log(0).watermark_reads - before, 20);
  CatchUp("audit");
  EXPECT_EQ(caller.Replies(), Times(500, ":2 :1 ") + "+PONG");
}

// A library may send the write again unseen, and its caller would take the wait to cover that.
TEST_F(WaitTest, NoWaitConfirmsBehindARefusedWrite) {
  for (const std::string wait : {"HARBOR.WAIT b 50", "WAIT 1 50"}) {
    const auto refused = testing::HasSubstr("-ERR an earlier write");
    Caller& caller = Connect();
    router.log(0).refusal = Fault::kUnavailable;
    EXPECT_THAT(AskWithPeer(caller, "SET b 1;" + wait, "dr"), refused);
    caller.Ask("SET b 1;SET {b}x 1");
    EXPECT_THAT(AskWithPeer(caller, wait, "dr"), refused);
    EXPECT_THAT(AskWithPeer(caller, wait, "dr"), refused);
    world.RunFor(2s);
    EXPECT_EQ(AskWithPeer(caller, wait, "dr"), ":1");
    caller.Ask("SET b 1");
    router.log(0).refusal.reset();
    EXPECT_THAT(AskWithPeer(caller, "SET b 1;EVALSHA " + Bytes(40, '0') + " 1 b;" + wait, "dr"),
                refused);
    EXPECT_THAT(AskWithPeer(caller, "SET b 1;" + wait, "dr"), refused);
    world.RunFor(2s);
    EXPECT_EQ(AskWithPeer(caller, "SET b 1;" + wait, "dr"), "+OK :1");
  }
  router.Close(1);
  router.SetOwner(1, "there");
  EXPECT_THAT(Connect().Ask("SET a 1;WAIT 1 50"), testing::HasSubstr(" -ERR"));
}

TEST_F(WaitTest, OnlyTheSameWriteMakesUpForARefusedOne) {
  const std::string by_sha = "EVALSHA " + Sha1Hex("return(7)") + " 1 b;";
  const auto refused = testing::HasSubstr("-ERR an earlier write");
  const std::string wait = "HARBOR.WAIT b 50";
  Caller& caller = Connect();
  EXPECT_THAT(AskWithPeer(caller, by_sha + "SET b 1;" + wait, "dr"), refused);
  EXPECT_THAT(AskWithPeer(caller, "EVAL return(8) 1 b;" + wait, "dr"), refused);
  EXPECT_EQ(AskWithPeer(caller, "EVAL return(7) 1 b;" + wait, "dr"), ":7 :1");
}

TEST_F(WaitTest, ALongWaitIsHeldThroughEachHandoff) {
  Caller& caller = Connect();
  caller.Ask("SET b 1;HARBOR.WAIT b 0");
  for (int handoff = 0; handoff < 2; ++handoff) {
    router.Close(0);
    world.RunFor(1s);
    router.Open(0);
    world.RunFor(2 * options.handoff_hold);
  }
  CatchUp("dr");
  EXPECT_EQ(caller.Replies(), ":1");
}

TEST_F(WaitTest, CountsNoPeerThatLacksAnotherNodesLogEvenOnceDeposed) {
  options.await_peer = [](std::string) { return Future<Filters>().Get(); };
  Caller& caller = Connect();
  EXPECT_EQ(AskWithPeer(caller, "SET b 1;WAIT 1 50", "dr"), "+OK :0");
  router.settings().role = Role::kDeposed;
  EXPECT_EQ(AskWithPeer(caller, "WAIT 1 50", "dr"), ":0");
}

// The log of the caller's write has left this node before a peer held it.
class WaitAfterHandoff : public SessionTest {
 protected:
  void SetUp() override {
    options.await_peer = [this](const std::string&) { return new_owner.Get(); };
    caller = &Connect();
    caller->Ask("SET b 1");
    router.Close(0);
    router.SetOwner(0, "there");
    caller->Send("WAIT 1 0");
    router.log(1).SetWatermark("dr", router.log(1).last());
    ASSERT_EQ(caller->Replies(), "");
  }

  std::string OnceTheNewOwnerConfirms() {
    new_owner.Set(Filters{Filter{}});
    return caller->Replies();
  }

  Future<Filters> new_owner;
  Caller* caller = nullptr;
};

TEST_F(WaitAfterHandoff, TakesTheNewOwnersWord) { EXPECT_EQ(OnceTheNewOwnerConfirms(), ":1"); }

TEST_F(WaitAfterHandoff, DoesNotOnceDeposedSinceTheLogMayHaveGoneBack) {
  router.settings().role = Role::kDeposed;
  EXPECT_THAT(OnceTheNewOwnerConfirms(), StartsWith("-UNBLOCKED"));
}

TEST_F(WaitAfterHandoff, DoesNotAfterAPromotion) {
  ++router.settings().era;
  EXPECT_THAT(OnceTheNewOwnerConfirms(), StartsWith("-UNBLOCKED"));
}

TEST_F(WaitAfterHandoff, DoesNotAfterARejoin) {
  ++router.settings().demotions;
  EXPECT_THAT(OnceTheNewOwnerConfirms(), StartsWith("-UNBLOCKED"));
}

}  // namespace
}  // namespace harbor::resp
