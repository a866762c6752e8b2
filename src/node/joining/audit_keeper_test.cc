#include "node/joining/audit_keeper.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "cluster/members/records/audit_trail.h"
#include "testkit/world/world.h"

namespace harbor {
namespace {

class AuditTrailTest : public testing::Test {
 protected:
  AuditTrailTest() { spdlog::set_level(spdlog::level::warn); }

  void Append(uint64_t run, WallMs time_ms, std::string command = "promote") {
    world_.Run(AppendToTrail(world_.meta(),
                             {.run = run, .time_ms = time_ms, .command = std::move(command)}));
  }
  AuditTrail Trail() { return TrailIn(world_.Run(world_.meta().Read(std::string(kAuditPrefix)))); }
  std::vector<uint64_t> Runs() {
    std::vector<uint64_t> runs;
    std::ranges::transform(Trail(), std::back_inserter(runs), &AuditEvent::run);
    return runs;
  }

  // As after `recover`, if etcd was lost.
  void StartKeeper(ClusterId id = ClusterId{1}) {
    const Settings settings{.version = 1, .id = id};
    world_.etcd().Apply({.put = {{SettingsKey(), PackMeta(settings)},
                                 {LineageKey(settings), ""},
                                 {MemberKey("n"), PackMeta(Member{.name = "n", .up = true})}}});
    View view = world_.Run(ReadView(world_.meta()));
    node_.Start();
    const auto entered = node_.Enter();
    Cluster& cluster = node_.Own(
        std::make_unique<Cluster>(node_.network(), node_.meta(), NodeIdOf("n"), std::move(view)));
    node_.Spawn(KeepAuditTrail(cluster, node_.disk()));
  }

  using Ids = std::vector<uint64_t>;
  sim::World world_;
  sim::Machine& node_ = world_.AddMachine("n");
};

TEST_F(AuditTrailTest, KeepsOnlyTheLatestEventsWhateverTheClocks) {
  StartKeeper();
  for (uint64_t run = 1; run <= kMostAuditEvents + 5; ++run) {
    Append(run, 1'000'000 - run);
  }
  Append(9999, 0, std::string(kMiB, 'x'));
  world_.RunFor(5s);
  const AuditTrail trail = Trail();
  ASSERT_EQ(trail.size(), kMostAuditEvents);
  EXPECT_EQ(trail.front().run, 7);
  EXPECT_EQ(trail.back().command.size(), kMostAuditCommandBytes);
  EXPECT_LT(world_.etcd().records().size(), kMostAuditEvents + 5);

  world_.etcd().on_commit = [](auto&) { ADD_FAILURE() << "a whole trail is written again"; };
  world_.RunFor(30s);
}

TEST_F(AuditTrailTest, CommandsThatRunAtOnceAreAllRecorded) {
  for (uint64_t run = 1; run <= 20; ++run) {
    world_.tester().Spawn(AppendToTrail(world_.meta(), {.run = run}));
  }
  world_.RunFor(5s);
  EXPECT_EQ(Trail().size(), 20);
}

TEST_F(AuditTrailTest, ALongCommandIsCutBetweenCharacters) {
  std::string command;
  while (command.size() <= kMostAuditCommandBytes) {
    command += "é";
  }
  Append(1, 100, command);
  EXPECT_TRUE(Trail().back().command.ends_with("é..."));
}

TEST_F(AuditTrailTest, KeepsTheLastSecondBeforeEtcdIsLost) {
  StartKeeper();
  world_.RunFor(5s);
  for (uint64_t run = 1; run <= 3; ++run) {
    Append(run, 100 * run);
    world_.RunFor(100ms);
  }
  node_.LosePower();
  world_.etcd().Wipe();
  StartKeeper();
  world_.RunFor(5s);
  EXPECT_EQ(Runs(), (Ids{1, 2, 3}));
}

TEST_F(AuditTrailTest, OutlastsAnEtcdThatIsRestoredOrLost) {
  StartKeeper();
  Append(1, 100);
  const auto restore = world_.etcd().Backup();
  Append(2, 200);
  world_.RunFor(5s);
  node_.LosePower();
  restore();
  Append(3, 300);
  StartKeeper();
  world_.RunFor(5s);
  EXPECT_EQ(Runs(), (Ids{1, 2, 3}));

  world_.etcd().Wipe();
  Append(4, 400);
  world_.RunFor(30s);
  EXPECT_EQ(Runs(), Ids{4});
  StartKeeper();
  world_.RunFor(5s);
  Append(5, 500);
  EXPECT_EQ(Runs(), (Ids{1, 2, 3, 4, 5}));
}

TEST_F(AuditTrailTest, DamagedRecordsAreMended) {
  Append(1, 100);
  for (const char* key : {"harbor/audit/0", "harbor/audit/head"}) {
    StartKeeper();
    world_.RunFor(5s);
    for (size_t member = 0; member < sim::Etcd::kMembers; ++member) {
      world_.etcd().FlipBit(member, key, 70);
    }
  }
  StartKeeper();
  world_.RunFor(5s);
  Append(2, 200);
  EXPECT_EQ(Runs(), (Ids{1, 2}));
}

TEST_F(AuditTrailTest, AnotherClustersCopyIsNotUsed) {
  Append(1, 100);
  StartKeeper();
  world_.RunFor(5s);
  world_.etcd().Wipe();
  StartKeeper(ClusterId{2});
  world_.RunFor(5s);
  EXPECT_EQ(Runs(), Ids{});
}

}  // namespace
}  // namespace harbor
