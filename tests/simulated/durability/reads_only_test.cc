// What a takeover below full width shows of a stripe that too few holders have.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster/members/placement/landing_streams.h"
#include "log/commit/collection.h"
#include "mirror/wire/messages.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

using enum Clients::Request;
using Message = Scenario::Message;
using Fate = Scenario::Fate;

constexpr Code kWide{10, 4};
constexpr LogId kLog = Scenario::kLog;
constexpr LogId kStream{kFirstLandingStream};

Plan NarrowStandby(Code code, bool landing) {
  Plan plan = MakePlan(Topology::kPair, code);
  plan.sites[1].nodes = code.width();
  plan.options.open_log.heartbeat_interval = 24h;
  plan.options.open_log.extent_bytes = 4 * kMiB;
  plan.options.open_log.landing = landing;
  return plan;
}

Plan WithValuesOf(size_t bytes, Plan plan) {
  plan.every_value_bytes = bytes;
  plan.engine.buffer_bytes = 64 * kMiB;
  plan.options.blocks.disk_reserve = 64 * kMiB;
  return plan;
}

// Lets one write's stripe in `site` reach all but `missed` nodes, and yields those. They stay off,
// as does any other site. The stripe's writer restarts; so do all others, unless it is a plain
// copy.
std::vector<Node*> TearAndRestart(Scenario& scenario, Site& site, size_t missed,
                                  bool edits_are_lost = false) {
  std::vector<Node*> away;
  for (Node& node : site.nodes()) {
    const auto owns = [&](LogId log) { return site.view().OwnerOf(log).node == node.id(); };
    if (away.size() < missed && !owns(kLog) && !owns(kStream)) away.push_back(&node);
  }
  scenario.intercept = [&](const Message& message) {
    if (edits_are_lost && message.method == AppendBlocks::kMethod &&
        Unpack<AppendBlocks>(message.request).copy.kind == StreamKind::kDirectory) {
      return Fate{.lost = true};
    }
    return Fate{.lost = AppendsEntries(message) &&
                        std::ranges::count(away, message.to.name, &Node::name) > 0};
  };
  scenario.Begin(scenario.primary(), scenario.Owner(scenario.primary()), kBlindWrite);
  scenario.RunFor(150ms);
  const Node* writer = site.Owner(kLog);
  const NodeId lander = site.view().OwnerOf(kStream).node;
  if (lander != NodeId{} && &site == &scenario.primary()) {
    // The log's owner has the entry in memory, so its claim ends too.
    Owner owner = site.view().OwnerOf(kLog);
    owner.epoch = Epoch{Raw(owner.epoch) + 1};
    site.etcd().Apply({.put = {{OwnerKey(kLog), PackMeta(owner)}}});
    scenario.RunUntil([&] { return site.Owner(kLog) == nullptr; }, 1s);
  }
  if (lander != NodeId{}) writer = &site.node(lander);
  for (Site& each : scenario.sites()) {
    for (Node& node : each.nodes()) {
      const bool stays = &each == &site && site.plan().code.k == 1 && &node != writer &&
                         std::ranges::count(away, &node) == 0;
      if (!stays) node.machine.LosePower();
    }
  }
  scenario.intercept = nullptr;
  for (Node& node : site.nodes()) {
    if (node.core == nullptr && std::ranges::count(away, &node) == 0) site.Boot(node);
  }
  return away;
}

void LoseADiskAndBootAll(Scenario& scenario, Site& site) {
  Node& victim = scenario.Owner(site);
  victim.machine.LosePower();
  victim.machine.drive().Wipe();
  site.BootStopped();
}

TEST(ReadsOnly, TheLastStripeIsServedFromEtcdOnceItNoLongerDecodes) {
  Scenario scenario(WithValuesOf(100, QuietSite({1, 2}, 3)));
  Site& site = scenario.primary();
  scenario.Write(3);
  Node& away = *TearAndRestart(scenario, site, 1).front();
  const Position shown = scenario.Status(site).last;
  for (Node& node : site.nodes()) {
    node.machine.LosePower();
  }
  site.Boot(away);
  // Another node must be up to mark the dead ones down.
  site.AddNode();
  scenario.Await("the state", [&] { return scenario.Status(site).applied == shown; });
  scenario.Finish();
}

