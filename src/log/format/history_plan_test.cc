#include "log/format/history_plan.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

// A log with one entry and one trim a minute, so that positions are minutes.
class MinuteLog {
 public:
  MinuteLog(Duration keep, Duration floor) { state_.settings.history = {keep / 1ms, floor / 1ms}; }

  void RunFor(Duration time, bool is_busy, Pressure pressure = Pressure::kNone) {
    for (const Position end = minute_ + time / 1min; minute_ < end;) {
      const CopyId id{.serial = ++minute_};
      const auto now_ms = static_cast<int64_t>(minute_) * (1min / 1ms);
      if (is_busy) state_.PushSegment({id, {1, 0}, {{NodeId{1}, id}}}, {id, minute_, minute_});
      const Remembering remember{{now_ms}, BeginsStretch(state_, now_ms)};
      state_.Apply({.checkpoint = Checkpoint{minute_, {minute_}},
                    .trim = Edit::Trim{0, 1, minute_, remember}});
      const Forgetting plan = PlanForgetting(state_, now_ms, pressure);
      edits_ += plan.empty() ? 0 : 1;
      state_.Apply({.forget = plan});
    }
  }

  size_t stretches() const { return state_.past.stretches.size(); }
  Duration reach() const { return 1min * (minute_ - state_.past.stretches.at(0).high.position); }
  size_t edits() const { return edits_; }

 private:
  DirectoryState state_;
  Position minute_ = 0;
  size_t edits_ = 0;
};

TEST(HistoryPlan, KeepsADayAndAtMostSixHoursMoreInFewStretches) {
  MinuteLog log(24h, 0h);
  log.RunFor(24h, /*is_busy=*/true);
  for (int i = 0; i < 500; ++i) {
    log.RunFor(7min, /*is_busy=*/true);
    ASSERT_GE(log.reach(), 24h);
    ASSERT_LE(log.reach(), 30h + 1min);
    ASSERT_LE(log.stretches(), 20);
  }
}

TEST(HistoryPlan, CostsAQuietLogAFewStretchesAndEditsADay) {
  MinuteLog log(24h, 0h);
  log.RunFor(3 * 24h, /*is_busy=*/false);
  EXPECT_GE(log.reach(), 24h);
  EXPECT_LE(log.stretches(), 5);
  EXPECT_LE(log.edits(), 8);
}

TEST(HistoryPlan, GivesWayDownToTheFloorAndAtMostAQuarterMore) {
  MinuteLog log(24h, 2h);
  log.RunFor(24h, /*is_busy=*/true);
  const size_t stretches = log.stretches();
  log.RunFor(1min, /*is_busy=*/true, Pressure::kSome);
  EXPECT_GE(log.reach(), 18h);
  EXPECT_LE(log.stretches(), stretches);
  for (int i = 0; i < 200; ++i) {
    log.RunFor(1min, /*is_busy=*/true, Pressure::kFull);
    ASSERT_GE(log.reach(), 2h);
    ASSERT_LE(log.reach(), 2h + 31min);
  }
}

}  // namespace
}  // namespace harbor
