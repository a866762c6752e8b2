// Branches. Every answer is checked against a ledger that begins with the parent's entries.

#include "cli/operate/branches.h"

#include <gtest/gtest.h>

#include <random>

#include "cli/operate/duties.h"
#include "cluster/members/placement/landing_streams.h"
#include "cluster/members/placement/placement.h"
#include "node/host/log_host.h"
#include "testkit/simulator/clocks_fixture.h"
#include "testkit/simulator/command.h"
#include "testkit/simulator/console.h"
#include "testkit/simulator/lost_etcd_fixture.h"
#include "testkit/simulator/lost_extents.h"

namespace harbor::simulate {
namespace {

using enum Clients::Request;

Plan WithSmallTables(Code code = {2, 2}) {
  Plan plan = MakePlan(Topology::kPair, code);
  plan.logs = 2;
  plan.sites[1].nodes = code.width() + code.m;
  plan.engine.buffer_bytes = 4 * kKiB;
  plan.engine.max_tables = 3;
  plan.options.repair.delay = 2s;
  return plan;
}

class Drill : public Scenario {
 public:
  explicit Drill(Plan plan = WithSmallTables(), uint64_t seed = 1)
      : Scenario(std::move(plan), seed) {
    Write(60);
    AwaitMirrored(*this, primary());
    // So that only a pin keeps a table that is replaced.
    dr().ChangeSettings([](Settings& settings) { settings.history = HistoryPolicy{}; });
    Checkpoint(dr());
    AwaitWatermark(Write(5));
    ReadAll(dr());
  }

  // Yields the branch's log 0.
  LogId Create(Site& site) {
    Console console(site);
    return Attempt(drills().Create(site, console, "drill"))->LogFor(kLog);
  }
  LogId Create() { return Create(dr()); }
  Result<> Drop() {
    Console console(dr());
    return Attempt(Drills::Drop(dr(), console, "drill"));
  }
  Position Use(LogId log, size_t writes = 3) {
    for (; writes > 0; --writes) {
      AwaitAnswer(*this, dr(), log, kReadThenWrite);
    }
    return AwaitAnswer(*this, dr(), log, kReadAll);
  }
  Node& OwnerOf(LogId log) {
    Await("the branch's owner", [&] { return dr().Owner(log) != nullptr; });
    return *dr().Owner(log);
  }
  // An engine reads all its tables when it opens.
  void Reopen(LogId log) { dr().Boot(OwnerOf(log)); }
  void End(Site& writer) {
    Finish(writer);
    drills().Finish();
  }
  void End() { End(primary()); }

  Operator user{*this};
};

Task<> RunCreate(Drill& drill, Command& command) {
  co_await drill.drills().Create(drill.dr(), command.Open(drill.dr()), "drill");
}

Task<> RunDrop(Drill& drill, Command& command) {
  return Drills::Drop(drill.dr(), command.Open(drill.dr()), "drill");
}

// Yields whether it had ended before that step.
bool KillAtStep(Drill& drill, Task<> (*verb)(Drill&, Command&), size_t step) {
  const Command command(std::bind_front(verb, std::ref(drill)), step);
  EXPECT_TRUE(drill.RunUntil([&] { return command.suspended() || command.ended(); }, 60s));
  drill.RunFor(20ms);  // Its last transaction may be on the way.
  return command.ended();
}

const Branch* FindOpen(const View& view) {
  const Branch* branch = view.settings.branches.Named("drill");
  return branch != nullptr && branch->stage == Branch::Stage::kOpen ? branch : nullptr;
}

void LoseEtcdAndRecover(Drill& drill) {
  drill.dr().etcd().Wipe();
  drill.RunFor(5s);
  drill.user.Complete("recover",
                      [&] { return drill.user.Recover(drill.dr(), ListedNodes(drill.dr())); });
}

TEST(Branches, BorrowTablesAndKeepTheirWritesToThemselves) {
  Drill drill;
  const LogId log = drill.Create();
  const DirectoryState state = StateOf(drill, drill.dr(), log);
  EXPECT_EQ(state.trimmed.position, state.fork->position);
  const size_t writes = drill.dr().ledger(Drill::kLog).Writes();
  drill.Use(log, 10);
  drill.AwaitWatermark(drill.Write(4));
  drill.ReadAll(drill.dr());
  drill.Use(log, 0);
  EXPECT_EQ(drill.dr().ledger(log).Writes(), writes + 10);
  EXPECT_EQ(drill.dr().ledger(Drill::kLog).Writes(), writes + 4);
  drill.End();
}

TEST(Branches, SurviveTheLossOfFourNodesWithBothOwners) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    Drill drill(WithSmallTables({10, 4}), seed);
    const LogId log = drill.Create();
    const Position last = drill.Use(log, 20);
    std::set<NodeId> lost = {drill.OwnerOf(log).id(), drill.Owner(drill.dr()).id()};
    while (lost.size() < 4) {
      lost.insert(drill.rng().Pick(drill.dr().nodes()).id());
    }
    for (const NodeId node : lost) {
      drill.dr().Destroy(drill.dr().node(node));
    }
    EXPECT_GT(drill.Use(log), last);
    drill.dr().ReplaceGoneNodes();
    drill.End();
  }
}

