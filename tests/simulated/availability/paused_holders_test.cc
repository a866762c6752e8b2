// Holders that fall silent delay the reads of other nodes' logs only briefly.

#include <gtest/gtest.h>

#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

TEST(PausedHolders, TwoOfEightNodesStallNoReadOfAnotherNodesLog) {
  Scenario scenario(QuietSite({1, 2}, 8));
  Site& site = scenario.primary();
  scenario.Write(3);
  scenario.RunFor(5s);
  Node& owner = scenario.Owner(site);
  std::vector<Node*> paused = scenario.Holders(site);
  std::erase(paused, &owner);
  paused.resize(2);
  for (Node* node : paused) {
    node->machine.Pause();
  }
  std::vector<Future<Position>> reads;
  for (int step = 0; step < 60; ++step) {
    reads.push_back(scenario.Begin(site, owner, Clients::Request::kRead));
    scenario.RunFor(50ms);
    // This one began 700 ms ago.
    if (step >= 13) ASSERT_TRUE(reads[step - 13].ready()) << "the read at " << (step - 13) * 50;
  }
  for (const Future<Position>& read : reads) {
    EXPECT_TRUE(scenario.Attempt(read.Get()).ok());
  }
  for (Node* node : paused) {
    node->machine.Resume();
  }
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
