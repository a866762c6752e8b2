// The order of one connection's requests, through failures and handoffs.

#include <random>

#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using testing::MatchesRegex;
using testing::StartsWith;

// The key "b" is in log 0 and slot 3300; "a" is in log 1.
class LogQueueTest : public SessionTest {
 protected:
  FakeLog& log() { return router.log(0); }
  Caller& caller = Connect();
};

TEST_F(LogQueueTest, PipelinedSetsAreOneBlindJobAndAnEntryEach) {
  log().manual = true;
  caller.Send("SET b 1;SET {b}x 2 EX 9;MSET b 3 {b}y 4");
  ASSERT_EQ(log().pending.size(), 1);
  EXPECT_TRUE(log().pending[0].job->blind());
  EXPECT_EQ(caller.Replies(), "");
  log().RunNext();
  EXPECT_EQ(caller.Replies(), "+OK +OK +OK");
  EXPECT_EQ(log().last(), 3);
  EXPECT_EQ(node().counters.writes, 3);
  caller.Send("SET b 1 NX");
  EXPECT_FALSE(log().pending.at(0).job->blind());
}

TEST_F(LogQueueTest, RepliesKeepTheirOrderAcrossLogs) {
  log().manual = true;
  EXPECT_EQ(caller.Ask("INCR a;INCR b;PING;INCR a;NOPE"), ":1");
  log().RunNext();
  EXPECT_THAT(caller.Replies(), StartsWith(":1 +PONG :2 -ERR unknown command"));
}

TEST_F(LogQueueTest, AReadBehindAWriteIsSubmitted) {
  log().manual = true;
  caller.Send("SET b 1");
  caller.Send("GET b");
  ASSERT_EQ(log().pending.size(), 2);
  EXPECT_FALSE(log().pending[1].read);
}

TEST_F(LogQueueTest, NothingPassesARead) {
  log().manual = true;
  caller.Send("GET b");
  caller.Send("GET b");
  caller.Send("SET b 1");
  ASSERT_EQ(log().pending.size(), 1);
  EXPECT_TRUE(log().pending[0].read);
  log().manual = false;
  log().RunNext();
  EXPECT_EQ(caller.Replies(), "$-1 $-1 +OK");
}

// The node has many readers that do not wait for each other, and a tick has just passed.
class GatheringReads : public LogQueueTest {
 protected:
  GatheringReads() {
    log().has_ticks = true;
    while (!node().read_pacer.Gathers(Now()) ||
           Now().time_since_epoch() % ReadPacer::kPeriod >= 1ms) {
      node().read_pacer.NoteAnswered(1, Now() - 2ms, Now());
      world.RunFor(1ms);
    }
    log().manual = true;
  }
};

TEST_F(GatheringReads, ShareOnePatientJobAtTheTick) {
  caller.Send("GET b");
  caller.Send("GET b");
  EXPECT_TRUE(log().pending.empty());
  world.RunFor(6ms);
  ASSERT_EQ(log().pending.size(), 1);
  EXPECT_TRUE(log().pending[0].read && log().pending[0].job->is_patient);
  log().RunNext();
  EXPECT_EQ(caller.Replies(), "$-1 $-1");
}

TEST_F(GatheringReads, HoldUpNoWrite) {
  caller.Send("GET b");
  caller.Send("SET b 1");
  ASSERT_EQ(log().pending.size(), 1);
  log().RunNext();
  EXPECT_EQ(caller.Replies(), "$-1 +OK");
}

TEST_F(GatheringReads, GoAtOnceIfTheyAreMany) {
  std::string many = "GET b";
  for (size_t i = 1; i < ReadPacer::kEnoughReads; ++i) {
    many += ";GET b";
  }
  caller.Send(many);
  ASSERT_EQ(log().pending.size(), 1);
  EXPECT_FALSE(log().pending[0].job->is_patient);
}

TEST_F(GatheringReads, FollowALogThatMovesMeanwhile) {
  caller.Send("GET b");
  router.Close(0);
  router.SetOwner(0, "there");
  world.RunFor(ReadPacer::kPeriod);
  EXPECT_EQ(caller.Replies(), "-MOVED 3300 127.0.0.1:2");
}

