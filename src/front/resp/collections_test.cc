// What lists, sets, sorted sets and streams do that no comparison with Redis can show.

#include <set>

#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

constexpr const char* kMakers[] = {
    "RPUSH b x y", "SADD b x y", "ZADD b 1 x 2 y",
    "XADD b 1 f v;XGROUP CREATE b g 0;XREADGROUP GROUP g ann STREAMS b >"};

class CollectionsTest : public SessionTest {
 protected:
  size_t StoredRows() {
    size_t rows = 0;
    router.store(0).rows->Scan("", "", [&](BytesView, BytesView) { return ++rows > 0; });
    return rows;
  }

  // Gives the command the numbers below `count` as further arguments.
  std::string AskWithNumbers(std::vector<Bytes> words, int count) {
    for (int i = 0; i < count; ++i) {
      words.push_back(std::to_string(i));
    }
    caller.SendBytes(Encode(words));
    return caller.Replies();
  }

  // The bulk strings of a reply.
  static std::vector<std::string> Words(const std::string& reply) {
    std::istringstream in(reply);
    std::vector<std::string> words{std::istream_iterator<std::string>(in), {}};
    std::erase_if(words, [](const std::string& word) { return word[0] == '*' || word[0] == '$'; });
    return words;
  }

  Caller& caller = Connect();
};

TEST_F(CollectionsTest, NoRowOutlastsItsKey) {
  for (const char* make : kMakers) {
    for (const char* end : {"DEL b", "SET b v;DEL b", "RENAME b {b}2;DEL {b}2", "EXPIRE b -1",
                            "SUNIONSTORE b {b}none", "ZRANGESTORE b {b}none 0 -1"}) {
      caller.Ask(fmt::format("{};EXPIRE b 100;{}", make, end));
      EXPECT_EQ(StoredRows(), 0) << make << "; " << end;
    }
  }
  caller.Ask("RPUSH b x y z;EXPIRE b 9;LREM b 0 y;RPOP b 2;SADD b x y z;SREM b x;SPOP b 2");
  caller.Ask("ZADD b 1 x 2 y;ZINCRBY b 5 x;ZPOPMAX b 2");
  EXPECT_EQ(StoredRows(), 0);
  caller.Ask(fmt::format("{};XGROUP DESTROY b g;XTRIM b MAXLEN 0", kMakers[3]));
  EXPECT_EQ(StoredRows(), 1);
}

TEST_F(CollectionsTest, AnExpiredOneLeavesNothingToTheNextOfItsName) {
  for (const char* before : kMakers) {
    for (const char* after : kMakers) {
      caller.Ask(fmt::format("DEL b;{}", after));
      const size_t rows = StoredRows();
      caller.Ask(fmt::format("DEL b;{0};{0};PEXPIRE b 10", before));
      world.RunFor(20ms);
      EXPECT_EQ(caller.Ask("TYPE b"), "+none");
      EXPECT_THAT(caller.Ask(fmt::format("{};TTL b", after)), EndsWith(":-1"));
      EXPECT_EQ(StoredRows(), rows) << before << "; " << after;
    }
  }
}

TEST_F(CollectionsTest, WatchSeesAChangeThatLeavesTheHeaderAlone) {
  caller.Ask("RPUSH b x;WATCH b");
  Connect().Ask("LSET b 0 y");
  EXPECT_EQ(caller.Ask("MULTI;LPOP b;EXEC"), "+OK +QUEUED *-1");
  caller.Ask("WATCH b");
  Connect().Ask("LREM b 0 x;LTRIM b 0 -1");
  EXPECT_EQ(caller.Ask("MULTI;LPOP b;EXEC"), "+OK +QUEUED *1 $1 y");
}

TEST_F(CollectionsTest, AScriptThatFailsPopsNothing) {
  caller.Ask("ZADD b 1 x");
  EXPECT_THAT(caller.Ask("EVAL \"redis.call('ZPOPMIN',KEYS[1]) error('no')\" 1 b;ZRANGE b 0 -1"),
              EndsWith("*1 $1 x"));
}

