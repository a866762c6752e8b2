#include "testkit/simulator/crowd.h"

#include <gtest/gtest.h>

#include "mirror/wire/messages.h"
#include "testkit/simulator/scenario.h"
#include "testkit/simulator/seed_range.h"

namespace harbor::simulate {
namespace {

constexpr bool kForce = true;
constexpr bool kConsistent = true;
constexpr bool kReseed = true;

Plan TwoLogs(Topology topology) {
  Plan plan = MakePlan(topology, {1, 2});
  plan.logs = 2;
  return plan;
}

Role RoleOf(Site& site) { return site.view().settings.role.shown(); }

struct Sites {
  explicit Sites(Topology topology = Topology::kPair, uint64_t seed = 1)
      : scenario(TwoLogs(topology), seed) {}

  void Cut() { scenario.world().fabric().Cut("primary", "dr"); }
  void Heal() {
    scenario.world().fabric().Heal();
    scenario.RunFor(2s);
  }
  void Must(const Crowd::Verb& verb) {
    const Result<> result = crowd.Run(verb);
    EXPECT_TRUE(result.ok()) << result.error().what();
    scenario.RunFor(1500ms);
  }

  Scenario scenario;
  Site& primary = scenario.primary();
  Site& dr = scenario.dr();
  Crowd crowd{scenario};
};

// Suspends a command after each number of steps in turn, on fresh clusters.
void AtEachStep(const std::function<Crowd::Verb(Sites&)>& prepare,
                const std::function<void(Sites&, Command&)>& meanwhile,
                Topology topology = Topology::kPair) {
  size_t steps = 1;
  for (; !testing::Test::HasFailure(); ++steps) {
    SCOPED_TRACE(fmt::format("suspended after {} steps", steps));
    Sites sites(topology);
    Command& command = sites.crowd.Begin(prepare(sites), steps);
    // What it has sent arrives, or it could rightly stop the next command.
    sites.scenario.RunFor(100ms);
    if (command.ended()) break;
    meanwhile(sites, command);
    sites.crowd.Finish();
  }
  EXPECT_GT(steps, 10);
}

TEST(HeldUpRejoin, LeavesAClusterThatIsThePrimaryAgainAlone) {
  AtEachStep(
      [](Sites& at) {
        at.Must(at.crowd.Promote(at.dr, kForce));
        return at.crowd.Rejoin(at.primary, at.dr, kReseed);
      },
      [](Sites& at, Command& first) {
        at.Must(at.crowd.Rejoin(at.primary, at.dr, kReseed));
        at.Must(at.crowd.Switchover(at.dr, at.primary));
        std::ignore = at.crowd.Resume(first);
        EXPECT_EQ(RoleOf(at.primary), Role::kPrimary);
      });
}

TEST(HeldUpRejoin, DropsNothingAfterALaterDisaster) {
  AtEachStep(
      [](Sites& at) {
        at.Must(at.crowd.Promote(at.dr, kForce));
        return at.crowd.Rejoin(at.primary, at.dr, !kReseed);
      },
      [](Sites& at, Command& first) {
        at.Must(at.crowd.Rejoin(at.primary, at.dr, !kReseed));
        at.Must(at.crowd.Switchover(at.dr, at.primary));
        const Position shared = at.scenario.Status(at.dr).last;
        at.Must(at.crowd.Promote(at.dr, kForce));
        // A new owner makes the command read the settings again.
        at.primary.Owner(LogId{1})->machine.Crash();
        at.primary.BootStopped();
        at.scenario.RunFor(3s);
        std::ignore = at.crowd.Resume(first);
        EXPECT_GE(at.scenario.Status(at.primary).last, shared);
      });
}

TEST(HeldUpSwitchover, NeverDeposesAPrimaryWhoseWritesWereResumed) {
  AtEachStep([](Sites& at) { return at.crowd.Switchover(at.primary, at.dr); },
             [](Sites& at, Command& first) {
               if (RoleOf(at.primary) != Role::kDeposed || RoleOf(at.dr) == Role::kPrimary) return;
               at.Must(at.crowd.Promote(at.primary, !kForce));
               EXPECT_FALSE(at.crowd.Resume(first).ok());
               at.scenario.RunFor(2s);
               EXPECT_EQ(RoleOf(at.primary), Role::kPrimary);
               EXPECT_EQ(RoleOf(at.dr), Role::kStandby);
             });
}

// Keeps an emptied copy empty.
Scenario::Fate LoseData(const Scenario::Message& message) {
  return {.lost = IsOfBatch(message) || message.method == SeedRows::kMethod};
}

TEST(HeldUpSwitchover, NeverPromotesAStandbyThatWasEmptied) {
  Command* reseed = nullptr;
  AtEachStep(
      [&reseed](Sites& at) {
        // It has read both clusters' roles.
        reseed = &at.crowd.Begin(at.crowd.Rejoin(at.dr, at.primary, kReseed), 5);
        return at.crowd.Switchover(at.primary, at.dr);
      },
      [&reseed](Sites& at, Command& switchover) {
        at.scenario.intercept = LoseData;
        std::ignore = at.crowd.Resume(*reseed);
        std::ignore = at.crowd.Resume(switchover);
        at.scenario.intercept = nullptr;
      });
}

TEST(KilledSwitchover, IsNotFinishedForAnotherCluster) {
  AtEachStep([](Sites& at) { return at.crowd.Switchover(at.primary, at.dr); },
             [](Sites& at, Command& first) {
               at.crowd.Kill(first);
               at.scenario.RunFor(2s);
               std::ignore = at.crowd.Run(at.crowd.Switchover(at.primary, at.scenario.site("far")));
             },
             Topology::kFanOut);
}

TEST(Switchover, ResumesWritesIfTheHeirsEtcdFailsBeforeItsPromotionIsSent) {
  Sites at;
  at.primary.etcd().on_commit = [&at](const MetaStore::Transaction& /*transaction*/) {
    if (RoleOf(at.primary) == Role::kDeposed) at.dr.etcd().down = true;
  };
  const Instant start = Now();
  EXPECT_FALSE(at.crowd.Run(at.crowd.Switchover(at.primary, at.dr)).ok());
  EXPECT_EQ(RoleOf(at.primary), Role::kPrimary);
  EXPECT_LT(Now() - start, 7s);
  at.primary.etcd().on_commit = nullptr;
  at.dr.etcd().down = false;
  at.crowd.Finish();
}

TEST(Switchover, DoesNotCallAClusterTheStandbyOfAPrimaryThatSendsItNothing) {
  Sites at(Topology::kFanOut);
  Site& far = at.scenario.site("far");
  at.Must(at.crowd.Promote(at.dr, kForce));
  EXPECT_TRUE(at.crowd.Run(at.crowd.Switchover(far, at.dr)).Is(Fault::kRefused));
  at.crowd.Finish();
}

TEST(HeldUpPromotion, NeverMakesAPrimaryOfAnEmptiedCopy) {
  AtEachStep([](Sites& at) { return at.crowd.Promote(at.dr, kForce); },
             [](Sites& at, Command& promote) {
               at.scenario.intercept = LoseData;
               std::ignore = at.crowd.Run(at.crowd.Rejoin(at.dr, at.primary, kReseed));
               std::ignore = at.crowd.Resume(promote);
               at.scenario.intercept = nullptr;
             });
}

TEST(HeldUpPromotion, ThatIsConsistentDoesNotOutliveALaterOne) {
  AtEachStep(
      [](Sites& at) {
        at.Cut();
        return at.crowd.Promote(at.dr, !kForce, kConsistent);
      },
      [](Sites& at, Command& first) {
        at.Must(at.crowd.Promote(at.dr, !kForce, kConsistent));
        at.Heal();
        at.Must(at.crowd.Rejoin(at.primary, at.dr, kReseed));
        at.Must(at.crowd.Promote(at.primary, kForce));
        std::ignore = at.crowd.Resume(first);
        at.scenario.RunFor(2s);
        EXPECT_EQ(RoleOf(at.primary), Role::kPrimary);
      });
}

TEST(HeldUpPromotion, LooksAgainForAPrimaryThatHasComeBack) {
  AtEachStep(
      [](Sites& at) {
        at.Cut();
        return at.crowd.Promote(at.dr, !kForce);
      },
      [](Sites& at, Command& promote) {
        const bool closed = RoleOf(at.dr) == Role::kDeposed;
        if (closed || RoleOf(at.dr) == Role::kPrimary) return;
        at.Heal();
        at.scenario.RunFor(15s);
        EXPECT_TRUE(at.crowd.Resume(promote).Is(Fault::kRefused));
        EXPECT_EQ(RoleOf(at.primary), Role::kPrimary);
        EXPECT_EQ(RoleOf(at.dr), Role::kStandby);
      });
}

// Kills a consistent promotion of "dr" once it has chosen its time.
void AbandonConsistentPromotion(Sites& at) {
  at.Cut();
  Command& promote = at.crowd.Begin(at.crowd.Promote(at.dr, !kForce, kConsistent), 1);
  while (at.dr.view().settings.role.cut_ms() == 0) {
    promote.Resume(1);
    at.scenario.RunFor(50ms);
  }
  at.crowd.Kill(promote);
  at.Heal();
}

TEST(KilledPromotion, ThatWasGivenUpDoesNotBlockTheNext) {
  Sites at;
  AbandonConsistentPromotion(at);
  at.Must(at.crowd.Switchover(at.dr, at.primary));
  at.Cut();
  at.Must(at.crowd.Promote(at.dr, !kForce));
  at.crowd.Finish();
}

TEST(KilledPromotion, ThatHasDroppedNothingYieldsToAForcedPlainOne) {
  Sites at;
  AbandonConsistentPromotion(at);
  at.Cut();
  EXPECT_TRUE(at.crowd.Run(at.crowd.Promote(at.dr, !kForce)).Is(Fault::kRefused));
  at.Must(at.crowd.Promote(at.dr, kForce));
  EXPECT_EQ(RoleOf(at.dr), Role::kPrimary);
  at.crowd.Finish();
}

TEST(KilledPromotion, WhoseRecordWasLostWithEtcdYieldsToAForcedPlainOne) {
  Sites at;
  AbandonConsistentPromotion(at);
  at.Cut();
  // `recover` finds the cut's time in the logs' settings, and nothing of this record.
  at.dr.etcd().Apply({.put = {{"harbor/view/change", ""}}});
  const Result<> unforced = at.crowd.Run(at.crowd.Promote(at.dr, !kForce));
  ASSERT_TRUE(unforced.Is(Fault::kRefused));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "Keep the export", unforced.error().what());
  at.Must(at.crowd.Promote(at.dr, kForce));
  EXPECT_EQ(RoleOf(at.dr), Role::kPrimary);
  at.crowd.Finish();
}

TEST(Switchover, IsRefusedIfTheHeirCannotShipBack) {
  Sites at;
  at.scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = message.from.site == "dr" && message.to.site == "primary" &&
                                  message.method.starts_with("mirror.") && !message.reply};
  };
  EXPECT_TRUE(at.crowd.Run(at.crowd.Switchover(at.primary, at.dr)).Is(Fault::kUnreachable));
  EXPECT_EQ(RoleOf(at.primary), Role::kPrimary);
  at.scenario.intercept = nullptr;
  at.Must(at.crowd.Switchover(at.primary, at.dr));
  at.crowd.Finish();
}

