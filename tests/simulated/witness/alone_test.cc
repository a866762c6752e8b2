// Users that confirm only while a peer is available. Payers holds each reply to its promise.

#include "cli/operate/recover.h"
#include "cli/operate/users.h"
#include "cluster/members/records/alone_rules.h"
#include "core/runtime/racers.h"
#include "node/fencing/messages.h"
#include "testkit/simulator/lost_etcd_fixture.h"
#include "testkit/simulator/lost_extents.h"
#include "testkit/simulator/payers.h"
#include "testkit/simulator/seed_range.h"
#include "tests/simulated/witness/three_sites.h"

namespace harbor::simulate {
namespace {

using User = ClientPorts::User;

Crowd::Verb SetUser(Site& site, bool may_be_alone) {
  return [&site, may_be_alone](Command& command) {
    return Finish(ChangeUser(command.Open(site), "app", [may_be_alone](const UserRecords&) {
      return UserAccount{.password_hash = "hash", .confirms = true, .may_be_alone = may_be_alone};
    }));
  };
}

bool IsAlone(Site& site) { return site.view().settings.alone.has_value(); }

struct Paying : ThreeSites {
  explicit Paying(Topology topology = Topology::kPair, uint64_t seed = 1)
      : ThreeSites(topology, seed) {
    Must(SetUser(primary, true));
    scenario.Await("aware peers", [this] {
      return AreAllAware(primary.view().settings, [](std::string_view) { return false; });
    });
    payers.Start(100ms);
  }

  // Once the replies that were under way have come.
  void ExpectPayments(bool succeed) {
    RunFor(2s);
    const size_t confirmed = payers.confirmed();
    const size_t unconfirmed = payers.unconfirmed();
    RunFor(3s);
    EXPECT_EQ(payers.confirmed() > confirmed, succeed);
    if (succeed) EXPECT_EQ(payers.unconfirmed(), unconfirmed);
  }

  void GoAlone() {
    fabric().Cut("primary", "dr");
    scenario.Await("a time alone", [this] { return IsAlone(primary); }, 15s);
  }

  // The heir and the witness still hear of pacts and users.
  void LoseEntriesTo(const std::string& site) {
    scenario.intercept = [site](const Scenario::Message& message) {
      const bool passes = message.method == RenewLease::kMethod;
      return Scenario::Fate{.lost = CrossesLink(message) && message.to.site == site && !passes};
    };
  }

  void RecoverPrimary(bool force = false) {
    RunFor(3s);
    Must([this, force](Command& command) {
      const Settings initial{.name = "primary", .code = primary.plan().code, .logs = 3};
      return Finish(Recover(command.Open(primary), initial, ListedNodes(primary), force));
    });
  }

  void PromoteAndAudit(Site& site) {
    Isolate("primary");
    Must(Promote(site));
    payers.Stop();
    payers.Audit(site);
  }

