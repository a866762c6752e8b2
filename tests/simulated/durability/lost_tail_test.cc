// More than m disks forget the end of a log.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "mirror/loss/recollection.h"
#include "testkit/simulator/console.h"
#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

constexpr Code kWide{10, 4};
constexpr LogId kLog = Scenario::kLog;

// Takes the site's disks back to how they are now, when asked.
class Backup {
 public:
  explicit Backup(Site& site) : site_(site) {
    for (Node& node : site.nodes()) {
      images_[&node] = node.machine.drive().SyncedImage();
    }
  }

  // The `intact` nodes stay off.
  void RestoreAllBut(std::span<Node* const> intact) {
    for (Node& node : site_.nodes()) {
      node.machine.LosePower();
    }
    for (Node& node : site_.nodes()) {
      if (std::ranges::count(intact, &node) > 0) continue;
      node.machine.drive().Restore(images_.at(&node));
      site_.Boot(node);
    }
  }

 private:
  Site& site_;
  std::map<Node*, sim::Drive::Image> images_;
};

void ExpectToWait(Scenario& scenario, Site& site, std::string_view reason) {
  scenario.RunFor(20s);
  EXPECT_EQ(site.Owner(kLog), nullptr);
  EXPECT_NE(scenario.Describe().find(reason), std::string::npos) << scenario.Describe();
}

TEST(LostTail, AMarkInEtcdStopsTheLog) {
  Scenario scenario(QuietSite({1, 2}, 5));
  Site& site = scenario.primary();
  scenario.Write(3);
  Backup backup(site);
  const Position last = scenario.Write(3);
  // A stream has a record for each write, and its mark is the first to stop the log.
  const Position mark = scenario.plan().options.open_log.landing_bytes > 0 ? 6 : last;
  scenario.RunFor(1s);
  backup.RestoreAllBut({});
  ExpectToWait(scenario, site, fmt::format("etcd knows that {} was committed", mark));
}

TEST(LostTail, HoldersThatAreUpAreHeardEvenIfTheyAnswerLast) {
  Scenario scenario(QuietSite(kWide, 18));
  Site& site = scenario.primary();
  scenario.Write(3);
  scenario.RunFor(1s);
  const std::vector<Node*> holders = scenario.Holders(site);
  Backup backup(site);
  site.etcd().down = true;
  scenario.Write(3);
  const std::span intact = std::span(holders).last(2);
  backup.RestoreAllBut(intact);
  site.etcd().down = false;
  scenario.intercept = [&](const Scenario::Message& message) {
    const bool late = std::ranges::count(intact, message.from.name, &Node::name) > 0;
    return Scenario::Fate{.delay = late && message.method == "blocks.fence" ? 500ms : 0ms};
  };
  site.BootStopped();
  ExpectToWait(scenario, site, "more blocks of a committed stripe are lost");
}

Plan QuietPair() {
  Plan plan = MakePlan();
  plan.options.open_log.heartbeat_interval = 24h;
  return plan;
}

// Restarts the site without some entries of which only its peer knows. Yields the last.
Position LoseMirroredEntries(Scenario& scenario, Site& site) {
  scenario.AwaitWatermark(scenario.Write(3));
  scenario.RunFor(2s);
  Backup backup(site);
  site.etcd().down = true;
  const Position last = scenario.Write(3);
  scenario.AwaitWatermark(last);
  backup.RestoreAllBut({});
  site.etcd().down = false;
  return last;
}

TEST(LostTail, ASourceRemembersWhatWasConfirmedWhenItsLogMoves) {
  for (const bool is_planned : {false, true}) {
    Scenario scenario(QuietPair());
    Site& primary = scenario.primary();
    const Position last = LoseMirroredEntries(scenario, scenario.dr());
    for (Node& node : scenario.dr().nodes()) {
      node.machine.LosePower();
    }
    Node& former = scenario.Owner(primary);
    if (is_planned) {
      primary.SetDuty(former, Duty::kDraining);
    } else {
      scenario.Write();
      scenario.RunFor(20s);
      former.machine.Crash();
    }
    scenario.Await("an heir", [&] {
      return primary.Owner(kLog) != nullptr && primary.Owner(kLog) != &former;
    });
    EXPECT_EQ(scenario.Watermark(), std::nullopt);
    scenario.dr().BootStopped();
    ExpectToWait(scenario, scenario.dr(), fmt::format("knows that {} was committed", last));
  }
}

