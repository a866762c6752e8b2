#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using testing::MatchesRegex;
using testing::StartsWith;

class ScriptsTest : public SessionTest {
 protected:
  std::string Ask(std::string commands) {
    caller().Send(std::move(commands));
    world.RunFor(1s);
    return caller().Replies();
  }

  // With the one key "a".
  std::string Eval(const Bytes& source, const Bytes& command = "EVAL") {
    caller().SendBytes(Encode({command, source, "1", "a"}));
    return caller().Replies();
  }

  Caller& caller() { return *(caller_ ? caller_ : caller_ = &Connect()); }

 private:
  Caller* caller_ = nullptr;
};

TEST_F(ScriptsTest, AScriptIsOneEntry) {
  EXPECT_EQ(Eval("redis.call('SET', 'a', 1) redis.call('HSET', '{a}h', 'f', 2) "
                 "return redis.call('INCR', KEYS[1])"),
            ":2");
  EXPECT_EQ(router.log(1).last(), 1);
}

TEST_F(ScriptsTest, EachHasATimeOfItsOwn) {
  const Bytes call = Encode({"EVAL",
                             "for _ = 1, 2 do local t = redis.call('TIME') "
                             "redis.call('SADD', 'a', t[1] .. '.' .. t[2]) end",
                             "1", "a"});
  caller().SendBytes(call + call + call);
  EXPECT_EQ(Ask("SCARD a"), "$-1 $-1 $-1 :3");
}

TEST_F(ScriptsTest, OneLongCommandCannotOutlastTheLimit) {
  options.script_timeout = 50ms;
  std::vector<Bytes> words = {"SADD", "a"};
  for (int i = 0; i < 10'000; ++i) {
    words.push_back(std::to_string(i));
  }
  caller().SendBytes(Encode(words));
  ASSERT_EQ(caller().Replies(), ":10000");
  EXPECT_THAT(Eval("local keys = {} for i = 1, 1000 do keys[i] = 'a' end "
                   "return redis.call('ZINTERCARD', #keys, unpack(keys))",
                   "EVAL_RO"),
              StartsWith("-ERR script exceeded the limit of 50 ms"));
}

TEST_F(ScriptsTest, TimeDoesNotGoBackAfterOne) {
  const Bytes now = "local t = redis.call('TIME') return t[1] * 1e6 + t[2]";
  const Bytes write = Encode({"EVAL", now, "1", "a"});
  caller().session().Feed(write + write);
  caller().session().Step();
  world.RunFor(1us);
  std::istringstream replies(Eval(now, "EVAL_RO"));
  const std::vector<std::string> times{std::istream_iterator<std::string>(replies), {}};
  ASSERT_EQ(times.size(), 3);
  EXPECT_TRUE(std::ranges::is_sorted(times));
}

TEST_F(ScriptsTest, ATimeThatIsSentWithOneKeepsItsPlace) {
  const std::string two = "TIME;EVAL \"return redis.call('TIME')\" 1 a;";
  for (const std::string& commands :
       {two + "TIME", "MULTI;" + two + "TIME;EXEC", two + "MULTI;TIME;GET a;GET a;EXEC"}) {
    std::istringstream replies(caller().Ask(commands));
    std::vector<int64_t> times_us;
    for (std::string word; replies >> word;) {
      int64_t seconds = 0;
      int64_t us = 0;
      if (word == "*2" && replies >> word >> seconds >> word >> us) {
        times_us.push_back(seconds * 1'000'000 + us);
      }
    }
    ASSERT_EQ(times_us.size(), 3) << commands;
    EXPECT_TRUE(std::ranges::is_sorted(times_us)) << commands;
  }
}

TEST(ShownTime, GoesBackWithTheClocksButNotForAnOldBatch) {
  ShownTime time;
  time.NotePresent(9000);
  EXPECT_EQ(time.NextUs(9000), 9'000'000);
  EXPECT_EQ(time.NextUs(8000), 9'000'001);
  time.NotePresent(5000);
  EXPECT_EQ(time.NextUs(5000), 5'000'000);
}

