// Logins, and the bounds on what clients can make a node hold.

#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::MatchesRegex;
using testing::StartsWith;

class LoginTest : public SessionTest {
 protected:
  LoginTest() {
    static const std::string kHash = HashPassword("secret");
    options.users = {{"reader", kHash, Access::kReadOnly},
                     {"default", kHash, Access::kReadWrite},
                     {"root", kHash, Access::kAdmin}};
  }

  std::string Ask(Caller& caller, std::string commands) {
    caller.Send(std::move(commands));
    world.RunUntil([&] { return caller.session().idle(); });
    return caller.Replies();
  }
};

TEST_F(LoginTest, NothingWorksBeforeALogin) {
  Caller& caller = Connect();
  EXPECT_EQ(Ask(caller, "GET b"), "-NOAUTH Authentication required.");
  EXPECT_THAT(Ask(caller, "HELLO 3"), StartsWith("-NOAUTH"));
  EXPECT_THAT(Ask(caller, "AUTH wrong;AUTH nobody secret;SET b 1"),
              MatchesRegex("-WRONGPASS .* -WRONGPASS .* -NOAUTH .*"));
  EXPECT_EQ(node().counters.failed_logins, 2);
  EXPECT_EQ(Ask(caller, "AUTH secret;SET b 1;RESET;GET b"),
            "+OK +OK +RESET -NOAUTH Authentication required.");
}

TEST_F(LoginTest, ARememberedPasswordLetsNoOtherIn) {
  EXPECT_EQ(Ask(Connect(), "AUTH reader secret"), "+OK");
  EXPECT_THAT(Ask(Connect(), "AUTH reader other"), StartsWith("-WRONGPASS"));
  EXPECT_THAT(Ask(Connect(), "AUTH nobody secret"), StartsWith("-WRONGPASS"));
}

TEST_F(LoginTest, AReadOnlyUsersWatchedScriptRunsBesideTheWrites) {
  const std::pair<std::function<void()>, std::string> meanwhile[] = {
      {[] {}, "*1 $1 1"},
      {[this] { Ask(Connect(), "AUTH secret;SET b 2"); }, "*-1"},
      {[this] { world.RunFor(101s); }, "*-1"},
      {[this] {
         router.Close(0);
         router.Open(0);
       },
       "*-1"}};
  for (const auto& [event, reply] : meanwhile) {
    Ask(Connect(), "AUTH secret;SET b 1 EX 100");
    Caller& reader = Connect();
    ASSERT_EQ(Ask(reader, "AUTH reader secret;WATCH b"), "+OK +OK");
    FakeLog& log = router.log(0);
    log.manual = true;
    reader.Ask("MULTI;EVAL \"return redis.call('GET','b')\" 1 b;EXEC");
    log.RunNext();
    ASSERT_EQ(reader.Replies(), "");
    ASSERT_TRUE(log.pending.at(0).read);
    log.manual = false;
    event();
    if (!router.log(0).pending.empty()) router.log(0).RunNext();
    EXPECT_EQ(reader.Replies(), reply);
  }
}

TEST_F(LoginTest, EachLevelHasItsCommands) {
  EXPECT_THAT(Ask(Connect(), "HELLO 3 AUTH reader secret;GET b;MULTI;DEL b;EXEC"),
              MatchesRegex("%7 .* _ \\+OK -NOPERM .*'del'.* -EXECABORT .*"));
  EXPECT_THAT(Ask(Connect(), "AUTH secret;SET b 1;HARBOR.LOG 0 1 1;CLIENT LIST"),
              MatchesRegex("\\+OK \\+OK -NOPERM .* -NOPERM .*"));
  Caller& reader = Connect();
  Ask(reader, "AUTH reader secret");
  EXPECT_EQ(Ask(Connect(), "AUTH root secret;CLIENT KILL USER reader"), "+OK :2");
  EXPECT_TRUE(reader.session().killed());
}

TEST_F(LoginTest, AUserRemovedDuringItsLoginDoesNotGetIn) {
  Caller& caller = Connect();
  caller.session().Feed("AUTH root secret\n");
  caller.session().Step();
  ASSERT_FALSE(caller.session().logged_in());
  node().SetUsers({options.users.front()});
  EXPECT_THAT(Ask(caller, "GET b"), MatchesRegex("-WRONGPASS .* -NOAUTH .*"));
}

TEST_F(SessionTest, TheFirstUserEndsConnectionsThatGaveNoPassword) {
  Caller& caller = Connect();
  node().SetUsers({});
  EXPECT_FALSE(caller.session().killed());
  node().SetUsers({{"default", HashPassword("secret"), Access::kAdmin}});
  EXPECT_TRUE(caller.session().killed());
}