TEST(LostTail, APeerIsHeardThoughItsOwnerDiesAsItIsAsked) {
  for (const bool is_silent : {false, true}) {
    Scenario scenario(QuietPair());
    const Position last = LoseMirroredEntries(scenario, scenario.primary());
    Node& owner = scenario.Owner(scenario.dr());
    bool is_asked = false;
    scenario.intercept = [&](const Scenario::Message& message) {
      is_asked |= message.method == Recall::kMethod;
      return Scenario::Fate{.lost = message.method == Probe::kMethod};
    };
    for (const Instant give_up = Now() + 20s; !is_asked; scenario.RunFor(1ms)) {
      ASSERT_LT(Now(), give_up);
    }
    is_silent ? owner.machine.LosePower() : owner.machine.Crash();
    ExpectToWait(scenario, scenario.primary(), fmt::format("knows that {} was committed", last));
  }
}

TEST(LostTail, APeerIsHeardThoughMostOfItsAddressesAreDead) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Scenario scenario(QuietPair(), seed);
    Site& site = scenario.primary();
    const Position last = LoseMirroredEntries(scenario, site);
    const Address live = site.view().settings.peers[0].addresses.back();
    scenario.intercept = [live](const Scenario::Message& message) {
      const bool is_dead = message.to.site == "dr" && !live.starts_with(message.to.name + ":");
      // A probe would find the loss a moment after the log had opened.
      return Scenario::Fate{.lost = message.method == Probe::kMethod ||
                                    (message.method == Locate::kMethod && is_dead)};
    };
    ExpectToWait(scenario, site, fmt::format("knows that {} was committed", last));
  }
}

TEST(LostTail, APeerIsHeardThoughItsAnswerIsSlow) {
  Scenario scenario(QuietPair());
  const Position last = LoseMirroredEntries(scenario, scenario.primary());
  scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.delay = message.method == Recall::kMethod ? 1s : 0s};
  };
  ExpectToWait(scenario, scenario.primary(), fmt::format("knows that {} was committed", last));
}

void Restart(Site& site) {
  for (Node& node : site.nodes()) {
    node.machine.LosePower();
  }
  site.BootStopped();
}

// Reads as early and as often as it can. Yields whether any read was answered.
bool ExpectNoReadBelow(Scenario& scenario, Site& site, Position confirmed) {
  bool answered = false;
  for (const Instant end = Now() + 20s; Now() < end && !answered; scenario.RunFor(2ms)) {
    Node* owner = site.Owner(kLog);
    if (owner == nullptr) continue;
    auto last = scenario.Attempt(scenario.Begin(site, *owner, Scenario::Request::kReadAll).Get());
    answered = last.ok();
    if (answered) EXPECT_GE(*last, confirmed);
  }
  return answered;
}

TEST(LostTail, APeerIsHeardThoughItStartsAtTheSameTime) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    Scenario scenario(QuietPair(), seed);
    const Position last = LoseMirroredEntries(scenario, scenario.primary());
    Restart(scenario.dr());
    EXPECT_FALSE(ExpectNoReadBelow(scenario, scenario.primary(), last));
    ExpectToWait(scenario, scenario.primary(), fmt::format("knows that {} was committed", last));
  }
}

TEST(LostTail, AStandbyCatchesUpBeforeItIsReadIfItsSourceForgotTheWatermark) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    Scenario scenario(QuietPair(), seed);
    const Position last = LoseMirroredEntries(scenario, scenario.dr());
    scenario.monitor().AllowGoingBack(scenario.dr());
    scenario.dr().ledger(kLog).AllowGoingBack();
    Restart(scenario.primary());
    EXPECT_TRUE(ExpectNoReadBelow(scenario, scenario.dr(), last));
  }
}