Task<Bytes> ReadBorrowed(DirectoryFiles& files, const DirectoryState& state) {
  Bytes all;
  for (const auto& [name, file] : StoredFiles(state.files)) {
    if (state.IsBorrowed(file)) all += co_await files.Read(name, 0, file.size, Priority::kRead);
  }
  co_return all;
}

TEST(Branches, ReadTablesThatTheParentHasReplacedAndMovedToOtherHolders) {
  Plan plan = WithSmallTables();
  plan.engine.max_tables = 8;
  plan.engine.buffer_bytes = 16 * kKiB;
  Drill drill(plan);
  const LogId log = drill.Create();
  Node& owner = drill.OwnerOf(log);
  OpenLog& open_log = dynamic_cast<LogHost&>(owner.core->logs()).Get(log).open_log;
  std::optional<DirectoryFiles> files;
  {
    const auto entered = owner.machine.Enter();
    files.emplace(open_log.context, *open_log.directory, nullptr);
  }
  const auto read = [&] {
    return *drill.Attempt(owner.machine.Call(ReadBorrowed(*files, open_log.state())));
  };
  *drill.Attempt(owner.machine.Call(files->LocateBorrowed()));
  const Bytes before = read();
  ASSERT_FALSE(before.empty());

  const auto has_lent_file = [&] {
    return std::ranges::any_of(
        StateOf(drill, drill.dr(), Drill::kLog).files, [&](const auto& file) {
          return !file.second.extents.empty() &&
                 open_log.state().table_uses.contains(file.second.extents.front());
        });
  };
  while (has_lent_file()) {
    drill.AwaitWatermark(drill.Write(3));
    drill.Checkpoint(drill.dr());
  }
  for (Node* node : AllOf(drill.dr())) {
    if (node == &owner) continue;
    drill.dr().Destroy(*node);
    drill.dr().ReplaceGoneNodes();
    AwaitRepaired(drill, drill.dr());
  }
  EXPECT_EQ(read(), before);
  files.reset();
  drill.Reopen(log);
  drill.End();
}

TEST(Branches, AreMadeAndDroppedWhereverTheCommandOrAnOwnerIsKilled) {
  for (size_t step = 1, ended = 0; ended < 2; ++step) {
    Drill drill(WithSmallTables(), step);
    const auto kill_an_owner = [&] {
      const View view = drill.dr().view();
      const LogId log = step % 2 == 0 ? Drill::kLog : AllLogs(view).back();
      if (step % 3 != 0) drill.dr().Boot(drill.dr().node(view.OwnerOf(log).node));
    };
    ended = KillAtStep(drill, RunCreate, step) ? 1 : 0;
    kill_an_owner();
    if (FindOpen(drill.dr().view()) == nullptr) drill.Create();
    drill.Use(FindOpen(drill.dr().view())->LogFor(Drill::kLog));
    ended += KillAtStep(drill, RunDrop, step) ? 1 : 0;
    kill_an_owner();
    ASSERT_TRUE(drill.Drop().ok());
    EXPECT_TRUE(drill.dr().view().settings.branches.all.empty());
    drill.End();
  }
}