TEST(ReadsOnly, ALargeTornStripeOfAStandbyIsNotNeededLater) {
  Scenario scenario(WithValuesOf(1500 * kKiB, NarrowStandby(kWide, /*landing=*/false)));
  const Position covered = scenario.Write();
  scenario.AwaitWatermark(covered);
  scenario.RunFor(2s);
  TearAndRestart(scenario, scenario.dr(), 4);
  EXPECT_GE(scenario.ReadAll(scenario.dr()), covered);
  LoseADiskAndBootAll(scenario, scenario.dr());
  EXPECT_GE(scenario.ReadAll(scenario.dr()), covered);
  scenario.Finish();
}

TEST(ReadsOnly, ALargeTornStripeThatIsShownIsKeptInEtcd) {
  Scenario scenario(WithValuesOf(600 * kKiB, QuietSite({1, 2}, 3)));
  Site& site = scenario.primary();
  scenario.Write();
  scenario.RunFor(2s);
  TearAndRestart(scenario, site, 1);
  const Position shown = scenario.Status(site).last;
  for (Node& node : site.nodes()) {
    if (node.core == nullptr) continue;
    node.machine.LosePower();
    node.machine.drive().Wipe();
  }
  site.BootStopped();
  EXPECT_GE(scenario.ReadAll(site), shown);
  scenario.Finish();
}

// The parameter says whether the stripe is the first of an extent that the directory has as spare.
class TornStripeTooLargeForEtcd : public testing::TestWithParam<bool> {
 protected:
  TornStripeTooLargeForEtcd() {
    scenario_.Owner(site_);
    scenario_.RunFor(2s);
    last_ = scenario_.Write();
    TearAndRestart(scenario_, site_, 1, /*edits_are_lost=*/GetParam());
  }

  void ExpectItWithheld() {
    scenario_.RunFor(20s);
    ASSERT_NE(site_.Owner(kLog), nullptr) << scenario_.Describe();
    ASSERT_GT(scenario_.Status(site_).last, last_);
    const auto read = [&](Position from) {
      const ReadLogEntries request{.log = kLog, .from = from, .sure_only = true};
      return scenario_.Attempt(site_.CallOwner(kLog, request));
    };
    EXPECT_TRUE(read(last_).ok());
    EXPECT_TRUE(read(last_ + 1).Is(Fault::kUnavailable));
  }

  Scenario scenario_{WithValuesOf(1500 * kKiB, QuietSite({1, 2}, 3))};
  Site& site_ = scenario_.primary();
  Position last_ = 0;
};
INSTANTIATE_TEST_SUITE_P(InSpare, TornStripeTooLargeForEtcd, testing::Bool());

TEST_P(TornStripeTooLargeForEtcd, HidesOnlyItselfEvenAfterARestart) {
  ExpectItWithheld();
  for (Node& node : site_.nodes()) {
    if (node.core != nullptr) site_.Boot(node);
  }
  ExpectItWithheld();
  site_.BootStopped();
  EXPECT_GT(scenario_.ReadAll(site_), last_);
  scenario_.Finish();
}

TEST_P(TornStripeTooLargeForEtcd, IsNotNeededLater) {
  ExpectItWithheld();
  for (Node& node : site_.nodes()) {
    if (node.core == nullptr) continue;
    node.machine.LosePower();
    node.machine.drive().Wipe();
  }
  // The ledger counts what an engine applied, though no client was shown it.
  site_.ledger(kLog).Fork(Epoch{Raw(site_.view().OwnerOf(kLog).epoch) + 1}, last_);
  site_.BootStopped();
  EXPECT_GE(scenario_.ReadAll(site_), last_);
  scenario_.Finish();
}

