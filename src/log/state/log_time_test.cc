#include "log/state/log_time.h"

#include <gtest/gtest.h>

#include <random>

#include "log/state/stamps.h"
#include "log/state/workspace.h"

namespace harbor {
namespace {

using enum LogTime::Fate;

constexpr int64_t kMinute = 60'000;

// A log's time beside the truth.
struct Watched {
  void Pass(int64_t ms) {
    time.now_ms += ms;
    true_ms += ms;
  }
  void StepDate(int64_t ms) { time.ahead_of_date_ms -= ms; }
  void Outage(int64_t ms) {
    lengths_ms.push_back(ms);
    time.gaps.Add({time.gaps.spell, time.now_ms, time.ahead_of_date_ms},
                  SpellId{lengths_ms.size()});
    true_ms += ms;
    StepDate(ms);
  }
  void Measure(size_t index) {
    time.gaps.remembered.at(index).length_ms = lengths_ms.at(time.gaps.forgotten + index);
  }

  // As a peer does that heard only the spell before the first.
  void MeasureTotal(int64_t total_ms) {
    time.gaps.Measure(
        [=](SpellId spell) { return spell == SpellId{} ? std::optional(total_ms) : std::nullopt; });
  }
  Lapse Since(uint32_t passed) const { return time.gaps.Since(passed, time.Present()); }