TEST_F(LoginTest, StrangersGetTinyLimits) {
  Caller& large = Connect();
  large.SendBytes("*2\r\n$4\r\nAUTH\r\n$1000000\r\n");
  EXPECT_EQ(large.Replies(), "-ERR Protocol error: unauthenticated bulk length");
  EXPECT_TRUE(large.session().finished());

  Caller& deaf = Connect();
  deaf.SetReading(false);
  for (int i = 0; i < 100; ++i) {
    deaf.SendBytes(boost::replace_all_copy(Bytes(1000, 'x'), "x", "PING\n"));
  }
  EXPECT_LT(node().jobs->budget.used(), 128 * kKiB);
}

TEST(Passwords, AreSaltedAndChecked) {
  const std::string hash = HashPassword("secret");
  EXPECT_NE(hash, HashPassword("secret"));
  EXPECT_FALSE(PasswordMatches("secreT", hash));
  EXPECT_THROW(CheckPasswordHash("secret"), Error);
}

TEST_F(SessionTest, ManyPipelinesStayWithinTheBudget) {
  options.node_buffer_bytes = 16 * kMiB;
  router.log(0).manual = true;
  Bytes pipeline;
  for (int i = 0; i < 200; ++i) {
    pipeline += Encode({"SET", "b", Bytes(340, 'v')});
  }
  std::vector<Caller*> callers(1000);
  std::ranges::generate(callers, [this] { return &Connect(); });
  for (Caller* caller : callers) {
    caller->SendBytes(pipeline);
  }
  EXPECT_LT(node().jobs->budget.used(), options.node_buffer_bytes * 3 / 2);
  EXPECT_EQ(Connect().Ask("SET a 1"), "+OK");
  while (!router.log(0).pending.empty()) {
    while (!router.log(0).pending.empty()) {
      router.log(0).RunNext();
    }
    world.RunFor(1ms);
  }
  for (Caller* caller : callers) {
    ASSERT_EQ(caller->received.size(), 200 * BytesView("+OK\r\n").size());
  }
}

TEST_F(SessionTest, OversizedRequestsNameTheLimitAndWriteNothing) {
  Caller& caller = Connect();
  const Bytes most(kMaxValueBytes, 'v');
  const auto ask = [&](const std::vector<Bytes>& words) {
    caller.SendBytes(Encode(words));
    return caller.Replies();
  };
  EXPECT_THAT(ask({"SET", Bytes(kMaxKeyBytes + 1, 'k'), "v"}), HasSubstr("64 KiB"));
  EXPECT_THAT(ask({"HSET", "b", "f", "v", Bytes(kMaxKeyBytes + 1, 'f'), "v"}), HasSubstr("64 KiB"));
  EXPECT_THAT(ask({"SET", "b", most + "v"}), HasSubstr("16 MiB"));
  EXPECT_THAT(ask({"MSET", "{b}1", most, "{b}2", most}),
              MatchesRegex("-ERR .*(32 MiB|33554432).*"));
  caller.Ask("MULTI");
  ask({"SET", "{b}1", most});
  ask({"SET", "{b}2", most});
  EXPECT_THAT(ask({"SET", "{b}3", most}), HasSubstr("32 MiB"));
  EXPECT_THAT(caller.Ask("EXEC"), StartsWith("-EXECABORT"));
  EXPECT_EQ(router.log(0).last() + router.log(1).last(), 0);
  EXPECT_EQ(ask({"SET", "b", most}), "+OK");
  EXPECT_THAT(caller.Ask("APPEND b v"), HasSubstr("16 MiB"));
  EXPECT_EQ(node().jobs->budget.used(), 0);
}

TEST_F(SessionTest, AReplyOverTheLimitIsAnErrorAndUndoesItsTransaction) {
  options.max_reply_bytes = 2 * kMiB;
  Caller& caller = Connect();
  caller.SendBytes(Encode({"SET", "b", Bytes(kMiB, 'v')}));
  EXPECT_THAT(caller.Ask("MGET b b b;PING"), MatchesRegex("\\+OK -ERR .*2097152.* \\+PONG"));
  EXPECT_THAT(caller.Ask("MULTI;GET b;GET b;GETDEL b;EXEC;EXISTS b"), EndsWith("at a time :1"));
}