TEST(ReadsOnly, ALargeTornStripeOfLandedEntriesIsNotNeededLater) {
  Scenario scenario(WithValuesOf(30 * kKiB, NarrowStandby({1, 2}, /*landing=*/true)));
  Site& dr = scenario.dr();
  for (int i = 0; i < 20; ++i) {
    scenario.AwaitWatermark(scenario.Write());
  }
  scenario.RunFor(3s);
  Node& owner = scenario.Owner(dr);
  Node& away = &owner == &dr.nodes().front() ? dr.nodes().back() : dr.nodes().front();
  // The owner collects all of these at once.
  scenario.intercept = [](const Message& message) {
    const bool hedges =
        message.method == Land::kMethod && Unpack<Land>(message.request).stream != kStream;
    return Fate{.lost = hedges || message.method == Collect::kMethod};
  };
  const Position last = scenario.Status(dr).last + 50;
  for (int i = 0; i < 50; ++i) {
    scenario.AwaitWatermark(scenario.Write());
  }
  size_t torn_bytes = 0;
  scenario.intercept = [&](const Message& message) {
    const bool tears = message.to.name == away.name() && AppendsEntries(message);
    if (tears) torn_bytes = std::max(torn_bytes, message.request.size());
    return Fate{.lost = tears};
  };
  scenario.Await("a torn stripe", [&] { return torn_bytes > 0; });
  ASSERT_GT(torn_bytes, 1400 * kKiB);
  scenario.RunFor(500ms);  // For the mark.
  away.machine.Crash();
  dr.Boot(owner);
  scenario.intercept = nullptr;
  EXPECT_GE(scenario.ReadAll(dr), last);
  for (Node& node : dr.nodes()) {
    node.machine.LosePower();
    if (&node != &away) node.machine.drive().Wipe();
  }
  dr.BootStopped();
  EXPECT_GE(scenario.ReadAll(dr), last);
  scenario.Finish();
}

TEST(ReadsOnly, APrimaryShipsAllButTheStripeThatItWithholds) {
  Plan plan = NarrowStandby({1, 2}, /*landing=*/true);
  plan.sites[0].nodes = 3;
  Scenario scenario(plan);
  Site& site = scenario.primary();
  scenario.AwaitWatermark(scenario.Write());
  scenario.world().fabric().Cut("primary", "dr");
  const Position last = scenario.Write(3);
  TearAndRestart(scenario, site, 1);
  scenario.world().fabric().Heal();
  scenario.dr().BootStopped();
  scenario.AwaitWatermark(last);
  scenario.RunFor(20s);
  ASSERT_GT(scenario.Status(site).last, last);
  EXPECT_EQ(scenario.ReadAll(scenario.dr()), last);
  scenario.Finish();
}

TEST(ReadsOnly, ATornHeartbeatIsNeitherConfirmedNorShippedButKeysAreRead) {
  Plan plan = NarrowStandby({1, 2}, /*landing=*/true);
  plan.sites[0].nodes = 3;
  plan.options.open_log.heartbeat_interval = 1s;
  Scenario scenario(plan);
  Site& site = scenario.primary();
  scenario.AwaitWatermark(scenario.Write());
  scenario.RunFor(3s);
  Node& owner = scenario.Owner(site);
  Node& away = &owner == &site.nodes().front() ? site.nodes().back() : site.nodes().front();
  bool is_torn = false;
  scenario.intercept = [&](const Message& message) {
    const bool tears = message.to.name == away.name() && AppendsEntries(message);
    is_torn |= tears;
    return Fate{.lost = tears};
  };
  scenario.Await("a heartbeat", [&] { return is_torn; });
  scenario.RunFor(10ms);
  away.machine.Crash();
  site.Boot(owner);
  scenario.intercept = nullptr;
  scenario.RunFor(20s);
  const Position sure = scenario.monitor().FullWidthThrough(site, kLog);
  ASSERT_GT(scenario.Status(site).last, sure);
  for (const auto request : {kConfirmLast, kReadLog}) {
    EXPECT_TRUE(scenario.TryOnce(site, request).Is(Fault::kUnavailable));
  }
  EXPECT_TRUE(scenario.TryOnce(site, kReadAll).ok());
  EXPECT_EQ(scenario.ReadAll(scenario.dr()), sure);
  scenario.Finish();
}

void ExpectNothingWithheld(Scenario& scenario, Site& site) {
  for (const auto request : {kReadAll, kConfirmLast, kReadLog}) {
    const Result<Position> answer = scenario.TryOnce(site, request);
    EXPECT_TRUE(answer.ok()) << answer.error().what();
  }
}

struct IdlePair {
  static Plan MakeIdlePlan() {
    Plan plan = NarrowStandby({1, 2}, /*landing=*/true);
    plan.sites[0].nodes = 3;
    plan.options.open_log.heartbeat_interval = 1s;
    return plan;
  }

