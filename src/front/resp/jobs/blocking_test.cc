// Clients that wait for a key.

#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class BlockingTest : public SessionTest {
 protected:
  Caller& Blocked(const std::string& commands) {
    Caller& waiter = Connect();
    EXPECT_EQ(waiter.Ask(commands), "");
    return waiter;
  }

  Caller& caller = Connect();
};

TEST_F(BlockingTest, WaitersAreServedInOrderAndOnlyAsManyAreWokenAsThereAreElements) {
  std::vector<Caller*> waiters(20);
  std::ranges::generate(waiters, [&] { return &Blocked("BLPOP {b}other b 0"); });
  EXPECT_THAT(caller.Ask("INFO clients"), HasSubstr("blocked_clients:20"));
  const size_t jobs = router.log(0).jobs;
  EXPECT_EQ(caller.Ask("RPUSH b x y"), ":2");
  EXPECT_EQ(waiters[0]->Replies(), "*2 $1 b $1 x");
  EXPECT_EQ(waiters[1]->Replies(), "*2 $1 b $1 y");
  EXPECT_EQ(waiters[2]->Replies(), "");
  EXPECT_EQ(router.log(0).jobs, jobs + 3);
}

TEST_F(BlockingTest, AWaiterThatOnlyChecksItsOwnerTakesNothingAheadOfTheFirst) {
  Caller& first = Blocked("BLPOP b 0");
  world.RunFor(2s);
  Caller& second = Blocked("BLPOP b 0");
  world.RunFor(4s);
  FakeLog& log = router.log(0);
  log.manual = true;
  caller.Send("RPUSH b x");
  world.RunFor(2s);
  while (!log.pending.empty()) {
    log.RunNext();
    world.RunFor(1ms);
  }
  EXPECT_EQ(first.Replies(), "*2 $1 b $1 x");
  EXPECT_EQ(second.Replies(), "");
}