// The source is in reach, but no entry arrives.
Scenario::Fate OnlyQuestionsCross(const Scenario::Message& message) {
  const bool asks = message.method == Recall::kMethod || message.method == Locate::kMethod;
  return {.lost = CrossesLink(message) && !asks};
}

bool IsReadShortBesideItsSource(bool moves, Duration wait, uint64_t seed) {
  Scenario scenario(QuietPair(), seed);
  Site& dr = scenario.dr();
  const Position last = LoseMirroredEntries(scenario, dr);
  dr.ledger(kLog).AllowGoingBack();
  scenario.intercept = OnlyQuestionsCross;
  Restart(scenario.primary());
  Node& owner = scenario.Owner(dr);
  if (moves) owner.machine.Crash();
  scenario.RunFor(wait);
  auto read = scenario.TryOnce(dr, Scenario::Request::kReadAll);
  return read.ok() && *read < last;
}

TEST(LostTail, AStandbyIsNotReadShortIfEntriesComeSlowlyOrItsLogMoves) {
  for (const bool moves : {false, true}) {
    const bool is_short = std::ranges::any_of(
        std::array{1, 2, 3}, std::bind_front(IsReadShortBesideItsSource, moves, moves ? 2s : 50s));
    EXPECT_FALSE(is_short) << moves;
  }
}

TEST(LostTail, AStandbyIsNotReadShortIfItsNodesStartOneByOne) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    Plan plan = QuietPair();
    plan.sites[1].code = kWide;
    plan.sites[1].nodes = kWide.width();
    Scenario scenario(plan, seed);
    Site& dr = scenario.dr();
    const Position last = LoseMirroredEntries(scenario, dr);
    Node& late = dr.nodes().back();
    late.machine.Crash();
    scenario.monitor().AllowGoingBack(dr);
    dr.ledger(kLog).AllowGoingBack();
    scenario.intercept = OnlyQuestionsCross;
    Restart(scenario.primary());
    ASSERT_FALSE(scenario.Status(dr).writable);
    scenario.RunFor(2s);
    auto early = scenario.TryOnce(dr, Scenario::Request::kReadAll);
    EXPECT_FALSE(early.ok() && *early < last) << seed;
    dr.Boot(late);
    scenario.RunFor(10s);
    const LogStatus status = scenario.Status(dr);
    ASSERT_TRUE(status.writable);
    auto read = scenario.TryOnce(dr, Scenario::Request::kReadAll);
    EXPECT_FALSE(read.ok() && *read < last) << seed;
    EXPECT_EQ(status.problem.starts_with("it puts reads off"), !read.ok()) << seed;
    scenario.intercept = nullptr;
    EXPECT_TRUE(ExpectNoReadBelow(scenario, dr, last));
    EXPECT_EQ(scenario.Status(dr).problem, "");
  }
}

TEST(LostTail, AStandbyIsNotReadShortHoweverLongNoEntryComes) {
  EXPECT_FALSE(std::ranges::any_of(std::array{1, 2, 3},
                                   std::bind_front(IsReadShortBesideItsSource, false, 5min)));
}

// A standby's disks have forgotten entries that its source knows of. It has yet to ask.
class ForgetfulStandby : public testing::TestWithParam<uint64_t> {
 protected:
  static Plan WidePair() {
    Plan plan = QuietPair();
    plan.sites[1].code = kWide;
    plan.sites[1].nodes = kWide.width();
    return plan;
  }

  ForgetfulStandby() {
    scenario_.monitor().AllowGoingBack(dr_);
    dr_.ledger(kLog).AllowGoingBack();
  }

  Result<Position> Read() { return scenario_.TryOnce(dr_, Scenario::Request::kReadAll); }

  // Nothing unless the log is read, and then whether it lacks what it had confirmed.
  std::optional<bool> IsReadShortAfter(Duration wait) {
    scenario_.RunFor(wait);
    Result<Position> read = Read();
    return read.ok() ? std::optional(*read < confirmed_) : std::nullopt;
  }

  void CutLink() {
    scenario_.intercept = [](const Scenario::Message& message) {
      return Scenario::Fate{.lost = CrossesLink(message)};
    };
  }