  // The last heartbeat is then on every disk of the primary.
  void KillTheOwner(bool dr_has_all) {
    scenario.AwaitWatermark(scenario.Write());
    if (!dr_has_all) scenario.world().fabric().Cut("primary", "dr");
    scenario.RunFor(12500ms);
    if (dr_has_all) scenario.AwaitWatermark(scenario.Status(site).last + 1);
    scenario.Owner(site).machine.Crash();
    scenario.RunFor(1s);
    scenario.world().fabric().Heal();
    scenario.RunFor(20s);
    EXPECT_EQ(scenario.Status(site).last, scenario.monitor().FullWidthThrough(site, kLog));
    EXPECT_TRUE(scenario.TryOnce(site, kReadAll).ok());
  }

  Scenario scenario{MakeIdlePlan()};
  Site& site = scenario.primary();
};

TEST(ReadsOnly, ALastHeartbeatThatAPeerHoldsIsConfirmed) {
  IdlePair pair;
  pair.KillTheOwner(/*dr_has_all=*/true);
  ExpectNothingWithheld(pair.scenario, pair.site);
  pair.scenario.Finish();
}

TEST(ReadsOnly, AnIdleLogShowsItsPositionAndEntriesOnceItsOwnerDies) {
  IdlePair pair;
  pair.KillTheOwner(/*dr_has_all=*/false);
  ExpectNothingWithheld(pair.scenario, pair.site);
  pair.scenario.Finish();
}

TEST(ReadsOnly, AnIdleStandbyShowsItsPositionAndEntriesWhicheverNodeDies) {
  for (const bool landing : {false, true}) {
    for (size_t victim = 0; victim < 3; ++victim) {
      SCOPED_TRACE(fmt::format("landing {}, node {}", landing, victim));
      Plan plan = NarrowStandby({1, 2}, landing);
      plan.options.open_log.heartbeat_interval = 1s;
      Scenario scenario(plan);
      scenario.Write();
      scenario.RunFor(12s);
      scenario.AwaitWatermark(scenario.Status(scenario.primary()).last + 1);
      std::next(scenario.dr().nodes().begin(), victim)->machine.Crash();
      scenario.RunFor(20s);
      ExpectNothingWithheld(scenario, scenario.dr());
      scenario.Finish();
    }
  }
}

TEST(ReadsOnly, AWriteIsReadThoughItsOwnerDiedBeforeAnyMark) {
  Plan plan = QuietSite({1, 2}, 3);
  plan.expiring_share = 0;  // No expiry can be committed below full width.
  Scenario scenario(plan);
  Site& site = scenario.primary();
  scenario.Write();
  scenario.RunFor(2s);
  site.etcd().down = true;
  scenario.Write();
  scenario.RunFor(10ms);
  scenario.Owner(site).machine.Crash();
  site.etcd().down = false;
  scenario.RunFor(20s);
  ExpectNothingWithheld(scenario, site);
  scenario.Finish();
}

TEST(ReadsOnly, AWithheldStripeIsNeitherSeededNorVerified) {
  Plan plan = NarrowStandby({1, 2}, /*landing=*/true);
  plan.sites[0].nodes = 3;
  plan.sites[0].ships_to.clear();
  Scenario scenario(plan);
  Site& site = scenario.primary();
  Site& dr = scenario.dr();
  Operator user(scenario);
  scenario.Write(20);
  AwaitTrimmed(scenario, site);
  scenario.world().fabric().Cut("primary", "dr");
  site.ChangeSettings([&](Settings& settings) { settings.peers.push_back(site.PeerFor("dr")); });
  scenario.RunFor(2s);
  const Position last = scenario.Write();
  TearAndRestart(scenario, site, 1);
  scenario.world().fabric().Heal();
  dr.BootStopped();
  scenario.RunFor(30s);
  ASSERT_GT(scenario.Status(site).last, last);
  EXPECT_EQ(scenario.Status(dr).last, 0U);
  EXPECT_FALSE(scenario.Attempt(user.Verify(site, dr)).ok());
  scenario.Finish();
}

TEST(ReadsOnly, AWithheldStripeIsNotListedButCanBeExported) {
  Scenario scenario(QuietSite({1, 2}, 3));
  Site& site = scenario.primary();
  const Position last = scenario.Write(3);
  TearAndRestart(scenario, site, 1);
  ASSERT_GT(scenario.Status(site).last, last);
  const auto read = [&](Position from, bool sure_only) {
    const ReadLogEntries request{.log = kLog, .from = from, .sure_only = sure_only};
    return scenario.Attempt(site.CallOwner(kLog, request));
  };
  const Bytes withheld = read(last + 1, false)->entries;
  EXPECT_FALSE(withheld.empty());
  EXPECT_TRUE(read(last + 1, true).Is(Fault::kUnavailable));
  const Bytes listed = read(last, true)->entries;
  BytesView rest = listed;
  EXPECT_TRUE(TakeEntry(rest));
  EXPECT_TRUE(rest.empty());
  scenario.Finish();
  EXPECT_TRUE(read(last + 1, true)->entries.starts_with(withheld));
}

