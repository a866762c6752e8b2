#include "front/resp/protocol/size_limits.h"

#include "testkit/fakes/session_fixture.h"

namespace harbor::resp {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::MatchesRegex;

using SizeLimitsTest = SessionTest;

TEST_F(SizeLimitsTest, ASmallNodeTakesWhatIsWithinThemAndUndoesTheRest) {
  options.sizes = SizeLimits::ForMemory(128 * kMiB);
  Caller& caller = Connect();
  const Bytes most(kMiB, 'v');
  caller.SendBytes(Encode({"SET", "b", most}));
  EXPECT_EQ(caller.Ask("STRLEN b"), "+OK :1048576");
  caller.SendBytes(Encode({"HSET", "{b}h", "f", most + "v"}));
  EXPECT_THAT(caller.Ask("EXISTS {b}h"),
              EndsWith("1 MiB for a value with this node's storage.memory :0"));
  EXPECT_THAT(caller.Ask("APPEND b v"), HasSubstr("1 MiB for a value"));
  caller.Send("MULTI");
  for (const BytesView key : {"{b}1", "{b}2", "{b}3"}) {
    caller.SendBytes(Encode({"SET", Bytes(key), Bytes(700 * kKiB, 'v')}));
  }
  EXPECT_THAT(caller.Ask("EXEC;EXISTS {b}1"), MatchesRegex(".*2 MiB for an entry.* :0"));
}

TEST_F(SizeLimitsTest, ALongerValueThatIsStoredCanBeReadAndDeleted) {
  options.sizes.reply = kKiB;
  Caller& caller = Connect();
  EXPECT_EQ(caller.Ask("SETRANGE b 9999 v"), ":10000");
  EXPECT_THAT(caller.Ask("MGET b b b b"), HasSubstr("storage.memory"));
  EXPECT_THAT(caller.Ask("GETDEL b"), HasSubstr("$10000"));
}

TEST_F(SizeLimitsTest, ALongerMessageThatIsStoredCountsAsOneValue) {
  options.sizes.reply = kKiB;
  Caller& caller = Connect();
  const Bytes part(2 * kKiB, 'v');
  caller.SendBytes(Encode({"XADD", "b", "1-1", part, part, part, part, "last", "field"}));
  EXPECT_THAT(caller.Ask("XRANGE b - +"), EndsWith("field"));
  EXPECT_THAT(caller.Ask("XINFO STREAM b"), EndsWith("field"));
}

// Fills the logs through a node with the default memory.
class SmallerNodeTest : public SessionTest {
 protected:
  SmallerNodeTest() { options.sizes = SizeLimits::ForMemory(64 * kMiB); }

  void Store(const std::vector<Bytes>& words) {
    before_.SendBytes(Encode(words));
    ASSERT_THAT(before_.Replies(), MatchesRegex("\\+OK|:[0-9]+"));
  }

  const Bytes long_value_ = Bytes(11 * kMiB, 'v');

 private:
  Node large_{router, options};
  Caller before_{world, large_};
};

TEST_F(SmallerNodeTest, AQueueGetsPastALongerElementThatIsStored) {
  Store({"RPUSH", "{b}todo", long_value_, "next"});
  Caller& caller = Connect();
  EXPECT_EQ(caller.Ask("LMOVE {b}todo {b}doing LEFT RIGHT").substr(0, 12), "$11534336 vv");
  caller.SendBytes(Encode({"LREM", "{b}doing", "1", long_value_}));
  EXPECT_EQ(caller.Ask("LMOVE {b}todo {b}doing LEFT RIGHT"), ":1 $4 next");
}

TEST_F(SmallerNodeTest, ALongerValueThatIsStoredCanBeChangedButLiftsNoOtherRequestsLimits) {
  Store({"SET", "b", long_value_});
  Caller& caller = Connect();
  EXPECT_EQ(caller.Ask("APPEND b v;RENAME b {b}2"), ":11534337 +OK");
  caller.SendBytes(
      Encode({"EVAL", "return redis.call('SET', 'b', redis.call('GET', '{b}2'))", "1", "b"}));
  EXPECT_THAT(caller.Ask("STRLEN b;SETRANGE {b}3 600000 v"),
              MatchesRegex(".OK :11534337 .*512 KiB for a value.*"));
}

TEST_F(SmallerNodeTest, ACollectionThatIsLargerThanAnEntryCanBeRewritten) {
  const Bytes element(100 * kKiB, 'v');
  for (int i = 0; i < 40; ++i) {
    Store({"RPUSH", "b", i == 20 ? "middle" : element});
  }
  EXPECT_EQ(Connect().Ask("LINSERT b BEFORE middle new;RENAME b {b}2"), ":41 +OK");
}

TEST_F(SmallerNodeTest, ManyShortMembersCanMoveToALongKey) {
  std::vector<Bytes> words = {"SADD", "b"};
  for (int member = 0; member < 10'000; ++member) {
    words.push_back(std::to_string(member));
  }
  Store(words);
  EXPECT_EQ(Connect().Ask("RENAME b {b}" + Bytes(500, 'k')), "+OK");
}

TEST_F(SmallerNodeTest, ALongerElementCanBeFoundWithOptions) {
  Store({"RPUSH", "b", "first", long_value_});
  Caller& caller = Connect();
  caller.SendBytes(Encode({"LPOS", "b", long_value_, "RANK", "1"}));
  EXPECT_EQ(caller.Replies(), ":1");
}

TEST_F(SmallerNodeTest, ARequestCannotLiftItsLimitsByReadingWhatItHasWritten) {
  Store({"SET", "b", Bytes(400 * kKiB, 'v')});
  Caller& caller = Connect();
  caller.Send("MULTI;GET b");
  for (const size_t bytes : {400, 400, 400, 600}) {
    caller.SendBytes(Encode({"SET", "{b}2", Bytes(bytes * kKiB, 'v')}));
  }
  EXPECT_THAT(caller.Ask("STRLEN {b}2;EXEC;EXISTS {b}2"), EndsWith("storage.memory :0"));
}

TEST(SizeLimits, LetDeletesOfAnySizePass) {
  Bytes effects;
  while (effects.size() < 4 * kMiB) {
    AppendEffect(effects, {EffectKind::kDeleteString, Bytes(kKiB, 'k')});
  }
  EXPECT_NO_THROW(SizeLimits::ForMemory(64 * kMiB).Check(effects, {}));
}

}  // namespace
}  // namespace harbor::resp