TEST_F(ScriptsTest, OneThatFailsChangesNothing) {
  options.script_timeout = 200ms;
  options.max_reply_bytes = 2 * kMiB;
  const std::pair<Bytes, Bytes> failures[] = {
      {"error('no')", "-ERR user_script:1: no"},
      {"return redis.error_reply('DECLINED no funds')", "-DECLINED no funds"},
      {"redis.call('HGET', 'a', 'f')", "-WRONGTYPE"},
      {"redis.call('GET', 'b')", "-ERR Script attempted to access a key outside the slot"},
      {"redis.call('EVAL', 'return 1', 0)", "-ERR This Redis command is not allowed"},
      {"redis.call('CLIENT', 'LIST')", "-ERR This Redis command is not allowed"},
      {"while true do pcall(redis.pcall, 'GET', 'a') end", "-ERR script exceeded the limit of 200"},
      {"pcall(string.rep, 'x', 4e6)", "-ERR script exceeded the limit of memory"},
      {"redis.call('SETRANGE', 'a', 4e6, 'x') pcall(redis.pcall, 'GET', 'a')",
       "-ERR script exceeded the limit of memory"},
      {"local t = {} for i = 1, 60 do t = {t, t} end return t", "-ERR script exceeded the limit"},
      {"local t = {} t[1] = t return t", "-ERR script's reply is nested"}};
  for (const auto& [failure, error] : failures) {
    EXPECT_THAT(Eval("redis.call('SET', 'a', 1) " + failure), StartsWith(error));
  }
  EXPECT_EQ(router.log(1).last(), 0);
}

TEST_F(ScriptsTest, ALimitInACommandWithoutKeysFailsItsWholeTransaction) {
  for (const Bytes& command : {Encode({"SCRIPT", "LOAD", Bytes(kMiB + 1, 'x')}),
                               Encode({"CONFIG", "GET", Bytes(kKiB + 1, 'x')})}) {
    Ask("MULTI;INCR a");
    caller().SendBytes(command);
    EXPECT_THAT(Ask("EXEC"), MatchesRegex(".QUEUED -ERR [a-z]+ exceeds the limit of 1 .iB"));
    EXPECT_EQ(Ask("GET a"), "$-1");
  }
}

TEST_F(ScriptsTest, OneThatFailsInATransactionSparesTheRest) {
  EXPECT_THAT(Ask("MULTI;HSET a f 1;EVAL \"redis.call('HSET', 'a', 'g', 2, 'h', 3) error()\" 1 a;"
                  "HSET a i 4;EVAL 'return 5' 0;EXEC"),
              MatchesRegex(".* [*]4 :1 -ERR .* :1 :5"));
  EXPECT_EQ(Ask("HGETALL a"), "*4 $1 f $1 1 $1 i $1 4");
  EXPECT_EQ(router.log(1).last(), 1);
}

TEST_F(ScriptsTest, AKeyThatCannotBeReadEndsItWhateverItCatches) {
  router.store(1).rows->unreadable = true;
  EXPECT_THAT(Eval("pcall(redis.pcall, 'GET', 'a') redis.call('SET', 'a', 0)"),
              StartsWith("-CLUSTERDOWN"));
  EXPECT_EQ(router.log(1).last(), 0);
}

TEST_F(ScriptsTest, AWriteToFullDisksEndsItAndItsTransaction) {
  Ask("MSET a 0 {a}deposit 100");
  router.log(1).SetDisksFull(true);
  const Bytes settle =
      "redis.pcall('INCRBY', 'a', 100) "
      "if redis.call('GET', 'a') == '0' then return redis.error_reply('DECLINED no funds') end";
  EXPECT_THAT(Eval(settle), StartsWith("-OOM"));
  EXPECT_THAT(Eval("repeat redis.pcall('HSET', '{a}h', 1, 1) until redis.call('HGET', '{a}h', 1)"),
              StartsWith("-OOM"));
  Ask("MULTI;EVAL \"" + settle + "\" 1 a;DEL {a}deposit");
  EXPECT_THAT(Ask("EXEC"), StartsWith("-OOM"));
  EXPECT_EQ(Eval("return redis.call('DEL', '{a}deposit')"), ":1");
}