class UnsureKeysOfAStandby : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Landing, UnsureKeysOfAStandby, testing::Bool());

TEST_P(UnsureKeysOfAStandby, GetAnErrorUntilTheirStripeIsAtFullWidth) {
  Scenario scenario(NarrowStandby({1, 2}, GetParam()));
  Position covered = 0;
  for (int i = 0; i < 20; ++i) {
    scenario.AwaitWatermark(covered = scenario.Write());
  }
  scenario.RunFor(3s);
  TearAndRestart(scenario, scenario.dr(), 1);
  scenario.RunFor(10s);
  for (const auto request : {kRead, kReadAll, kConfirmLast, kReadLog}) {
    EXPECT_TRUE(scenario.TryOnce(scenario.dr(), request).Is(Fault::kUnavailable));
  }
  EXPECT_GT(scenario.Status(scenario.dr()).last, covered);
  // The next owner would show what a mark covers.
  scenario.RunFor(2s);
  EXPECT_LE(UnpackMeta<Pointer>(scenario.dr().etcd().Get(PointerKey(kLog)).value).committed,
            covered);
  scenario.dr().BootStopped();
  EXPECT_GT(scenario.ReadAll(scenario.dr()), covered);
  scenario.Finish();
}

TEST_P(UnsureKeysOfAStandby, AreWaitedForIfTheLastNodeIsAboutToStart) {
  Scenario scenario(NarrowStandby({1, 2}, GetParam()));
  Position covered = 0;
  for (int i = 0; i < 20; ++i) {
    scenario.AwaitWatermark(covered = scenario.Write());
  }
  scenario.RunFor(3s);
  TearAndRestart(scenario, scenario.dr(), 1);
  const auto read = scenario.Begin(scenario.dr(), scenario.Owner(scenario.dr()), kReadAll);
  scenario.RunFor(1s);
  scenario.dr().BootStopped();
  EXPECT_FALSE(scenario.Attempt(read.Get()).Is(Fault::kUnavailable));
  EXPECT_GT(scenario.ReadAll(scenario.dr()), covered);
  scenario.Finish();
}

// A standby's owner tears a stripe of confirmed entries, and dies before it can mark them.
class TornStripeOfLandedEntries : public testing::Test {
 protected:
  TornStripeOfLandedEntries() {
    Confirm(20);
    scenario_.RunFor(3s);
    owner_ = &scenario_.Owner(dr_);
    for (Node& node : dr_.nodes()) {
      if (&node != owner_ && node.id() != dr_.view().OwnerOf(kStream).node) away_ = &node;
    }
    scenario_.intercept = [this](const Message& message) {
      if (message.method == Collect::kMethod) return Fate{.lost = !collects_};
      if (!tears_ || message.to.name != away_->name() || !AppendsEntries(message)) return Fate{};
      torn_.insert(Unpack<AppendBlocks>(message.request).copy.log);
      return Fate{.lost = true};
    };
    Confirm(3);
    dr_.etcd().down = tears_ = true;
  }

  void Confirm(int writes) {
    for (int i = 0; i < writes; ++i) {
      scenario_.AwaitWatermark(covered_ = scenario_.Write());
    }
  }

  void KillThePrimary() {
    for (Node& node : scenario_.primary().nodes()) {
      node.machine.LosePower();
    }
  }

  void TearAndTakeOver() {
    collects_ = true;
    scenario_.Begin(dr_, *owner_, kRead);
    scenario_.Await("a torn stripe", [&] { return torn_.contains(kLog); });
    scenario_.RunFor(20ms);
    away_->machine.Crash();
    scenario_.intercept = nullptr;
    RestartTheOwner();
  }

  void RestartTheOwner() {
    dr_.Boot(*owner_);
    scenario_.RunFor(1s);
    dr_.etcd().down = false;
    scenario_.RunFor(30s);
  }