  LogTime time{1'000'000};
  WallMs true_ms = time.now_ms;
  std::vector<int64_t> lengths_ms;
};

TEST(LogTime, WithNoGapTheDateChangesNothing) {
  Watched log;
  const Deadline deadline = log.time.After(10);
  log.StepDate(1000 * kMinute);
  log.Pass(9);
  EXPECT_EQ(log.time.Judge(deadline), kLive);
  log.Pass(1);
  EXPECT_EQ(log.time.Judge(deadline), kExpired);
  EXPECT_EQ(log.time.Judge({}), kLive);
}

TEST(LogTime, AnOlderKeyIsInDoubtFromItsDeadlineForTheLengthOfTheOutage) {
  Watched log;
  const Deadline older = log.time.After(15 * kMinute);
  log.Outage(10 * kMinute);
  const Deadline newer = log.time.After(6 * kMinute);
  EXPECT_EQ(log.time.LikelyEnd(older) - log.time.now_ms, 5 * kMinute);
  log.Pass(5 * kMinute - kDateMarginMs - 1);
  EXPECT_EQ(log.time.Judge(older), kLive);
  log.Pass(1);
  EXPECT_EQ(log.time.Judge(older), kInDoubt);
  EXPECT_EQ(log.time.Judge(newer), kLive);
  log.Pass(10 * kMinute + kDateMarginMs - 1);
  EXPECT_EQ(log.time.Judge(older), kInDoubt);
  EXPECT_EQ(log.time.Judge(newer), kExpired);
  log.Pass(1);
  EXPECT_EQ(log.time.Judge(older), kExpired);
}

TEST(LogTime, WrongDatesOnlyDoubtAndAMeasureEndsThat) {
  for (const int64_t error_ms : {120 * kMinute, -120 * kMinute}) {
    Watched log;
    const Deadline token = log.time.After(5 * kMinute);
    const Deadline lease = log.time.After(60 * kMinute);
    log.Outage(10 * kMinute);
    log.StepDate(error_ms);
    EXPECT_EQ(log.time.Judge(token), kInDoubt);
    EXPECT_EQ(log.time.Judge(lease), kInDoubt);
    LogTime standby = log.time;
    standby.doubts = false;
    EXPECT_EQ(standby.Judge(token), kLive);
    log.Measure(0);
    EXPECT_EQ(log.time.Judge(token), kExpired);
    EXPECT_EQ(log.time.Judge(lease), kLive);
    EXPECT_EQ(log.time.LikelyEnd(lease) - log.time.now_ms, 50 * kMinute);
  }
}

TEST(LogTime, ADateIsRefusedUntilAMeasureOrTwoMinutesSupportIt) {
  Watched log;
  const WallMs before_ms = log.time.Date();
  EXPECT_NO_THROW(log.time.RequireSureOfDate(before_ms + 1));
  log.Outage(10 * kMinute);
  EXPECT_NO_THROW(log.time.RequireSureOfDate(before_ms));
  EXPECT_THROW(log.time.RequireSureOfDate(before_ms + 1), Error);
  log.Measure(0);
  EXPECT_NO_THROW(log.time.RequireSureOfDate(before_ms + 1));
  log.StepDate(kMinute);
  EXPECT_THROW(log.time.RequireSureOfDate(before_ms + 1), Error);
  log.Pass(LogTime::kNewDateMs);
  EXPECT_NO_THROW(log.time.RequireSureOfDate(log.time.Date()));
  log.time.clocks_have_stepped = true;
  EXPECT_THROW(log.time.RequireSureOfDate(log.time.Date()), Error);
}

TEST(Gaps, ATotalCountsOnlyForKeysThatAreOlderThanAllOfThem) {
  Watched log;
  const Deadline first = log.time.After(100 * kMinute);
  log.Outage(10 * kMinute);
  const Deadline second = log.time.After(100 * kMinute);
  log.Outage(20 * kMinute);
  EXPECT_EQ(log.time.gaps.Unmeasured(log.time.Present()).value().by_date_ms, 30 * kMinute);

  log.MeasureTotal(30 * kMinute);
  EXPECT_FALSE(log.time.gaps.HasOpen());
  EXPECT_EQ(log.time.SureEnd(first) - log.time.now_ms, 70 * kMinute);
  EXPECT_EQ(log.time.SureEnd(second) - log.time.now_ms, 100 * kMinute);
  EXPECT_EQ(log.time.LikelyEnd(second) - log.time.now_ms, 80 * kMinute);
  log.Pass(80 * kMinute - kDateMarginMs - 1);
  EXPECT_EQ(log.time.Judge(second), kLive);
  log.Pass(1);
  EXPECT_EQ(log.time.Judge(second), kInDoubt);
  log.Pass(20 * kMinute + kDateMarginMs);
  EXPECT_EQ(log.time.Judge(second), kExpired);
}

TEST(Gaps, AnOpenOneIsBoundedByTheWidestDatesOrByAnOperator) {
  constexpr int64_t kNone = -1;
  constexpr int64_t kMargin = kDateMarginMs;
  struct Case {
    Gap gap;  // It began ten minutes before the present date, unless that has stepped.
    PresentDate present;
    int64_t most_ms = 0;
  };
  const Case cases[] = {
      {{}, {-10 * kMinute}, 10 * kMinute + kMargin},
      {{}, {-10 * kMinute, kMinute}, 11 * kMinute + kMargin},
      {{.earlier_date_ms = 2 * kMinute}, {-10 * kMinute, kMinute}, 13 * kMinute + kMargin},
      {{}, {kMinute}, kNone},
      {{}, {kMinute, 11 * kMinute}, 10 * kMinute + kMargin},
      {{}, {-10 * kMinute, std::nullopt}, kNone},
      {{.date_was_denied = true}, {-10 * kMinute}, kNone},
      {{.date_was_denied = true, .at_most_ms = kMinute}, {-10 * kMinute}, kMinute},
      {{.at_most_ms = 0}, {kMinute, std::nullopt}, 0},
      {{.at_most_ms = 12 * kMinute}, {-10 * kMinute}, 12 * kMinute},
  };
  for (const Case& one : cases) {
    SCOPED_TRACE(&one - cases);
    const Gaps gaps{.remembered = {one.gap}};
    EXPECT_EQ(gaps.Since(0, one.present).least_ms, 0);
    EXPECT_EQ(gaps.Since(0, one.present).most_ms.value_or(kNone), one.most_ms);
    EXPECT_EQ(gaps.Unmeasured(one.present).value().unbounded.has_value(), one.most_ms == kNone);
  }
}

// Clients have seen keys expire by the length that 0.4.1's operator gave.
TEST(Gaps, OneWithALengthKeepsItWhateverTheDatesAndTheOperatorSay) {
  Gaps gaps{.remembered = {{.length_ms = kMinute, .date_was_denied = true}}};
  EXPECT_EQ(gaps.Bound(1, 0), 0);
  const Lapse lapse = gaps.Since(0, {60 * kMinute, std::nullopt});
  EXPECT_EQ(lapse.least_ms, kMinute);
  EXPECT_EQ(lapse.most_ms, kMinute);
}

TEST(Gaps, ABoundOnTheLastLeavesAnEarlierOneToItsDatesAndGivesWayToAMeasure) {
  Watched log;
  log.Outage(120 * kMinute);
  log.Outage(10 * kMinute);
  log.StepDate(-600 * kMinute);
  EXPECT_EQ(log.time.gaps.Unmeasured(log.time.Present()).value().unbounded.value_or(0), 2);
  EXPECT_THROW(log.time.gaps.Bound(1, -1), Error);
  EXPECT_EQ(log.time.gaps.Bound(1, kMinute), 1);
  EXPECT_EQ(log.Since(1).most_ms, kMinute);
  EXPECT_EQ(log.Since(0).most_ms, 121 * kMinute + kDateMarginMs);
  EXPECT_EQ(log.time.gaps.Bound(5, 3 * kMinute), 2);
  EXPECT_EQ(log.Since(0).most_ms, 6 * kMinute);
  EXPECT_EQ(log.Since(0).least_ms, 0);
  log.Measure(1);
  EXPECT_EQ(log.Since(1).most_ms, 10 * kMinute);
}

TEST(Gaps, AStepOfTheDateAfterAMeasuredOneDoesNotShortenTheNext) {
  Watched log;
  const Deadline token = log.time.After(6 * kMinute);
  log.Outage(kMinute);
  log.Measure(0);
  log.StepDate(-8 * kMinute);
  log.Outage(10 * kMinute);
  EXPECT_EQ(log.time.Judge(token), kInDoubt);
}

TEST(Gaps, ABoundOutlastsTheMemoryOfItsGap) {
  Watched log;
  log.Outage(600 * kMinute);
  log.time.gaps.Bound(1, kMinute);
  while (log.time.gaps.forgotten == 0) {
    log.Outage(0);
  }
  EXPECT_EQ(log.Since(0).most_ms, kMinute + kDateMarginMs);
  EXPECT_EQ(log.Since(0).least_ms, 0);
}

TEST(Gaps, DatesThatWereBehindBetweenTwoExpireNothingEarly) {
  Watched log;
  log.Outage(40 * kMinute);
  log.StepDate(-38 * kMinute);
  const Deadline lock = log.time.After(35 * kMinute);
  log.Outage(kMinute);
  log.StepDate(38 * kMinute);
  EXPECT_NE(log.time.Judge(lock), kExpired);
  log.MeasureTotal(41 * kMinute);
  EXPECT_NE(log.time.Judge(lock), kExpired);
}

TEST(Gaps, ATotalServesNoDeadKeyThatWasSetBetweenThem) {
  Watched log;
  log.Outage(2 * kMinute);
  const Deadline token = log.time.After(15 * kMinute);
  const Deadline lease = log.time.After(28 * kMinute);
  log.Outage(25 * kMinute);
  log.StepDate(60 * kMinute);
  log.MeasureTotal(27 * kMinute);
  EXPECT_EQ(log.time.Judge(token), kInDoubt);
  EXPECT_EQ(log.time.Judge(lease), kLive);
}

// 0.3.0 took the outage for `counted`, set a key, and was upgraded a minute later.
TEST(Gaps, AKeyFromADoubtOfAnEarlierReleaseIsNeitherEarlyNorLate) {
  for (const int64_t counted_ms : {4 * kMinute, 35 * kMinute, 120 * kMinute}) {
    Watched log;
    const Deadline older = log.time.After(60 * kMinute);
    const Deadline newer = log.time.After(counted_ms + 25 * kMinute);
    log.Outage(36 * kMinute);
    log.time.gaps.remembered[0].counted_ms = counted_ms;
    log.Measure(0);
    for (int minute = 0; minute < 200; ++minute, log.Pass(kMinute)) {
      EXPECT_NE(log.time.Judge(older), minute < 24 ? kExpired : kLive) << minute;
      EXPECT_NE(log.time.Judge(newer), minute < 24 ? kExpired : kLive) << minute;
    }
    EXPECT_EQ(log.time.Judge(older), kExpired);
    EXPECT_EQ(log.time.Judge(newer), kExpired);
  }
}

// Each story has more gaps than are remembered.
TEST(LogTime, NoKeyExpiresEarlyByAnyDatesOrIsServedLateByRightOnes) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    const bool wrong_dates = seed % 2 == 1;
    const auto span = [&] { return static_cast<int64_t>(1 + random() % (1 << random() % 24)); };
    Watched log;
    std::vector<std::pair<Deadline, WallMs>> keys;
    while (log.time.gaps.forgotten < 8) {
      const int64_t life_ms = 8 * span();
      keys.emplace_back(log.time.After(life_ms), log.true_ms + life_ms);
      random() % 2 ? log.Pass(span()) : log.Outage(span());
      if (wrong_dates && random() % 3 == 0) log.StepDate(random() % 2 ? span() : -span());
      const size_t remembered = log.time.gaps.remembered.size();
      if (remembered > 0 && random() % 2) log.Measure(random() % remembered);
      for (const auto& [deadline, due_ms] : keys) {
        const LogTime::Fate fate = log.time.Judge(deadline);
        if (due_ms > log.true_ms) {
          ASSERT_NE(fate, kExpired) << seed;
          if (wrong_dates || deadline.gaps < log.time.gaps.forgotten) continue;
          if (due_ms > log.true_ms + kDateMarginMs) ASSERT_EQ(fate, kLive);
        } else if (!wrong_dates) {
          ASSERT_NE(fate, kLive) << seed;
        }
      }
    }
  }
}

