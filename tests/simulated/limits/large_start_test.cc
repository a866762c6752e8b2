// A large site whose nodes all start at once.

#include <gtest/gtest.h>

#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

TEST(LargeStart, NodesThatWaitedForEtcdDoNotAllTryAgainAtOnce) {
  constexpr int kNodes = 100;
  Scenario scenario(QuietSite({1, 2}, kNodes));
  Site& site = scenario.primary();
  scenario.Write();
  site.etcd().latency = 1min;
  for (Node& node : site.nodes()) {
    site.Boot(node);
  }
  scenario.RunFor(1s);
  site.etcd().latency = 1ms;
  const auto joined = [&] {
    return std::ranges::count_if(site.nodes(),
                                 [](const Node& node) { return node.core != nullptr; });
  };
  for (int second = 0; second < 30; ++second) {
    const auto before = joined();
    scenario.RunFor(1s);
    EXPECT_LT(joined() - before, kNodes / 3);
  }
  EXPECT_EQ(joined(), kNodes);
}

}  // namespace
}  // namespace harbor::simulate