  // It opens behind a cut, and can store nothing by the time that its source answers.
  void HearSourceBelowFullWidth() {
    CutLink();
    ASSERT_EQ(IsReadShortAfter(20s), true);
    dr_.nodes().back().machine.Crash();
    scenario_.RunFor(20s);
    scenario_.intercept = OnlyQuestionsCross;
    scenario_.RunFor(20s);
  }

  // It opens behind a cut. Its source then learns where its log ends, and is never asked.
  void HearOnlyProbes() {
    CutLink();
    ASSERT_EQ(IsReadShortAfter(20s), true);
    scenario_.intercept = [](const Scenario::Message& message) {
      const bool probes = message.method == Locate::kMethod || message.method == Probe::kMethod;
      return Scenario::Fate{.lost = CrossesLink(message) && !probes};
    };
    scenario_.RunFor(20s);
  }

  // Every owner that heard the source goes too.
  void LoseSourceAndRestart() {
    CutLink();
    for (Node& node : dr_.nodes()) {
      node.machine.Crash();
    }
    dr_.BootStopped();
    scenario_.RunFor(30s);
  }

  Task<> Promote(bool force) {
    Console console(dr_);
    co_await harbor::Promote(console, {.force = force});
  }

  // Empty if it is promoted.
  std::string Refusal(bool force = false) {
    const Result<> outcome = scenario_.Attempt(Promote(force));
    return outcome.ok() ? "" : outcome.error().what();
  }

  Scenario scenario_{WidePair(), GetParam()};
  Site& dr_ = scenario_.dr();
  const Position confirmed_ = LoseMirroredEntries(scenario_, dr_);
};
INSTANTIATE_TEST_SUITE_P(Seeds, ForgetfulStandby, testing::Values(1, 2, 3));

TEST_P(ForgetfulStandby, IsNotReadShortBelowFullWidthUntilItsSourceIsGone) {
  dr_.nodes().back().machine.Crash();
  Restart(scenario_.primary());
  EXPECT_NE(IsReadShortAfter(2min), true);
  CutLink();
  scenario_.RunFor(15s);
  EXPECT_TRUE(Read().ok() || FindLost(dr_, kLog)) << scenario_.Describe();
}

TEST_P(ForgetfulStandby, PutsReadsOffAgainOnceItsSourceIsBack) {
  scenario_.intercept = OnlyQuestionsCross;
  Restart(scenario_.primary());
  EXPECT_NE(IsReadShortAfter(10s), true);
  CutLink();
  scenario_.RunFor(1min);
  scenario_.intercept = OnlyQuestionsCross;
  EXPECT_NE(IsReadShortAfter(10s), true);
}

TEST_P(ForgetfulStandby, ThatOpenedBehindACutAsksAfterAMoveAndAProbe) {
  CutLink();
  EXPECT_EQ(IsReadShortAfter(20s), true);
  dr_.Boot(scenario_.Owner(dr_));
  EXPECT_EQ(IsReadShortAfter(20s), true);
  // The source hears where the log ends, and lowers its watermark, before it is asked.
  const auto crosses = [this](std::set<std::string_view> methods) {
    scenario_.intercept = [methods](const Scenario::Message& message) {
      return Scenario::Fate{.lost = CrossesLink(message) && !methods.contains(message.method)};
    };
  };
  crosses({Locate::kMethod, Probe::kMethod});
  scenario_.RunFor(20s);
  ASSERT_LT(scenario_.Watermark(), confirmed_);
  crosses({Locate::kMethod, Probe::kMethod, Recall::kMethod});
  EXPECT_EQ(IsReadShortAfter(10s), std::nullopt);
  scenario_.intercept = nullptr;
  EXPECT_EQ(IsReadShortAfter(20s), false);
}

TEST_P(ForgetfulStandby, ThatWasToldWhatItLacksIsPromotedOnlyByForce) {
  HearSourceBelowFullWidth();
  LoseSourceAndRestart();
  const std::string refusal = Refusal();
  const std::string missing = fmt::format("had confirmed position {}", confirmed_);
  EXPECT_NE(refusal.find(missing), std::string::npos) << refusal;
  EXPECT_EQ(Refusal(/*force=*/true), "");
}

