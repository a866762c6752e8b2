#include "log/commit/warm_tails.h"

#include <gtest/gtest.h>

#include "log/state/entry.h"
#include "testkit/world/world.h"

namespace harbor {
namespace {

constexpr LogId kLog{1};
constexpr Epoch kOwner{4};
constexpr TermId kTerm{7};

struct Positions final : WarmBuffer {
  Task<bool> Apply(std::vector<RunPtr> runs) override {
    for (const RunPtr& run : runs) {
      ranges.emplace_back(run->first, run->last);
    }
    co_return runs.back()->last <= 100;
  }

  std::vector<std::pair<Position, Position>> ranges;
};

struct Factory final : EngineFactory {
  Task<std::unique_ptr<Engine>> Open(FileStore& /*files*/) override { co_return nullptr; }
  std::unique_ptr<WarmBuffer> NewWarmBuffer() override { return std::make_unique<Positions>(); }
};

class WarmTailsTest : public testing::Test {
 protected:
  using Ranges = std::vector<std::pair<Position, Position>>;

  WarmTailsTest() { history_.terms.push_back({.first = 1, .id = kTerm}); }

  Position Add(Position first, Position last, Position flushed = 10, Epoch epoch = kOwner) {
    Bytes entries;
    for (Position position = first; position <= last; ++position) {
      AppendEntry(entries, 1000, {});
    }
    const Chunk chunk{first, last, 1000, 1000, false, entries};
    return world_.Run(tails_.Add({kLog, epoch, flushed, {chunk}, kTerm}));
  }
  Ranges Take(Position flushed = 10, Position last = 50, Epoch epoch = Epoch{5}) {
    const auto buffer = world_.Run(tails_.Take({kLog, epoch, flushed, last, history_}));
    return buffer ? dynamic_cast<Positions&>(*buffer).ranges : Ranges{};
  }

  sim::World world_;
  Factory factory_;
  History history_;
  WarmTails tails_{factory_};
};

TEST_F(WarmTailsTest, AppliesEachEntryOnceAndInOrder) {
  EXPECT_EQ(Add(21, 30), 11);
  EXPECT_EQ(Add(5, 20), 21);
  EXPECT_EQ(Add(5, 20), 21);
  EXPECT_EQ(Add(31, 40), 21);
  EXPECT_EQ(Add(18, 30), 31);
  EXPECT_EQ(Take(), (Ranges{{11, 20}, {21, 30}}));
  EXPECT_EQ(Take(), Ranges{});
}

TEST_F(WarmTailsTest, BeginsAnewAfterAFlushAndIgnoresALateCall) {
  Add(11, 20);
  EXPECT_EQ(Add(11, 30, 15), 31);
  EXPECT_EQ(Add(21, 40), 0);
  EXPECT_EQ(Add(21, 40, 20, Epoch{3}), 0);
  EXPECT_EQ(Take(15), (Ranges{{16, 30}}));
}

TEST_F(WarmTailsTest, GivesNothingThatAReplayWouldNot) {
  Add(11, 20);
  EXPECT_EQ(Take(/*flushed=*/9), Ranges{});
  Add(11, 20);
  EXPECT_EQ(Take(/*flushed=*/15), Ranges{});
  Add(11, 20);
  EXPECT_EQ(Take(10, /*last=*/19), Ranges{});
  Add(11, 20);
  EXPECT_EQ(Take(10, 50, Epoch{6}), Ranges{});
  Add(11, 20);
  history_.terms.push_back({.first = 20, .id = TermId{9}});
  EXPECT_EQ(Take(), Ranges{});
}

TEST_F(WarmTailsTest, DropsATailThatHasNoRoomOrIsNoLongerFed) {
  Add(11, 20);
  EXPECT_EQ(Add(21, 101), 0);
  EXPECT_EQ(Take(10, 200), Ranges{});
  Add(11, 20);
  world_.RunFor(2 * WarmTails::kLapse);
  EXPECT_EQ(Take(), Ranges{});
}

}  // namespace
}  // namespace harbor