TEST_F(CollectionsTest, FullDisksAllowOnlyWhatRemoves) {
  caller.Ask(fmt::format("{};RPUSH {{b}}l x y;SADD {{b}}s x y;ZADD {{b}}z 1 x", kMakers[3]));
  router.log(0).SetDisksFull(true);
  for (const char* adds : {"XADD b 2 f v", "LPUSH {b}l z", "SADD {b}s z", "ZADD {b}z 2 x"}) {
    EXPECT_THAT(caller.Ask(adds), StartsWith("-OOM"));
  }
  EXPECT_EQ(caller.Ask("XACK b g 1;XDEL b 1;LTRIM {b}l 1 1;SREM {b}s x;ZREM {b}z x"),
            ":1 :1 +OK :1 :1");
}

TEST_F(CollectionsTest, ScansAndTheLogShowThem) {
  caller.Ask("ZADD b 1.5 x;XADD {b}x 7 f v;SET a 1");
  EXPECT_EQ(caller.Ask("DBSIZE;HARBOR.SCAN {2} TYPE zset;HARBOR.SCAN {2} TYPE hash"),
            ":3 *2 $3 {0} *1 $1 b *2 $3 {0} *0");
  EXPECT_THAT(caller.Ask("HARBOR.LOG 0 1 1"),
              EndsWith("*2 *4 $4 zadd $1 b $1 x $3 1.5 *4 $4 zset $1 b :1 :0"));
  EXPECT_THAT(caller.Ask("HARBOR.LOG 0 2 1"), HasSubstr("*4 $4 xadd $4 {b}x $3 7-0 *2 $1 f $1 v"));
}

TEST_F(CollectionsTest, DrawsReachEveryMemberAndPopsTakeEachOnce) {
  AskWithNumbers({"SADD", "b"}, 50);
  caller.Ask("ZUNIONSTORE {b}z 1 b");
  const auto distinct = [](const std::string& reply) {
    const auto words = Words(reply);
    return std::set(words.begin(), words.end()).size();
  };
  for (const char* draw : {"SRANDMEMBER b", "ZRANDMEMBER {b}z"}) {
    EXPECT_EQ(distinct(caller.Ask(fmt::format("{} 30", draw))), 30);
    const std::string many = caller.Ask(fmt::format("{} -5000", draw));
    EXPECT_EQ(std::pair(Words(many).size(), distinct(many)), std::pair(5000UL, 50UL));
    EXPECT_THAT(caller.Ask(fmt::format("{} -9000000000000", draw)), StartsWith("-ERR reply would"));
  }
  EXPECT_EQ(distinct(caller.Ask("SPOP b 20;SPOP b;SPOP b 29")), 50);
  EXPECT_EQ(caller.Ask("EXISTS b"), ":0");
}

TEST_F(CollectionsTest, AScanOfASetMissesNoMemberThatStays) {
  AskWithNumbers({"SADD", "b"}, 2000);
  std::set<std::string> seen;
  std::string cursor = "0";
  do {
    const auto words = Words(caller.Ask(fmt::format("SSCAN b {} COUNT 50", cursor)));
    cursor = words[0];
    seen.insert(words.begin() + 1, words.end());
    caller.Ask("SPOP b 30");
  } while (cursor != "0");
  const auto left = Words(caller.Ask("SMEMBERS b"));
  EXPECT_GT(left.size(), 500);
  EXPECT_TRUE(std::ranges::all_of(left, [&](const auto& member) { return seen.contains(member); }));
}