  Payers payers{scenario, User::kWhenAvailable};
};

TEST(Alone, PaymentsGoOnWhileTheStandbyIsAwayAndSurviveTheNextFencedPromotion) {
  Paying at;
  at.ExpectPayments(true);
  EXPECT_FALSE(IsAlone(at.primary));
  at.GoAlone();
  at.ExpectPayments(true);
  at.MustFail(at.Promote(at.dr, ThreeSites::kForce), "--unfenced");
  at.fabric().Heal();
  at.witness.AwaitFence(at.primary);
  EXPECT_FALSE(IsAlone(at.primary));
  at.ExpectPayments(true);
  at.PromoteAndAudit(at.dr);
}

TEST(Alone, AUserThatAlwaysConfirmsIsNotAnswered) {
  Paying at;
  at.payers.Stop();
  at.GoAlone();
  Payers strict(at.scenario);
  strict.Start(100ms);
  at.RunFor(5s);
  strict.Stop();
  EXPECT_EQ(strict.confirmed(), 0);
  EXPECT_GT(strict.unconfirmed(), 0);
}

TEST(Alone, APrimaryThatIsCutOffFromBothNeverIs) {
  Paying at;
  at.Isolate("primary");
  at.RunFor(30s);
  EXPECT_FALSE(IsAlone(at.primary));
  at.ExpectPayments(false);
  at.PromoteAndAudit(at.dr);
}

TEST(Alone, PaymentsGoOnAfterAFailoverAndSurviveTheFailoverBack) {
  Paying at;
  at.Must(at.witness.SetFailover(at.primary, FailoverPolicy::Mode::kAutomatic));
  at.scenario.Await("a forecast", [&] { return at.witness.FailoverObstacle(at.primary) == ""; });
  at.Isolate("primary");
  at.scenario.Await("a time alone", [&] { return IsAlone(at.dr); }, 15s);
  at.payers.NoteReplaced(at.primary);
  at.ExpectPayments(true);
  at.fabric().Heal();
  at.Must(at.crowd.Rejoin(at.primary, at.dr, false));
  at.payers.NoteRejoined();
  at.scenario.Await("a forecast", [&] { return at.witness.FailoverObstacle(at.dr) == ""; });
  at.Isolate("dr");
  at.scenario.Await("the failover", [&] { return at.witness.failovers() == 2; });
  at.payers.Stop();
  at.payers.Audit(at.primary);
}

TEST(Alone, ASiteThatWasPromotedUnfencedWaitsForItsPeerOrItsRemoval) {
  Paying at;
  CutPower(AllOf(at.primary));
  at.witness.machine().LosePower();
  at.Must(at.PromoteUnfenced(at.dr));
  at.RunFor(20s);
  at.ExpectPayments(false);
  at.Must([&](Command& command) { return Finish(RemovePeer(command.Open(at.dr), "primary")); });
  at.RunFor(3s);
  at.ExpectPayments(true);
}

TEST(Alone, AnHeirThatRenewsLeasesButLacksTheWritesGetsNoPactAndKeepsItsWitness) {
  Paying at;
  at.LoseEntriesTo("dr");
  at.scenario.Await("a time alone", [&] { return IsAlone(at.primary); }, 15s);
  at.ExpectPayments(true);
  at.Must(SetUser(at.primary, false));
  at.RunFor(100s);
  at.ExpectPayments(false);
  EXPECT_FALSE(at.HasPact());
  at.MustFail(at.witness.Remove(at.primary, false), "has answered users alone");
  at.scenario.intercept = nullptr;
  at.witness.AwaitFence(at.primary);
  at.PromoteAndAudit(at.dr);
}

TEST(Alone, OnlyForceRemovesTheWitnessOnceNoPeerIsAwaited) {
  Paying at;
  at.GoAlone();
  at.Must(at.SetPaused("dr", true));
  at.RunFor(10s);
  at.MustFail(at.witness.Remove(at.primary, false), "has answered users alone");
  at.Must(at.witness.Remove(at.primary, ThreeSites::kForce));
  EXPECT_FALSE(IsAlone(at.primary));
}

TEST(Alone, ALogThatSaysNothingHoldsUpTheNextPact) {
  Paying at;
  at.GoAlone();
  Node& owner = *at.primary.Owner(LogId{2});
  ASSERT_NE(&owner, at.primary.Owner(LogId{0}));
  at.scenario.intercept = [&](const Scenario::Message& message) {
    return Scenario::Fate{.lost = message.method == "node.log_progress" &&
                                  message.to.name == owner.name()};
  };
  at.fabric().Heal();
  at.RunFor(40s);
  EXPECT_TRUE(IsAlone(at.primary));
  EXPECT_FALSE(at.HasPact());
  at.scenario.intercept = nullptr;
  at.witness.AwaitFence(at.primary);
}

TEST(Alone, AThirdSiteThatNeverHeardOfTheWitnessPreventsIt) {
  ThreeSites at(Topology::kFanOut);
  at.Must(at.witness.Remove(at.primary, false));
  at.Isolate("far");
  at.Must(at.witness.Set(at.primary, "dr"));
  at.Must(SetUser(at.primary, true));
  at.RunFor(10s);
  at.fabric().Cut("primary", "dr");
  at.RunFor(40s);
  EXPECT_FALSE(IsAlone(at.primary));
  at.fabric().Heal();
  at.fabric().Cut("primary", "dr");
  at.scenario.Await("a time alone", [&] { return IsAlone(at.primary); }, 15s);
}

TEST(Alone, AThirdSiteThatIsDownCostsTheHeirNoPactAndBlocksASwitchoverAfterwards) {
  Paying at(Topology::kFanOut);
  at.Isolate("far");
  at.RunFor(40s);
  EXPECT_TRUE(at.HasPact());
  at.GoAlone();
  at.fabric().Heal();
  at.Isolate("far");
  at.RunFor(20s);
  at.MustFail(at.crowd.Switchover(at.primary, at.dr), "has answered users alone");
  at.ExpectPayments(true);
  at.Must(at.SetPaused("far", true));
  at.witness.AwaitFence(at.primary);
  at.PromoteAndAudit(at.dr);
}

TEST(Alone, OutlastsALostEtcd) {
  Paying at;
  at.GoAlone();
  at.ExpectPayments(true);
  at.primary.etcd().Wipe();
  at.RecoverPrimary();
  EXPECT_TRUE(IsAlone(at.primary));
  at.RunFor(5s);
  at.ExpectPayments(true);
}

// Takes a log's files off the disks of a site that is off. Yields what stops it, and returns them.
std::function<void()> SetFilesAside(Site& site, LogId log) {
  const std::string folder = fmt::format("blocks/{}/", Raw(log));
  const auto is_of_log = [&](const auto& file) { return file.first.starts_with(folder); };
  std::map<Node*, sim::Drive::Image> aside;
  for (Node& node : site.nodes()) {
    sim::Drive::Image rest = aside[&node] = node.machine.drive().SyncedImage();
    std::erase_if(rest.files, is_of_log);
    std::erase_if(aside[&node].files, std::not_fn(is_of_log));
    node.machine.drive().Restore(rest);
  }
  return [aside]() mutable {
    for (auto& [node, of_log] : aside) {
      node->machine.LosePower();
      sim::Drive::Image all = node->machine.drive().SyncedImage();
      all.folders.merge(of_log.folders);
      all.files.merge(of_log.files);
      node->machine.drive().Restore(all);
    }
  };
}

// The logs that it reads are from before the time, and it cannot tell about the other.
TEST(Alone, IsPresumedByARecoverThatCannotReadALog) {
  constexpr LogId kUnread{2};
  for (const bool has_pact : {true, false}) {
    SCOPED_TRACE(has_pact);
    Paying at;
    at.payers.Stop();
    at.Must(SetUser(at.primary, false));
    has_pact ? at.LoseEntriesTo("dr") : at.fabric().Cut("primary", "dr");
    at.RunFor(15s);
    std::map<LogId, Position> kept;
    for (const LogId log : at.scenario.logs()) {
      kept[log] = at.primary.Status(log).value().last;
    }
    const auto put_back = SnapshotOfDisks(at.primary);
    at.Must(SetUser(at.primary, true));
    at.GoAlone();
    put_back();
    at.primary.etcd().Wipe();
    const auto return_files = SetFilesAside(at.primary, kUnread);
    at.scenario.monitor().AllowGoingBack(at.primary);
    for (const auto& [log, last] : kept) {
      at.primary.ledger(log).AllowGoingBack();
      at.primary.ledger(log).Fork(Epoch{uint64_t{1} << kGenerationShift}, last);
    }
    at.primary.BootStopped();
    at.RecoverPrimary();
    EXPECT_EQ(at.HasPact(), has_pact);
    at.fabric().Heal();
    at.scenario.intercept = nullptr;
    at.RunFor(25s);
    EXPECT_EQ(at.primary.Owner(kUnread), nullptr);
    EXPECT_FALSE(at.HasPact());
    at.MustFail(at.witness.Remove(at.primary, false), "has answered users alone");

    return_files();
    at.primary.BootStopped();
    at.RecoverPrimary(/*force=*/true);
    at.RunFor(5s);
    if (FindLost(at.primary, kUnread)) {  // Its last entries were only in the nodes' journals.
      at.primary.ledger(kUnread).AllowGoingBack();
      Result<Position> last = Accept(at.scenario, at.primary, kUnread, AcceptedLoss::kTail);
      at.primary.ledger(kUnread).Fork(at.primary.view().OwnerOf(kUnread).epoch, *last);
    }
    at.witness.AwaitFence(at.primary);
  }
}

TEST(Alone, APrimaryThatMayHaveForgottenAPactIsNot) {
  Paying at;
  at.GoAlone();
  at.ExpectPayments(true);
  CutPower(AllOf(at.primary));
  at.fabric().Heal();
  at.fabric().Cut("primary", Witnessed::kName);
  at.LoseEntriesTo("dr");
  at.primary.BootStopped();
  at.RunFor(20s);
  at.ExpectServes(at.primary);
  at.ExpectPayments(false);
  at.fabric().Heal();
  at.RunFor(3s);
  at.ExpectPayments(true);
  at.scenario.intercept = nullptr;
}

TEST(Alone, NeedsAWitness) {
  ThreeSites at;
  at.Must(at.witness.Remove(at.primary, false));
  at.MustFail(SetUser(at.primary, true), "needs a witness");
}

// The standby comes and goes amid other faults, and the primary is lost at any moment.
TEST(AloneStories, APromotionThatNeedsNoFlagKeepsEveryReply) {
  size_t stories = 0;
  size_t promotions = 0;
  for (const uint64_t seed : SeedRange("ALONE_SEEDS", 16)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ++stories;
    Paying at(seed % 3 == 0 ? Topology::kFanOut : Topology::kPair, seed);
    sim::Rng& rng = at.scenario.rng();
    at.GoAlone();
    at.RunFor(rng.Between(0s, 5s));
    at.fabric().Heal();
    for (size_t acts = rng.Between(1, 8); acts > 0; --acts) {
      Site& site = rng.Pick(at.scenario.sites());
      sim::Machine& machine = rng.Pick(site.nodes()).machine;
      const uint64_t draw = rng.Below(5);
      if (draw == 0) machine.Crash();
      if (draw == 1) machine.Pause();
      if (draw == 2) site.etcd().down = true;
      if (draw == 3) at.LoseEntriesTo("dr");
      at.RunFor(rng.Between(0s, 12s));
      machine.Resume();
      site.BootStopped();
      site.etcd().down = false;
      at.scenario.intercept = nullptr;
    }
    if (rng.Chance(0.7)) at.witness.AwaitFence(at.primary);
    at.Isolate("primary");
    if (!at.crowd.Run(at.Promote(at.dr)).ok()) continue;
    ++promotions;
    at.payers.NoteReplaced(at.primary);
    at.RunFor(8s);
    at.payers.Stop();
    at.payers.Audit(at.dr);
  }
  EXPECT_GE(promotions, stories / 2);
}

}  // namespace
}  // namespace harbor::simulate