TEST(Gaps, ASlowAnswerAboutALaterSpellLengthensNone) {
  Watched log;
  const Deadline lease = log.time.After(30 * kMinute + 1);
  log.Outage(10 * kMinute);
  log.Outage(20 * kMinute);
  log.Measure(1);
  log.time.gaps.Measure(
      [](SpellId spell) { return spell == SpellId{} ? 30 * kMinute : 20 * kMinute - 400; });
  EXPECT_EQ(log.time.SureEnd(lease), log.time.now_ms + 1);
}

// A log below level 3 stored only their sum.
TEST(Gaps, ThatWereForgottenWithoutLengthsCountOnlyTowardsTheMost) {
  Gaps gaps{.forgotten = 1, .forgotten_ms = kMinute};
  while (gaps.forgotten < 3) {
    gaps.Add({.length_ms = kMinute}, {});
    const Lapse lapse = gaps.Since(0, {});
    EXPECT_EQ(lapse.least_ms, (gaps.count() - 1) * kMinute);
    EXPECT_EQ(lapse.most_ms, lapse.least_ms + kMinute);
  }
}

TEST(Gaps, ThatWereMeasuredTogetherDoubtNoMoreOnceTheyAreForgotten) {
  Watched log;
  log.Outage(600 * kMinute);
  const Deadline lease = log.time.After(300 * kMinute);
  while (log.time.gaps.forgotten < 3) {
    log.Outage(kMinute);
    log.lengths_ms.size() == 2 ? log.MeasureTotal(601 * kMinute)
                               : log.Measure(log.time.gaps.remembered.size() - 1);
    ASSERT_EQ(log.time.Judge(lease), kLive);
  }
}

