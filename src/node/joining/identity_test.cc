#include "node/joining/identity.h"

#include "core/base/checksum.h"
#include "testkit/fakes/test_errors.h"
#include "testkit/world/world.h"

namespace harbor {
namespace {

TEST(Identity, OfAnEarlierReleaseIsRead) {
  sim::World world;
  const std::shared_ptr<Disk> disk = world.tester().disk();
  disk->Open("identity", true)
      ->Write(0, "\x92\xa7\x01\x94\x04\xa1\x6e\x02\xc2\xce\xcf\x7b\xea\x44");
  EXPECT_EQ(PackIdentity(world.Run(LoadIdentity(disk)).value_or(Identity{})),
            PackIdentity({ClusterId{4}, "n", 2}));
}

TEST(Identity, OfAnUnknownVersionIsRefusedAndNotRewrittenAsDamaged) {
  sim::World world;
  const std::shared_ptr<Disk> disk = world.tester().disk();
  const Bytes record = PackVersioned(2, Identity{});
  disk->Open("identity", true)->Write(0, Pack(std::pair(record, Crc32c(record))));
  EXPECT_TRUE(FailedWith(world.Attempt(LoadIdentity(disk)), Fault::kRefused,
                         "the identity file has format version 2"));
}

TEST(Identity, TellsARottenFileFromAMissingOne) {
  sim::World world(1);
  sim::Machine& node = world.AddMachine("node");
  node.Start();
  const auto damaged = [&] { return world.Run(node.Call(IdentityIsDamaged(node.disk()))); };
  EXPECT_FALSE(damaged());
  world.Run(node.Call(SaveIdentity(node.disk(), {ClusterId{7}, "node"})));
  EXPECT_FALSE(damaged());
  node.drive().FlipBit("identity", 5);
  EXPECT_TRUE(damaged());
}

TEST(Identity, InALostSectorIsDamagedButOnADiskThatReadsNothingIsUnknown) {
  sim::World world;
  const std::shared_ptr<Disk> disk = world.tester().disk();
  world.Run(SaveIdentity(disk, {ClusterId{7}, "node"}));
  disk->Open("other", true)->Write(0, "sound");
  world.tester().drive().BreakSector("identity", 0);
  EXPECT_TRUE(world.Run(IdentityIsDamaged(disk)));
  world.tester().drive().dead = true;
  EXPECT_TRUE(world.Attempt(LoadIdentity(disk)).Is(Fault::kIo));
}

}  // namespace
}  // namespace harbor