  Scenario scenario_{NarrowStandby({1, 2}, /*landing=*/true)};
  Site& dr_ = scenario_.dr();
  Node* owner_ = nullptr;
  Node* away_ = nullptr;
  Position covered_ = 0;
  bool collects_ = false;
  bool tears_ = false;
  std::set<LogId> torn_;
};

TEST_F(TornStripeOfLandedEntries, IsShownAndOutlivesTheDisksThatHaveIt) {
  KillThePrimary();
  TearAndTakeOver();
  ExpectNothingWithheld(scenario_, dr_);
  RestartTheOwner();
  ExpectNothingWithheld(scenario_, dr_);
  for (Node& node : dr_.nodes()) {
    node.machine.LosePower();
    if (&node != away_) node.machine.drive().Wipe();
  }
  dr_.BootStopped();
  EXPECT_EQ(scenario_.ReadAll(dr_), covered_);
  scenario_.Finish();
}

TEST_F(TornStripeOfLandedEntries, IsWithheldFromTheBatchThatItsLanderToreToo) {
  scenario_.Write();
  scenario_.Await("a torn batch", [&] { return !torn_.empty(); });
  // The source sends the late batch to the sink too, which stores it with those before it.
  collects_ = true;
  scenario_.Await("a torn stripe", [&] { return torn_.contains(kLog); });
  KillThePrimary();
  TearAndTakeOver();
  ASSERT_GT(scenario_.Status(dr_).last, covered_);
  const auto read = [&](Position from) {
    const ReadLogEntries request{.log = kLog, .from = from, .sure_only = true};
    return scenario_.Attempt(dr_.CallOwner(kLog, request));
  };
  EXPECT_TRUE(read(covered_).ok());
  EXPECT_TRUE(read(covered_ + 1).Is(Fault::kUnavailable));
  EXPECT_TRUE(scenario_.TryOnce(dr_, kReadAll).Is(Fault::kUnavailable));
  scenario_.Finish();
}

// The lander goes silent under steady writes. Then it, the log's owner and the primary die.
bool WithholdsTheLastConfirmedWrite(int writes, Duration pause) {
  Scenario scenario(NarrowStandby({1, 2}, /*landing=*/true));
  Site& dr = scenario.dr();
  scenario.AwaitWatermark(scenario.Write());
  scenario.RunFor(3s);
  for (int i = 0; i < writes; ++i) {
    scenario.Write();
    scenario.RunFor(pause);
  }
  Node& owner = scenario.Owner(dr);
  Node& lander = dr.node(dr.view().OwnerOf(kStream).node);
  EXPECT_NE(&owner, &lander);
  lander.machine.Pause();
  scenario.RunFor(100ms);
  const Position covered = scenario.Watermark().value_or(0);
  owner.machine.Crash();
  lander.machine.Crash();
  for (Node& node : scenario.primary().nodes()) {
    node.machine.Crash();
  }
  scenario.RunFor(60s);
  const auto read = [&](Position from) {
    const ReadLogEntries request{.log = kLog, .from = from, .sure_only = true};
    return scenario.Attempt(dr.CallOwner(kLog, request));
  };
  EXPECT_TRUE(read(covered - 10).ok());
  return !read(covered).ok();
}

// Each try ends at another time after the lander's last note to its holders.
int TriesThatWithholdAConfirmedWrite(Duration pause) {
  return std::ranges::count_if(std::array{104, 105, 106, 107, 108}, [pause](int writes) {
    return WithholdsTheLastConfirmedWrite(writes, pause);
  });
}

TEST(ReadsOnly, TheLastNodeShowsAllThatASlowStreamConfirmed) {
  EXPECT_EQ(TriesThatWithholdAConfirmedWrite(100ms), 0);
}

TEST(ReadsOnly, TheLastNodeShowsAllThatABusyStreamConfirmed) {
  int withheld = 0;
  // A late note would show only at some rhythms, and any change of timing shifts those.
  for (const Duration pause : {2ms, 5ms, 20ms, 25ms}) {
    withheld += TriesThatWithholdAConfirmedWrite(pause);
  }
  EXPECT_EQ(withheld, 0);
}