TEST(Branches, ACommandGoesOnAfterEitherOwnerDiesAtAnyStep) {
  for (size_t step = 1;; ++step) {
    Drill drill(WithSmallTables(), step);
    Command command(std::bind_front(RunCreate, std::ref(drill)), step);
    drill.RunUntil([&] { return command.suspended() || command.ended(); }, 60s);
    if (command.ended()) break;
    drill.RunFor(drill.rng().Between(0ms, 5ms));
    const View view = drill.dr().view();
    const LogId log = drill.rng().Chance(0.5) ? Drill::kLog : AllLogs(view).back();
    drill.dr().node(view.OwnerOf(log).node).machine.LosePower();
    command.Resume();
    drill.Await("the command's end", [&] { return command.ended(); });
    ASSERT_TRUE(command.outcome().ok()) << command.outcome().error().what();
    drill.End();
  }
}

TEST(Branches, AreOpenOrGoneAfterEtcdIsLostAtAnyStep) {
  for (size_t step = 1, ended = 0; ended < 2; step += 2) {
    Drill drill(WithSmallTables(), step);
    ended = KillAtStep(drill, RunCreate, step) ? 1 : 0;
    LoseEtcdAndRecover(drill);
    EXPECT_TRUE(ended == 0 || FindOpen(drill.dr().view()) != nullptr);
    if (FindOpen(drill.dr().view()) == nullptr) drill.Create();
    drill.Use(FindOpen(drill.dr().view())->LogFor(Drill::kLog));
    const bool dropped = KillAtStep(drill, RunDrop, step);
    ended += dropped ? 1 : 0;
    LoseEtcdAndRecover(drill);
    EXPECT_FALSE(dropped && FindOpen(drill.dr().view()) != nullptr);
    drill.End();
  }
}

TEST(Branches, KeepTheirWritesIfOnlyTheirOwnLogsKnewThatTheyWereOpen) {
  Drill drill;
  Console console(drill.dr());
  const BranchOrder order{"drill", *drill.Attempt(FindPastMoment(console, {}))};
  const Branch branch = *drill.Attempt(MakeBranch(console, order));
  drill.intercept = [](const Drill::Message& message) {
    if (message.method != AppendBlocks::kMethod || message.to.site != "dr") return Drill::Fate{};
    const CopyId copy = Unpack<AppendBlocks>(message.request).copy;
    return Drill::Fate{.lost = Raw(copy.log) < 2 && copy.kind == StreamKind::kDirectory};
  };
  *drill.Attempt(OpenBranch(console, branch));
  const Position last = drill.Use(branch.LogFor(Drill::kLog));
  CutPower(AllOf(drill.dr()));
  drill.intercept = nullptr;
  drill.dr().BootStopped();
  LoseEtcdAndRecover(drill);
  EXPECT_TRUE(drill.dr().view().settings.TakesEntries());
  EXPECT_GT(drill.Use(branch.LogFor(Drill::kLog)), last);
  drill.End();
}

TEST(Branches, GoOnThroughPromotionRejoinAndReseed) {
  Drill drill;
  const LogId log = drill.Create();
  drill.Use(log);
  const auto hand_to = [&](Site& to, Site& from, bool reseed) {
    drill.user.Complete("promote", [&] { return drill.user.Promote(to, false); });
    drill.Use(log);
    drill.user.Complete("rejoin", [&] { return drill.user.Rejoin(from, to, reseed); });
    drill.Finish(to);
    drill.Reopen(log);
    drill.Use(log, 1);
  };
  hand_to(drill.dr(), drill.primary(), false);
  hand_to(drill.primary(), drill.dr(), true);
  drill.End();
}

TEST(Branches, AreNotCalledDroppedByAnEtcdThatNeverHadThem) {
  Drill drill;
  Console console(drill.dr());
  EXPECT_TRUE(drill.Attempt(DropBranch(console, {12, "drill"})).Is(Fault::kUnavailable));
}

