// A new primary serves only once its peers have said that it stands in no earlier one's place.

#include <gtest/gtest.h>

#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

class RebuiltPrimary : public testing::Test {
 protected:
  // Ends with the primary running on empty disks, and cut off from `silent`.
  void Rebuild(Topology topology, const std::string& silent) {
    scenario_.emplace(MakePlan(topology));
    scenario_->AwaitWatermark(scenario_->Write(10), silent);
    scenario_->monitor().AllowGoingBack(primary());
    scenario_->world().fabric().Cut("primary", silent);
    Empty(primary());
    if (silent != "dr") Empty(scenario_->dr());
    scenario_->RunFor(5min);
  }

  static void Empty(Site& site) {
    for (Node& node : site.nodes()) {
      node.machine.LosePower();
      node.machine.drive().Wipe();
    }
    site.etcd().Wipe();
    site.BootStopped();
  }

  void ExpectToAwait(const std::string& peer) {
    const View view = primary().view();
    ASSERT_EQ(view.settings.role.name(), "founding");
    EXPECT_EQ(view.settings.role.As<roles::Founding>()->awaited, std::vector{peer});
    EXPECT_EQ(view.OwnerOf(Scenario::kLog).epoch, Epoch{});
  }

  void ExpectStandbyOnceHealed() {
    scenario_->world().fabric().Heal();
    scenario_->RunFor(5s);
    EXPECT_TRUE(primary().view().settings.TakesEntries());
  }

  Site& primary() { return scenario_->primary(); }

  std::optional<Scenario> scenario_;
};

TEST_F(RebuiltPrimary, DoesNotTakeSilenceForConsent) {
  Rebuild(Topology::kPair, "dr");
  ExpectToAwait("dr");
  ExpectStandbyOnceHealed();
}

TEST_F(RebuiltPrimary, DoesNotTakeOnePeersWordForAll) {
  Rebuild(Topology::kFanOut, "far");
  ExpectToAwait("far");
  ExpectStandbyOnceHealed();
}

TEST_F(RebuiltPrimary, DoesNotTakeAnEmptiedNodesWordForItsCluster) {
  scenario_.emplace(MakePlan(Topology::kPair));
  scenario_->AwaitWatermark(scenario_->Write(10), "dr");
  Site& dr = scenario_->dr();
  for (Node& node : dr.nodes()) {
    node.machine.Crash();
  }
  dr.etcd().Wipe();
  dr.nodes().front().machine.drive().Wipe();
  dr.Boot(dr.nodes().front());
  Empty(primary());
  scenario_->RunFor(1min);
  ASSERT_EQ(dr.view().members.size(), 1);
  ExpectToAwait("dr");
}

TEST_F(RebuiltPrimary, KeepsThePeerThatItAwaits) {
  Rebuild(Topology::kPair, "dr");
  const Result<> removed = scenario_->Attempt(Operator(*scenario_).RemovePeer(primary(), "dr"));
  ASSERT_TRUE(removed.Is(Fault::kRefused));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "--force", removed.error().what());
  ExpectStandbyOnceHealed();
}

TEST_F(RebuiltPrimary, IsNotPromotedWithoutForce) {
  Rebuild(Topology::kPair, "dr");
  harbor::Site console("primary", primary().admin().network(), primary().admin().meta());
  const Result<Promotion> refused = scenario_->Attempt(Promote(console, {}));
  ASSERT_TRUE(refused.Is(Fault::kRefused));
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "Start dr, or mend the link", refused.error().what());
  EXPECT_TRUE(scenario_->Attempt(Promote(console, {.dry_run = true, .force = true})).ok());
  ExpectToAwait("dr");
}

}  // namespace
}  // namespace harbor::simulate
