// What one node may conclude from another's word that a peer has caught up.

#include "node/peer_catch_up.h"

#include <gtest/gtest.h>

#include "core/runtime/promise.h"
#include "testing/simulate/scenario.h"

namespace harbor::simulate {
namespace {

TEST(PeerCatchUp, IsNotBelievedByANodeThatHasYetToHearOfALoss) {
  Scenario scenario;
  Site& site = scenario.primary();
  scenario.AwaitWatermark(scenario.Write());
  Node& owner = scenario.Owner(site);
  ServePeerCatchUp(owner.core->server(), owner.core->logs());
  Cluster asker(site.admin().network(), site.admin().meta(), NodeIdOf("asker"), site.view());
  Scope scope;

  site.ChangeSettings([](Settings& settings) { ++settings.losses; });
  scenario.Await("the owner to hear", [&] { return owner.core->cluster().settings().losses > 0; });
  const Future<Filter> held =
      Start(scope, site.admin().Call(AwaitPeerCatchUp(asker, Scenario::kLog, "dr")));
  scenario.RunFor(10s);
  EXPECT_FALSE(held.ready());
  asker.Reset(site.view());
  EXPECT_TRUE(scenario.Attempt(held.Get()).ok());
}

}  // namespace
}  // namespace harbor::simulate