// Their logs have the same ids.
TEST(Branches, OfTwoSitesNeverMeet) {
  Drill drill;
  const LogId log = drill.Create(drill.primary());
  drill.user.Complete("switchover",
                      [&] { return drill.user.Switchover(drill.primary(), drill.dr()); });
  ASSERT_EQ(drill.Create(), log);
  drill.RunFor(2s);
  AwaitAnswer(drill, drill.primary(), log, kReadThenWrite);
  drill.End(drill.dr());
}

TEST(Branches, AnOwnerThatSleptThroughADropAnswersNobody) {
  Drill drill;
  const LogId old = drill.Create();
  drill.Use(old);
  Node& sleeper = drill.OwnerOf(old);
  sleeper.machine.Pause();
  ASSERT_TRUE(drill.Drop().ok());
  drill.AwaitWatermark(drill.Write(5));
  const LogId next = drill.Create();
  ASSERT_EQ(OwnerKey(next), OwnerKey(old));
  drill.Use(next);
  Gather<Position> requests;
  for (const auto request : {kRead, kBlindWrite}) {
    requests.Add(0, drill.clients().Send(drill.dr(), sleeper, old, request));
  }
  sleeper.machine.Resume();
  while (requests.pending() > 0) {
    EXPECT_FALSE(drill.Attempt(requests.Next())->value().result.ok());
  }
  drill.End();
}

TEST(Branches, GetNoSpaceWhileTheMirrorStillHasSome) {
  Drill drill;
  const LogId log = drill.Create();
  drill.Use(log);
  for (Node& node : drill.dr().nodes()) {
    sim::Drive& drive = node.machine.drive();
    drive.capacity = drive.UsedBytes() + 2 * drill.plan().options.blocks.disk_reserve + 256 * kKiB;
  }
  drill.Await("a refusal", [&] {
    for (int write = 0; write < 20; ++write) {
      if (drill.Attempt(drill.clients().Send(drill.dr(), log, kBlindWrite)).Is(Fault::kNoSpace)) {
        return true;
      }
    }
    return false;
  });
  for (Node& node : drill.dr().nodes()) {
    const sim::Drive& drive = node.machine.drive();
    EXPECT_GT(drive.capacity - drive.UsedBytes(), drill.plan().options.blocks.disk_reserve * 7 / 4);
  }
  drill.AwaitWatermark(drill.Write(5));
  drill.Use(log, 0);
  ASSERT_TRUE(drill.Drop().ok());
  drill.End();
}

class SetNoise final : public Job {
 public:
  SetNoise(int key, int seed) : key_(key), seed_(seed) {}
  void Run(Transaction& transaction) override {
    Bytes value(16 * kKiB, 0);
    std::ranges::generate(value, std::mt19937(seed_));
    transaction.SetString(fmt::format("noise{}", key_), value, 0);
    transaction.EndEntry();
  }

 private:
  const int key_;
  const int seed_;
};

Task<Position> SubmitNoise(Node& owner, LogId log, int key, int seed) {
  co_return co_await owner.Find(log)->Submit(std::make_shared<SetNoise>(key, seed)).Get();
}

struct Waits {
  Duration mean{};
  Duration longest{};
  int long_ones = 0;  // Of 500 ms or more.
};

// Of a mirror that only overwrites one key, on disks that hold some seconds of its writes.
Waits WaitsOnTinyDisks(bool fills_branch, Duration gap) {
  Plan plan = WithSmallTables();
  plan.options.blocks.disk_reserve = 128 * kKiB;
  plan.engine.buffer_bytes = 64 * kKiB;
  Drill drill(plan);
  const LogId branch = drill.Create();
  for (Node& node : drill.dr().nodes()) {
    node.machine.drive().capacity = node.machine.drive().UsedBytes() + 896 * kKiB;
  }
  const auto set = [&](Node& owner, LogId log, int key, int seed) {
    return drill.Attempt(owner.machine.Call(SubmitNoise(owner, log, key, seed)));
  };
  for (int key = 0; fills_branch && key < 500; ++key) {
    drill.RunFor(20ms);
    if (Node* owner = drill.dr().Owner(branch)) std::ignore = set(*owner, branch, key, key);
  }
  constexpr int kWrites = 150;
  Waits waits;
  for (int i = 0; i < kWrites; ++i) {
    drill.RunFor(gap);
    const Position last = *set(drill.Owner(drill.primary()), Scenario::kLog, 0, i);
    const Duration began = drill.world().elapsed();
    drill.RunUntil([&] { return drill.Watermark() >= last; }, 10s);
    const Duration wait = drill.world().elapsed() - began;
    waits.mean += wait / kWrites;
    waits.longest = std::max(waits.longest, wait);
    waits.long_ones += wait >= 500ms;
  }
  return waits;
}

