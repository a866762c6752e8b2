// Bugs that are still open. Each has a file in journal/bugs, and one check that is expected to
// fail.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "testing/simulate/operator.h"
#include "testing/simulate/scenario.h"

namespace harbor::simulate {
namespace {

using Message = Scenario::Message;
using Fate = Scenario::Fate;

// Leaves each disk a little less than its reserve.
void FillDisks(Scenario& scenario, Site& site) {
  for (Node& node : site.nodes()) {
    sim::Drive& drive = node.machine.drive();
    drive.capacity = drive.UsedBytes() + scenario.plan().options.blocks.disk_reserve * 3 / 4;
  }
  scenario.Await("full disks", [&] {
    const View view = site.view();
    return std::ranges::all_of(view.members, [](const auto& node) { return node.second.Full(); });
  });
}

// The role of an unrelated primary, once it has asked DR, which "primary" is still shipping to.
Role RoleOfAStrangerNamed(const std::string& name) {
  Plan plan = MakePlan(Topology::kChain);
  plan.sites[1].ships_to.clear();
  Scenario scenario(plan);
  Site& stranger = scenario.site("far");
  scenario.AwaitWatermark(scenario.Write());
  scenario.Owner(stranger);
  stranger.ledger(Scenario::kLog).Fork(stranger.view().OwnerOf(Scenario::kLog).epoch, 0);
  stranger.ChangeSettings([&](Settings& settings) {
    settings.name = name;
    settings.role = Role::kPrimary;
    settings.era = 1;
    settings.peers = {stranger.PeerFor("dr")};
  });
  scenario.RunFor(10s);
  scenario.AwaitWatermark(scenario.Write());
  return stranger.view().settings.role;
}

TEST(OpenBug, AnUnrelatedPrimaryOfTheSameNameStops) {
  EXPECT_EQ(RoleOfAStrangerNamed("other"), Role::kPrimary);
  const bool goes_on = RoleOfAStrangerNamed("primary") == Role::kPrimary;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(goes_on), "goes_on");
}

TEST(OpenBug, ShippingStaysStoppedIfAllOfAPeersNodesWereReplacedDuringACut) {
  Scenario scenario;
  Operator user(scenario);
  Site& dr = scenario.dr();
  scenario.AwaitWatermark(scenario.Write());
  scenario.world().fabric().Cut("primary", "dr");
  Peer moved{.name = "dr"};
  for (size_t i = 0; i < dr.plan().nodes; ++i) {
    dr.Destroy(dr.nodes()[i]);
    dr.ReplaceGoneNodes();
    moved.addresses.push_back(dr.nodes().back().machine.address(2));
    scenario.RunFor(10s);
    AwaitRepaired(scenario, dr);
  }
  scenario.world().fabric().Heal();
  const Position last = scenario.Write();
  scenario.RunFor(60s);
  const bool shipped = scenario.Watermark() >= last;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(shipped), "shipped");

  user.Complete("peer add", [&] { return user.AddPeer(scenario.primary(), moved); });
  scenario.AwaitWatermark(last);
}

TEST(OpenBug, AFullStandbyTakesNoEntryEvenIfItStoresNoValue) {
  Scenario scenario;
  scenario.AwaitWatermark(scenario.Write());
  FillDisks(scenario, scenario.dr());
  scenario.RunFor(5s);
  // Heartbeats stand for deletes: a full primary commits both.
  const Position last = scenario.Status(scenario.primary()).last;
  scenario.RunFor(60s);
  const bool shipped = scenario.Watermark() >= last;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(shipped), "shipped");

  for (Node& node : scenario.dr().nodes()) {
    node.machine.drive().capacity = sim::Drive::kCapacity;
  }
  scenario.AwaitWatermark(last);
}

// Log 1 is ten seconds behind log 0 when the primary is lost.
Result<> PromoteConsistently(bool with_full_disks) {
  Plan plan = MakePlan();
  plan.logs = 2;
  plan.sites[1].ships_to.clear();
  plan.options.open_log.landing = false;
  plan.options.open_log.retention = 24h;
  Scenario scenario(plan);
  Operator user(scenario);
  Site& dr = scenario.dr();
  AwaitMirrored(scenario, scenario.primary());
  scenario.intercept = [](const Message& message) {
    return Fate{.lost = message.method == Batch::kMethod && !message.reply &&
                        Unpack<Batch>(message.request).route.log == LogId{1}};
  };
  scenario.RunFor(10s);
  scenario.AwaitWatermark(scenario.Write(50));
  scenario.world().fabric().Cut("primary", "dr");
  if (with_full_disks) FillDisks(scenario, dr);
  scenario.RunFor(30s);
  for (Node& node : dr.nodes()) {
    node.machine.drive().capacity = sim::Drive::kCapacity;
  }
  scenario.RunFor(10s);
  return scenario.Attempt(user.Promote(dr, true));
}

TEST(OpenBug, AFullStandbyTrimsWhatAConsistentPromotionNeeds) {
  EXPECT_TRUE(PromoteConsistently(false).ok());
  const Result<> promoted = PromoteConsistently(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(promoted.ok()) << promoted.error().what(), "trimmed past");
}

}  // namespace
}  // namespace harbor::simulate