TEST_F(LogQueueTest, ReadsAreAnsweredWhenWritesAreRefused) {
  caller.Ask("SET b old");
  log().refusal = Fault::kReadOnly;
  EXPECT_EQ(caller.Ask("SET b new;GET b"),
            "-READONLY You can't write against a read only replica. $3 old");
  log().refusal = Fault::kNoSpace;
  EXPECT_THAT(caller.Ask("GET b;DEL b;GET b"), MatchesRegex(R"(\$3 old -OOM refused \$3 old)"));
}

TEST_F(LogQueueTest, ARefusedReadIsNotRepeatedAfterALaterWrite) {
  log().manual = true;
  caller.Send("SET b 1;GET b");
  caller.Send("SET b future");
  log().FailNext(Fault::kNoSpace);
  log().RunNext();
  EXPECT_THAT(caller.Replies(), MatchesRegex("-OOM .* -OOM .* \\+OK"));
}

TEST_F(LogQueueTest, RequestsAreHeldThroughAHandoffInOrder) {
  log().manual = true;
  caller.Send("APPEND b 1");
  caller.Send("APPEND b 2");
  router.Close(0);
  caller.Send("APPEND b 3;GET b");
  world.RunFor(3s);
  EXPECT_EQ(caller.Replies(), "");
  router.Open(0);
  EXPECT_EQ(caller.Replies(), ":1 :2 :3 $3 123");
}

TEST_F(LogQueueTest, RequestsAreHeldWhileTheOwnerIsDownThenRedirected) {
  router.Close(0);
  router.SetOwner(0, "there");
  router.SetUp("there", false);
  EXPECT_EQ(caller.Ask("SET b 1;HARBOR.POSITION b"), "");
  router.SetUp("there", true);
  EXPECT_EQ(caller.Replies(), "-MOVED 3300 127.0.0.1:2 -MOVED 3300 127.0.0.1:2");
}

TEST_F(LogQueueTest, AHoldEnds) {
  router.Close(0);
  caller.Send("SET b 1;PING");
  world.RunFor(options.handoff_hold + 1s);
  EXPECT_THAT(caller.Replies(), MatchesRegex("-CLUSTERDOWN no node is serving log 0.* \\+PONG"));
}

TEST_F(LogQueueTest, ALogThatHasLongWaitedForANodeSaysSoAtOnce) {
  router.Close(0);
  router.SetWait("waiting for there");
  EXPECT_EQ(caller.Ask("SET b 1"), "");
  world.RunFor(options.handoff_hold + 1s);
  const auto names_it = MatchesRegex("-CLUSTERDOWN no node is serving log 0: waiting for there.*");
  EXPECT_THAT(caller.Replies(), names_it);
  for (const char* request : {"GET b", "HARBOR.POSITION b"}) {
    caller.Send(request);
    world.RunFor(500ms);
    EXPECT_THAT(caller.Replies(), names_it);
  }
}

TEST_F(LogQueueTest, ALogThatKeepsSayingNotOwnerIsNotHammered) {
  log().refusal = Fault::kNotOwner;
  caller.Send("SET b 1");
  world.RunFor(options.handoff_hold + 1s);
  EXPECT_THAT(caller.Replies(), StartsWith("-CLUSTERDOWN"));
  EXPECT_LT(log().jobs, 300);
}

TEST_F(LogQueueTest, AnUnknownOutcomeClosesAfterTheEarlierReplies) {
  log().manual = router.log(1).manual = true;
  caller.Send("INCR a;INCR b;PING");
  log().CommitAndLoseReply();
  EXPECT_EQ(caller.Ask("INCR b"), "");
  EXPECT_FALSE(caller.session().finished());
  router.log(1).RunNext();
  EXPECT_EQ(caller.Replies(), ":1");
  EXPECT_TRUE(caller.session().finished());
  EXPECT_TRUE(log().pending.empty());
  EXPECT_EQ(node().counters.unknown_outcomes, 1);
}

TEST_F(LogQueueTest, AnUnexpectedErrorOnAWriteIsNeverShownAsNotDone) {
  log().refusal = Fault::kIo;
  EXPECT_EQ(caller.Ask("SET b 1"), "");
  EXPECT_TRUE(caller.session().finished());
}