TEST_P(ForgetfulStandby, ThatGotWhatItLackedNeedsNoForce) {
  HearSourceBelowFullWidth();
  // A takeover that heard the source would stop the log.
  LoseSourceAndRestart();
  ASSERT_NE(Refusal(), "");
  scenario_.intercept = nullptr;
  ASSERT_EQ(IsReadShortAfter(30s), false);
  LoseSourceAndRestart();
  EXPECT_EQ(Refusal(), "");
}

TEST_P(ForgetfulStandby, ThatWasNeverToldNeedsNoForce) {
  CutLink();
  ASSERT_EQ(IsReadShortAfter(20s), true);
  EXPECT_EQ(Refusal(), "");
}

TEST_P(ForgetfulStandby, ThatAnsweredAProbeBeforeItAskedIsPromotedOnlyByForce) {
  HearOnlyProbes();
  ASSERT_LT(scenario_.Watermark(), confirmed_);
  LoseSourceAndRestart();
  const std::string missing = fmt::format("had confirmed position {}", confirmed_);
  EXPECT_NE(Refusal().find(missing), std::string::npos);
  EXPECT_NE(scenario_.Status(dr_).may_lack.value_or("").find(missing), std::string::npos);
}

TEST_P(ForgetfulStandby, LetsItsSourceForgetNothingThatEtcdLacks) {
  CutLink();
  ASSERT_EQ(IsReadShortAfter(20s), true);
  dr_.etcd().down = true;
  HearOnlyProbes();
  EXPECT_EQ(scenario_.Watermark(), std::nullopt);
  // What the owner had yet to store goes with it.
  dr_.Boot(scenario_.Owner(dr_));
  dr_.etcd().down = false;
  scenario_.RunFor(30s);
  LoseSourceAndRestart();
  EXPECT_NE(Refusal(), "");
}

TEST_P(ForgetfulStandby, ThatWasToldWhatItLacksIsNotReadShortOnceItsSourceIsGone) {
  HearSourceBelowFullWidth();
  CutLink();
  EXPECT_EQ(IsReadShortAfter(1min), std::nullopt);
  LoseSourceAndRestart();
  EXPECT_EQ(IsReadShortAfter(1min), std::nullopt);
  ASSERT_EQ(Refusal(/*force=*/true), "");
  EXPECT_TRUE(Read().ok());
}

TEST(LostTail, AStandbyIsPromotedThoughItNeverHeardItsSourceAfterARestart) {
  Scenario scenario(QuietPair());
  const Position confirmed = scenario.Write();
  scenario.AwaitWatermark(confirmed);
  scenario.world().fabric().Cut("primary", "dr");
  Restart(scenario.dr());
  scenario.Owner(scenario.dr());
  Operator user(scenario);
  ASSERT_TRUE(scenario.Attempt(user.Promote(scenario.dr(), /*consistent=*/false)).ok());
  auto read = scenario.TryOnce(scenario.dr(), Scenario::Request::kReadAll);
  EXPECT_TRUE(read.ok() && *read >= confirmed);
}

TEST(LostTail, AnIntactStandbyThatRestartedBehindACutIsReadWhileItCatchesUp) {
  Scenario scenario(QuietPair());
  const Position confirmed = scenario.Write();
  scenario.AwaitWatermark(confirmed);
  scenario.world().fabric().Cut("primary", "dr");
  scenario.Write(5);
  Restart(scenario.dr());
  EXPECT_TRUE(ExpectNoReadBelow(scenario, scenario.dr(), confirmed));
  scenario.intercept = OnlyQuestionsCross;
  scenario.world().fabric().Heal();
  scenario.RunFor(20s);
  EXPECT_TRUE(scenario.TryOnce(scenario.dr(), Scenario::Request::kReadAll).ok());
}

TEST(LostTail, AStandbyIsReadThoughItsSourceIsLostBeforeItHasCaughtUp) {
  Scenario scenario(QuietPair());
  const Position confirmed = scenario.Write();
  scenario.AwaitWatermark(confirmed);
  scenario.intercept = OnlyQuestionsCross;
  scenario.Write();
  Restart(scenario.primary());
  Restart(scenario.dr());
  scenario.Owner(scenario.dr());
  scenario.world().fabric().Cut("primary", "dr");
  EXPECT_TRUE(ExpectNoReadBelow(scenario, scenario.dr(), confirmed));
}