TEST(Stamps, CountTheGapsThatAreForgotten) {
  Watched log;
  const WallMs date_ms = log.time.Date();
  const WallMs stamp = StampOfNow(log.time);
  while (log.time.gaps.forgotten < 8) {
    log.Pass(1);
    log.Outage(kMinute);
    log.Measure(log.time.gaps.remembered.size() - 1);
  }
  EXPECT_EQ(DateOfStamp(stamp, log.time), date_ms);
}

TEST(Stamps, ArePlainTimesBeforeFinalizingAndCountGapsAfterIt) {
  Watched log;
  log.time.level = FormatLevel::kSafeguards;
  const WallMs date_ms = log.time.Date();
  const WallMs stamp = StampOfNow(log.time);
  EXPECT_EQ(stamp, log.time.now_ms);
  log.time.level = FormatLevel::kNewest;
  log.Outage(kMinute);
  EXPECT_EQ(DateOfStamp(stamp, log.time), date_ms);
}

TEST(Deadline, KeepsItsOldBytesUntilTheFirstGap) {
  const std::pair<Deadline, BytesView> forms[] = {
      {{0, 0}, {"\x00", 1}}, {{300, 0}, "\xac\x02"}, {{300, 7}, {"\x80\x00\x07\xac\x02", 5}}};
  for (auto [deadline, bytes] : forms) {
    Bytes out;
    AppendDeadline(out, deadline);
    EXPECT_EQ(out, bytes);
    EXPECT_EQ(TakeDeadline(bytes), deadline);
    EXPECT_TRUE(bytes.empty());
  }
  for (BytesView bad : {BytesView("\x80\x00", 2), BytesView("\x80\x00\x00\x01", 4),
                        BytesView("\x80\x00\x01\x00", 4)}) {
    EXPECT_THROW(TakeDeadline(bad), Error);
  }
}

