#include "log/commit/backlog.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

constexpr Instant kStart = Instant{} + 1h;

TEST(Backlog, AnEngineThatKeepsUpHasNone) {
  Backlog backlog;
  for (int second = 1; second < 100; ++second) {
    backlog.Note(kStart + second * 1s, second * 1000 - 50, second * 1000);
    EXPECT_EQ(backlog.Wait(kStart + second * 1s + 100ms, second * 1000, second * 1000 + 100), 0s);
  }
}

TEST(Backlog, AStuckEnginesIsAsOldAsItsOldestEntry) {
  Backlog backlog;
  backlog.Note(kStart, 10, 11);
  backlog.Note(kStart + 1s, 10, 500);
  EXPECT_EQ(backlog.Wait(kStart + 7s, 10, 500), 7s);
}

TEST(Backlog, InheritedEntriesCountAtTheSpeedSinceTheEngineOpened) {
  Backlog backlog;
  backlog.Note(kStart, 0, 1'062'000);
  backlog.NoteOpened(kStart + 1s, 1'000'000);
  EXPECT_EQ(backlog.Wait(kStart + 2s, 1'000'001, 1'062'000), 2s) << "too early to tell";
  EXPECT_EQ(backlog.Wait(kStart + 3s, 1'002'000, 1'062'000), 60s);
  EXPECT_EQ(backlog.Wait(kStart + 4s, 1'062'000, 1'062'000), 0s);
}

}  // namespace
}  // namespace harbor