TEST_F(ScriptsTest, ALimitCannotBeCaughtAndFailsTheWholeTransaction) {
  for (const Bytes field : {"f", "g", "h"}) {
    caller().SendBytes(Encode({"HSET", "{a}large", field, Bytes(11 * kMiB, 'v')}));
  }
  ASSERT_EQ(caller().Replies(), ":1 :1 :1");
  const auto expect_nothing_done = [this](const std::vector<Bytes>& command) {
    Ask("MULTI;INCR {a}before");
    caller().SendBytes(Encode(command));
    EXPECT_THAT(Ask("INCR {a}after;EXEC"), MatchesRegex(".QUEUED .QUEUED -ERR [a-z].*limit.*"));
    EXPECT_EQ(router.log(1).last(), 3);
  };
  const auto in_script = [](std::vector<Bytes> words) {
    words.insert(words.begin(), {"EVAL", "pcall(redis.pcall, unpack(ARGV))", "1", "a"});
    return words;
  };
  const Bytes long_name = "{a}" + Bytes(kMaxKeyBytes, 'n');
  const std::vector<Bytes> commands[] = {{"RENAME", "{a}large", "a"},
                                         {"SETRANGE", "a", std::to_string(kMaxValueBytes), "x"},
                                         {"HSET", "a", long_name, "1"},
                                         {"HSCAN", "{a}large", "0", "MATCH", long_name}};
  for (const std::vector<Bytes>& command : commands) {
    SCOPED_TRACE(command[0]);
    expect_nothing_done(command);
    expect_nothing_done(in_script(command));
  }
  expect_nothing_done(in_script({"SET", long_name, "1"}));
}

TEST_F(ScriptsTest, AReaderRunsThoseThatOnlyRead) {
  options.users = {{"default", HashPassword("secret"), Access::kReadOnly}};
  EXPECT_THAT(Eval("return 1"), StartsWith("-NOAUTH"));
  EXPECT_EQ(Ask("AUTH secret"), "+OK");
  EXPECT_EQ(Eval("return redis.call('EXISTS', 'a')"), ":0");
  EXPECT_THAT(Eval("return redis.call('SET', 'a', 1)"), StartsWith("-NOPERM"));
  EXPECT_THAT(Ask("SCRIPT FLUSH"), StartsWith("-NOPERM"));
}

TEST_F(ScriptsTest, AStandbyRunsThoseThatOnlyRead) {
  router.settings().role = Role::kStandby;
  router.log(1).refusal = Fault::kReadOnly;
  EXPECT_EQ(Eval("return redis.call('EXISTS', 'a')"), ":0");
  EXPECT_THAT(Eval("return redis.call('SET', 'a', 1)"), StartsWith("-READONLY"));
}

TEST_F(ScriptsTest, AStandbyRunsOneThatWasHeldThroughAHandoff) {
  router.settings().role = Role::kStandby;
  router.Close(1);
  EXPECT_EQ(Eval("return redis.call('EXISTS', 'a')"), "");
  router.Open(1);
  router.log(1).refusal = Fault::kReadOnly;
  EXPECT_EQ(caller().Replies(), ":0");
}

TEST_F(ScriptsTest, ATransactionThatSpansAPromotionDoesNotCommitWithoutIt) {
  for (const std::string call : {"call", "pcall"}) {
    router.settings().role = Role::kStandby;
    Ask("MULTI;EVAL \"redis." + call + "('DECR', 'a')\" 1 a");
    router.settings().role = Role::kPrimary;
    EXPECT_THAT(Ask("INCR {a}b;EXEC"), StartsWith("+QUEUED -READONLY"));
  }
  EXPECT_EQ(router.log(1).last(), 0);
}

