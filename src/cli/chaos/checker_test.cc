#include "cli/chaos/checker.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "cli/chaos/dice.h"

namespace harbor::load {
namespace {

using Operations = std::vector<Operation>;

Span At(int start, int end) { return {Instant(Duration(start)), Instant(Duration(end))}; }

Operation Wrote(int start, int end, Token token, uint64_t version) {
  return {At(start, end), token, Outcome::kDone, {version}};
}
Operation Tried(int start, int end, Token token, Outcome outcome) {
  return {At(start, end), token, outcome};
}
Operation Saw(int start, int end, uint64_t version) { return {At(start, end), 0, {}, {version}}; }
Operation SawList(int start, int end, std::vector<Token> tokens) {
  return {At(start, end), 0, {}, {tokens.size(), tokens}};
}

#define EXPECT_CAUGHT(problem, words) EXPECT_PRED_FORMAT2(testing::IsSubstring, words, problem)

TEST(CheckCounter, CatchesStaleRead) {
  EXPECT_CAUGHT(CheckVersioned({Wrote(1, 2, 7, 1), Saw(3, 4, 0)}, false), "though version 1");
}

TEST(CheckCounter, CatchesLostWrite) {
  EXPECT_CAUGHT(CheckVersioned({Wrote(1, 5, 7, 1), Wrote(2, 6, 8, 1)}, false), "another write");
}

TEST(CheckCounter, CatchesWriteAppliedTwice) {
  EXPECT_CAUGHT(CheckVersioned({Wrote(1, 2, 7, 1), Saw(3, 4, 2)}, false), "no write can");
}

TEST(CheckCounter, CatchesRefusedWriteThatRan) {
  EXPECT_CAUGHT(CheckVersioned({Tried(1, 2, 7, Outcome::kRefused), Saw(3, 4, 1)}, false),
                "no write can");
}

TEST(CheckCounter, AllowsUnknownWriteToLandLateOrNever) {
  const Operation unknown = Tried(1, 2, 7, Outcome::kUnknown);
  EXPECT_EQ(CheckVersioned({unknown, Saw(3, 4, 0)}, false), "");
  EXPECT_EQ(CheckVersioned({unknown, Saw(3, 4, 0), Wrote(5, 6, 8, 2)}, false), "");
  EXPECT_NE(CheckVersioned({unknown, Saw(3, 4, 1), Saw(5, 6, 0)}, false), "");
}

TEST(CheckList, CatchesDuplicateReorderAndFork) {
  const Operation first = Tried(1, 2, 7, Outcome::kUnknown);
  const Operation second = Tried(1, 2, 8, Outcome::kUnknown);
  EXPECT_CAUGHT(CheckVersioned({first, second, SawList(3, 4, {7, 7})}, true), "more often");
  EXPECT_CAUGHT(CheckVersioned({first, second, SawList(3, 4, {7}), SawList(5, 6, {8, 7})}, true),
                "another read had");
  EXPECT_CAUGHT(CheckVersioned({Wrote(1, 2, 7, 1), Wrote(3, 4, 8, 2), SawList(5, 6, {8, 7})}, true),
                "but was read as");
  EXPECT_CAUGHT(CheckVersioned({second, Wrote(3, 4, 7, 1), SawList(5, 6, {8})}, true),
                "another write there");
}

TEST(CheckRegister, CatchesStaleAndInventedValues) {
  EXPECT_CAUGHT(CheckRegister({Wrote(1, 2, 7, 7), Wrote(3, 4, 8, 8), Saw(5, 6, 7)}), "so was");
  EXPECT_CAUGHT(CheckRegister({Wrote(1, 2, 7, 7), Saw(3, 4, 0)}), "so was");
  EXPECT_CAUGHT(CheckRegister({Tried(1, 2, 7, Outcome::kRefused), Saw(3, 4, 7)}), "nothing had");
}

// Tries every order, with every subset of the unknown writes.
bool Linearizable(Operations left, uint64_t value, bool counter) {
  if (std::ranges::none_of(left, &Operation::done)) return true;
  for (size_t i = 0; i < left.size(); ++i) {
    const Operation next = left[i];
    const auto precedes = [&](const Operation& other) {
      return other.done() && other.span.end < next.span.start;
    };
    const uint64_t after = !next.is_write() ? value : counter ? value + 1 : next.token;
    if (next.outcome == Outcome::kRefused || std::ranges::any_of(left, precedes)) continue;
    if (next.done() && next.state.version != after) continue;
    Operations rest = left;
    rest.erase(rest.begin() + i);
    if (Linearizable(rest, after, counter)) return true;
  }
  return false;
}

Operations RandomHistory(Dice& dice, bool counter) {
  Operations operations;
  Token writes = 0;
  for (size_t count = 2 + dice.Below(5); count > 0; --count) {
    const int start = 1 + dice.Below(12);
    Operation operation = Saw(start, start + dice.Below(8), dice.Below(3));
    if (dice.OneIn(2)) {
      operation.token = ++writes;
      operation.state.version = counter ? 1 + dice.Below(3) : operation.token;
      if (dice.OneIn(3)) operation.outcome = dice.OneIn(3) ? Outcome::kRefused : Outcome::kUnknown;
    }
    operations.push_back(operation);
  }
  return operations;
}

TEST(Checkers, AgreeWithExhaustiveSearch) {
  Dice dice(1, 0);
  int linearizable = 0;
  constexpr int kHistories = 100'000;
  for (int i = 0; i < kHistories; ++i) {
    const bool counter = i % 2 == 0;
    const Operations operations = RandomHistory(dice, counter);
    const std::string problem =
        counter ? CheckVersioned(operations, false) : CheckRegister(operations);
    ASSERT_EQ(problem.empty(), Linearizable(operations, 0, counter)) << i << ": " << problem;
    linearizable += problem.empty();
  }
  EXPECT_GT(linearizable, kHistories / 20);
  EXPECT_LT(linearizable, kHistories / 2);
}

class CheckStandby : public testing::Test {
 protected:
  CheckStandby() {
    group_.operations[kCounter] = {Wrote(1, 2, 7, 1)};
    group_.operations[kList] = {Wrote(3, 4, 8, 1)};
  }

