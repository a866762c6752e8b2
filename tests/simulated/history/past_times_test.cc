// What a date or an age means, through boots, wrong clocks and changes of role.

#include "testkit/simulator/past_fixture.h"

namespace harbor::simulate {
namespace {

using Mark = Pasts::Mark;

// Neither site can measure the outage.
void CutAllPower(Pasts& run, Duration outage, Duration skew_after = {}) {
  for (Site& site : run.sites()) {
    Pasts::Stop(site, /*new_boot=*/true);
    Pasts::Skew(site, skew_after);
  }
  run.RunFor(outage);
  for (Site& site : run.sites()) {
    site.BootStopped();
  }
  run.RunFor(20s);
}

TEST(PastTimes, ADateAndAnAgeGiveTheValueOfThatMoment) {
  Pasts run;
  const Mark before{WallNow(), "nil"};
  run.RunFor(1s);
  std::vector<Mark> marks = run.ChangeOften(3, 5s);
  marks.push_back(before);
  marks.push_back(run.Change(run.primary()));
  EXPECT_TRUE(run.Remembers(run.dr(), marks));
  for (const Mark& mark : marks) {
    EXPECT_EQ(*run.Read(run.dr(), Pasts::AgeOf(mark)), mark.value);
  }
  EXPECT_EQ(*run.Read(run.dr(), PastTime{.age = 0s}), marks.back().value);
  EXPECT_TRUE(run.Read(run.dr(), PastTime{.age = 2h}).Is(Fault::kNotFound));
  EXPECT_TRUE(FailedWith(run.Read(run.dr(), PastTime{WallNow() + 60'000}), Fault::kRefused,
                         "no entry after"));
}

TEST(PastTimes, AKeyHasExpiredByTheMomentAndNotByTheLastEntryOrThePresent) {
  Pasts run;
  run.SetFor(run.primary(), Pasts::kKey, 2500ms);
  const WallMs set_ms = WallNow();
  run.RunFor(10s);
  run.TrimAll(run.dr());
  EXPECT_TRUE(run.Remembers(run.dr(), {{set_ms + 2400, ""}, {set_ms + 2600, "nil"}}));
}

TEST(PastTimes, OneThatTheCopyHasNotReachedIsRefused) {
  Pasts run;
  const Mark shipped = run.Change(run.primary());
  run.RunFor(2s);
  run.world().fabric().Cut("primary", "dr");
  const Mark unshipped = run.Change(run.primary());
  EXPECT_TRUE(run.Read(run.dr(), unshipped).Is(Fault::kRefused));
  EXPECT_EQ(*run.Read(run.dr(), Pasts::AgeOf(shipped)), shipped.value);
  run.world().fabric().Heal();
  run.RunFor(10s);
  EXPECT_TRUE(run.Remembers(run.dr(), {shipped, unshipped}));
}

TEST(PastTimes, ALogThatKeepsNoEntryAtAllHasNone) {
  Pasts run(QuietSite({1, 2}, 3));
  const Mark trimmed = run.Change(run.primary());
  run.Change(run.primary());
  run.TrimAll(run.primary());
  EXPECT_TRUE(run.Read(run.primary(), trimmed).Is(Fault::kNotFound));
}

TEST(PastTimes, AnOutageThatAPeerMeasuredCountsInAges) {
  Pasts run;
  const Mark before = run.Change(run.primary());
  const Mark last = run.Change(run.primary());
  Pasts::Stop(run.primary(), /*new_boot=*/true);
  run.RunFor(30s);
  const Mark during{WallNow(), last.value};
  run.RunFor(30s);
  run.primary().BootStopped();
  run.RunFor(20s);
  for (const Mark& mark : {before, during, run.Change(run.primary())}) {
    EXPECT_TRUE(run.Remembers(run.dr(), {mark}));
    EXPECT_EQ(*run.Read(run.dr(), Pasts::AgeOf(mark)), mark.value);
  }
}

TEST(PastTimes, ThoseThatAnUnmeasuredOutageDecidesAreAmbiguousWhateverItsBound) {
  Pasts run;
  const Mark before = run.Change(run.primary());
  const Mark last = run.Change(run.primary());
  const Mark during{WallNow() + 30'000, last.value};
  CutAllPower(run, 1min);
  const Mark after = run.Change(run.primary());
  EXPECT_TRUE(run.Remembers(run.dr(), {before, after}));
  EXPECT_EQ(*run.Read(run.dr(), Pasts::AgeOf(after)), after.value);
  EXPECT_TRUE(FailedWith(run.Read(run.dr(), Pasts::AgeOf(before)), Fault::kRefused, "ambiguous"));
  EXPECT_TRUE(FailedWith(run.Read(run.dr(), during), Fault::kRefused, "ambiguous"));

  ASSERT_TRUE(run.BoundOutage(run.primary(), 0s).ok());
  run.RunFor(2s);
  EXPECT_TRUE(run.Remembers(run.dr(), {before, after}));
  EXPECT_TRUE(FailedWith(run.Read(run.dr(), Pasts::AgeOf(before)), Fault::kRefused, "ambiguous"));
  EXPECT_TRUE(FailedWith(run.Read(run.dr(), during), Fault::kRefused, "ambiguous"));
}

TEST(PastTimes, AKeyThatWasInDoubtAfterAnOutageIsJudgedOnceThatIsMeasured) {
  Pasts run(TwoLogs(Topology::kFanOut));
  run.SetFor(run.primary(), Pasts::kKey, 50s);
  run.RunFor(2s);
  run.world().fabric().Cut("primary", "far");
  Pasts::Stop(run.primary(), /*new_boot=*/true);
  run.Restart(run.dr(), /*new_boot=*/true);
  run.RunFor(1min);
  run.primary().BootStopped();
  run.RunFor(20s);
  const Mark in_doubt{WallNow(), "nil"};
  run.RunFor(2s);
  EXPECT_THROW(*run.Read(run.dr(), in_doubt), Error);
  ASSERT_TRUE(run.BoundOutage(run.primary(), 1h).ok());
  run.RunFor(2s);
  EXPECT_THROW(*run.Read(run.dr(), in_doubt), Error);
  run.world().fabric().Heal();
  run.RunFor(10s);
  EXPECT_TRUE(run.Remembers(run.dr(), {in_doubt}));
}

TEST(PastTimes, AnAgeIsAmbiguousOnAStandbyThatHasBootedAndHeardNothing) {
  Pasts run;
  const Mark mark = run.Change(run.primary());
  run.RunFor(3s);
  Pasts::Stop(run.primary(), /*new_boot=*/true);
  run.Restart(run.dr(), /*new_boot=*/true);
  EXPECT_TRUE(FailedWith(run.Read(run.dr(), Pasts::AgeOf(mark)), Fault::kRefused, "ambiguous"));
  EXPECT_TRUE(run.Remembers(run.dr(), {mark}));
}

TEST(PastTimes, ADateThatTheClocksShowedTwiceIsAmbiguous) {
  Pasts run;
  const Mark once = run.Change(run.primary());
  run.RunFor(40s);
  const Mark twice = run.Change(run.primary());
  run.RunFor(10s);
  CutAllPower(run, 1s, -40s);
  run.RunFor(30s);
  EXPECT_TRUE(FailedWith(run.Read(run.dr(), twice), Fault::kRefused, "showed it twice"));
  EXPECT_TRUE(run.Remembers(run.dr(), {once}));
}

TEST(PastTimes, ClocksThatWereAheadForAWhileSpoilNoOtherDateAndNoAge) {
  Pasts run;
  const Mark before = run.Change(run.primary());
  Mark meanwhile;
  for (const Duration skew : {24h, 0h}) {
    meanwhile = run.Change(run.primary());
    Pasts::Skew(run.primary(), skew);
    Pasts::Skew(run.dr(), skew);
    run.RunFor(1min);
  }
  EXPECT_TRUE(run.Remembers(run.dr(), {before, run.Change(run.primary())}));
  EXPECT_TRUE(run.Read(run.dr(), meanwhile).Is(Fault::kNotFound));
  EXPECT_EQ(*run.Read(run.dr(), Pasts::AgeOf(meanwhile)), meanwhile.value);
}

// Each write begins once the one before it, in the other log, has been answered.
TEST(PastTimes, AMomentKeepsAPrefixOfDependentWritesOrIsRefused) {
  Pasts run;
  const WallMs from_ms = WallNow();
  std::vector<Position> positions;
  for (Node& node : run.primary().nodes()) {
    node.machine.Crash();
    for (int i = 0; i < 40; ++i) {
      positions.push_back(
          AwaitAnswer(run, run.primary(), run.logs()[i % 2], Scenario::Request::kBlindWrite));
      run.RunFor(i % 8 == 0 ? 500ms : 0ms);
    }
    run.primary().BootStopped();
    run.RunFor(2s);
  }
  const WallMs to_ms = WallNow();
  std::set<size_t> prefixes;
  for (WallMs date_ms = from_ms; date_ms < to_ms; date_ms += 17) {
    auto moment = run.Moment(run.dr(), {date_ms});
    if (FailedWith(moment, Fault::kRefused, "one clock")) continue;
    std::vector<bool> kept(positions.size());
    for (size_t i = 0; i < positions.size(); ++i) {
      kept[i] = positions[i] <= moment->points[i % 2].position;
    }
    ASSERT_TRUE(std::is_sorted(kept.rbegin(), kept.rend())) << date_ms - from_ms;
    prefixes.insert(std::ranges::count(kept, true));
  }
  EXPECT_GT(prefixes.size(), 25);
}

TEST(PastTimes, ThePresentHasAllThatWasConfirmedEvenWithTheLinkCut) {
  Pasts run;
  for (const bool is_cut : {false, true}) {
    const Position last = run.Write();
    run.AwaitWatermark(last);
    if (is_cut) run.world().fabric().Cut("primary", "dr");
    const PastMoment present = *run.Moment(run.dr(), {});
    EXPECT_GE(present.points[0].position, last);
    EXPECT_EQ(present.is_one_moment, !is_cut);
  }
}

}  // namespace
}  // namespace harbor::simulate