TEST_F(ScriptsTest, NorDoesOneThatIsHeldThroughAPromotion) {
  router.settings().role = Role::kStandby;
  router.Close(1);
  caller().Ask("MULTI;INCR {a}b;EVAL \"redis.call('DECR', 'a')\" 1 a;EXEC");
  router.settings().role = Role::kPrimary;
  router.Open(1);
  EXPECT_THAT(caller().Replies(), StartsWith("-READONLY"));
  EXPECT_EQ(router.log(1).last(), 0);
}

TEST_F(ScriptsTest, NorDoesOneWhoseScriptTheNodeDoesNotKnow) {
  Ask("MULTI;INCR {a}b;EVALSHA " + Bytes(40, '0') + " 1 a");
  EXPECT_THAT(Ask("EXEC"), StartsWith("-NOSCRIPT"));
  EXPECT_EQ(router.log(1).last(), 0);
}

TEST_F(ScriptsTest, AMapHasAsManyPairsAsItSaysThoughTheCollectorEmptiesIt) {
  for (int garbage = 10'000; garbage < 1'000'000; garbage += 50'000) {
    const std::string reply = Eval(
        "local t, keep = setmetatable({}, {__mode = 'v'}), {} "
        "for i = 1, 1000 do keep[i] = {i} t[i] = keep[i] end "
        "local reply = {map = t} keep = nil string.rep('x', " +
        std::to_string(garbage) + ") return reply");
    // A key takes one word, and a value two.
    EXPECT_EQ(std::ranges::count(reply, ' '), std::stoi(reply.substr(1)) / 2 * 3);
  }
}

TEST_F(ScriptsTest, AnswersAreThoseOfRedis) {
  EXPECT_EQ(Eval("return {string.find('Acme (UK)', ')')}"), "*2 :9 :9");
  EXPECT_EQ(Eval("return redis.call('PING', 'x')"), "$1 x");
  EXPECT_EQ(Eval("for name in pairs(math) do if name == 'pi' then return type(math) end end"),
            "$5 table");
  EXPECT_EQ(Eval("return {rawget(_G, 'nothing') == nil, rawget(_G, 'KEYS')}"), "*2 :1 *1 $1 a");
  EXPECT_THAT(Eval("local _, t = pairs(math) rawset(t, 'left', 1)"), StartsWith("-ERR"));
  const Bytes tagged =
      "return {{big_number = '12'}, {verbatim_string = {format = 'md', "
      "string = 'paid'}}}";
  EXPECT_EQ(Eval(tagged), "*2 $2 12 $4 paid");
  Ask("HELLO 3");
  EXPECT_EQ(Eval(tagged), "*2 (12 =8 md :paid");
}

TEST_F(ScriptsTest, AnUnknownOneIsRedirectedFirstAndAKeylessOneStays) {
  router.Close(0);
  router.SetOwner(0, "there");
  EXPECT_THAT(Ask("EVALSHA 0 1 b;EVALSHA 0 1 a;EVAL 'return 7' 0"),
              MatchesRegex("-MOVED .* -NOSCRIPT .* :7"));
}

TEST_F(ScriptsTest, APipelineMayNameOneThatAnotherLogHasYetToRun) {
  router.log(0).manual = true;
  EXPECT_EQ(Ask("EVAL 'return 1' 1 b;EVALSHA e0e1f9fabfc9d4800c877a703b823ac0578ff8db 1 a"), "");
  router.log(0).RunNext();
  EXPECT_EQ(caller().Replies(), ":1 :1");
}

TEST_F(ScriptsTest, ASlowOneGivesUpTheLogBeforeTheNext) {
  options.script_timeout = 30ms;
  router.log(1).manual = true;
  Ask("EVAL 'while true do end' 1 a;EVAL 'while true do end' 1 a");
  router.log(1).RunNext();
  EXPECT_THAT(caller().Replies(), MatchesRegex("-ERR [^-]*"));
  EXPECT_EQ(router.log(1).pending.size(), 1);
}