TEST_F(BlockingTest, ACommandWaitsForALimitedNumberOfKeys) {
  std::vector<Bytes> words(20'000, "b");
  words.front() = "BLPOP";
  words.back() = "0";
  caller.SendBytes(Encode(words));
  EXPECT_THAT(caller.Replies(), HasSubstr("may wait for at most 16384 keys"));
}

TEST_F(BlockingTest, WaitersThatLeaveDoNotWakeAllTheOthersAgain) {
  const Bytes keys[] = {"b"};
  size_t wakes = 0;
  std::list<KeyWaiters::Waiter> waiters;
  for (int i = 0; i < 10; ++i) {
    waiters.emplace_back(router.log(0).waiters(), KeyType::kList, keys, std::nullopt,
                         [&] { return ++wakes > 0; });
  }
  caller.Ask("RPUSH b 1 2 3 4 5");
  EXPECT_EQ(wakes, 5);
  while (!waiters.empty()) {
    waiters.pop_front();
  }
  EXPECT_EQ(wakes, 10);
}

TEST_F(BlockingTest, LaterRequestsWaitAndEarlierOnesDoNot) {
  Caller& waiter = Connect();
  EXPECT_EQ(waiter.Ask("SET {b}1 1;BZPOPMIN b 0;SET {b}2 2;SET a 3"), "+OK");
  EXPECT_EQ(caller.Ask("EXISTS {b}2;EXISTS a;ZADD b 5 m"), ":0 :0 :1");
  EXPECT_EQ(waiter.Replies(), "*3 $1 b $1 m $1 5 +OK +OK");
}

TEST_F(BlockingTest, ATimeoutIsNeverEarlyAndSurvivesWakingInVain) {
  Caller& waiter = Blocked("BLMOVE b {b}to LEFT LEFT 20");
  world.RunFor(10s);
  caller.Ask("MULTI;RPUSH b x;LPOP b;EXEC;SET b string");
  world.RunFor(9900ms);
  EXPECT_EQ(waiter.Replies(), "");
  world.RunFor(100ms);
  EXPECT_EQ(waiter.Replies(), "*-1");
  EXPECT_EQ(node().counters.blocked, 0);
}

TEST_F(BlockingTest, APushBetweenTheFirstTryAndItsAnswerIsNotMissed) {
  router.log(0).manual = true;
  Caller& waiter = Blocked("BRPOP b 0");
  caller.Send("RPUSH b x");
  router.log(0).RunNext();
  router.log(0).RunNext();
  router.log(0).manual = false;
  EXPECT_EQ(waiter.Replies(), "*2 $1 b $1 x");
}

TEST_F(BlockingTest, AClientThatHangsUpTakesNothing) {
  Caller& gone = Blocked("BLPOP b 0;SET a 1");
  Caller& next = Blocked("BLPOP b 0");
  gone.session().EndInput();
  EXPECT_EQ(caller.Ask("RPUSH b x"), ":1");
  EXPECT_EQ(next.Replies(), "*2 $1 b $1 x");
  EXPECT_EQ(gone.Replies(), "");
  EXPECT_TRUE(gone.session().finished());
  EXPECT_EQ(caller.Ask("EXISTS a"), ":0");
}

TEST_F(BlockingTest, ATryThatIsInLineWhenItsClientHangsUpTakesNothing) {
  Caller& gone = Blocked("BLPOP b 2");
  router.log(0).manual = true;
  caller.Send("RPUSH b x");
  world.RunFor(3s);  // Its last try is now behind the push.
  gone.session().EndInput();
  router.log(0).RunNext();
  router.log(0).RunNext();
  router.log(0).manual = false;
  EXPECT_EQ(caller.Ask("LLEN b"), ":1 :1");
  EXPECT_EQ(gone.Replies(), "");
  EXPECT_TRUE(gone.session().finished());
  EXPECT_EQ(node().counters.blocked, 0);
}

TEST_F(BlockingTest, ATryThatOutlivesItsSessionTakesNothing) {
  router.log(0).manual = true;
  caller.Send("RPUSH b x");
  Caller(world, node()).Send("BLPOP b 0");
  router.log(0).RunNext();
  router.log(0).RunNext();
  router.log(0).manual = false;
  EXPECT_EQ(caller.Ask("LLEN b"), ":1 :1");
}

TEST_F(BlockingTest, APopThatIsHeldForItsLogWhenItsClientHangsUpTakesNothing) {
  caller.Ask("RPUSH b x");
  router.Close(0);
  Caller& gone = Blocked("SET {b}earlier 1;BLPOP b 0");
  gone.session().EndInput();
  router.Open(0);
  EXPECT_EQ(gone.Replies(), "+OK");
  EXPECT_TRUE(gone.session().finished());
  EXPECT_EQ(caller.Ask("LLEN b"), ":1");
}

class BlockingOnASmallNodeTest : public SessionTest {
 protected:
  BlockingOnASmallNodeTest() { options.node_buffer_bytes = 4 * kMiB; }

  void ExpectALargeValueToBeServed() {
    Caller& bystander = Connect();
    bystander.SendBytes(Encode({"SET", "a", large}));
    EXPECT_EQ(bystander.Replies(), "+OK");
    EXPECT_THAT(bystander.Ask("GET a"), StartsWith("$600000"));
  }

  const Bytes large = Bytes(600'000, 'v');
};

TEST_F(BlockingOnASmallNodeTest, AWaiterKeepsNothingOfTheRequestsBeforeIt) {
  for (int i = 0; i < 20; ++i) {
    Caller& waiter = Connect();
    waiter.SendBytes(Encode({"SET", "{b}request", Bytes(200'000, 'r')}) +
                     Encode({"BLPOP", "b", "0"}));
    ASSERT_EQ(waiter.Replies(), "+OK");
  }
  EXPECT_EQ(node().counters.blocked, 20);
  EXPECT_LT(node().jobs->used_bytes(), 200'000);
  ExpectALargeValueToBeServed();
}

TEST_F(BlockingOnASmallNodeTest, AWaiterThatReadsNoRepliesHoldsUpNoOther) {
  options.max_unread_bytes = large.size() / 2;
  ExpectALargeValueToBeServed();
  Caller& stalled = Connect();
  stalled.SetReading(false);
  stalled.Send("GET a;BLPOP b 0");
  Caller& next = Connect();
  next.Send("BLPOP b 0");
  ASSERT_EQ(node().counters.blocked, 2);
  Connect().Ask("RPUSH b x");
  EXPECT_EQ(next.Replies(), "*2 $1 b $1 x");
  stalled.SetReading(true);
  Connect().Ask("RPUSH b y");
  EXPECT_TRUE(stalled.Replies().ends_with("*2 $1 b $1 y"));
}

TEST_F(BlockingOnASmallNodeTest, LargeWaitersGetHalfOfTheBufferAndThenAnError) {
  Caller& small = Connect();
  small.Send("BLPOP b 0");
  std::string last;
  for (int i = 0; i < 60; ++i) {
    Caller& waiter = Connect();
    std::vector<Bytes> words(400, "{b}" + Bytes(100, 'k'));
    words.front() = "BLPOP";
    words.back() = "0";
    waiter.SendBytes(Encode(words) + Encode({"PING"}));
    last = waiter.Replies();
  }
  EXPECT_THAT(last, testing::MatchesRegex("-ERR the node has no room .* \\+PONG"));
  EXPECT_GT(node().counters.blocked, 5);
  ExpectALargeValueToBeServed();
  Connect().Ask("RPUSH b x");
  EXPECT_EQ(small.Replies(), "*2 $1 b $1 x");
}

TEST_F(BlockingTest, AWaiterThatLeavesItsElementPassesItOn) {
  caller.Ask("SET {b}string 1");
  Caller& refused = Blocked("BRPOPLPUSH b {b}string 0");
  Caller& served_elsewhere = Blocked("BLPOP {b}first b 0");
  Caller& last = Blocked("BLPOP b 0");
  caller.Ask("MULTI;RPUSH b x;RPUSH {b}first y;EXEC");
  EXPECT_THAT(refused.Replies(), StartsWith("-WRONGTYPE"));
  EXPECT_EQ(served_elsewhere.Replies(), "*2 $8 {b}first $1 y");
  EXPECT_EQ(last.Replies(), "*2 $1 b $1 x");
}

TEST_F(BlockingTest, RenamingAndStoringWakeToo) {
  Caller& of_list = Blocked("BLMPOP 0 1 b LEFT");
  Caller& of_sorted_set = Blocked("BZPOPMAX b 0");
  caller.Ask("ZADD {b}z 1 m;ZUNIONSTORE b 1 {b}z");
  EXPECT_EQ(of_sorted_set.Replies(), "*3 $1 b $1 m $1 1");
  caller.Ask("RPUSH {b}l x;RENAME {b}l b");
  EXPECT_EQ(of_list.Replies(), "*2 $1 b *1 $1 x");
}

TEST_F(BlockingTest, AWaiterIsRedirectedWhenItsLogLeaves) {
  Caller& waiter = Blocked("BLPOP b 0");
  router.Close(0);
  router.SetOwner(0, "there");
  EXPECT_THAT(waiter.Replies(), StartsWith("-MOVED"));
  EXPECT_EQ(waiter.Ask("PING"), "+PONG");
}

TEST_F(BlockingTest, AReaderKeepsItsPlaceWhileItsLogOpensAgain) {
  caller.Ask("XADD b 1 f old");
  Caller& reader = Blocked("XREAD BLOCK 0 STREAMS b $");
  router.Close(0);
  EXPECT_EQ(reader.Replies(), "");
  router.Open(0);
  EXPECT_EQ(reader.Replies(), "");
  caller.Ask("XADD b 2 f new");
  EXPECT_EQ(reader.Replies(), "*1 *2 $1 b *1 *2 $3 2-0 *2 $1 f $3 new");
}

TEST_F(BlockingTest, AWaiterHearsThatItsClusterIsNoLongerThePrimary) {
  Caller& waiter = Blocked("BLPOP b 0");
  router.log(0).refusal = Fault::kReadOnly;
  ++router.settings().version;
  world.RunFor(1s);
  EXPECT_THAT(waiter.Replies(), StartsWith("-READONLY"));
}

TEST_F(BlockingTest, AGroupGivesAMessageToOneWaiterAndTellsTheOthersWhenItIsGone) {
  caller.Ask("XGROUP CREATE b g $ MKSTREAM");
  Caller& first = Blocked("XREADGROUP GROUP g ann BLOCK 0 STREAMS b >");
  Caller& second = Blocked("XREADGROUP GROUP g bob BLOCK 0 STREAMS b >");
  caller.Ask("XADD b 1 f v");
  EXPECT_THAT(first.Replies(), HasSubstr("1-0"));
  EXPECT_EQ(second.Replies(), "");
  caller.Ask("XGROUP DESTROY b g");
  EXPECT_THAT(second.Replies(), StartsWith("-NOGROUP"));
}

TEST_F(BlockingTest, AMessageWakesFewOfEachGroupAndNoneIsLeftUnread) {
  caller.Ask("XGROUP CREATE b g $ MKSTREAM;XGROUP CREATE b other $");
  for (int i = 0; i < 100; ++i) {
    Blocked("XREADGROUP GROUP g ann COUNT 1 BLOCK 0 STREAMS b >");
  }
  Caller& of_other = Blocked("XREADGROUP GROUP other bob BLOCK 0 STREAMS b >");
  const size_t jobs = router.log(0).jobs;
  caller.Ask("XADD b 1 f v");
  EXPECT_THAT(of_other.Replies(), HasSubstr("1-0"));
  EXPECT_EQ(node().counters.blocked, 99);
  EXPECT_LE(router.log(0).jobs, jobs + 5);

  caller.Ask("MULTI;XADD b 2 f v;XADD b 3 f v;XADD b 4 f v;EXEC");
  EXPECT_EQ(node().counters.blocked, 96);
  caller.Ask("XGROUP DESTROY b g");
  EXPECT_EQ(node().counters.blocked, 0);
}

TEST_F(BlockingTest, SettingAGroupBackWakesItsReaders) {
  caller.Ask("XADD b 1 f v;XADD b 2 f v;XGROUP CREATE b g $");
  for (int i = 0; i < 7; ++i) {
    Blocked("XREADGROUP GROUP g ann COUNT 1 BLOCK 0 STREAMS b >");
  }
  caller.Ask("XGROUP SETID b g 0");
  EXPECT_EQ(node().counters.blocked, 5);
  caller.Ask("XADD b 3 f v");
  caller.Ask("XGROUP SETID b g 0");
  EXPECT_EQ(node().counters.blocked, 1);
}

TEST_F(BlockingTest, ADeletionWakesAllOfAGroupAtOnce) {
  caller.Ask("XGROUP CREATE b g $ MKSTREAM");
  for (int i = 0; i < 10; ++i) {
    Blocked("XREADGROUP GROUP g ann BLOCK 0 STREAMS b >");
  }
  router.log(0).manual = true;
  caller.Send("DEL b");
  router.log(0).RunNext();
  EXPECT_EQ(caller.Replies(), ":1");
  EXPECT_EQ(router.log(0).pending.size(), 10);
}

TEST_F(BlockingTest, NothingBlocksInATransactionOrAScript) {
  EXPECT_EQ(caller.Ask("MULTI;BLPOP b 0;EXEC"), "+OK +QUEUED *1 *-1");
  EXPECT_EQ(caller.Ask("EVAL \"return redis.call('BZPOPMIN',KEYS[1],0)\" 1 b"), "$-1");
}

}  // namespace
}  // namespace harbor::resp
