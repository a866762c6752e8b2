#include "testkit/simulator/impostors.h"

#include <gtest/gtest.h>

#include "node/joining/identity.h"
#include "testkit/fakes/test_errors.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

class Impostor : public testing::Test {
 protected:
  explicit Impostor(size_t nodes = 6) : scenario_(QuietSite({1, 2}, nodes)) {}

  bool IsUp(const Node& node) { return site_.view().Find(node.id())->up; }

  void BootOn(Node& node, const sim::Drive::Image& image) {
    node.machine.LosePower();
    node.machine.drive().Restore(image);
    site_.Boot(node);
    scenario_.RunFor(10s);
  }

  static std::set<std::string> CopiesOn(const Node& node) {
    std::set<std::string> copies;
    for (const auto& [path, size] : node.machine.drive().Files()) {
      if (std::ranges::count(path, '/') > 1) copies.insert(path);
    }
    return copies;
  }

  static sim::Drive::Image DiskOf(const Node& node) { return node.machine.drive().SyncedImage(); }

  void ExpectAllIsWell() {
    EXPECT_GE(scenario_.ReadAll(site_), last_);
    scenario_.Finish();
  }

  Scenario scenario_;
  Site& site_ = scenario_.primary();
  const Position last_ = scenario_.Write(5);
  const std::vector<Node*> holders_ = scenario_.Holders(site_);
  Node& holder_ = *holders_[0];
};

// Two of its nodes hold none of the open extent.
class ImpostorAmongEight : public Impostor {
 protected:
  ImpostorAmongEight() : Impostor(8) {}
};

TEST_F(ImpostorAmongEight, AtADeadNodesAddressDoesNotAnswerForIt) {
  std::vector<Node*> early;
  for (Node& node : site_.nodes()) {
    if (!std::ranges::count(holders_, &node)) early.push_back(&node);
  }
  // A holder is at the address of a node that should have none of its copies.
  SwapAddresses(scenario_, holder_, *early[0]);
  site_.Boot(holder_);
  scenario_.Await("the absent node to be down", [&] { return !IsUp(*early[0]); });
  const auto meant = CalleeFor(site_.view(), *site_.view().Find(early[0]->id()));
  EXPECT_TRUE(
      FailedWith(scenario_.Attempt(site_.admin().network().Call(meant, ListCopies{Scenario::kLog})),
                 Fault::kUnreachable, "another node has its address"));
  scenario_.RunFor(30s);
  EXPECT_FALSE(IsUp(*early[0]));
  ExpectAllIsWell();
}

TEST_F(Impostor, AtTheAddressesOfHalfOfASiteLosesNothing) {
  auto& nodes = site_.nodes();
  for (size_t i = 0; i < 3; ++i) {
    SwapAddresses(scenario_, nodes[i], nodes[i + 3]);
    site_.Boot(nodes[i]);
  }
  scenario_.RunFor(40s);
  for (size_t i = 0; i < 6; ++i) {
    EXPECT_EQ(IsUp(nodes[i]), i < 3) << i;
  }
  site_.BootStopped();
  ExpectAllIsWell();
}

TEST_F(Impostor, ThatRestartedAndCannotJoinIsDown) {
  site_.etcd().cut_off = {holder_.name()};
  site_.Boot(holder_);
  scenario_.Await("it to be down", [&] { return !IsUp(holder_); });
  site_.etcd().cut_off.clear();
  ExpectAllIsWell();
}

TEST_F(Impostor, OnAnEarlierClustersDiskIsDownAndKeepsItsCopies) {
  const sim::Drive::Image own = DiskOf(holder_);
  for (const std::string identity : {"its own", "none", "this cluster's"}) {
    sim::Drive::Image foreign = EarlierClustersDisk(holder_, *holders_[1], identity == "its own");
    if (identity == "this cluster's") foreign.files["identity"] = own.files.at("identity");
    const std::set<std::string> copies = CopiesOn(*holders_[1]);
    ASSERT_FALSE(copies.empty());
    scenario_.intercept = [&](const Scenario::Message& message) {
      const bool served = message.reply != nullptr && message.reply->ok();
      EXPECT_FALSE(served && message.from.name == holder_.name()) << message.method;
      return Scenario::Fate{};
    };
    BootOn(holder_, foreign);
    scenario_.Write(2);
    EXPECT_FALSE(IsUp(holder_)) << identity;
    EXPECT_TRUE(std::ranges::includes(CopiesOn(holder_), copies)) << identity;
  }
  scenario_.intercept = nullptr;
  BootOn(holder_, own);
  ExpectAllIsWell();
}

