#include "testkit/world/world.h"

#include <gtest/gtest.h>

namespace harbor::sim {
namespace {

struct Echo {
  static constexpr std::string_view kMethod = "test.echo";
  using Reply = int;
  int number = 0;
  int sleep_ms = 0;
  HARBOR_FIELDS(number, sleep_ms);
};

Task<int> AnswerEcho(Echo echo, std::vector<int>* seen) {
  seen->push_back(echo.number);
  co_await Sleep(echo.sleep_ms * 1ms);
  co_return echo.number;
}

struct Pair {
  explicit Pair(uint64_t seed = 1, const std::string& site = "main")
      : world(seed), node(world.AddMachine("node", site)) {
    RpcServer& server = node.Own(std::make_unique<RpcServer>());
    server.Handle<Echo>([this](Echo echo) { return AnswerEcho(echo, &seen); });
    node.network().Serve(&server);
  }
  Task<int> Send(Echo echo) { return world.network().Call(AnyoneAt(node.address()), echo); }
  Result<int> Call(Echo echo = {}) { return world.Attempt(Send(echo)); }

  std::vector<int> seen;
  World world;
  Machine& node;
};

TEST(SimNetwork, DeadProcessIsUnreachableAndDeadMachineIsSilent) {
  Pair pair;
  EXPECT_EQ(*pair.Call({7}), 7);
  pair.world.After(10ms, [&] { pair.node.Crash(); });
  EXPECT_TRUE(pair.Call({.sleep_ms = 100}).Is(Fault::kUnreachable));
  EXPECT_TRUE(pair.Call().Is(Fault::kUnreachable));
  pair.node.LosePower();
  EXPECT_TRUE(pair.Call().Is(Fault::kTimeout));
}

TEST(SimNetwork, PausedProcessHandlesOldRequestsOnWaking) {
  Pair pair;
  pair.node.Pause();
  EXPECT_TRUE(pair.Call({1}).Is(Fault::kTimeout));
  EXPECT_TRUE(pair.seen.empty());
  pair.node.Resume();
  EXPECT_EQ(*pair.Call({2}), 2);
  EXPECT_EQ(pair.seen, (std::vector{1, 2}));
}

TEST(SimNetwork, OneWayCutLosesOnlyTheReply) {
  Pair pair;
  pair.world.fabric().CutOneWay("node", "tester");
  EXPECT_TRUE(pair.Call({1}).Is(Fault::kTimeout));
  EXPECT_EQ(pair.seen, std::vector{1});
}

TEST(SimNetwork, AnotherSiteIsAnotherCluster) {
  Pair pair(1, "dr");
  EXPECT_TRUE(pair.Call().Is(Fault::kRefused));
  EXPECT_GE(pair.world.elapsed(), 40ms);
}

std::pair<uint64_t, std::vector<int>> SendMany(uint64_t seed, double fault_chance) {
  Pair pair(seed);
  pair.world.fabric().within_site.reordering = fault_chance;
  pair.world.fabric().within_site.duplication = fault_chance;
  for (int number = 0; number < 100; ++number) {
    (void)pair.Send({number});
  }
  pair.world.RunFor(1s);
  return {pair.world.trace_hash(), pair.seen};
}

TEST(SimNetwork, KeepsOrderUnlessToldOtherwise) {
  const std::vector<int> calm = SendMany(1, 0).second;
  EXPECT_EQ(calm.size(), 100);
  EXPECT_TRUE(std::ranges::is_sorted(calm));
  const std::vector<int> rough = SendMany(1, 0.2).second;
  EXPECT_GT(rough.size(), 100);
  EXPECT_FALSE(std::ranges::is_sorted(rough));
}

TEST(World, SeedReplaysExactly) {
  EXPECT_EQ(SendMany(5, 0.2), SendMany(5, 0.2));
  EXPECT_NE(SendMany(5, 0.2).first, SendMany(6, 0.2).first);
}

Task<> WriteTwoFiles(std::shared_ptr<Disk> disk) {
  co_await Blocking([disk] {
    for (const char* name : {"first", "second"}) {
      const auto file = disk->Open(name, true);
      file->Write(0, Bytes(4096, 'x'));
      file->Sync();
      disk->SyncFolder(".");
    }
  });
}

TEST(Drive, PowerCanFailInsideOffloadedWork) {
  World world;
  Machine& node = world.AddMachine("node");
  node.LosePowerAfter(6, Drive::Unsynced::kLost);
  EXPECT_TRUE(world.Attempt(node.Call(WriteTwoFiles(node.disk()))).Is(Fault::kUnreachable));
  EXPECT_FALSE(node.running());
  EXPECT_EQ(node.drive().Files(), (std::map<std::string, uint64_t>{{"first", 4096}}));
}

TEST(Drive, UnsyncedWritesAreLostKeptOrTorn) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    World world(seed);
    Machine& node = world.AddMachine("node");
    world.Run(node.Call(WriteTwoFiles(node.disk())));
    node.disk()->Open("first", false)->Write(0, Bytes(4096, 'y'));
    node.LosePower();
    node.Start();
    const auto kept = std::ranges::count(node.disk()->Open("first", false)->Read(0, 4096), 'y');
    outcomes.insert(kept == 0 ? "lost" : kept == 4096 ? "kept" : "torn");
    EXPECT_EQ(node.disk()->Open("second", false)->Read(0, 5000), Bytes(4096, 'x'));
  }
  EXPECT_EQ(outcomes.size(), 3);
}

TEST(Drive, FillsUpAndRollsBack) {
  World world;
  Machine& node = world.AddMachine("node");
  const Drive::Image empty = node.drive().SyncedImage();
  node.drive().capacity = 5000;
  EXPECT_TRUE(world.Attempt(WriteTwoFiles(node.disk())).Is(Fault::kNoSpace));
  EXPECT_EQ(node.drive().UsedBytes(), 4096);
  node.drive().Restore(empty);
  EXPECT_EQ(node.drive().UsedBytes(), 0);
}

TEST(Etcd, ComparesRevisionsAndWakesWatchers) {
  World world;
  const auto first = world.Run(world.meta().Commit({.expect = {{"a", 0}}, .put = {{"a", "1"}}}));
  EXPECT_TRUE(first.applied);
  const auto second =
      world.Run(world.meta().Commit({.expect = {{"a", 0}}, .put = {{"a", "2"}}, .get = {"a"}}));
  EXPECT_FALSE(second.applied);
  EXPECT_EQ(second.got.at(0).value, "1");
  EXPECT_TRUE(world.Run(world.meta().Watch("a", first.revision)).records.empty());
  world.After(1s, [&] { world.etcd().Apply({.put = {{"ab", "3"}}}); });
  EXPECT_EQ(world.Run(world.meta().Watch("a", first.revision)).records.at(0).value, "3");
}

TEST(Etcd, FailedCommitMayTakeEffectLater) {
  World world;
  world.etcd().late_commit_chance = 1;
  EXPECT_TRUE(world.Attempt(world.meta().Commit({.put = {{"a", "1"}}})).Is(Fault::kTimeout));
  EXPECT_EQ(world.etcd().Get("a").revision, 0);
  world.RunFor(5s);
  EXPECT_EQ(world.etcd().Get("a").value, "1");
}

}  // namespace
}  // namespace harbor::sim