TEST(Branches, OneThatIsWrittenUntilItIsFullDoesNotStallTheMirror) {
  for (const bool fills_branch : {false, true}) {
    SCOPED_TRACE(fills_branch);
    EXPECT_LT(WaitsOnTinyDisks(fills_branch, 200ms).longest, 500ms);
    // The sink paces such a flood by the room, for up to a second. A branch that stayed would halve
    // that pace.
    const Waits flooded = WaitsOnTinyDisks(fills_branch, 20ms);
    EXPECT_LT(flooded.mean, 125ms);
    EXPECT_LE(flooded.long_ones, 5);
    EXPECT_LT(flooded.longest, 1s);
  }
}

Task<Position> OverwriteNoise(Drill& drill, int key, int seed) {
  Node& owner = drill.Owner(drill.primary());
  return owner.machine.Call(SubmitNoise(owner, Drill::kLog, key, seed));
}

TEST(Branches, OneThatIsKeptTooLongGoesAfterHistoryAndBeforeTheDisksAreFull) {
  constexpr int kKeys = 100;
  Plan plan = WithSmallTables();
  plan.options.blocks.disk_reserve = 2 * kMiB;
  plan.engine.buffer_bytes = 256 * kKiB;
  Drill drill(plan);
  const auto overwrite_all = [&](int round) {
    Position last = 0;
    for (int key = 0; key < kKeys; ++key) {
      last = *drill.Attempt(OverwriteNoise(drill, key, round * kKeys + key));
    }
    drill.AwaitWatermark(last);
    drill.Checkpoint(drill.dr());
  };
  overwrite_all(0);
  drill.Create();
  overwrite_all(1);
  drill.dr().ChangeSettings(
      [](Settings& settings) { settings.history = HistoryPolicy{24h / 1ms}; });
  overwrite_all(2);
  const auto has_history = [&] { return !StateOf(drill, drill.dr()).past.stretches.empty(); };
  ASSERT_TRUE(has_history());

  for (Node& node : drill.dr().nodes()) {
    node.machine.drive().capacity = node.machine.drive().UsedBytes() + 5 * kMiB;
  }
  bool outlived_history = false;
  // Another program fills the disks.
  while (!drill.dr().view().settings.branches.all.empty()) {
    ASSERT_TRUE(HasRoom(drill.dr().view()));
    outlived_history = !has_history();
    for (Node& node : drill.dr().nodes()) {
      node.machine.drive().capacity -= 96 * kKiB;
    }
    drill.RunFor(1s);
  }
  EXPECT_TRUE(outlived_history);
  drill.AwaitWatermark(drill.Write(5));
  drill.drills().Finish();
}

TEST(Branches, ASmallOneIsDroppedNeitherForAFloorNorForSilence) {
  Plan plan = WithSmallTables();
  plan.options.blocks.disk_reserve = 2 * kMiB;
  plan.engine.buffer_bytes = 256 * kKiB;
  Drill drill(plan);
  drill.dr().ChangeSettings(
      [](Settings& settings) { settings.history = HistoryPolicy{24h / 1ms, 24h / 1ms}; });
  for (int round = 0; round < 3; ++round) {
    for (int i = 0; i < 50; ++i) {
      drill.AwaitWatermark(*drill.Attempt(OverwriteNoise(drill, 0, 50 * round + i)));
    }
    drill.Checkpoint(drill.dr());
  }
  drill.Create();
  for (Node& node : drill.dr().nodes()) {
    node.machine.drive().capacity = node.machine.drive().UsedBytes() + 5 * kMiB;
  }
  for (; !IsDownTo(drill.dr().view(), Headroom::kTight); drill.RunFor(1s)) {
    for (Node& node : drill.dr().nodes()) {
      node.machine.drive().capacity -= 96 * kKiB;
    }
  }
  drill.RunFor(10s);
  ASSERT_TRUE(HasRoom(drill.dr().view()));
  ASSERT_NE(FindOpen(drill.dr().view()), nullptr);
  drill.intercept = [](const Drill::Message& message) {
    return Drill::Fate{.lost = message.method == GetNodeStatus::kMethod};
  };
  drill.RunFor(20s);
  EXPECT_NE(FindOpen(drill.dr().view()), nullptr);
}

