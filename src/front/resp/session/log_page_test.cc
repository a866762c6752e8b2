// HARBOR.LOG keeps to the limit on replies, and does not go on across a fork.

#include "front/resp/session/log_page.h"

#include <regex>

#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using testing::StartsWith;

class LogPageTest : public SessionTest {
 protected:
  static constexpr size_t kLimit = kKiB;

  LogPageTest() { options.max_reply_bytes = kLimit; }

  std::string Read(const std::string& args) {
    Caller& caller = Connect();
    caller.Send("HARBOR.LOG 0 " + args);
    EXPECT_LE(caller.received.size(), kLimit);
    return caller.Replies();
  }

  // Writes one entry, and returns its keys.
  std::vector<std::string> Write(size_t count) {
    std::vector<std::string> keys;
    for (size_t i = 0; i < count; ++i) {
      keys.push_back(fmt::format("{{b}}{}", next_key_++));
    }
    EXPECT_EQ(Connect().Ask(fmt::format("MSET {} v", fmt::join(keys, " v "))), "+OK");
    return keys;
  }

  static std::vector<std::string> KeysIn(const std::string& reply) {
    const std::regex key(R"(\{b\}\d+)");
    return {std::sregex_token_iterator(reply.begin(), reply.end(), key), {}};
  }

 private:
  size_t next_key_ = 0;
};

TEST_F(LogPageTest, ATokenStopsAReaderAtAForkOnAnyConnection) {
  auto& terms = router.store(0).terms;
  Write(1);
  Write(2);
  terms = {{1, TermId{0xa1}}, {2, TermId{0xb2}}};
  EXPECT_THAT(Read("1 1 AFTER 0"), StartsWith("*2 $2 a1 *1 *3 :1 "));
  EXPECT_THAT(Read("2 9 AFTER a1"), StartsWith("*2 $2 b2 *1 *3 :2 "));
  EXPECT_THAT(Read("2 1 1 AFTER b2"), StartsWith("*2 $2 b2 *1 *3 :2 "));
  EXPECT_EQ(Read("3 9 AFTER b2"), "*2 $2 b2 *0");
  EXPECT_EQ(Read("3 9 AFTER 0"), "*2 $2 b2 *0");
  terms[2] = TermId{0xc3};
  for (const char* page : {"3 9 AFTER b2", "2 1 1 AFTER b2", "4 9 AFTER c3"}) {
    EXPECT_THAT(Read(page), StartsWith("-ERR the log has gone back")) << page;
  }
  EXPECT_THAT(Read("2 9 AFTER a1"), StartsWith("*2 $2 c3 *1 "));
  EXPECT_THAT(Read("2 9 AFTER x"), StartsWith("-ERR AFTER takes"));

  router.settings().role = Role::kStandby;
  EXPECT_EQ(Read("4 9 AFTER d4"), "*2 $2 d4 *0") << "a standby may only lag";
}

TEST_F(LogPageTest, ALogThatWasEmptiedForASeedHasDroppedNothing) {
  router.settings().role = Role::kDeposed;
  EXPECT_EQ(Read("4 9 AFTER d4"), "*2 $2 d4 *0");
  router.settings().role = Role::kPrimary;
  EXPECT_THAT(Read("4 9 AFTER d4"), StartsWith("-ERR the log has gone back"));
}

TEST_F(LogPageTest, EndsBeforeTheEntryThatWouldPassTheLimit) {
  const std::vector<std::vector<std::string>> entries = {Write(20), Write(20), Write(200)};
  EXPECT_EQ(KeysIn(Read("1 10")), entries[0]);
  EXPECT_EQ(KeysIn(Read("2 10")), entries[1]);
}

TEST_F(LogPageTest, AnEntryAboveTheLimitIsReadInParts) {
  const std::vector<std::string> keys = Write(200);
  Write(1);
  EXPECT_THAT(Read("1 10"), StartsWith("-ERR entry 1 exceeds the limit of 1024 bytes"));
  std::vector<std::string> read;
  for (bool more = true; more;) {
    const std::string reply = Read(fmt::format("1 1 {}", read.size()));
    ASSERT_THAT(reply, StartsWith("*1 *3 :1 "));
    const std::vector<std::string> part = KeysIn(reply);
    read.insert(read.end(), part.begin(), part.end());
    more = !part.empty();
  }
  EXPECT_EQ(read, keys);
  EXPECT_EQ(Read("3 1 0"), "*0");
  EXPECT_THAT(Read("1 2 0"), StartsWith("-ERR the count must be 1"));
  EXPECT_THAT(Read("1 1 0 0"), StartsWith("-ERR wrong number"));
}

TEST_F(LogPageTest, AnEffectAboveTheLimitIsNotTakenForTheEnd) {
  Connect().Ask("SET b " + Bytes(kLimit, 'v'));
  EXPECT_THAT(Read("1 1 0"), StartsWith("-ERR an effect of entry 1 exceeds"));
}

TEST_F(LogPageTest, WithNoTokenNoConnectionGoesOnFromWhereAnotherEntryMayHaveBeen) {
  Caller& reader = Connect();
  reader.Ask("INCR b;INCR b;INCR b");
  ASSERT_THAT(reader.Ask("HARBOR.LOG 0 1 2"), StartsWith("*2 "));
  router.store(0).forked_at = 2;
  const auto refused = StartsWith("-ERR after a promotion or a loss");
  for (Caller* caller : {&reader, &Connect()}) {
    EXPECT_THAT(caller->Ask("HARBOR.LOG 0 3 1"), refused);
    EXPECT_THAT(caller->Ask("HARBOR.LOG 0 2 1 1"), refused);
    EXPECT_THAT(caller->Ask("HARBOR.LOG 0 2 1"), StartsWith("*1 *3 :2 "));
    EXPECT_THAT(caller->Ask("HARBOR.LOG 0 3 1"), refused) << "that may have been another reader";
    EXPECT_THAT(caller->Ask("HARBOR.LOG 0 3 1 AFTER 0"), StartsWith("*2 "));
  }
}

}  // namespace
}  // namespace harbor::resp
