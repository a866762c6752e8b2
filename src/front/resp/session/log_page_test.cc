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

// Its parameter is how many entries a term has.
class ScatteredLookups : public LogPageTest, public testing::WithParamInterface<Position> {};

INSTANTIATE_TEST_SUITE_P(Terms, ScatteredLookups, testing::Values(1, 7, 1000));

TEST_P(ScatteredLookups, DoNotLetAReaderGoOnAcrossAFork) {
  constexpr Position kLast = 3 * ListedTerms::kMostRanges;
  constexpr Position kFork = 2 * ListedTerms::kMostRanges;
  auto& terms = router.store(0).terms;
  Caller& reader = Connect();
  for (Position at = 1; at <= kLast; ++at) {
    reader.Ask("INCR b");
    terms[at] = TermId{1 + at / GetParam()};
  }
  const auto read = [&](Position at) { return reader.Ask(fmt::format("HARBOR.LOG 0 {} 1", at)); };
  for (Position at = kLast; at > 0; at -= 2) {
    ASSERT_THAT(read(at), StartsWith("*1 "));
  }

  terms.erase(terms.upper_bound(kFork), terms.end());
  terms[kFork] = TermId{5000};
  for (Position at = kLast; at > 0; at -= 2) {
    ASSERT_THAT(read(at + 1), StartsWith(at < kFork ? "*1 " : "-ERR the log has gone back")) << at;
  }
  for (Position at = kFork; at <= kLast; ++at) {
    ASSERT_THAT(read(at), StartsWith("*1 ")) << at;
  }
}

TEST(ListedTerms, AReadReplacesOnlyItsOwnPositions) {
  ListedTerms listed;
  listed.Note(10, 20, TermId{1});
  listed.Note(14, 15, TermId{2});
  EXPECT_EQ(listed.At(9), std::nullopt);
  EXPECT_EQ(listed.At(13), TermId{1});
  EXPECT_EQ(listed.At(14), TermId{2});
  EXPECT_EQ(listed.At(16), TermId{1});
  EXPECT_EQ(listed.At(21), std::nullopt);
}

TEST(ListedTerms, KeepsTheLatestOfManyScatteredReadsAndInventsNone) {
  ListedTerms listed;
  constexpr Position kPlaces = ListedTerms::kMostRanges + 1;
  for (Position i = 0; i < 3 * kPlaces; ++i) {
    const Position position = 2 + 2 * (i * 37 % kPlaces);
    listed.Note(position, position, TermId{1});
    ASSERT_EQ(listed.At(position), TermId{1});
    for (Position unread = 1; unread < 2 * kPlaces + 8; unread += 2) {
      ASSERT_EQ(listed.At(unread), std::nullopt);
    }
  }
}

}  // namespace
}  // namespace harbor::resp
