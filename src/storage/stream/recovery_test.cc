#include "storage/stream/recovery.h"

#include <gtest/gtest.h>

#include "testkit/fakes/store_rig.h"

namespace harbor {
namespace {

// The last holder is accounted for between two looks at the evidence, and a report is then due.
TEST(Recovery, ReportsNoLossOnceItCanDecide) {
  StoreRig rig({1, 2}, 3);
  const StoreRig::Written written = rig.WriteLog({100, 100, 100});
  for (auto& [id, node] : rig.nodes) {
    rig.Start(node);
  }
  StoreRig::Node& silent = rig.HolderOf(written.extent(), 0);
  silent.machine.Pause();
  rig.Mark(silent, false);
  Loop::current->At(Now() + 500ms, [&] { rig.SetDuty(silent, Duty::kEvicted); });
  const auto waiting = [](const RecoveryWait& wait) {
    EXPECT_FALSE(wait.hopeless);
    return false;
  };
  const RecoveredExtent recovered =
      rig.world.Run(RecoverExtent(rig.cluster, Epoch{9}, written.extent(), {}, waiting));
  EXPECT_EQ(recovered.stripes.size(), written.payloads.size());
}

}  // namespace
}  // namespace harbor
