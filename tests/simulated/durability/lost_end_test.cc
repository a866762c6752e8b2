// A whole site, etcd included, goes back to a backup. Only other clusters know of more.

#include <gtest/gtest.h>

#include "mirror/loss/recollection.h"
#include "node/messages/log_messages.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

constexpr LogId kLog = Scenario::kLog;

Plan Quiet(Topology topology = Topology::kPair) {
  Plan plan = MakePlan(topology);
  plan.options.open_log.heartbeat_interval = 24h;
  return plan;
}

void CutPower(Site& site) {
  for (Node& node : site.nodes()) {
    node.machine.LosePower();
  }
}

// Yields a function that restarts the site as it is now.
std::function<void()> BackUp(Scenario& scenario, Site& site) {
  scenario.RunFor(3s);
  std::map<Node*, sim::Drive::Image> images;
  for (Node& node : site.nodes()) {
    images[&node] = node.machine.drive().SyncedImage();
  }
  return [&site, images, restore_etcd = site.etcd().Backup()] {
    CutPower(site);
    restore_etcd();
    for (const auto& [node, image] : images) {
      node->machine.drive().Restore(image);
    }
    site.BootStopped();
  };
}

// It opens without those entries, and ends its grant when it next changes its settings.
void ExcuseWhatDrPromised(Scenario& scenario) {
  scenario.monitor().AllowGoingBack(scenario.dr());
  scenario.monitor().grants(scenario.dr()).PromiseAtMost(kLog, 0);
}

void Restart(Scenario& scenario, Site& site) {
  CutPower(site);
  site.BootStopped();
  scenario.Owner(site);
}

void ExpectStopped(Scenario& scenario, Site& site, std::string_view reason) {
  scenario.RunFor(20s);
  EXPECT_EQ(site.Owner(kLog), nullptr);
  EXPECT_NE(scenario.Describe().find(reason), std::string::npos) << scenario.Describe();
}

void TrimThrough(Scenario& scenario, Position last) {
  scenario.Await("a trim", [&] {
    scenario.Checkpoint(scenario.primary());
    return scenario.Status(scenario.primary()).first > last;
  });
}

void AwaitFar(Scenario& scenario, Position last) {
  scenario.Await("far", [&] { return scenario.Status(scenario.site("far")).last >= last; });
}

TEST(LostEnd, IsKnownToAPeerThatHasLaterTerms) {
  Scenario scenario(Quiet());
  scenario.AwaitWatermark(scenario.Write(3));
  const auto restore = BackUp(scenario, scenario.primary());
  Restart(scenario, scenario.primary());
  scenario.AwaitWatermark(scenario.Write(3));
  restore();
  ExpectStopped(scenario, scenario.primary(), "cluster dr knows");
}

TEST(LostEnd, IsKnownToASourceThatHasRestartedAndTrimmed) {
  Scenario scenario(Quiet());
  scenario.AwaitWatermark(scenario.Write(3));
  const auto restore = BackUp(scenario, scenario.dr());
  const Position last = scenario.Write(3);
  scenario.AwaitWatermark(last);
  TrimThrough(scenario, last);
  CutPower(scenario.dr());
  Restart(scenario, scenario.primary());
  restore();
  ExpectStopped(scenario, scenario.dr(), "cluster primary knows");
}

TEST(LostEnd, StopsAStandbyWhenSuchASourceComesIntoReach) {
  Scenario scenario(Quiet());
  scenario.AwaitWatermark(scenario.Write(3));
  const auto restore = BackUp(scenario, scenario.dr());
  const Position last = scenario.Write(3);
  scenario.AwaitWatermark(last);
  TrimThrough(scenario, last);
  scenario.world().fabric().Cut("primary", "dr");
  ExcuseWhatDrPromised(scenario);
  restore();
  scenario.Owner(scenario.dr());
  scenario.world().fabric().Heal();
  ExpectStopped(scenario, scenario.dr(), "cluster primary knows");
}

TEST(LostEnd, IsNotHeldAgainstAnotherClusterOfThePeersName) {
  Scenario scenario(Quiet());
  Site& primary = scenario.primary();
  const Position last = scenario.Write(3);
  scenario.AwaitWatermark(last);
  const auto confirmed_by = [&](ClusterId asker) {
    const Recall recall{{Scenario::kLog, asker, primary.view().settings.id}, "dr"};
    const Callee owner = AnyoneAt(primary.view().Find(scenario.Owner(primary).id())->link_address);
    return scenario.Attempt(scenario.dr().admin().network().Call(owner, recall))->confirmed;
  };
  const ClusterId dr = scenario.dr().view().settings.id;
  EXPECT_EQ(confirmed_by(dr), last);
  EXPECT_EQ(confirmed_by(ClusterId{Raw(dr) + 1}), 0);
}