TEST(KilledPromotion, ThatHasBegunToDropEntriesRefusesAForcedPlainOne) {
  Sites at;
  at.Cut();
  bool log_0_went_back = false;
  at.scenario.intercept = [&](const Scenario::Message& message) {
    if (message.method != RewindLog::kMethod) return Scenario::Fate{};
    const bool is_log_0 = Unpack<RewindLog>(message.request).log == LogId{0};
    log_0_went_back |= is_log_0 && message.reply != nullptr && message.reply->ok();
    return Scenario::Fate{.lost = !is_log_0};
  };
  Command& promote =
      at.crowd.Begin(at.crowd.Promote(at.dr, !kForce, kConsistent), /*steps_before_suspension=*/0);
  promote.Resume();
  at.scenario.Await("one log to go back", [&] { return log_0_went_back; });
  at.crowd.Kill(promote);
  at.scenario.intercept = nullptr;

  const Result<> forced = at.crowd.Run(at.crowd.Promote(at.dr, kForce));
  ASSERT_TRUE(forced.Is(Fault::kRefused));
  EXPECT_STREQ(forced.error().what(),
               "a consistent promotion was interrupted; run it again with --consistent");
  EXPECT_EQ(RoleOf(at.dr), Role::kDeposed);
  at.Must(at.crowd.Promote(at.dr, !kForce, kConsistent));
  EXPECT_EQ(RoleOf(at.dr), Role::kPrimary);
  at.crowd.Finish();
}

