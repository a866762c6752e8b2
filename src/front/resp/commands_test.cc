// What differs from Redis, or needs a log under control. tests/processes/test_redis_parity.py has
// the rest.

#include <regex>

#include "core/runtime/promise.h"
#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::MatchesRegex;
using testing::Not;
using testing::StartsWith;

class CommandsTest : public SessionTest {
 protected:
  // WAIT covers all of a node's logs, so the peer has answered for the one that most cases leave
  // idle.
  CommandsTest() { router.log(1).SetWatermark("dr", 0); }

  FakeLog& log() { return router.log(0); }

  // Returns the next cursor, and adds the page's items to `found`.
  std::string Page(const std::string& request, std::multiset<std::string>& found) {
    std::istringstream words(Connect().Ask(request));
    std::string skipped;
    std::string cursor;
    words >> skipped >> skipped >> cursor >> skipped;
    for (std::string item; words >> skipped >> item;) {
      found.insert(item);
    }
    return cursor;
  }

  Caller& caller = Connect();
};

TEST_F(CommandsTest, ATransactionIsOneEntry) {
  EXPECT_EQ(caller.Ask("MULTI;SET b x;INCR b;PING;HSET {b}h f v;EXEC"),
            "+OK +QUEUED +QUEUED +QUEUED +QUEUED *4 +OK "
            "-ERR value is not an integer or out of range +PONG :1");
  EXPECT_EQ(log().last(), 1);
  EXPECT_THAT(caller.Ask("MULTI;SET b 1;SET a 1;EXEC"), HasSubstr("-CROSSSLOT"));
  EXPECT_THAT(caller.Ask("MULTI;SET b 1;NOPE;SET b 2;EXEC"), HasSubstr("-EXECABORT"));
  EXPECT_EQ(log().last(), 1);
}

TEST_F(CommandsTest, AWriteThatFindsItsKeyAlreadySoIsLoggedButBreaksNoWatch) {
  caller.Ask("SADD {b}s m;ZADD {b}z 1 m;SET {b}t x;WATCH b {b}s {b}z {b}t");
  Caller& other = Connect();
  const auto entries_of = [&](const char* request) {
    const Position before = log().last();
    EXPECT_THAT(other.Ask(request), Not(StartsWith("-")));
    return log().last() - before;
  };
  for (const char* request :
       {"DEL b", "GETDEL b", "SET b x PXAT 1", "HDEL b f", "SREM {b}s x", "SADD {b}s m",
        "ZADD {b}z 1 m", "ZREM {b}z x", "PERSIST {b}s", "GETEX {b}t PERSIST", "LREM b 0 x",
        "LTRIM b 1 0", "XDEL b 1-1", "SUNIONSTORE b {b}none", "ZUNIONSTORE b 1 {b}none",
        "SMOVE {b}s {b}s m"}) {
    EXPECT_EQ(entries_of(request), 1) << request;
  }
  for (const char* request : {"LPOP b", "SPOP b", "SET {b}t y NX", "EXPIRE b 1"}) {
    EXPECT_EQ(entries_of(request), 0) << request;
  }
  EXPECT_EQ(caller.Ask("MULTI;EXISTS b;EXEC"), "+OK +QUEUED *1 :0");
}

TEST_F(CommandsTest, WatchSeesOtherClientsAndHandoffs) {
  EXPECT_EQ(caller.Ask("WATCH b;MULTI;SET b 1;EXEC"), "+OK +OK +QUEUED *1 +OK");
  caller.Ask("WATCH b");
  Connect().Ask("SET b 2");
  EXPECT_THAT(caller.Ask("MULTI;UNWATCH;SET b 3;EXEC"), EndsWith("*-1"));
  caller.Ask("WATCH b");
  router.Close(0);
  router.Open(0);
  EXPECT_THAT(caller.Ask("MULTI;SET b 4;EXEC;GET b"), EndsWith("*-1 $1 2"));
}