TEST_F(CollectionsTest, AScanOfASetMissesNothingIfItIsLaidOutAgainOrItsCursorIsLost) {
  for (const bool loses_cursor : {false, true}) {
    caller.Ask("DEL b");
    AskWithNumbers({"SADD", "b"}, 2000);
    std::set<std::string> seen;
    std::string cursor = "0";
    for (int page = 0; page == 0 || cursor != "0"; ++page) {
      const auto words = Words(caller.Ask(fmt::format("SSCAN b {} COUNT 500", cursor)));
      cursor = words[0];
      seen.insert(words.begin() + 1, words.end());
      if (page > 0) continue;
      caller.Ask("EVAL \"for i=1999,0,-1 do redis.call('SADD',KEYS[1],i) end\" 1 {b}new");
      ASSERT_EQ(caller.Ask("RENAME {b}new b"), "+OK");
      if (loses_cursor) cursor = "1500";
    }
    EXPECT_EQ(seen.size(), 2000) << loses_cursor;
  }
}

TEST_F(CollectionsTest, AStreamThatIsTrimmedRoughlyStaysNearItsLength) {
  caller.Ask(
      "EVAL \"for i=1,1234 do redis.call('XADD',KEYS[1],'MAXLEN','~',1000,'*','f',i) end\" 1 b");
  EXPECT_EQ(caller.Ask("XLEN b;XTRIM b MAXLEN ~ 0 LIMIT 4;XTRIM b MAXLEN 0"), ":1034 :4 :1030");
  EXPECT_EQ(StoredRows(), 1);
}

TEST_F(CollectionsTest, AGroupsLagIsUnknownOrWhatItHasYetToRead) {
  caller.Ask("XGROUP CREATE b g 0 MKSTREAM");
  std::mt19937 random(1);
  int known = 0;
  for (int last = 3; last < 1000;) {
    const std::string changes[] = {"XREADGROUP GROUP g ann COUNT 3 STREAMS b >",
                                   fmt::format("XTRIM b MAXLEN {}", random() % 6),
                                   fmt::format("XDEL b {}", last - random() % 4)};
    caller.Ask(random() % 2 ? changes[random() % 3] : fmt::format("XADD b {} f v", ++last));
    const std::string info = caller.Ask("XINFO GROUPS b");
    if (info.ends_with("$-1")) continue;
    const auto words = Words(info);
    const std::string place = std::ranges::find(words, "last-delivered-id")[1];
    const size_t unread = Words(caller.Ask(fmt::format("XRANGE b ({} +", place))).size() / 3;
    ASSERT_EQ(words.back(), fmt::format(":{}", unread));
    ++known;
  }
  EXPECT_GT(known, 1000);
}

