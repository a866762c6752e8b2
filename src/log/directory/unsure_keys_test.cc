#include "log/directory/unsure_keys.h"

#include "testkit/fakes/test_errors.h"
#include "testkit/world/world.h"

namespace harbor {
namespace {

constexpr LogId kFirst{20000};
constexpr LogId kSecond{20001};

std::vector<Chunk> Change(Position position) {
  Bytes effects;
  AppendEffect(effects, {.kind = EffectKind::kPutString, .key = "k", .value = "v"});
  Bytes entries;
  AppendEntry(entries, 1, effects);
  return {PlainChunk(ParseRun(position, entries))};
}

bool Withholds(const UnsureKeys& keys) {
  return Attempt([&keys] { keys.RequireNone(); }).Is(Fault::kUnavailable);
}

TEST(UnsureKeys, AreShownOnceEachLanderThatNamedThemIsSure) {
  sim::World world;
  const auto entered = world.tester().Enter();
  UnsureKeys keys;
  keys.NoteAnswer(kFirst, Epoch{5}, Change(7));
  keys.NoteAnswer(kSecond, Epoch{2}, Change(8));
  keys.NoteAnswer(kSecond, Epoch{2}, std::nullopt);
  EXPECT_TRUE(Withholds(keys));
  // A lander names no batch that the owner has already.
  keys.NoteAnswer(kFirst, Epoch{5}, std::vector<Chunk>{});
  EXPECT_TRUE(Withholds(keys));
  keys.NoteAnswer(kFirst, Epoch{5}, std::nullopt);
  EXPECT_FALSE(Withholds(keys));
}

TEST(UnsureKeys, IgnoreAnswersThatComeLate) {
  sim::World world;
  const auto entered = world.tester().Enter();
  UnsureKeys keys;
  keys.NoteAnswer(kFirst, Epoch{5}, Change(7));
  keys.NoteAnswer(kFirst, Epoch{4}, std::nullopt);
  EXPECT_TRUE(Withholds(keys));
  keys.NoteAnswer(kFirst, Epoch{6}, std::nullopt);
  keys.NoteAnswer(kFirst, Epoch{6}, Change(7));
  EXPECT_FALSE(Withholds(keys));
}

TEST(UnsureKeys, OfTheLogsOwnStripeWaitUntilItIsStored) {
  sim::World world;
  const auto entered = world.tester().Enter();
  UnsureKeys keys;
  keys.Add(*RunOf(Change(7)[0]));
  keys.NoteAnswer(kFirst, Epoch{5}, Change(8));
  keys.NoteAnswer(kFirst, Epoch{5}, std::nullopt);
  keys.NoteStored(6);
  EXPECT_TRUE(Withholds(keys));
  keys.NoteStored(8);
  EXPECT_FALSE(Withholds(keys));
}

}  // namespace
}  // namespace harbor
