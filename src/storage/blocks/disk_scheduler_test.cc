#include "storage/blocks/disk_scheduler.h"

#include <gtest/gtest.h>

#include "testkit/world/world.h"

namespace harbor {
namespace {

struct Rig {
  Task<Done> Work(Priority priority, size_t bytes = kMiB) {
    return scheduler.Run(priority, bytes, [this] { world.tester().loop().Block(10ms); });
  }

  Task<> KeepBusy(Priority priority) {
    while (true) {
      co_await Work(priority);
      ++served[priority];
    }
  }

  void Saturate(Priority priority) {
    for (int i = 0; i < 32; ++i) {
      scope.Spawn(KeepBusy(priority));
    }
  }

  sim::World world;
  DiskScheduler scheduler;
  std::map<Priority, size_t> served;
  Scope scope;
};

TEST(DiskScheduler, CommitsAndReadsNeverWaitBehindBulk) {
  Rig rig;
  rig.Saturate(Priority::kFlush);
  rig.Saturate(Priority::kRepair);
  for (const Priority priority : {Priority::kCommit, Priority::kRead}) {
    const Duration start = rig.world.elapsed();
    rig.world.Run(rig.Work(priority));
    EXPECT_LT(rig.world.elapsed() - start, 15ms);
  }
}

TEST(DiskScheduler, LowPrioritiesKeepAFloor) {
  Rig rig;
  for (const Priority priority :
       {Priority::kRead, Priority::kFlush, Priority::kRepair, Priority::kScrub}) {
    rig.Saturate(priority);
  }
  rig.world.RunFor(5s);
  const auto flushes = static_cast<double>(rig.served[Priority::kFlush]);
  EXPECT_NEAR(flushes / static_cast<double>(rig.served[Priority::kRepair]), 4, 0.5);
  EXPECT_NEAR(flushes / static_cast<double>(rig.served[Priority::kScrub]), 16, 2);
}

TEST(DiskScheduler, ItIsBusyDuringMoreThanATrickleOfDemandAndBrieflyAfter) {
  Rig rig;
  rig.Saturate(Priority::kRepair);
  for (int i = 0; i < 100; ++i) {
    rig.scheduler.NoteDemand(2 * kKiB);
    rig.world.RunFor(100ms);
    ASSERT_FALSE(rig.scheduler.busy());
  }
  rig.world.Run(rig.Work(Priority::kRead, 100 * kMiB));
  rig.world.RunFor(1s);
  EXPECT_TRUE(rig.scheduler.busy());
  rig.world.RunFor(1s);
  EXPECT_FALSE(rig.scheduler.busy());
}

TEST(DiskScheduler, AFullQueueRefusesAndCancelledWorkFreesIt) {
  Rig rig;
  auto waiting = std::make_unique<Gather<Done>>();
  for (int i = 0; i < 300; ++i) {
    waiting->Add(0, rig.Work(Priority::kRepair));
  }
  EXPECT_TRUE(rig.world.Run(waiting->Next())->result.Is(Fault::kUnavailable));
  waiting.reset();
  EXPECT_TRUE(rig.world.Attempt(rig.Work(Priority::kRepair), 20ms).ok());
}

}  // namespace
}  // namespace harbor