class KeysAcrossAGap : public testing::Test {
 protected:
  KeysAcrossAGap() {
    Transaction& data = Begin();
    data.SetString("string", "old", data.time().After(kMinute));
    data.SetField("hash", "field", "old");
    data.SetExpiry("hash", data.time().After(kMinute));
    data.EndEntry();
    workspace_->Finish(/*heartbeat=*/false);
    log_.Outage(10 * kMinute);
  }

  Transaction& Begin() { return workspace_->Begin(EmptySnapshot(), log_.time); }

  Watched log_;
  std::unique_ptr<Workspace> workspace_ = Workspace::Create(*EmptySnapshot());
};

TEST_F(KeysAcrossAGap, InDoubtAreListedAndReplacedButNotRead) {
  Transaction& data = Begin();
  size_t listed = 0;
  for (const auto type : {Transaction::Type::kString, Transaction::Type::kHash}) {
    data.ScanKeys(type, "", [&](BytesView, Transaction::Type) { return ++listed > 0; });
  }
  EXPECT_EQ(listed, 2);
  for (const char* key : {"string", "hash"}) {
    EXPECT_THROW(data.Get(key), Error);
    EXPECT_THROW(data.SetExpiry(key, 0), Error);
    data.SetString(key, "new", 0);
    EXPECT_EQ(data.Get(key).value, "new");
  }
}

TEST_F(KeysAcrossAGap, InDoubtAreDeleted) {
  Transaction& data = Begin();
  for (const char* key : {"string", "hash"}) {
    EXPECT_TRUE(data.Delete(key));
    EXPECT_EQ(data.Get(key).type, Transaction::Type::kNone);
  }
  EXPECT_FALSE(data.GetField("hash", "field"));
}

// Prefetching takes a string that the log's time has not reached for proof that there is no hash.
TEST_F(KeysAcrossAGap, AStringThatAGapExpiredDoesNotStayBesideAHash) {
  log_.Measure(0);
  Transaction& data = Begin();
  EXPECT_FALSE(data.SetField("string", "field", "new"));
  BytesView effects = data.effects();
  EXPECT_EQ(TakeEffect(effects).value().kind, EffectKind::kDeleteString);
}

}  // namespace
}  // namespace harbor