TEST_F(SessionTest, ClientsThatDoNotReadAreBoundedAndHurtNoOne) {
  options.node_buffer_bytes = 8 * kMiB;
  options.max_reply_bytes = 2 * kMiB;
  Caller& polite = Connect();
  polite.SendBytes(Encode({"SET", "b", Bytes(kMiB, 'v')}));
  std::vector<Caller*> greedy;
  for (int i = 0; i < 20; ++i) {
    greedy.push_back(&Connect());
    greedy.back()->SetReading(false);
    greedy.back()->Send(boost::replace_all_copy(Bytes(i == 0 ? 100 : 10, 'x'), "x", "GET b;"));
  }
  // The node's limit, and one connection's overdraft.
  EXPECT_LT(node().jobs->budget.used(), 8 * kMiB + 68 * kMiB);
  EXPECT_EQ(polite.Ask("INCR {b}n;GET {b}n"), "+OK :1 $1 1");
  for (Caller* caller : greedy) {
    caller->SetReading(true);
  }
  for (Caller* caller : greedy) {
    EXPECT_EQ(std::exchange(caller->received, {}).size(),
              (caller == greedy[0] ? 100 : 10) * (kMiB + 12));
  }
  EXPECT_EQ(node().jobs->budget.used(), 0);
}

TEST_F(SessionTest, ReadsOfTheLogWaitForRoomBeforeTheyAreBuilt) {
  options.node_buffer_bytes = 8 * kMiB;
  options.max_reply_bytes = 2 * kMiB;
  Connect().SendBytes(Encode({"SET", "b", Bytes(kMiB, 'v')}));
  std::vector<Caller*> readers;
  for (int i = 0; i < 30; ++i) {
    readers.push_back(&Connect());
    readers.back()->SetReading(false);
    readers.back()->Send("HARBOR.LOG 0 1 1");
  }
  EXPECT_LT(node().jobs->budget.used(), 10 * kMiB);
  for (Caller* reader : readers) {
    reader->SetReading(true);
  }
  for (const Caller* reader : readers) {
    EXPECT_GT(reader->received.size(), kMiB);
  }
  EXPECT_EQ(node().jobs->budget.used(), 0);
}

TEST_F(SessionTest, LargeRequestsTakeTurnsRatherThanDeadlock) {
  options.node_buffer_bytes = 2 * kMiB;
  const Bytes request = Encode({"SET", "b", Bytes(4 * kMiB, 'v')});
  std::vector<Caller*> callers;
  for (int i = 0; i < 10; ++i) {
    callers.push_back(&Connect());
    callers.back()->SendBytes(request.substr(0, kMiB));
  }
  EXPECT_LT(node().jobs->budget.used(), 5 * kMiB);
  for (Caller* caller : callers) {
    caller->SendBytes(request.substr(kMiB));
  }
  for (Caller* caller : callers) {
    EXPECT_EQ(caller->Replies(), "+OK");
  }
}

TEST_F(SessionTest, TheLargestValuesTakeHalfOfTheClientsMemoryAtMost) {
  options.node_buffer_bytes = 130 * kMiB;
  const Bytes request = Encode({"SET", "b", Bytes(kMaxValueBytes, 'v')});
  FakeLog& log = router.log(0);
  log.manual = true;
  for (int i = 0; i < 8; ++i) {
    Connect().SendBytes(request);
  }
  EXPECT_LE(log.pending.size(), 4 + 1) << "one may overdraw";
  while (!log.pending.empty()) {
    log.RunNext();
    world.RunFor(1ms);
  }
  EXPECT_EQ(log.last(), 8);
}

TEST_F(SessionTest, LargeValuesWaitWhileTheNodeIsShortOfMemoryButOthersDoNot) {
  Caller& large = Connect();
  Caller& small = Connect();
  node().jobs->budget.SetLimit(options.node_buffer_bytes, false);
  large.SendBytes(Encode({"SET", "b", Bytes(4 * kMiB, 'v')}));
  small.SendBytes(Encode({"SET", "b", Bytes(500 * kKiB, 'v')}));
  EXPECT_EQ(small.Replies(), "+OK");
  EXPECT_EQ(large.Replies(), "");
  EXPECT_LT(node().jobs->budget.used(), kMiB);
  node().jobs->budget.SetLimit(options.node_buffer_bytes, true);
  small.Send("PING");
  EXPECT_EQ(large.Replies(), "+OK");
}

TEST_F(SessionTest, AStalledLogStopsTheReadingOfRequests) {
  router.log(0).manual = true;
  Caller& caller = Connect();
  const Bytes request = Encode({"SET", "b", Bytes(1000, 'v')});
  caller.SendBytes(boost::replace_all_copy(Bytes(20000, 'x'), "x", request));
  EXPECT_LT(node().jobs->budget.used(), 9 * kMiB);
  EXPECT_GT(caller.unsent_bytes(), 10 * kMiB);
  while (!router.log(0).pending.empty()) {
    router.log(0).RunNext();
    world.RunFor(1ms);
  }
  EXPECT_EQ(caller.received.size(), 20000 * 5);
}

