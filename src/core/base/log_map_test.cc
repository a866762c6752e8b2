#include "core/base/log_map.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "testkit/fakes/test_errors.h"

namespace harbor {
namespace {

using Change = std::pair<uint32_t, ChildLog>;

ChildLog Taken(uint32_t parent, std::vector<SlotRun> slots) {
  return {LogId{parent}, std::move(slots), true};
}

ChildLog Untaken(uint32_t parent, std::vector<SlotRun> slots) {
  return {LogId{parent}, std::move(slots), false};
}

LogMap MapOf(uint32_t first_logs, const std::vector<Change>& changes) {
  LogMap map{first_logs};
  for (const auto& [id, child] : changes) {
    map.splits.Set(LogId{id}, child);
  }
  return map;
}

// Each run as "first slot:log", and then each log's first slot.
std::string Text(const LogMap& map) {
  std::string text;
  for (const auto& [slots, log] : map.Runs()) {
    text += fmt::format("{}:{} ", slots.first, Raw(log));
  }
  text += "/";
  for (uint32_t log = 0; log < map.size(); ++log) {
    const auto slot = map.FirstSlotOf(LogId{log});
    text += slot ? fmt::format(" {}", *slot) : " none";
  }
  return text;
}

// Stored rows depend on this, which is how all earlier releases placed them.
TEST(LogMap, WithoutChildrenDividesTheSlotsEvenly) {
  for (const uint32_t logs : {1U, 2U, 3U, 7U, 400U, 4097U, kSlots - 1, kSlots}) {
    const LogMap map{logs};
    const std::vector<LogMap::Run> runs = map.Runs();
    ASSERT_EQ(map.size(), logs);
    ASSERT_EQ(runs.size(), logs);
    for (uint32_t slot = 0; slot < kSlots; ++slot) {
      const uint32_t log = slot * logs / kSlots;
      ASSERT_EQ(map.LogOf(slot), LogId{log});
      ASSERT_TRUE(runs[log].slots.first <= slot && slot < runs[log].slots.end);
      ASSERT_EQ(map.FirstSlotOf(LogId{log}), runs[log].slots.first);
    }
    EXPECT_EQ(map.FirstSlotOf(LogId{logs}), std::nullopt);
    EXPECT_FALSE(map.IfSplit().has_value());
  }
}

TEST(LogMap, GivesEachSlotToTheLastChildThatHasTakenIt) {
  const struct {
    std::vector<Change> changes;
    std::string expected;
  } cases[] = {
      {{}, "0:0 8192:1 / 0 8192"},
      {{{2, Untaken(0, {{0, 100}})}}, "0:0 8192:1 / 0 8192 none"},
      {{{2, Taken(0, {{0, 100}})}}, "0:2 100:0 8192:1 / 100 8192 0"},
      {{{2, Taken(1, {{16383, 16384}})}}, "0:0 8192:1 16383:2 / 0 8192 16383"},
      {{{2, Taken(0, {{5, 6}, {9, 12}})}}, "0:0 5:2 6:0 9:2 12:0 8192:1 / 0 8192 5"},
      {{{2, Taken(0, {{0, 8192}})}}, "0:2 8192:1 / none 8192 0"},
      {{{4, Taken(0, {{0, 9}})}}, "0:4 9:0 8192:1 / 9 8192 none none 0"},
      {{{2, Taken(0, {{1, 3}})}, {3, Taken(0, {{3, 4}})}}, "0:0 1:2 3:3 4:0 8192:1 / 0 8192 1 3"},
      {{{2, Taken(0, {{0, 2}, {5, 9}})}, {3, Taken(2, {{0, 2}, {5, 7}})}},
       "0:3 2:0 5:3 7:2 9:0 8192:1 / 2 8192 7 0"},
      {{{2, Taken(0, {{0, 9}})}, {3, Untaken(2, {{0, 4}})}}, "0:2 9:0 8192:1 / 9 8192 0 none"},
  };
  for (auto [changes, expected] : cases) {
    const LogMap map = MapOf(2, changes);
    EXPECT_EQ(Text(map), expected);
    EXPECT_EQ(Text(Unpack<LogMap>(Pack(map))), expected);
    EXPECT_EQ(map == LogMap{2}, changes.empty());
    std::ranges::reverse(changes);
    EXPECT_EQ(Text(MapOf(2, changes)), expected);
  }
}

TEST(LogMap, ReturnsSlotsToTheParentOfAChildThatGoesBackAndLeavesCopiesAlone) {
  LogMap map = MapOf(1, {{1, Taken(0, {{0, 9}})}, {2, Taken(1, {{0, 4}})}});
  const LogMap copy = map;
  map.splits.Set(LogId{2}, Untaken(1, {{0, 4}}));
  EXPECT_EQ(Text(map), "0:1 9:0 / 9 0 none");
  EXPECT_EQ(Text(copy), "0:2 4:1 9:0 / 9 4 0");
  map.splits.Set(LogId{2}, Taken(1, {{0, 4}}));
  EXPECT_EQ(map, copy);
}

TEST(LogMap, RefusesAChildThatNoSplitCouldMake) {
  for (const Change& change : std::vector<Change>{{0, Taken(0, {{0, 1}})},
                                                  {2, Taken(3, {{0, 1}})},
                                                  {kSlots, Taken(0, {{0, 1}})},
                                                  {2, Taken(0, {{4, 4}})},
                                                  {2, Taken(0, {{4, 6}, {5, 7}})},
                                                  {2, Taken(1, {{kSlots - 1, kSlots + 1}})}}) {
    LogMap map{2};
    const auto set = [&] { map.splits.Set(LogId{change.first}, change.second); };
    EXPECT_TRUE(FailedWith(Attempt(set), Fault::kCorrupt, "impossible"));
    EXPECT_EQ(Text(map), Text(LogMap{2}));
  }
}

}  // namespace
}  // namespace harbor