TEST(Branches, AllGoOnceTheDisksAreFullThoughTheNodeThatDropsThemDies) {
  Drill drill;
  const LogId log = drill.Create();
  drill.Use(log);
  Console console(drill.dr());
  *drill.Attempt(MakeBranch(console, {"export", *drill.Attempt(FindPastMoment(console, {}))}));
  const uint64_t capacity = drill.dr().nodes().front().machine.drive().capacity;
  for (Node& node : drill.dr().nodes()) {
    sim::Drive& drive = node.machine.drive();
    drive.capacity = drive.UsedBytes() + drill.plan().options.blocks.disk_reserve / 2;
  }
  drill.Await("the drop", [&] { return FindOpen(drill.dr().view()) == nullptr; });
  drill.dr().Owner(Drill::kLog)->machine.LosePower();
  drill.Await("both ends", [&] { return drill.dr().view().settings.branches.all.empty(); });
  for (Node& node : drill.dr().nodes()) {
    node.machine.drive().capacity = capacity;
  }
  drill.End();
}

// Yields how to undo that.
std::function<void()> FillDisk(Drill& drill, Node& node) {
  sim::Drive& drive = node.machine.drive();
  const uint64_t full = drive.UsedBytes() + drill.plan().options.blocks.disk_reserve / 2;
  return [&drive, before = std::exchange(drive.capacity, full)] { drive.capacity = before; };
}

Plan WithNoSpareNode() {
  Plan plan = WithSmallTables();
  plan.sites[1].nodes = plan.sites[1].code.width();
  return plan;
}

TEST(Branches, OutlastADiskThatIsFullForAMoment) {
  Drill drill(WithNoSpareNode());
  const LogId log = drill.Create();
  const auto free_it = FillDisk(drill, drill.dr().nodes().front());
  drill.Await("a full site", [&] { return !HasRoom(drill.dr().view()); });
  free_it();
  drill.RunFor(10s);
  ASSERT_NE(FindOpen(drill.dr().view()), nullptr);
  drill.Use(log);
  drill.End();
}

TEST(Branches, StayWhileTooFewNodesAreUpForTheirRoomToHelp) {
  Drill drill(WithNoSpareNode());
  const LogId log = drill.Create();
  Node& owner = drill.Owner(drill.dr());
  Nodes others = AllOf(drill.dr());
  std::erase(others, &owner);
  others.back()->machine.LosePower();
  const auto free_it = FillDisk(drill, owner);
  drill.RunFor(20s);
  free_it();
  drill.RunFor(3s);
  drill.dr().BootStopped();
  ASSERT_NE(FindOpen(drill.dr().view()), nullptr);
  drill.Use(log);
  drill.End();
}

TEST(Branches, GoOnceEnoughNodesAreBackAtAFullSite) {
  Drill drill(WithNoSpareNode());
  drill.Create();
  Nodes others = AllOf(drill.dr());
  std::erase(others, &drill.Owner(drill.dr()));
  others.back()->machine.LosePower();
  FillDisk(drill, *others.front());
  drill.RunFor(60s);
  ASSERT_NE(FindOpen(drill.dr().view()), nullptr);
  drill.dr().BootStopped();
  drill.RunFor(30s);
  EXPECT_TRUE(drill.dr().view().settings.branches.all.empty());
}

