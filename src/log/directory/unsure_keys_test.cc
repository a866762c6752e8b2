#include "log/directory/unsure_keys.h"

#include "log/state/rows.h"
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

struct NoRows final : Snapshot {
  Applied applied() const override { return {}; }
  std::optional<Bytes> Get(BytesView) const override { return std::nullopt; }
  void Scan(BytesView, BytesView, const RowVisitor&) const override {}
  void WalkBack(BytesView, BytesView, const RowVisitor&, const GapVisitor&) const override {}
  uint64_t EstimateRows(RowKind) const override { return 0; }
};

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

TEST(UnsureKeys, LeaveOutTheSurePartOfARun) {
  sim::World world;
  const auto entered = world.tester().Enter();
  Bytes entries;
  for (const char* key : {"sure", "unsure"}) {
    Bytes effects;
    AppendEffect(effects, {.kind = EffectKind::kPutString, .key = key, .value = "v"});
    AppendEntry(entries, entries.empty() ? 10 : 20, effects);
  }
  const auto run = std::make_shared<const harbor::Run>(ParseRun(1, entries));
  UnsureKeys keys;
  keys.Add(*Slice(run, 2, 2));
  keys.NoteFollowing({}, std::vector<Unpacked>{{PlainChunk(*run), run}});
  const auto snapshot = keys.Guard(std::make_shared<NoRows>());
  EXPECT_EQ(snapshot->Get(RowKey(RowKind::kString, "sure")), std::nullopt);
  EXPECT_THROW(snapshot->Get(RowKey(RowKind::kString, "unsure")), Error);
  keys.RequireTimeReached(10, 2);
  EXPECT_THROW(keys.RequireTimeReached(11, 2), Error);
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