TEST_F(CommandsTest, AFailedWatchDoesNotLeaveExecUnguarded) {
  log().manual = true;
  caller.Send("WATCH b;MULTI;SET b 1;EXEC");
  log().FailNext(Fault::kUnavailable);
  EXPECT_THAT(caller.Replies(), MatchesRegex("-CLUSTERDOWN .* \\*-1"));
}

TEST_F(CommandsTest, AStandbyRefusesWritesInATransactionButRunsReads) {
  router.settings().role = Role::kStandby;
  log().refusal = Fault::kReadOnly;
  EXPECT_THAT(caller.Ask("MULTI;SET b 1;EXEC"), MatchesRegex("\\+OK -READONLY .* -EXECABORT .*"));
  EXPECT_EQ(caller.Ask("MULTI;GET b;EXEC"), "+OK +QUEUED *1 $-1");
  EXPECT_THAT(caller.Ask("WAIT 1 0"), StartsWith("-ERR WAIT cannot be used"));
}

TEST_F(CommandsTest, WaitNeedsOnePeerToCoverEveryLogWrittenTo) {
  EXPECT_EQ(caller.Ask("SET b 1;SET a 1;WAIT 1 0;PING"), "+OK +OK");
  log().SetWatermark("dr", 1);
  router.log(1).SetWatermark("audit", 1);
  EXPECT_EQ(caller.Replies(), "");
  EXPECT_EQ(Connect().Ask("INCR b"), ":2");
  router.log(1).SetWatermark("dr", 1);
  EXPECT_EQ(caller.Replies(), ":1 +PONG");
  caller.Send("WAITAOF 0 2 100");
  log().SetWatermark("dr", 2);
  world.RunFor(100ms);
  EXPECT_EQ(caller.Replies(), "*2 :1 :1");
}

TEST_F(CommandsTest, RepliesNameTheirPositionOnlyWhileTheConnectionAsks) {
  EXPECT_EQ(caller.Ask("SET b 1;HARBOR.POSITIONS on"), "+OK +OK");
  EXPECT_EQ(caller.Ask("SET b 2;PING;INCR b"), "|1 +position :3 +OK +PONG :3");
  EXPECT_EQ(caller.Ask("MULTI;SET a 1;EXEC"), "+OK +QUEUED |1 +position :1 *1 +OK");
  EXPECT_EQ(caller.Ask("GET b"), "|1 +position :3 $1 3");
  EXPECT_EQ(caller.Ask("HARBOR.POSITIONS maybe"), "-ERR syntax error");
  EXPECT_EQ(caller.Ask("HARBOR.POSITIONS off;INCR b"), "+OK :4");
  EXPECT_EQ(caller.Ask("HARBOR.POSITIONS on;RESET;INCR b"), "+OK +RESET :5");
}

// As after a lost reply: the client reconnects, finds its write, and waits for it.
TEST_F(CommandsTest, WaitCoversWhatTheConnectionHasRead) {
  Connect().Ask("SET b 1");
  EXPECT_EQ(caller.Ask("GET b;WAIT 1 0"), "$1 1");
  log().SetWatermark("dr", 1);
  EXPECT_EQ(caller.Replies(), ":1");
}

TEST_F(CommandsTest, WaitRemembersWhatWasCoveredBeforeALogMoved) {
  caller.Ask("SET b 1");
  log().SetWatermark("dr", 1);
  Caller& uncovered = Connect();
  uncovered.Ask("SET b 2;WAIT 1 0");
  router.Close(0);
  router.SetOwner(0, "there");
  EXPECT_EQ(caller.Ask("WAIT 1 0"), "");
  router.log(1).SetWatermark("dr", 1);
  EXPECT_EQ(caller.Replies(), ":1");
  EXPECT_THAT(uncovered.Replies(), StartsWith("-UNBLOCKED log 0 moved"));
}

TEST_F(CommandsTest, WaitDoesNotTrustAWatermarkFromBeforeARewind) {
  caller.Ask("SET b 1;SET b 2");
  log().SetWatermark("dr", 2);
  caller.Ask("PING");
  router.Close(0);
  router.store(0) = {};
  router.Open(0);
  EXPECT_EQ(caller.Ask("SET b 3;WAIT 1 0"), "+OK");
}

