// A landing stream on `rs(10,4)` commits on 14 of 18 holders.

#include "testkit/simulator/stream_commit_fixture.h"

namespace harbor::simulate {
namespace {

class LateHolders : public StreamCommitTest {
 protected:
  // The last four holders never get a write, the four before them forget it, and all lose power.
  // So only the first ten have it.
  Position WriteAndForget() {
    Start();
    holders_ = HoldersOf(streams_[0]);
    EXPECT_EQ(holders_.size(), 18);
    std::map<Node*, sim::Drive::Image> images;
    for (Node* node : std::span(holders_).subspan(10, 4)) {
      images[node] = node->machine.drive().SyncedImage();
    }
    scenario_->intercept = [this](const Message& message) {
      if (!AppendsEntries(message)) return Fate{};
      EXPECT_EQ(Unpack<AppendBlocks>(message.request).copy.log, streams_[0]);
      const auto late = std::span(holders_).subspan(14);
      return Fate{.lost = std::ranges::count(late, message.to.name, &Node::name) > 0};
    };
    const Position last = WriteToStream();
    CutAllPower();
    scenario_->intercept = nullptr;
    for (const auto& [node, image] : images) {
      node->machine.drive().Restore(image);
    }
    return last;
  }

  void BootAllButTheFirst(size_t off) {
    for (Node& node : site().nodes()) {
      if (std::ranges::count(std::span(holders_).first(off), &node) == 0) site().Boot(node);
    }
  }

  std::vector<Node*> holders_;
};

INSTANTIATE_TEST_SUITE_P(Wide, LateHolders, testing::Values(Code{10, 4}));

TEST_P(LateHolders, AWriteIsFoundThoughFourMissedItFourForgotItAndFourAreOff) {
  const Position last = WriteAndForget();
  BootAllButTheFirst(4);
  EXPECT_GE(scenario_->ReadAll(site()), last);
  scenario_->Finish();
}

TEST_P(LateHolders, TheStreamWaitsForAFifthThatIsOffAndNamesIt) {
  const Position last = WriteAndForget();
  BootAllButTheFirst(5);
  scenario_->RunFor(20s);
  EXPECT_EQ(site().Owner(kLog), nullptr);
  EXPECT_NE(scenario_->Describe().find("waiting for " + holders_[0]->name()), std::string::npos);
  site().Boot(*holders_[2]);
  EXPECT_GE(scenario_->ReadAll(site()), last);
  scenario_->Finish();
}

}  // namespace
}  // namespace harbor::simulate
