#include "front/resp/size_limits.h"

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

TEST(SizeLimits, LetDeletesOfAnySizePass) {
  Bytes effects;
  while (effects.size() < 4 * kMiB) {
    AppendEffect(effects, {EffectKind::kDeleteString, Bytes(kKiB, 'k')});
  }
  EXPECT_NO_THROW(SizeLimits::ForMemory(64 * kMiB).Check(effects));
}

}  // namespace
}  // namespace harbor::resp