TEST_F(LogQueueTest, UnreadableDataIsAnErrorAndUndoesItsTransaction) {
  router.store(0).rows->unreadable = true;
  EXPECT_EQ(caller.Ask("MGET b {b}x"), "-CLUSTERDOWN five blocks are lost");
  EXPECT_EQ(caller.Ask("MULTI;SET b 1;GET {b}x;EXEC"),
            "+OK +QUEUED +QUEUED -CLUSTERDOWN five blocks are lost");
  EXPECT_EQ(log().last(), 0);
}

TEST_F(LogQueueTest, JobsBehindAFullOneRunAgainInOrder) {
  const Bytes big(RequestJob::kFullBytes, 'v');
  caller.SendBytes(Encode({"SET", "{b}big", big}));
  caller.Replies();
  log().manual = true;
  caller.Send("APPEND b 1;GET {b}big;APPEND b 2");
  caller.Send("APPEND b 3;GET b");
  log().manual = false;
  log().RunNext();
  log().RunNext();
  EXPECT_TRUE(caller.Replies() == fmt::format(":1 ${} {} :2 :3 $3 123", big.size(), big));
}

TEST_F(LogQueueTest, AnUnknownOutcomeBehindAFullJobClosesAfterItsReplies) {
  const Bytes big(RequestJob::kFullBytes, 'v');
  caller.SendBytes(Encode({"SET", "{b}big", big}));
  caller.Replies();
  log().manual = true;
  caller.Send("INCR b;GET {b}big;INCR b");
  caller.Send("INCR b");
  caller.Send("INCR b");
  log().RunNext();
  log().FailNext(Fault::kNoSpace);
  log().FailNext(Fault::kUnknownOutcome);
  EXPECT_TRUE(caller.Replies() == fmt::format(":1 ${} {}", big.size(), big));
  EXPECT_TRUE(caller.session().finished());
}

TEST_F(LogQueueTest, HeldRequestsMayTakeLongOnceTheirLogIsServed) {
  const Bytes big(RequestJob::kFullBytes, 'v');
  caller.SendBytes(Encode({"SET", "{b}big", big}));
  caller.Replies();
  router.Close(0);
  caller.Send("GET {b}big;STRLEN {b}big");
  caller.Send("INCR b");
  router.Open(0);
  log().manual = true;
  world.RunFor(options.handoff_hold + 1s);
  log().manual = false;
  log().RunNext();
  EXPECT_TRUE(caller.Replies() == fmt::format("${0} {1} :{0} :1", big.size(), big));
}

// Each INCR that is answered must be the next number, and each GET must show the latest one.
void CheckCounter(Bytes replies, size_t expected_replies) {
  int64_t counter = 0;
  size_t seen = 0;
  std::istringstream lines(replies);
  for (std::string line; std::getline(lines, line); ++seen) {
    if (line[0] == ':') ASSERT_EQ(std::stoll(line.substr(1)), ++counter);
    if (line == "$-1\r") ASSERT_EQ(counter, 0);
    if (line[0] != '$' || line == "$-1\r") continue;
    std::getline(lines, line);
    ASSERT_EQ(std::stoll(line), counter);
  }
  EXPECT_EQ(seen, expected_replies);
  EXPECT_GT(counter, 100);
}

TEST_F(LogQueueTest, RandomFailuresNeverReorderOrRepeat) {
  std::mt19937 random(1);
  size_t sent = 0;
  for (int step = 0; step < 20000; ++step) {
    log().manual = true;
    const uint32_t roll = random() % 100;
    if (roll < 45) {
      const char* requests[] = {"INCR b;GET b", "GET b;INCR b", "GET b;GET b", "INCR b;INCR b"};
      caller.Send(requests[random() % 4]);
      sent += 2;
    } else if (roll < 47) {
      router.Close(0);
      router.Open(0);
    } else if (!log().pending.empty()) {
      roll < 55 ? log().FailNext(roll % 2 ? Fault::kNoSpace : Fault::kUnavailable)
                : log().RunNext();
      if (roll % 3 == 0) world.RunFor(1ms);
    }
  }
  log().manual = false;
  while (!log().pending.empty()) {
    log().RunNext();
  }
  world.RunFor(1s);
  CheckCounter(caller.received, sent);
}

}  // namespace
}  // namespace harbor::resp