TEST_F(CommandsTest, NoWaitConfirmsAWriteThatARejoinDropped) {
  Caller& waiting = Connect();
  Caller& pooled = Connect();
  Caller& idle = Connect();
  caller.Ask("SET b 1");
  idle.Ask("SET b 2");
  waiting.Ask("SET b 3;WAIT 1 0");
  pooled.Ask("HARBOR.WAIT b dr 0");

  router.settings().role = Role::kDeposed;
  router.Close(0);
  router.store(0) = {};
  router.Open(0);
  log().SetWatermark("dr", 0);
  EXPECT_THAT(pooled.Replies(), StartsWith("-READONLY"));
  router.settings().role = Role::kStandby;
  log().SetWatermark("dr", 3);
  EXPECT_THAT(waiting.Replies(), StartsWith("-UNBLOCKED the cluster's role has changed"));
  world.RunFor(1100ms);
  EXPECT_TRUE(waiting.session().finished());

  router.settings().role = Role::kPrimary;
  router.settings().era += 2;
  EXPECT_THAT(caller.Ask("SET b 4;WAIT 1 0"), StartsWith("+OK -UNBLOCKED"));
  EXPECT_THAT(idle.Ask("HARBOR.WAIT b dr 0"), StartsWith("-UNBLOCKED"));
  EXPECT_EQ(Connect().Ask("SET b 5;WAIT 1 0"), "+OK :1");
}

// A promotion, or a second rejoin, passes through the role that the first rejoin began with.
TEST_F(CommandsTest, WaitDoesNotConfirmADroppedWriteWhenTheStandbyIsDeposedAgain) {
  caller.Ask("SET b 1");
  router.settings().role = Role::kDeposed;
  ++router.settings().demotions;
  log().SetWatermark("dr", 1);
  EXPECT_THAT(caller.Ask("WAIT 1 0"), StartsWith("-UNBLOCKED the cluster's role has changed"));
}

TEST_F(CommandsTest, WaitCoversWhatWasReadFromADeposedPrimary) {
  Connect().Ask("SET b 1");
  router.settings().role = Role::kDeposed;
  EXPECT_EQ(caller.Ask("GET b;WAIT 1 0"), "$1 1");
  // As in a switchover, which goes on shipping.
  log().SetWatermark("dr", 1);
  EXPECT_EQ(caller.Replies(), ":1");
}

TEST_F(CommandsTest, WaitDoesNotTrustAWatermarkFromBeforeARewindOnAnotherNode) {
  Connect().Ask("SET a other;SET b 1");
  log().SetWatermark("dr", 1);
  caller.Ask("PING");
  router.Close(0);
  // It comes back with another entry at that position.
  router.store(0) = router.store(1);
  router.Open(0);
  EXPECT_EQ(caller.Ask("GET b;WAIT 1 0"), "$-1");
}

TEST_F(CommandsTest, WaitDoesNotCountAPeerThatWasEmptiedForANewSeed) {
  caller.Ask("SET b 1;WAIT 1 0");
  log().SetWatermark("dr", 1);
  EXPECT_EQ(caller.Replies(), ":1");
  log().ForgetWatermark("dr");
  caller.Ask("SET a 1;WAIT 1 0");
  router.log(1).SetWatermark("dr", 1);
  EXPECT_EQ(caller.Replies(), "");
}

TEST_F(CommandsTest, SmallCommandsOnALargeValueDoNotOverfillACommit) {
  caller.SendBytes(Encode({"SET", "b", Bytes(kMiB, 'v')}));
  caller.Replies();
  const std::string replies =
      caller.Ask(boost::replace_all_copy(Bytes(30, 'x'), "x", "APPEND b v;") + "STRLEN b");
  std::string expected;
  for (size_t size = kMiB + 1; size <= kMiB + 30; ++size) {
    expected += fmt::format(":{} ", size);
  }
  EXPECT_EQ(replies, fmt::format("{}:{}", expected, kMiB + 30));
  for (const auto& run : router.store(0).runs) {
    EXPECT_LT(run->entries.size(), kFullCommitBytes + 2 * kMiB);
  }
}

