// Copies that no directory lists are deleted in the end.

#include <gtest/gtest.h>

#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

constexpr LogId kLog = Scenario::kLog;

template <class Request>
auto Ask(Scenario& scenario, Node& node, Request request) {
  const Callee callee = AnyoneAt(node.machine.address());
  return scenario.Attempt(scenario.primary().admin().network().Call(callee, request));
}

// Most of the nodes hold nothing else of the log, so only the slow sweep looks at them. It takes a
// minute for 30 nodes, however many owners share that.
TEST(Orphans, AreSweptThoughNoOwnerLastsForAWholeSweep) {
  Scenario scenario(QuietSite({1, 2}, 30));
  Site& site = scenario.primary();
  scenario.Write();
  const CopyId orphan{.log = kLog,
                      .epoch = site.view().OwnerOf(kLog).epoch,
                      .serial = 1'000'000,
                      .kind = StreamKind::kTable};
  std::vector<Node*> holders;
  for (Node& node : site.nodes()) {
    const Incarnation incarnation = Ask(scenario, node, ListCopies{kLog})->incarnation;
    const AppendBlocks append{.copy = orphan, .incarnation = incarnation, .bytes = "block"};
    ASSERT_TRUE(Ask(scenario, node, append).ok());
    holders.push_back(&node);
  }

  const auto is_swept = [&](Node* node) {
    auto list = Ask(scenario, *node, ListCopies{kLog});
    return list.ok() && std::ranges::count(list->copies, orphan, &StoredCopy::id) == 0;
  };
  int owners = 0;
  for (; owners < 100 && !holders.empty(); ++owners) {
    scenario.Owner(site).machine.Crash();
    site.BootStopped();
    scenario.RunFor(10s);
    std::erase_if(holders, is_swept);
  }
  EXPECT_GT(owners, 1);
  EXPECT_LE(owners, 7);
  EXPECT_EQ(holders.size(), 0);
}

}  // namespace
}  // namespace harbor::simulate
