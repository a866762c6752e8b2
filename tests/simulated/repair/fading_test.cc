#include <gtest/gtest.h>

#include "storage/repair/messages.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

struct Rebuilt {
  size_t logs = 0;
  size_t tables = 0;
};

// Wipes a node a little after a checkpoint has made most of the log needless.
Rebuilt LoseADisk(bool peer_needs_the_log) {
  Plan plan = MakePlan();
  plan.sites[0].nodes = 3;
  plan.options.open_log.retention = 6s;
  plan.options.open_log.flush_interval = 1s;
  plan.options.open_log.extent_bytes = 500;
  plan.options.open_log.heartbeat_interval = 24h;
  plan.options.open_log.store_interval = 1us;
  Scenario scenario(plan);
  Site& site = scenario.primary();
  scenario.AwaitWatermark(scenario.Write());
  Rebuilt rebuilt;
  scenario.intercept = [&](const Scenario::Message& message) {
    if (message.method == RebuildCopies::kMethod && !message.reply) {
      const StreamKind kind = Unpack<RebuildCopies>(message.request).extent.id.kind;
      rebuilt.logs += kind == StreamKind::kLog ? 1 : 0;
      rebuilt.tables += kind == StreamKind::kTable ? 1 : 0;
    }
    return Scenario::Fate{.lost = peer_needs_the_log && CrossesLink(message)};
  };
  scenario.Write(300);
  scenario.world().RunFor(5s);

  Node* victim = scenario.Holders(site)[0];
  if (victim == &scenario.Owner(site)) victim = scenario.Holders(site)[1];
  victim->machine.LosePower();
  victim->machine.drive().Wipe();
  site.Boot(*victim);
  scenario.world().RunFor(20s);
  const Rebuilt result = rebuilt;
  scenario.Finish();
  return result;
}

TEST(Fading, EntriesThatOnlyTheRetentionKeepsAreNotRebuilt) {
  const Rebuilt needed = LoseADisk(/*peer_needs_the_log=*/true);
  const Rebuilt needless = LoseADisk(/*peer_needs_the_log=*/false);
  EXPECT_GT(needed.logs, 20);
  EXPECT_LT(needless.logs, 3);
  EXPECT_GT(needless.tables, 0);
}

}  // namespace
}  // namespace harbor::simulate