// A request of many small arguments takes several times its size.
Bytes LongDel() {
  std::vector<Bytes> words(200'000, "b");
  words[0] = "DEL";
  return Encode(words);
}

TEST_F(SessionTest, RequestsOfManyArgumentsWaitForRoomForAllOfThem) {
  options.node_buffer_bytes = 8 * kMiB;
  const Bytes request = LongDel();
  std::vector<Caller*> callers;
  size_t read_on = 0;
  for (int i = 0; i < 8; ++i) {
    callers.push_back(&Connect());
    callers.back()->SendBytes(request.substr(0, request.size() / 2));
    read_on += callers.back()->unsent_bytes() == 0;
  }
  EXPECT_EQ(read_on, 2);  // One fits, and one overdraws.
  for (Caller* caller : callers) {
    caller->SendBytes(request.substr(request.size() / 2));
  }
  for (Caller* caller : callers) {
    EXPECT_EQ(caller->Replies(), ":0");
  }
  EXPECT_EQ(node().jobs->budget.used(), 0);
}

TEST_F(SessionTest, ModestRequestsAndRepliesPassTheLineOfLargeOnes) {
  options.node_buffer_bytes = 8 * kMiB;
  const Bytes large = Encode({"SET", "b", Bytes(10 * kMiB, 'v')});
  Connect().SendBytes(large.substr(0, kMiB));
  Connect().SendBytes(large.substr(0, kMiB));
  Caller& modest = Connect();
  modest.SendBytes(Encode({"SET", "b", Bytes(200'000, 'v')}));
  EXPECT_EQ(modest.Replies(), "+OK");
  EXPECT_THAT(modest.Ask("GET b"), StartsWith("$200000 vvv"));
}

TEST_F(SessionTest, TheQueueOfRequestsFollowsTheRateOfTheirLog) {
  FakeLog& log = router.log(0);
  log.manual = true;
  Caller& caller = Connect();
  const Bytes request = Encode({"SET", "b", Bytes(1000, 'v')});
  caller.SendBytes(boost::replace_all_copy(Bytes(60000, 'x'), "x", request));
  // Returns the most that was held in the last third.
  const auto serve = [&](int jobs, Duration each) {
    size_t most = 0;
    for (int i = 0; i < jobs; ++i) {
      world.RunFor(each);
      if (3 * i > 2 * jobs) most = std::max(most, node().jobs->budget.used());
      log.RunNext();
    }
    return most;
  };
  EXPECT_GT(serve(150, 1ms), 2 * kMiB);
  EXPECT_LT(serve(150, 200ms), kMiB);
}

TEST_F(SessionTest, ManyConnectionsDoNotMultiplyTheQueueOfASlowLog) {
  router.log(0).manual = true;
  const Bytes request = Encode({"SET", "b", Bytes(200, 'v')});
  for (int i = 0; i < 64; ++i) {
    Connect().SendBytes(boost::replace_all_copy(Bytes(2000, 'x'), "x", request));
  }
  EXPECT_GE(node().backlog_bytes, 256 * kKiB);
  EXPECT_LT(node().backlog_bytes, kMiB);
}

TEST_F(SessionTest, TheEndOfInputStillAnswersWhatWasComplete) {
  router.log(0).manual = true;
  Caller& caller = Connect();
  caller.SendBytes("SET b 1\nSET b");
  caller.session().EndInput();
  EXPECT_FALSE(caller.session().finished());
  router.log(0).RunNext();
  EXPECT_EQ(caller.Replies(), "+OK");
  EXPECT_TRUE(caller.session().finished());
}

TEST_F(SessionTest, WatchesShareTheNodesBuffer) {
  options.node_buffer_bytes = 8 * kMiB;
  std::vector<Bytes> words{"WATCH"};
  for (int i = 0; i < 3000; ++i) {
    words.push_back(fmt::format("{{b}}{}", i));
  }
  size_t admitted = 0;
  for (int i = 0; i < 20; ++i) {
    Caller& caller = Connect();
    caller.SendBytes(Encode(words));
    admitted += caller.Replies() == "+OK";
  }
  EXPECT_GT(admitted, 1);
  EXPECT_LT(admitted * 3000 * 300, options.node_buffer_bytes);
  EXPECT_EQ(Connect().Ask("WATCH b"), "+OK");
}

}  // namespace
}  // namespace harbor::resp
