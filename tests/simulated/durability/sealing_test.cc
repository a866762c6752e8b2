// More than m holders of an open extent lose their copies, and the extra holders keep it readable.

#include <gtest/gtest.h>

#include "node/messages/log_messages.h"
#include "node/messages/status_messages.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

constexpr Code kWide{10, 4};
constexpr LogId kLog = Scenario::kLog;

class Sealing : public testing::Test {
 protected:
  Sealing() {
    // Every holder has each stripe before the next is sent.
    for (int i = 0; i < 3; ++i) {
      last_ = scenario_.Write();
      scenario_.RunFor(1s);
    }
    holders_ = scenario_.Holders(site_);
  }

  std::span<Node* const> Holders(size_t first, size_t count) const {
    return std::span(holders_).subspan(first, count);
  }

  void ExpectNothingLost() {
    site_.BootStopped();
    scenario_.RunFor(10s);
    scenario_.Owner(site_).machine.Crash();
    EXPECT_GE(scenario_.ReadAll(site_), last_);
    scenario_.Finish();
  }

  Scenario scenario_{QuietSite(kWide, 24)};
  Site& site_ = scenario_.primary();
  Position last_ = 0;
  std::vector<Node*> holders_;
};

TEST_F(Sealing, AnHeirKeepsTheIntactExtraCopies) {
  for (Node* node : Holders(0, 5)) {
    node->machine.LosePower();
    node->machine.drive().Wipe();
  }
  ExpectNothingLost();
}

TEST_F(Sealing, AnOwnerKeepsTheCopiesOfHoldersThatAreOff) {
  for (Node* node : Holders(1, 7)) {
    node->machine.LosePower();
  }
  for (Node* node : Holders(3, 5)) {
    node->machine.drive().Wipe();
  }
  scenario_.RunFor(10s);
  ExpectNothingLost();
}

TEST_F(Sealing, AnOwnerThatHasFoundDamageKeepsTheIntactCopies) {
  for (Node* node : Holders(1, 5)) {
    sim::Drive& drive = node->machine.drive();
    for (const auto& [path, size] : drive.Files()) {
      if (path.ends_with(".log")) drive.FlipBit(path, size - 1);
    }
  }
  ASSERT_TRUE(scenario_.Attempt(site_.CallOwner(kLog, ScrubLog{kLog})).ok());
  ExpectNothingLost();
}

TEST_F(Sealing, AnExtentThatNeedsEveryCopyToBeReadIsMended) {
  for (int i = 0; i < 10; ++i) {
    last_ = scenario_.Write();
  }
  scenario_.RunFor(3s);
  ASSERT_EQ(scenario_.Holders(site_), holders_);
  for (size_t place = 0; place < 12; ++place) {
    sim::Drive& drive = holders_[place]->machine.drive();
    for (const auto& [path, size] : drive.Files()) {
      if (path.ends_with(".log") && size > 100) drive.FlipBit(path, place < 6 ? 20 : size / 2);
    }
  }
  site_.SetDuty(*holders_[0], Duty::kDraining);
  scenario_.RunFor(20s);
  const LogStatus status = scenario_.Status(site_);
  EXPECT_EQ(status.first, 1);
  EXPECT_EQ(status.health.bytes_to_rebuild, 0);
  site_.SetDuty(*holders_[0], Duty::kServing);
  ExpectNothingLost();
}

}  // namespace
}  // namespace harbor::simulate