TEST(LostTail, ASourceIsHeardOverASlowLink) {
  Scenario scenario(QuietPair());
  const Position last = LoseMirroredEntries(scenario, scenario.dr());
  scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.delay = CrossesLink(message) ? 1200ms : 0ms};
  };
  EXPECT_FALSE(ExpectNoReadBelow(scenario, scenario.dr(), last));
}

// A primary that was put back is cut off, and its link then heals with `delay` each way.
bool IsStoppedWithinSomeRoundTrips(Duration delay) {
  Scenario scenario(QuietPair());
  Site& primary = scenario.primary();
  const Position last = LoseMirroredEntries(scenario, primary);
  scenario.monitor().AllowGoingBack(primary);
  primary.ledger(kLog).AllowGoingBack();
  primary.ledger(kLog).Fork(Epoch{Raw(primary.view().OwnerOf(kLog).epoch) + 1}, last - 3);
  scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = CrossesLink(message)};
  };
  scenario.RunFor(30s);
  EXPECT_NE(primary.Owner(kLog), nullptr);
  scenario.intercept = [delay](const Scenario::Message& message) {
    return Scenario::Fate{.delay = CrossesLink(message) ? delay : Duration{}};
  };
  const auto is_stopped = [&] { return primary.Owner(kLog) == nullptr; };
  return scenario.RunUntil(is_stopped, 8s + 10 * delay);
}

TEST(LostTail, ALateWitnessStopsAPrimaryWithinSomeRoundTrips) {
  EXPECT_TRUE(IsStoppedWithinSomeRoundTrips(20ms));
  EXPECT_TRUE(IsStoppedWithinSomeRoundTrips(700ms));
}

TEST(LostTail, ALateWitnessIsHeardOverAVerySlowLink) {
  EXPECT_TRUE(IsStoppedWithinSomeRoundTrips(1500ms));
}

// See journal/bugs/slow-link-delays-a-late-witness.md.
TEST(OpenBug, ALateWitnessIsNotHeardIfARoundTripOutlastsEveryQuestion) {
  const bool is_stopped = IsStoppedWithinSomeRoundTrips(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_stopped), "is_stopped");
}

TEST(LostTail, APrimaryGivesAnAilingStandbyOnlyASecond) {
  for (const bool is_cut_off : {false, true}) {
    Scenario scenario(QuietPair());
    scenario.AwaitWatermark(scenario.Write());
    const Node& owner = scenario.Owner(scenario.dr());
    scenario.dr().etcd().down = !is_cut_off;
    for (Node& node : scenario.dr().nodes()) {
      if (!is_cut_off && &node != &owner) node.machine.LosePower();
    }
    std::optional<Instant> asked_at;
    scenario.intercept = [&](const Scenario::Message& message) {
      const bool reaches_owner = message.from.site == "primary" && message.to.name == owner.name();
      if (reaches_owner && message.method == Recall::kMethod && !asked_at) asked_at = Now();
      return Scenario::Fate{.lost = is_cut_off && reaches_owner};
    };
    Restart(scenario.primary());
    scenario.Owner(scenario.primary());
    EXPECT_LT(Now() - asked_at.value(), 1500ms) << is_cut_off;
  }
}

class PeersRemember : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(Sites, PeersRemember, testing::Values("primary", "dr"));

TEST_P(PeersRemember, WhatEtcdNeverHeardOf) {
  Scenario scenario(QuietPair());
  Site& site = scenario.site(GetParam());
  const Position last = LoseMirroredEntries(scenario, site);
  ExpectToWait(scenario, site, fmt::format("knows that {} was committed", last));

  // The loss stays known without that peer, and to the next owner.
  for (Site& each : scenario.sites()) {
    for (Node& node : each.nodes()) {
      node.machine.Crash();
    }
  }
  site.BootStopped();
  ExpectToWait(scenario, site, fmt::format("knows that {} was committed", last));
}

}  // namespace
}  // namespace harbor::simulate