TEST(Branches, GoThoughAnotherProgramKeepsTakingEveryFreeByte) {
  Plan plan = WithNoSpareNode();
  plan.options.blocks.disk_reserve = 1 * kMiB;
  plan.engine.buffer_bytes = 64 * kKiB;
  Drill drill(plan);
  for (int key = 0; key < 200; ++key) {
    drill.AwaitWatermark(*drill.Attempt(OverwriteNoise(drill, key, key)));
  }
  drill.Create();
  drill.RunFor(5s);
  for (int turn = 0; turn < 600; ++turn) {
    for (Node& node : drill.dr().nodes()) {
      node.machine.drive().capacity = node.machine.drive().UsedBytes();
    }
    drill.RunFor(50ms);
  }
  EXPECT_TRUE(drill.dr().view().settings.branches.all.empty());
}

TEST(Branches, OutlastARestartOfOneNodeWhileAnotherIsFull) {
  Plan plan = WithNoSpareNode();
  ++plan.sites[1].nodes;
  Drill drill(plan);
  drill.Create();
  Nodes others = AllOf(drill.dr());
  std::erase(others, &drill.Owner(drill.dr()));
  const auto free_it = FillDisk(drill, *others.front());
  others.back()->machine.LosePower();
  drill.Await("a site that seems full", [&] { return !HasRoom(drill.dr().view()); });
  drill.RunFor(20s);
  free_it();
  EXPECT_NE(FindOpen(drill.dr().view()), nullptr);
}

TEST(GivingWay, NeitherARestartNorADrainBesideAFullDiskCostsHistory) {
  Plan plan = WithNoSpareNode();
  ++plan.sites[1].nodes;
  Drill drill(plan);
  drill.dr().ChangeSettings(
      [](Settings& settings) { settings.history = HistoryPolicy{24h / 1ms}; });
  drill.AwaitWatermark(drill.Write(20));
  drill.Checkpoint(drill.dr());
  const Position oldest = StateOf(drill, drill.dr()).past.segments.at(0).first;
  Nodes others = AllOf(drill.dr());
  std::erase(others, &drill.Owner(drill.dr()));
  FillDisk(drill, *others.front());
  drill.RunFor(5s);
  Console console(drill.dr());
  const std::string healthy = drill.dr().view().Find(others.back()->id())->name;
  ASSERT_TRUE(drill.Attempt(BeginDrain(console, healthy)).Is(Fault::kRefused));
  others.back()->machine.LosePower();
  drill.RunFor(20s);
  drill.dr().BootStopped();
  drill.RunFor(5s);
  EXPECT_EQ(StateOf(drill, drill.dr()).past.segments.at(0).first, oldest);
}

TEST(GivingWay, HistoryGoesSoonIfANodeDiesBesideADiskThatItHasFilled) {
  Plan plan = WithNoSpareNode();
  ++plan.sites[1].nodes;
  Drill drill(plan);
  drill.dr().ChangeSettings(
      [](Settings& settings) { settings.history = HistoryPolicy{24h / 1ms}; });
  for (int i = 0; i < 200; ++i) {
    drill.AwaitWatermark(*drill.Attempt(OverwriteNoise(drill, 0, i)));
  }
  drill.Checkpoint(drill.dr());
  drill.RunFor(30s);
  Nodes others = AllOf(drill.dr());
  std::erase(others, &drill.Owner(drill.dr()));
  sim::Drive& drive = others.front()->machine.drive();
  for (drive.capacity = drive.UsedBytes() + plan.options.blocks.disk_reserve;
       !drill.dr().view().Find(others.front()->id())->Full(); drill.RunFor(2s)) {
    drive.capacity -= plan.options.blocks.disk_reserve / 8;
  }
  others.back()->machine.LosePower();
  drill.RunFor(10s);
  const Position last = drill.Write();
  drill.RunFor(10s);
  ASSERT_LT(drill.Watermark(), last);
  drill.RunFor(40s);
  EXPECT_GE(drill.Watermark(), last);
}