  void Show(int start, int end, uint64_t counter, std::vector<Token> list) {
    group_.snapshots.push_back({At(start, end), {State{counter}, State{list.size(), list}}});
  }

  Group group_;
};

TEST_F(CheckStandby, AllowsLag) {
  Show(5, 6, 0, {});
  Show(7, 8, 1, {});
  Show(11, 12, 1, {8});
  EXPECT_EQ(CheckGroup(group_, {At(5, 10)}), "");
}

TEST_F(CheckStandby, CatchesGap) {
  Show(5, 6, 0, {8});
  EXPECT_CAUGHT(CheckGroup(group_, {}), "has later writes");
}

TEST_F(CheckStandby, CatchesGoingBack) {
  Show(5, 6, 1, {});
  Show(7, 8, 0, {});
  EXPECT_CAUGHT(CheckGroup(group_, {}), "went back");
}

TEST_F(CheckStandby, CatchesMissingCoveredWrite) {
  Show(7, 8, 1, {});
  EXPECT_CAUGHT(CheckGroup(group_, {At(5, 6)}), "lacks the covered");
}

TEST_F(CheckStandby, CatchesEntryAppliedTwice) {
  Show(5, 6, 2, {});
  EXPECT_CAUGHT(CheckGroup(group_, {}), "no write can");
}

TEST_F(CheckStandby, CatchesShippedWriteThatTheSourceLost) {
  group_.operations[kCounter].push_back(Tried(5, 6, 9, Outcome::kUnknown));
  Show(7, 8, 2, {8});
  group_.operations[kCounter].push_back(Saw(9, 10, 1));
  EXPECT_CAUGHT(CheckGroup(group_, {}), "though version 2");
}

TEST(CheckReadings, CatchesFallsAndEarlyTrims) {
  using enum Gauge;
  const auto check = [](Gauge first, Position from, Gauge second, Position to) {
    return CheckReadings({{At(1, 2), first, from}, {At(3, 4), second, to}});
  };
  EXPECT_NE(check(kWatermark, 5, kWatermark, 4), "");
  EXPECT_NE(check(kWatermark, 5, kStandbyLast, 4), "");
  EXPECT_NE(check(kSourceLast, 5, kSourceLast, 4), "");
  EXPECT_NE(check(kTrimmedThrough, 5, kWatermark, 4), "");
  EXPECT_EQ(check(kTrimmedThrough, 5, kWatermark, 5), "");
  EXPECT_EQ(check(kSourceLast, 5, kWatermark, 4), "");
  EXPECT_EQ(CheckReadings({{At(1, 3), kWatermark, 5}, {At(2, 4), kWatermark, 4}}), "");
}

TEST(CheckEntries, CatchesTwoEntriesAtOnePosition) {
  EXPECT_EQ(CheckEntries({{1, 10}, {2, 20}, {1, 10}}), "");
  EXPECT_NE(CheckEntries({{1, 10}, {2, 20}, {1, 11}}), "");
}

}  // namespace
}  // namespace harbor::load