TEST_F(Impostor, OnAnEarlierClustersDiskHoldsUpNoTakeoverAfterAPowerCut) {
  for (Node& node : site_.nodes()) {
    node.machine.LosePower();
  }
  holder_.machine.drive().Restore(EarlierClustersDisk(holder_, *holders_[1], true));
  site_.BootStopped();
  EXPECT_GE(scenario_.ReadAll(site_), last_);
}

TEST_F(Impostor, OnAnEarlierClustersDiskCountsAsOneLossInARecovery) {
  const std::vector<Member> listed = ListedNodes(site_);
  sim::Drive::Image foreign = EarlierClustersDisk(holder_, *holders_[1], true);
  foreign.folders.insert("blocks/0");
  foreign.files["blocks/0/99-1.log"] = Bytes(kMiB, 'x');
  BootOn(holder_, foreign);
  site_.etcd().Wipe();
  site_.Destroy(*holders_[1]);
  Operator user(scenario_);
  EXPECT_TRUE(scenario_.Attempt(user.Recover(site_, listed)).Is(Fault::kRefused));
  // The operator chooses by stopping it.
  holder_.machine.Crash();
  EXPECT_TRUE(scenario_.Attempt(user.Recover(site_, listed)).ok());
  EXPECT_GE(scenario_.ReadAll(site_), last_);
}

TEST_F(Impostor, WithAnotherNodesBlocksOrAMixExits) {
  const sim::Drive::Image own = DiskOf(holder_);
  sim::Drive::Image borrowed = DiskOf(*holders_[1]);
  borrowed.files["identity"] = own.files.at("identity");
  BootOn(holder_, borrowed);
  EXPECT_FALSE(holder_.machine.running());

  sim::Drive::Image mixed = own;
  mixed.files.merge(EarlierClustersDisk(holder_, *holders_[1], false).files);
  BootOn(holder_, mixed);
  EXPECT_FALSE(holder_.machine.running());
  BootOn(holder_, own);
  ExpectAllIsWell();
}

TEST_F(Impostor, BlocksWithNoLabelOpenAndGetOneAndAnotherLabelStopsTheNode) {
  const std::string label = PathOf(BlocksLabel{site_.view().settings.id, holder_.id()});
  sim::Drive::Image released = DiskOf(holder_);
  ASSERT_EQ(released.files.erase(label), 1);
  BootOn(holder_, released);
  EXPECT_TRUE(IsUp(holder_));
  EXPECT_TRUE(DiskOf(holder_).files.contains(label));

  holder_.machine.disk()->Open(PathOf(BlocksLabel{ClusterId{2}, holder_.id()}), /*create=*/true);
  scenario_.Await("it to stop", [&] { return !holder_.machine.running(); });
}

TEST_F(Impostor, ATwinStopsItsOriginalWhichStaysAwayUntilTheTwinIsGone) {
  Node& original = scenario_.Owner(site_);
  const auto epoch = [&] { return Raw(site_.view().OwnerOf(Scenario::kLog).epoch); };
  const uint64_t before = epoch();
  Node& twin = site_.BootTwin(original);
  for (int restarts = 0; restarts < 3; ++restarts) {
    scenario_.RunFor(3s);
    EXPECT_FALSE(original.machine.running());
    EXPECT_TRUE(twin.machine.running());
    site_.Boot(original);
  }
  EXPECT_LE(epoch(), before + 2);

  twin.machine.LosePower();
  site_.Boot(original);
  ExpectAllIsWell();
  EXPECT_EQ(site_.view().Find(original.id())->address, original.machine.address());
}

TEST_F(Impostor, TwinsThatAllDieDoNotKeepTheirOriginalsAway) {
  std::vector<Node*> originals;
  std::vector<Node*> twins;
  for (Node& node : site_.nodes()) {
    originals.push_back(&node);
  }
  for (Node* original : originals) {
    twins.push_back(&site_.BootTwin(*original));
    scenario_.Await("the original's exit", [&] { return !original->machine.running(); });
  }
  for (Node* twin : twins) {
    twin->machine.LosePower();
  }
  for (Node* original : originals) {
    site_.Boot(*original);
  }
  scenario_.Await("the originals' return", [&] {
    return std::ranges::all_of(originals, [&](const Node* node) {
      return site_.view().Find(node->id())->address == node->machine.address();
    });
  });
}

}  // namespace
}  // namespace harbor::simulate