TEST_F(ScriptsTest, OneThatFindsNoRoomRunsAgainAndCountsOnce) {
  options.node_buffer_bytes = kMiB;
  EXPECT_EQ(Eval("return redis.call('INCR', 'a') + #('x'):rep(4e6)"), ":4000001");
  EXPECT_EQ(router.log(1).jobs, 2);
  EXPECT_EQ(Ask("GET a"), "$1 1");
}

TEST_F(ScriptsTest, OneThatRunsAgainStillHasTheCursorThatItWasGiven) {
  options.node_buffer_bytes = kMiB;
  Eval("for i = 1, 1000 do redis.call('HSET', 'a', i, i) end");
  const std::string cursor = Eval("return {ok = redis.call('HSCAN', 'a', 0)[1]}").substr(1);
  EXPECT_EQ(Eval("local second = redis.call('HSCAN', 'a', '" + cursor +
                 "')[1] "
                 "return #redis.call('HSCAN', 'a', second)[2] + #('x'):rep(4e6)"),
            ":4000020");
}

TEST_F(ScriptsTest, TheLeastUsedAreForgotten) {
  const std::string first = Ask("SCRIPT LOAD 'return 1'").substr(4);
  const std::string second = Ask("SCRIPT LOAD 'return 2'").substr(4);
  for (int i = 0; i < 20; ++i) {
    node().jobs->scripts.Add(std::make_shared<Script>(Bytes(kMiB - i, ' ')));
    EXPECT_EQ(Eval(second, "EVALSHA"), ":2");
  }
  EXPECT_THAT(Eval(first, "EVALSHA"), StartsWith("-NOSCRIPT"));
}

// Redis 7.0 forgets no script, so there this transaction always runs whole.
TEST_F(ScriptsTest, ATransactionIsNotTornByOthersScriptsPushingOutItsOwn) {
  const std::string credit = Ask("SCRIPT LOAD \"return redis.call('INCR', 'a')\"").substr(4);
  Ask("MULTI;DECR {a}b;EVALSHA " + credit + " 1 a");
  for (int i = 0; i < 20; ++i) {
    node().jobs->scripts.Add(std::make_shared<Script>(Bytes(kMiB - i, ' ')));
  }
  EXPECT_THAT(Ask("EXEC"), StartsWith("-NOSCRIPT"));
  EXPECT_EQ(Ask("MGET a {a}b"), "*2 $-1 $-1");
}

// These came after Redis 7.0, with which tests/processes/test_redis_parity.py compares the rest.
TEST_F(ScriptsTest, AnyHashThatOneCommandWroteCanBeRenamed) {
  std::vector<Bytes> words{"HSET", "a"};
  for (int i = 0; i < 500'000; ++i) {
    words.insert(words.end(), {std::to_string(i), "v"});
  }
  caller().SendBytes(Encode(words));
  EXPECT_EQ(Ask("RENAME a {a}b;HLEN {a}b"), ":500000 +OK :500000");
}

TEST_F(ScriptsTest, ComparingCommandsNeedNoScript) {
  EXPECT_EQ(Ask("SET a 1 IFEQ ''; SET a 1; SET a 2 IFEQ 0; SET a 3 IFEQ 1 GET; GET a"),
            "$-1 +OK $-1 $1 1 $1 3");
  EXPECT_EQ(Ask("SET a 4 IFEQ 3 XX; DELIFEQ a 1; DELIFEQ a 3; DELIFEQ a ''"),
            "-ERR syntax error :0 :1 :0");
  EXPECT_THAT(Ask("HSET a f v; HSCAN a 0 NOVALUES COUNT 5; SET a 1 IFEQ 1; DELIFEQ a 1"),
              MatchesRegex(":1 [*]2 [$]1 0 [*]1 [$]1 f -WRONGTYPE .* -WRONGTYPE .*"));
}

}  // namespace
}  // namespace harbor::resp