// Two of three nodes die with the primary. Yields whether the last confirmed write can be read,
// once the third has run on for so long and restarted.
bool LastNodeShowsItAfterARestart(Duration runs_on) {
  Scenario scenario(NarrowStandby({1, 2}, /*landing=*/true));
  Site& dr = scenario.dr();
  scenario.AwaitWatermark(scenario.Write());
  scenario.RunFor(3s);
  const Position confirmed = scenario.Write();
  scenario.AwaitWatermark(confirmed);
  const std::set<const Node*> dying{&scenario.Owner(dr), &dr.node(dr.view().OwnerOf(kStream).node)};
  Node& last = *std::ranges::find_if(dr.nodes(), [&](Node& one) { return !dying.contains(&one); });
  for (Site& site : scenario.sites()) {
    for (Node& node : site.nodes()) {
      if (&node != &last) node.machine.LosePower();
    }
  }
  scenario.RunFor(runs_on);
  last.machine.LosePower();
  dr.Boot(last);
  scenario.RunFor(90s);
  const ReadLogEntries request{.log = kLog, .from = confirmed, .sure_only = true};
  return scenario.Attempt(dr.CallOwner(kLog, request)).ok();
}

TEST(ReadsOnly, TheLastNodeOfAStandbyServesAfterARestart) {
  EXPECT_TRUE(LastNodeShowsItAfterARestart(60s));
}

// Its disk may be an old one, and nothing in reach could tell.
TEST(OpenBug, TheLastNodeOfAStandbyServesNothingIfItRestartsAsTheOthersDie) {
  const bool is_shown = LastNodeShowsItAfterARestart(0s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_shown), "is_shown");
}

TEST(ReadsOnly, APrimaryShipsItsBacklogOnceItsPeerIsBack) {
  Plan plan = MakePlan();
  plan.sites[0].nodes = 3;
  Scenario scenario(plan);
  scenario.AwaitWatermark(scenario.Write());
  scenario.RunFor(3s);
  scenario.world().fabric().Cut("primary", "dr");
  const Position last = scenario.Write();
  const Node* owner = &scenario.Owner(scenario.primary());
  const auto is_another = [owner](const Node& node) { return &node != owner; };
  std::ranges::find_if(scenario.primary().nodes(), is_another)->machine.Crash();
  scenario.RunFor(30s);
  scenario.world().fabric().Heal();
  scenario.RunFor(30s);
  EXPECT_GE(scenario.Status(scenario.dr()).last, last);
  scenario.Finish();
}

// Clients' ports hold a request that gets kNotOwner, and send it again.
TEST(ReadsOnly, AWriteIsHeldUnlessNodesStayAway) {
  Scenario scenario(QuietSite({1, 2}, 3));
  Site& site = scenario.primary();
  scenario.Write(3);
  TearAndRestart(scenario, site, 1);
  const auto write = [&] {
    return scenario.Attempt(scenario.Begin(site, scenario.Owner(site), kBlindWrite).Get());
  };
  ASSERT_FALSE(scenario.Status(site).writable);
  EXPECT_TRUE(write().Is(Fault::kNotOwner));
  scenario.RunFor(10s);
  EXPECT_TRUE(write().Is(Fault::kUnavailable));
  site.BootStopped();
  scenario.Await("all nodes", [&] {
    return std::ranges::all_of(scenario.Owner(site).core->cluster().view().members,
                               [](const auto& member) { return member.second.TakesWork(); });
  });
  EXPECT_FALSE(write().Is(Fault::kUnavailable));
  scenario.Finish();
}

// The last landing stripe misses `missed` nodes. After a power cut, four others stay off.
Result<Position> ReadWithFourNodesOff(size_t missed) {
  Scenario scenario(NarrowStandby(kWide, /*landing=*/true));
  Site& dr = scenario.dr();
  for (int i = 0; i < 20; ++i) {
    scenario.AwaitWatermark(scenario.Write());
  }
  scenario.RunFor(3s);
  const std::vector<Node*> away = TearAndRestart(scenario, dr, missed);
  size_t off = 0;
  for (Node& node : dr.nodes()) {
    if (std::ranges::count(away, &node) > 0) {
      dr.Boot(node);
    } else if (off++ < kWide.m) {
      node.machine.LosePower();
    }
  }
  scenario.RunFor(30s);
  return scenario.TryOnce(dr, kReadAll);
}

TEST(ReadsOnly, ATornLandingStripeHidesNoKeyWhileFourNodesAreOff) {
  EXPECT_TRUE(ReadWithFourNodesOff(0).ok());
  const Result<Position> read = ReadWithFourNodesOff(1);
  EXPECT_TRUE(read.ok()) << read.error().what();
}

}  // namespace
}  // namespace harbor::simulate