TEST(Branches, LostDataOfOneStopsNeitherTheMirrorNorTheDrop) {
  Drill drill;
  const LogId log = drill.Create();
  drill.Use(log);
  const DeleteCopies loss{Epoch{UINT64_MAX}, {StateOf(drill, drill.dr(), log).open->id}};
  for (Node& node : drill.dr().nodes()) {
    *drill.Attempt(drill.dr().admin().network().Call(AnyoneAt(node.machine.address()), loss));
  }
  for (Node& node : drill.dr().nodes()) {
    drill.dr().Boot(node);
  }
  drill.RunFor(20s);
  EXPECT_EQ(drill.dr().Owner(log), nullptr);
  drill.AwaitWatermark(drill.Write(5));
  ASSERT_TRUE(drill.Drop().ok());
  drill.End();
}

bool Holds(Clocks& clocks, Site& site, LogId log, BytesView key) {
  bool has = false;
  const auto job = std::make_shared<FunctionJob>(
      [&](Transaction& data) { has = data.Get(key).type != Transaction::Type::kNone; });
  Node& owner = *site.Owner(log);
  *clocks.Attempt(owner.machine.Call(Perform(owner, job, false, log)));
  return has;
}

Task<> RunCreateAt(Site& site, WallMs date_ms, Command& command) {
  harbor::Site& console = command.Open(site);
  const BranchOrder order{"drill", co_await FindPastMoment(console, {date_ms})};
  co_await OpenBranch(console, co_await MakeBranch(console, order));
}

TEST(Branches, KeepTheirMomentsTimeIfTheirOwnerDiesAtAnyStep) {
  for (size_t step = 1;; ++step) {
    Plan plan = MakePlan();
    plan.options.open_log.retention = 1h;
    Clocks clocks(plan);
    Site& site = clocks.dr();
    clocks.RunFor(5s);
    clocks.SetFor(clocks.primary(), "lease", 30s);
    clocks.RunFor(2s);
    const WallMs moment = WallNow();
    clocks.RunFor(40s);
    Command command(std::bind_front(RunCreateAt, std::ref(site), moment), step);
    clocks.RunUntil([&] { return command.suspended() || command.ended(); }, 60s);
    if (command.ended()) break;
    clocks.RunFor(200ms);
    const View view = site.view();
    if (Node* owner = site.Owner(AllLogs(view).back())) site.Boot(*owner);
    command.Resume();
    clocks.Await("the command's end", [&] { return command.ended(); });
    ASSERT_TRUE(command.outcome().ok()) << command.outcome().error().what();
    const LogId log = FindOpen(site.view())->LogFor(Clocks::kLog);
    clocks.Await("the branch's owner", [&] { return site.Owner(log) != nullptr; });
    EXPECT_TRUE(Holds(clocks, site, log, "lease")) << "step " << step;
  }
}

TEST(Branches, TimeRunsOnFromTheMomentEvenIfNoEntryIsNearIt) {
  for (const char* name : {"dr", "primary"}) {
    Plan plan = MakePlan();
    plan.options.open_log.retention = 1h;
    Clocks clocks(plan);
    Site& site = clocks.site(name);
    clocks.RunFor(30s);
    clocks.SetFor(clocks.primary(), "lease", 60s);
    clocks.SetFor(clocks.primary(), "lock", 10s);
    clocks.RunFor(2s);
    CutPower(AllOf(clocks.primary()));
    clocks.RunFor(18s);
    const WallMs in_the_outage = WallNow();
    clocks.RunFor(10s);
    clocks.primary().BootStopped();
    clocks.RunFor(2min);
    Console console(site);
    const BranchOrder order{"past", *clocks.Attempt(FindPastMoment(console, {in_the_outage}))};
    ASSERT_FALSE(clocks.Has(site, "lease"));
    const Branch branch = *clocks.Attempt(MakeBranch(console, order));
    *clocks.Attempt(OpenBranch(console, branch));
    const LogId log = branch.LogFor(Clocks::kLog);
    const auto holds = [&](BytesView key) { return Holds(clocks, site, log, key); };
    EXPECT_FALSE(holds("lock"));
    clocks.RunFor(38s);
    EXPECT_TRUE(holds("lease"));
    clocks.RunFor(3s);
    EXPECT_FALSE(holds("lease"));
  }
}

}  // namespace
}  // namespace harbor::simulate