TEST_F(CollectionsTest, ALongReadLeavesTheLogsTurnAndKeepsItsPlaceAmongWrites) {
  AskWithNumbers({"RPUSH", "b"}, 20'000);
  FakeLog& log = router.log(0);
  log.manual = true;
  caller.Send("RPUSH b x;LPOS b x COUNT 0;RPUSH b x");
  for (const bool reads : {false, true, false}) {
    ASSERT_EQ(log.pending.size(), 1);
    EXPECT_EQ(log.pending[0].read, reads);
    log.RunNext();
    world.RunFor(1ms);
  }
  EXPECT_EQ(caller.Replies(), ":20001 *1 :20000 :20002");
}

TEST_F(CollectionsTest, ALongWriteIsRefusedWholeButALongListCanBeTrimmed) {
  AskWithNumbers({"RPUSH", "b"}, 400'000);
  EXPECT_THAT(caller.Ask("MULTI;LPOP b;LREM b 0 x;LREM b 0 y;LREM b 0 z;EXEC"),
              HasSubstr("+QUEUED -ERR a write, transaction or script may pass over at most"));
  EXPECT_EQ(caller.Ask("LTRIM b 0 1;LRANGE b 0 -1"), "+OK *2 $1 0 $1 1");
  EXPECT_LT(router.store(0).runs.back()->entries.size(), 100);
  EXPECT_EQ(StoredRows(), 3);
}

TEST_F(CollectionsTest, LongStringsAndFieldsCountTowardsTheLimitOfATransaction) {
  caller.SendBytes(Encode({"SET", "b", Bytes(kMiB, 'x')}) +
                   Encode({"HSET", "{b}h", "f", Bytes(kMiB, 'x')}));
  for (const char* read : {"STRLEN b;", "HSTRLEN {b}h f;"}) {
    std::string commands = "MULTI;SET {b}x 1;";
    for (int i = 0; i < 9000; ++i) {
      commands += read;
    }
    EXPECT_THAT(caller.Ask(commands + "EXEC"),
                HasSubstr("-ERR a write, transaction or script may pass over at most"));
  }
}

TEST_F(CollectionsTest, ALongReadOfAHashLeavesTheLogsTurn) {
  AskWithNumbers({"HSET", "b"}, 40'000);
  FakeLog& log = router.log(0);
  log.manual = true;
  caller.Send("SET {b}x 1;HKEYS b");
  log.RunNext();
  EXPECT_EQ(caller.Replies().substr(0, 9), "+OK");
  ASSERT_EQ(log.pending.size(), 1);
  EXPECT_TRUE(log.pending[0].read);
}

TEST_F(CollectionsTest, ASetWithinTheLimitsCanBeRenamed) {
  AskWithNumbers({"SADD", "b"}, 400'000);
  EXPECT_EQ(caller.Ask("RENAME b {b};SCARD {b}"), "+OK :400000");
}

TEST_F(CollectionsTest, ATrimDeletesByNameIfItCannotStoreWhatItKeeps) {
  for (int i = 0; i < 3; ++i) {
    caller.SendBytes(Encode({"RPUSH", "b", Bytes(12 * kMiB, 'x')}));
  }
  AskWithNumbers({"RPUSH", "b"}, 110'000);
  EXPECT_EQ(caller.Ask("LTRIM b 0 2;LLEN b"), "+OK :3");

  AskWithNumbers({"RPUSH", "{b}small"}, 110'000);
  router.log(0).SetDisksFull(true);
  EXPECT_EQ(caller.Ask("LTRIM {b}small 1 1;LRANGE {b}small 0 -1"), "+OK *1 $1 1");
}

TEST_F(CollectionsTest, ADumpAsksForRoomAsItGrows) {
  for (int i = 0; i < 200; ++i) {
    caller.SendBytes(Encode({"RPUSH", "b", Bytes(100'000, 'x')}));
  }
  node().jobs->budget.SetLimit(2 * kMiB, /*takes_large_values=*/true);
  const size_t jobs = router.log(0).jobs;
  EXPECT_THAT(caller.Ask("DUMP b"), HasSubstr("-ERR the dump would be over the limit"));
  EXPECT_EQ(router.log(0).jobs, jobs + 2) << "the first must stop for lack of room";
}

TEST_F(CollectionsTest, ManyShortAppendsToALongStringFitOneTransaction) {
  caller.SendBytes(Encode({"SET", "b", Bytes(600'000, 'x')}));
  std::string commands = "MULTI;";
  for (int i = 0; i < 1000; ++i) {
    commands += "APPEND b x;";
  }
  EXPECT_THAT(caller.Ask(commands + "EXEC"), EndsWith(":601000"));
}

TEST_F(CollectionsTest, ACostlyPatternCountsTowardsTheLimitOfATransaction) {
  for (char first = 'a'; first < 'q'; ++first) {
    caller.SendBytes(Encode({"SADD", "b", first + Bytes(60'000, 'x')}));
  }
  EXPECT_THAT(caller.Ask(fmt::format("MULTI;SET {{b}}x 1;SSCAN b 0 MATCH *{:y>1000};EXEC", "")),
              HasSubstr("-ERR a write, transaction or script may pass over at most"));
}

TEST_F(CollectionsTest, RemovedMembersCountTowardsTheLimitOfATransaction) {
  AskWithNumbers({"SADD", "b"}, 1000);
  router.store(0).rows->deleted_rows = 9000;
  std::string commands = "MULTI;SET {b}x 1;";
  for (int i = 0; i < 300; ++i) {
    commands += "SSCAN b 0 COUNT 1;";
  }
  EXPECT_THAT(caller.Ask(commands + "EXEC"), HasSubstr("may pass over at most"));
}

TEST_F(CollectionsTest, AMemberThatIsTooLongChangesNothing) {
  for (const std::vector<Bytes>& words : {std::vector<Bytes>{"SADD", "b", "x", Bytes(65'529, 'm')},
                                          {"ZADD", "b", "1", "x", "2", Bytes(65'529, 'm')}}) {
    caller.SendBytes(Encode(words));
    EXPECT_THAT(caller.Replies(), StartsWith("-ERR member exceeds"));
    EXPECT_EQ(StoredRows(), 0);
  }
  caller.SendBytes(Encode({"ZADD", "b", "2", Bytes(65'528, 'm')}));
  EXPECT_EQ(caller.Replies(), ":1");
}

TEST_F(CollectionsTest, CommandTellsLibrariesWhereTheKeysAre) {
  EXPECT_EQ(caller.Ask("COMMAND GETKEYS XREADGROUP GROUP streams c STREAMS a b > >"),
            "*2 $1 a $1 b");
  EXPECT_EQ(caller.Ask("COMMAND GETKEYS ZUNIONSTORE a 1 b WEIGHTS 2"), "*2 $1 a $1 b");
  EXPECT_EQ(caller.Ask("COMMAND GETKEYS XINFO STREAM a"), "*1 $1 a");
  EXPECT_THAT(caller.Ask("COMMAND GETKEYS XINFO HELP"), StartsWith("-ERR The command has no key"));
  EXPECT_THAT(caller.Ask("COMMAND INFO blmpop"), HasSubstr("+write +blocking +movablekeys"));
}

class SetScanTest : public CollectionsTest {
 protected:
  SetScanTest() { AskWithNumbers({"SADD", "b"}, 2000); }

  std::string AskAnotherNode(const std::string& cursor) {
    Node another(router, options);
    return Caller(world, another).Ask(fmt::format("SSCAN b {} COUNT 100", cursor));
  }
};

TEST_F(SetScanTest, ItGoesOnThoughEveryPageIsFromAnotherNode) {
  for (std::string cursor : {"0", "1500"}) {
    std::vector<std::string> seen;
    do {
      const std::string page = AskAnotherNode(cursor);
      ASSERT_THAT(page, StartsWith("*2"));
      const auto words = Words(page);
      cursor = words[0];
      seen.insert(seen.end(), words.begin() + 1, words.end());
    } while (cursor != "0");
    EXPECT_EQ(seen.size(), 2000);
    EXPECT_EQ(std::set(seen.begin(), seen.end()).size(), 2000);
  }
}

TEST_F(SetScanTest, OneScanDoesNotRetireTheCursorOfAnother) {
  const auto after = [&](const std::string& cursor) {
    return Words(caller.Ask("SSCAN b " + cursor));
  };
  const std::string slow = after("0")[0];
  const auto second_page = after(after("0")[0]);
  after(second_page[0]);
  caller.Ask("SREM b " + second_page[1]);
  EXPECT_EQ(after(slow)[1], second_page[2]);
}

TEST_F(SetScanTest, ItMissesNothingThoughItKeepsLosingBothItsNodeAndItsNextMember) {
  std::vector<std::string> page = Words(AskAnotherNode("0"));
  std::set<std::string> seen_or_removed;
  for (int turn = 0; page[0] != "0"; ++turn) {
    if (turn < 4) {
      const std::string next = Words(AskAnotherNode(page[0]))[1];
      caller.Ask("SREM b " + next);
      seen_or_removed.insert(next);
    }
    const std::string reply = AskAnotherNode(page[0]);
    ASSERT_THAT(reply, StartsWith("*2"));
    page = Words(reply);
    seen_or_removed.insert(page.begin() + 1, page.end());
  }
  EXPECT_EQ(seen_or_removed.size(), 2000);
}

}  // namespace
}  // namespace harbor::resp