TEST_F(CommandsTest, HarborWaitCoversOtherConnectionsWrites) {
  Connect().Ask("SET b 1;SET b 2");
  EXPECT_EQ(caller.Ask("HARBOR.POSITION b;HARBOR.WAIT b dr 0"), "*2 :0 :2");
  log().SetWatermark("dr", 1);
  Connect().Ask("SET b 3");
  EXPECT_EQ(caller.Replies(), "");
  log().SetWatermark("dr", 2);
  EXPECT_EQ(caller.Replies(), ":1");
  caller.Send("HARBOR.WAIT b dr 50;HARBOR.WATERMARK b dr;HARBOR.WATERMARK b audit");
  world.RunFor(50ms);
  // Each wait has added an entry, to get a receipt from after its call.
  EXPECT_EQ(caller.Replies(), ":0 *3 :0 :5 :2 *3 :0 :5 $-1");
  EXPECT_THAT(caller.Ask("HARBOR.WAIT b typo 1"), StartsWith("-ERR no peer is named 'typo'"));
  caller.Send("HARBOR.WAIT b dr 0");
  router.Close(0);
  router.SetOwner(0, "there");
  EXPECT_THAT(caller.Replies(), StartsWith("-MOVED"));
}

TEST_F(CommandsTest, HarborLogGivesEntriesInOrderAndNeverSkips) {
  caller.Ask("SET b 1;SET b 2;DEL b;SET b 4");
  const std::regex time(":[0-9]{10,}");
  EXPECT_EQ(std::regex_replace(caller.Ask("HARBOR.LOG 0 2 2"), time, "T"),
            "*2 *3 :2 T *1 *4 $3 set $1 b $1 2 :0 *3 :3 T *1 *2 $3 del $1 b");
  EXPECT_EQ(caller.Ask("HARBOR.LOG 0 5 10"), "*0");
  router.store(0).first = 3;
  EXPECT_EQ(caller.Ask("HARBOR.LOG 0 2 10"), "-ERR the log starts at 3");
  EXPECT_THAT(caller.Ask("HARBOR.LOG 2 1 1"), StartsWith("-ERR no such log"));
}

TEST_F(CommandsTest, ScanFindsEachKeyOnceOverManyConnectionsWhileTypesChange) {
  std::multiset<std::string> keys;
  for (int i = 0; i < 100; ++i) {
    keys.insert(fmt::format("k{}", i));
    caller.Ask(fmt::format(fmt::runtime(i % 3 ? "SET k{} v" : "HSET k{} f v"), i));
  }
  std::multiset<std::string> found;
  std::string cursor = "0";
  int pages = 0;
  do {
    cursor = Page("SCAN " + cursor + " COUNT 4", found);
    for (int i = 0; i < 100; ++i) {
      caller.Ask(
          fmt::format(fmt::runtime((i + pages) % 2 ? "SET k{0} v" : "DEL k{0};HSET k{0} f v"), i));
    }
    ++pages;
  } while (cursor != "0");
  EXPECT_EQ(found, keys);
  EXPECT_GT(pages, 10);
}

TEST_F(CommandsTest, ScanSaysSoRatherThanSkip) {
  caller.Ask("MSET {b}1 v {b}2 v {b}3 v;SET a v");
  std::multiset<std::string> found;
  const std::string cursor = Page("SCAN 0 COUNT 1", found);
  EXPECT_EQ(caller.Ask("SCAN " + cursor), caller.Ask("SCAN " + cursor));
  EXPECT_THAT(caller.Ask("SCAN 12345"), StartsWith("-ERR invalid cursor"));
  node().scan_help.ask_owner = [](NodeId, const GetKeyPage&) {
    return Failed<KeyPage>(Fault::kUnreachable, "it is dead").Get();
  };
  router.Close(1);
  router.SetOwner(1, "there");
  EXPECT_EQ(caller.Ask("SCAN " + cursor), "");
  world.RunFor(options.handoff_hold + 1s);
  EXPECT_THAT(caller.Replies(), StartsWith("-CLUSTERDOWN no node is serving log 1"));
}

