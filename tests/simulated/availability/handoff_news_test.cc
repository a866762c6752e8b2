#include <gtest/gtest.h>

#include "node/messages/handoff_messages.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

// Until then each of the two would send clients to the other.
TEST(HandoffNews, ReachesAnHeirWhoseWatchIsLate) {
  Scenario scenario(QuietSite({1, 2}, 5));
  Site& site = scenario.primary();
  scenario.Write(3);
  scenario.RunFor(5s);
  Node& former = scenario.Owner(site);
  scenario.intercept = [&](const Scenario::Message& message) {
    if (message.method == PrepareToInherit::kMethod && message.reply == nullptr) {
      site.etcd().cut_off.insert(message.to.name);
    }
    return Scenario::Fate{};
  };
  const auto owner_for = [](Node& node) {
    return node.core->cluster().view().OwnerOf(Scenario::kLog).node;
  };
  site.SetDuty(former, Duty::kDraining);
  scenario.Await("the handoff", [&] { return owner_for(former) != former.id(); });
  scenario.RunFor(10ms);
  Node& heir = site.node(owner_for(former));
  EXPECT_EQ(owner_for(heir), heir.id());
  site.etcd().cut_off.clear();
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