TEST(KilledPromotion, IsNotFinishedOnLogsThatWereEmptiedSince) {
  AtEachStep(
      [](Sites& at) {
        AbandonConsistentPromotion(at);
        return at.crowd.Rejoin(at.dr, at.primary, kReseed);
      },
      [](Sites& at, Command& reseed) {
        at.Cut();
        at.scenario.RunFor(100ms);
        at.crowd.Kill(reseed);
        std::ignore = at.crowd.Run(at.crowd.Promote(at.dr, !kForce, kConsistent));
      });
}

TEST(Promote, OfTheOldPrimaryIsRefusedBesideAHealthyNewOne) {
  Sites at;
  at.Cut();
  at.Must(at.crowd.Promote(at.dr, !kForce));
  at.Heal();
  ASSERT_EQ(RoleOf(at.primary), Role::kDeposed);
  EXPECT_TRUE(at.crowd.Run(at.crowd.Promote(at.primary, !kForce)).Is(Fault::kRefused));
  at.Cut();
  at.Must(at.crowd.Promote(at.primary, !kForce));
  at.crowd.Finish();
}

TEST(Promote, OfTheOldPrimaryIsRefusedEvenIfTheNewOneHasRemovedIt) {
  Sites at;
  at.Cut();
  at.Must(at.crowd.Promote(at.dr, !kForce));
  at.dr.ChangeSettings([](Settings& settings) { settings.peers.clear(); });
  // So that they remember no call from the other cluster.
  for (Node& node : at.primary.nodes()) {
    node.machine.Crash();
  }
  at.primary.BootStopped();
  at.scenario.RunFor(10s);
  at.Heal();
  at.scenario.Await("its stepping down", [&] { return RoleOf(at.primary) == Role::kDeposed; });
  EXPECT_TRUE(at.crowd.Run(at.crowd.Promote(at.primary, !kForce)).Is(Fault::kRefused));
  at.crowd.Finish();
}

TEST(Crowd, LosesNothingOnTwoSitesOrThree) {
  for (const uint64_t seed : SeedRange("CROWD_SEEDS", 40)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    constexpr std::array kTopologies{Topology::kPair,  Topology::kFanOut, Topology::kPair,
                                     Topology::kChain, Topology::kFanOut, Topology::kRing};
    Sites at(kTopologies[seed % kTopologies.size()], seed);
    try {
      at.crowd.Bustle();
      at.crowd.Finish();
    } catch (const Violation& violation) {
      ADD_FAILURE() << violation.what();
    }
  }
}

}  // namespace
}  // namespace harbor::simulate