TEST_F(CommandsTest, HScanPagesALargeHash) {
  std::multiset<std::string> items;
  for (int i = 0; i < 300; ++i) {
    items.insert({fmt::format("f{}", i), "v"});
    caller.Ask(fmt::format("HSET b f{} v", i));
  }
  std::multiset<std::string> found;
  std::string cursor = Page("HSCAN b 0 COUNT 7", found);
  EXPECT_EQ(found.size(), 14);
  EXPECT_THAT(caller.Ask("HSET a f v;HSCAN a " + cursor), HasSubstr("not for this key"));
  while (cursor != "0") {
    cursor = Page("HSCAN b " + cursor + " COUNT 50", found);
  }
  EXPECT_EQ(found, items);
}

TEST_F(CommandsTest, TheSlotMapHasNoHolesAndKeepsItsIds) {
  const std::string id = caller.Ask("CLUSTER MYID").substr(4);
  EXPECT_THAT(id, MatchesRegex("[0-9a-f]{40}"));
  EXPECT_EQ(caller.Ask("CLUSTER SLOTS"), "*1 *3 :0 :16383 *3 $9 127.0.0.1 :1 $40 " + id);
  router.Close(1);
  router.SetOwner(1, "gone");
  router.SetUp("there", false);
  EXPECT_THAT(caller.Ask("CLUSTER SLOTS"), StartsWith("*1 *3 :0 :16383"));
  EXPECT_THAT(caller.Ask("CLUSTER NODES"), Not(HasSubstr("127.0.0.1:2")));
  router.SetOwner(1, "there");
  const std::string nodes = caller.Ask("CLUSTER NODES");
  EXPECT_THAT(nodes, HasSubstr(id + " 127.0.0.1:1@0 myself,master - 0 0 0 connected 0-8191\n"));
  EXPECT_THAT(nodes, HasSubstr(" 127.0.0.1:2@0 master,fail - 0 0 0 disconnected 8192-16383\n"));
}

TEST_F(CommandsTest, ClientTextCannotForgeAReply) {
  caller.SendBytes(Encode({"NOPE\r\n+OK", "\n+OK"}));
  EXPECT_EQ(std::ranges::count(caller.received, '\n'), 1);
}

TEST_F(CommandsTest, AnHttpRequestRunsNothing) {
  caller.Send("POST / HTTP/1.1;Host: x;;SET b 1");
  EXPECT_TRUE(caller.session().finished());
  EXPECT_EQ(log().last(), 0);
}

TEST(Glob, MatchesAsRedisDoes) {
  EXPECT_TRUE(GlobMatches("h?l*o", "hello"));
  EXPECT_TRUE(GlobMatches("*", ""));
  EXPECT_TRUE(GlobMatches("h[a-f]l[^x]o\\*", "hello*"));
  EXPECT_FALSE(GlobMatches("h[^e]llo", "hello"));
  EXPECT_FALSE(GlobMatches("a*b", "ac"));
  EXPECT_FALSE(GlobMatches("*a*a*a*a*a*a*a*a*a*a*a*a*b", Bytes(5000, 'a')));
}

TEST(Cursors, ALongScanDoesNotPushOutASlowOne) {
  Cursors cursors(1, 4 * kKiB);
  const uint64_t slow = cursors.Save({"slow"}, 0);
  uint64_t fast = cursors.Save({"fast"}, 0);
  for (int i = 0; i < 1000; ++i) {
    fast = cursors.Save(cursors.Load(fast), fast);
  }
  EXPECT_EQ(cursors.Load(slow).subject, "slow");
  for (int i = 0; i < 100; ++i) {
    cursors.Save({"abandoned"}, 0);
  }
  EXPECT_THROW(cursors.Load(slow), Rejection);
}

}  // namespace
}  // namespace harbor::resp