TEST(LostEnd, IsNotHeldAgainstAPeerThatWasRemovedMeanwhile) {
  Scenario scenario(Quiet());
  Site& primary = scenario.primary();
  scenario.AwaitWatermark(scenario.Write(3));
  const std::vector<Peer> peers = primary.view().settings.peers;
  primary.ChangeSettings([](Settings& settings) { settings.peers.clear(); });
  scenario.RunFor(1s);
  TrimThrough(scenario, scenario.Write(3));
  primary.ChangeSettings([&](Settings& settings) { settings.peers = peers; });
  Restart(scenario, scenario.dr());
  scenario.RunFor(20s);
  EXPECT_NE(scenario.dr().Owner(kLog), nullptr) << scenario.Describe();
}

TEST(LostEnd, OfARelayIsKnownToItsOwnPeer) {
  Scenario scenario(Quiet(Topology::kChain));
  AwaitFar(scenario, scenario.Write(3));
  const auto restore = BackUp(scenario, scenario.dr());
  AwaitFar(scenario, scenario.Write(3));
  CutPower(scenario.primary());
  restore();
  ExpectStopped(scenario, scenario.dr(), "cluster far knows");
}

TEST(LostEnd, StopsARelayWhenItsPeerComesIntoReach) {
  Scenario scenario(Quiet(Topology::kChain));
  AwaitFar(scenario, scenario.Write(3));
  const auto restore = BackUp(scenario, scenario.dr());
  AwaitFar(scenario, scenario.Write(3));
  CutPower(scenario.primary());
  scenario.world().fabric().Cut("dr", "far");
  ExcuseWhatDrPromised(scenario);
  restore();
  scenario.Owner(scenario.dr());
  scenario.world().fabric().Heal();
  ExpectStopped(scenario, scenario.dr(), "cluster far knows");
}

TEST(LostEnd, IsNotHeldAgainstARelayWhosePeerHadTheRestFromThePrimary) {
  Scenario scenario(Quiet(Topology::kChain));
  Site& far = scenario.site("far");
  const Position relayed = scenario.Write(3);
  AwaitFar(scenario, relayed);
  scenario.world().fabric().Cut("primary", "dr");
  const Peer direct = scenario.dr().view().settings.peers.front();
  scenario.primary().ChangeSettings([&](Settings& settings) { settings.peers.push_back(direct); });
  scenario.AwaitWatermark(scenario.Write(3), "far");
  CutPower(scenario.primary());
  Restart(scenario, far);
  CutPower(scenario.dr());
  scenario.dr().BootStopped();
  scenario.RunFor(20s);
  ASSERT_NE(scenario.dr().Owner(kLog), nullptr) << scenario.Describe();
  EXPECT_EQ(scenario.ReadAll(scenario.dr()), relayed);
}

TEST(LostEnd, OfARelayIsKnownToAPeerThatHasRestarted) {
  Scenario scenario(Quiet(Topology::kChain));
  AwaitFar(scenario, scenario.Write(3));
  const auto restore = BackUp(scenario, scenario.dr());
  AwaitFar(scenario, scenario.Write(3));
  CutPower(scenario.primary());
  Restart(scenario, scenario.site("far"));
  restore();
  ExpectStopped(scenario, scenario.dr(), "cluster far knows");
}

TEST(LostEnd, StopsAPrimaryWhenItsPeerReturnsUntilItIsAccepted) {
  Scenario scenario(Quiet());
  Site& primary = scenario.primary();
  const Position kept = scenario.Write(3);
  scenario.AwaitWatermark(kept);
  const auto restore = BackUp(scenario, primary);
  scenario.AwaitWatermark(scenario.Write(3));
  scenario.world().fabric().Cut("primary", "dr");
  // Nothing in reach knows better, so the log does go back for now.
  primary.ledger(kLog).AllowGoingBack();
  primary.ledger(kLog).Fork(Epoch{Raw(primary.view().OwnerOf(kLog).epoch) + 1}, kept);
  restore();
  scenario.Write(10);
  Restart(scenario, primary);
  scenario.world().fabric().Heal();
  ExpectStopped(scenario, primary, "cluster dr knows");

  const harbor::Owner owner = primary.view().OwnerOf(kLog);
  std::ignore = scenario.Attempt(
      primary.admin().network().Call(AnyoneAt(primary.node(owner.node).machine.address()),
                                     AcceptLoss{kLog, owner.epoch, AcceptedLoss::kTail}));
  scenario.Write();
  Restart(scenario, primary);
  scenario.RunFor(20s);
  EXPECT_NE(primary.Owner(kLog), nullptr) << scenario.Describe();
}

}  // namespace
}  // namespace harbor::simulate
