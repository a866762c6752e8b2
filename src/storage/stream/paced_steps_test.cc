#include <gtest/gtest.h>

#include "testkit/fakes/store_rig.h"

namespace harbor {
namespace {

struct PacedWrite {
  Duration took;
  size_t appends = 0;  // To each holder.
  size_t largest_append = 0;
};

PacedWrite WriteAtPace(Code code, size_t bytes, uint64_t bytes_per_second, Duration sync_time) {
  StoreRig rig(code, code.width());
  for (auto& [id, node] : rig.nodes) {
    node.machine.drive().sync_time = sync_time;
  }
  PacedWrite write;
  rig.world.fabric().intercept = [&](const auto& message) {
    if (message.method == AppendBlocks::kMethod && message.reply == nullptr) {
      ++write.appends;
      const size_t size = Unpack<AppendBlocks>(message.request).bytes.size();
      write.largest_append = std::max(write.largest_append, size);
    }
    return sim::Fabric::Fate{};
  };
  const Bytes payload = RandomBytes(rig.world.rng(), bytes);
  const Instant start = Now();
  const DraftExtent stored =
      rig.world.Run(WriteTableExtent(rig.cluster, rig.ids, payload, Priority::kFlush,
                                     Layout::kLayeredCells, [=] { return bytes_per_second; }));
  write.took = Now() - start;
  write.appends /= code.width();
  EXPECT_TRUE(rig.world.Run(rig.ReadAll(stored.extent)) == std::vector{payload});
  return write;
}

TEST(PacedSteps, AFastPaceIsKeptInShortSteps) {
  for (const Code code : {Code{1, 2}, Code{10, 4}}) {
    const PacedWrite write = WriteAtPace(code, 12 * kMiB, 60 * kMiB, 300us);
    EXPECT_LT(write.largest_append * code.k, 2 * kMiB);
    EXPECT_GT(write.took, 170ms);
    EXPECT_LT(write.took, 230ms);
  }
}

TEST(PacedSteps, SlowHoldersGetLongerStepsAndKeepThePace) {
  const PacedWrite write = WriteAtPace({1, 2}, 16 * kMiB, 16 * kMiB, 50ms);
  EXPECT_LT(write.took, 1300ms);
}

TEST(PacedSteps, ASlowPaceCostsTenSyncsASecond) {
  const PacedWrite write = WriteAtPace({10, 4}, 4 * kMiB, 4 * kMiB, 300us);
  EXPECT_GT(write.took, 900ms);
  EXPECT_LE(write.appends, 11);
}

}  // namespace
}  // namespace harbor
