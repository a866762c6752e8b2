// A standby whose disks have only their reserve left, and the deletes that free it or a primary.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "cluster/members/placement/giving_way.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

// Leaves each disk a little less than its reserve.
void FillDisks(Scenario& scenario, Site& site) {
  for (Node& node : site.nodes()) {
    sim::Drive& drive = node.machine.drive();
    drive.capacity = drive.UsedBytes() + scenario.plan().options.blocks.disk_reserve * 3 / 4;
  }
  scenario.Await("full disks", [&] {
    const View view = site.view();
    return std::ranges::all_of(view.members, [](const auto& node) { return node.second.Full(); });
  });
}

void AddSpace(Site& site) {
  for (Node& node : site.nodes()) {
    node.machine.drive().capacity = sim::Drive::kCapacity;
  }
}

// Heartbeats stand for deletes, which the ledgers' clients do not send alone.
TEST(FullStandby, TakesEntriesThatStoreNoValueUpToTheFirstThatDoes) {
  Scenario scenario;
  scenario.AwaitWatermark(scenario.Write());
  FillDisks(scenario, scenario.dr());
  scenario.RunFor(5s);
  scenario.AwaitWatermark(scenario.Status(scenario.primary()).last);

  // These all come in one batch.
  scenario.world().fabric().Cut("primary", "dr");
  scenario.RunFor(5s);
  const Position value = scenario.Write();
  scenario.world().fabric().Heal();
  scenario.RunFor(30s);
  EXPECT_EQ(scenario.Watermark(), value - 1);
  EXPECT_EQ(scenario.Status(scenario.primary()).peers["dr"].problem, "the peer's disks are full");
  AddSpace(scenario.dr());
  scenario.Finish();
}

// After the first, each takes as much log as a delete, and full disks treat it as one.
class TouchLongKey final : public Job {
 public:
  void Run(Transaction& transaction) override {
    Bytes key(8 * kKiB, 'a');
    std::generate(key.begin() + 1, key.end(), std::mt19937(key.size()));
    if (!transaction.SetExpiry(key, transaction.time().After(24h / 1ms))) {
      transaction.SetField(key, "f", "v");
    }
    transaction.EndEntry();
  }
};

class TouchShortString final : public Job {
 public:
  void Run(Transaction& transaction) override {
    if (!transaction.SetExpiry("a", transaction.time().After(24h / 1ms))) {
      transaction.SetString("a", "v", 0);
    }
    transaction.EndEntry();
  }
};

class ReplaceShortString final : public Job {
 public:
  void Run(Transaction& transaction) override {
    transaction.SetString("a", "w", transaction.time().After(24h / 1ms));
    transaction.EndEntry();
  }
};

Task<Position> Submit(Node& owner, std::shared_ptr<Job> job, LogId log = Scenario::kLog) {
  co_return co_await owner.Find(log)->Submit(std::move(job)).Get();
}

template <typename Kind = TouchLongKey>
Result<Position> Touch(Scenario& scenario) {
  scenario.RunFor(10ms);
  Node& owner = scenario.Owner(scenario.primary());
  return scenario.Attempt(owner.machine.Call(Submit(owner, std::make_shared<Kind>())));
}

TEST(DeleteRation, LeavesAPrimaryRoomToCompactAndIsRenewedAfterwards) {
  Scenario scenario;
  Site& primary = scenario.primary();
  scenario.Write();
  scenario.AwaitWatermark(*Touch(scenario));
  scenario.world().fabric().Cut("primary", "dr");
  scenario.RunFor(10s);
  FillDisks(scenario, primary);
  ASSERT_TRUE(Touch(scenario).ok());
  while (Touch(scenario).ok()) {
  }
  EXPECT_TRUE(Touch(scenario).Is(Fault::kNoSpace));
  for (Node& node : primary.nodes()) {
    sim::Drive& drive = node.machine.drive();
    ASSERT_GT(drive.capacity - drive.UsedBytes(), scenario.plan().options.blocks.disk_reserve / 2);
  }
  EXPECT_TRUE(scenario.TryOnce(primary, Scenario::Request::kReadInTurn).ok());
  const Position last = scenario.Status(primary).last;
  scenario.Await("a heartbeat", [&] { return scenario.Status(primary).last > last; });

  scenario.world().fabric().Heal();
  scenario.RunFor(30s);
  EXPECT_TRUE(Touch(scenario).ok());
}

TEST(DeleteRation, LetsAStandbyTakeAllDeletesInRounds) {
  Scenario scenario;
  scenario.Write();
  scenario.AwaitWatermark(*Touch(scenario));
  FillDisks(scenario, scenario.dr());
  for (Node& node : scenario.dr().nodes()) {
    node.machine.drive().capacity -= scenario.plan().options.blocks.disk_reserve / 4;
  }
  scenario.RunFor(1s);
  Position last = 0;
  for (int i = 0; i < 160; ++i) {
    last = *Touch(scenario);
  }
  scenario.RunFor(1s);
  EXPECT_LT(scenario.Watermark(), last - 60);
  scenario.RunFor(60s);
  EXPECT_GE(scenario.Watermark(), last);
}

TEST(FullStandby, TakesTheExpiryOfAShortStringButNoNewValueOfIt) {
  Scenario scenario;
  scenario.Write();
  scenario.AwaitWatermark(*Touch<TouchShortString>(scenario));
  FillDisks(scenario, scenario.dr());
  const Position expiry = *Touch<TouchShortString>(scenario);
  scenario.RunFor(30s);
  EXPECT_GE(scenario.Watermark(), expiry);

  // These all come in one batch.
  scenario.world().fabric().Cut("primary", "dr");
  ASSERT_TRUE(Touch<TouchShortString>(scenario).ok());
  const Position value = *Touch<ReplaceShortString>(scenario);
  const Position last = *Touch<TouchShortString>(scenario);
  scenario.world().fabric().Heal();
  scenario.RunFor(30s);
  EXPECT_EQ(scenario.Watermark(), value - 1);
  AddSpace(scenario.dr());
  scenario.AwaitWatermark(last);
}

// Log 1 is stuck ten seconds behind log 0 when the disks fill.
Result<> PromoteConsistentlyAfterFullDisks(bool source_waits) {
  Plan plan = MakePlan();
  plan.logs = 2;
  plan.sites[1].ships_to.clear();
  plan.options.open_log.landing = false;
  plan.options.open_log.retention = 24h;
  Scenario scenario(plan);
  Operator user(scenario);
  Site& dr = scenario.dr();
  AwaitMirrored(scenario, scenario.primary());
  scenario.intercept = [](const Scenario::Message& message) {
    return Scenario::Fate{.lost = message.method == Batch::kMethod && !message.reply &&
                                  Unpack<Batch>(message.request).route.log == LogId{1}};
  };
  scenario.RunFor(10s);
  const Position last = scenario.Write(50);
  scenario.AwaitWatermark(last);
  if (!source_waits) scenario.world().fabric().Cut("primary", "dr");
  FillDisks(scenario, dr);
  scenario.Write();
  scenario.RunFor(90s);
  EXPECT_EQ(scenario.Status(dr).first > last, source_waits);
  scenario.world().fabric().Cut("primary", "dr");
  AddSpace(dr);
  scenario.RunFor(10s);
  return scenario.Attempt(user.Promote(dr, true));
}

TEST(FullStandby, KeepsWhatAConsistentPromotionNeedsWhileNoSourceWaits) {
  const Result<> promoted = PromoteConsistentlyAfterFullDisks(/*source_waits=*/false);
  EXPECT_TRUE(promoted.ok()) << promoted.error().what();
}

TEST(OpenBug, AFullStandbyTrimsWhatAConsistentPromotionNeedsForASourceThatWaits) {
  const Result<> promoted = PromoteConsistentlyAfterFullDisks(/*source_waits=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(promoted.ok()) << promoted.error().what(), "trimmed past");
}

class OverwriteWithNoise final : public Job {
 public:
  explicit OverwriteWithNoise(int seed, Bytes key = "a", size_t bytes = 40 * kKiB)
      : seed_(seed), key_(std::move(key)), bytes_(bytes) {}

  void Run(Transaction& transaction) override {
    Bytes value(bytes_, 'v');
    std::ranges::generate(value, std::mt19937(seed_));
    transaction.SetString(key_, value, 0);
    transaction.EndEntry();
  }

 private:
  const int seed_;
  const Bytes key_;
  const size_t bytes_;
};

// Two logs have ten minutes to catch up on, and the disks hold neither's backlog.
class UnevenCatchUp : public testing::Test {
 public:
  static Plan TwoLogs() {
    Plan plan = MakePlan();
    plan.logs = 2;
    plan.sites[1].ships_to.clear();
    plan.options.open_log.landing = false;
    return plan;
  }

 protected:
  UnevenCatchUp() {
    AwaitMirrored(scenario_, scenario_.primary());
    scenario_.world().fabric().Cut("primary", "dr");
    for (int write = 0; write < 1200; ++write) {
      const auto log = static_cast<LogId>(write % 2);
      Node& owner = *scenario_.primary().Owner(log);
      const auto job = std::make_shared<OverwriteWithNoise>(write);
      *scenario_.Attempt(owner.machine.Call(Submit(owner, job, log)));
      scenario_.RunFor(500ms);
    }
    last_ = scenario_.Status(scenario_.primary()).last;
    for (Node& node : scenario_.dr().nodes()) {
      node.machine.drive().capacity = node.machine.drive().UsedBytes() + 11 * kMiB;
    }
  }

  void HealWithLog1LateBy(Duration delay) {
    const Duration until = scenario_.world().elapsed() + delay;
    scenario_.intercept = [this, until](const Scenario::Message& message) {
      const bool is_late = message.method == Batch::kMethod && !message.reply &&
                           Unpack<Batch>(message.request).route.log == LogId{1};
      const Duration left = std::max<Duration>(until - scenario_.world().elapsed(), 0s);
      return Scenario::Fate{.delay = is_late ? left : 0s};
    };
    scenario_.world().fabric().between_sites.bytes_per_second = 200 * kKiB;
    scenario_.world().fabric().Heal();
  }

  Scenario scenario_{TwoLogs()};
  Position last_ = 0;
};

TEST_F(UnevenCatchUp, KeepsWhatAConsistentPromotionNeeds) {
  Site& dr = scenario_.dr();
  // Log 1 begins some seconds after log 0 has made the disks tight. Much later, it would be stuck.
  HealWithLog1LateBy(64s);
  scenario_.RunFor(63s);
  ASSERT_NE(scenario_.Status(scenario_.primary()).peers["dr"].problem.find("full"),
            std::string::npos);
  for (int seconds = 0; scenario_.Status(dr).first < last_ / 4; ++seconds) {
    ASSERT_LT(seconds, 300);
    scenario_.RunFor(1s);
  }
  scenario_.world().fabric().Cut("primary", "dr");
  AddSpace(dr);
  scenario_.RunFor(10s);
  Operator user(scenario_);
  const Result<> promoted = scenario_.Attempt(user.Promote(dr, true));
  EXPECT_TRUE(promoted.ok()) << promoted.error().what();
}

TEST_F(UnevenCatchUp, IsNotHeldUpByALogThatIsStuck) {
  HealWithLog1LateBy(1h);
  EXPECT_TRUE(scenario_.RunUntil([&] { return scenario_.Watermark() >= last_; }, 240s));
}

// The disks are tight, but hold the whole backlog.
TEST(LevelCatchUp, HoldsNoLogBack) {
  Plan plan = UnevenCatchUp::TwoLogs();
  plan.options.open_log.retention = 40s;  // So completeness is published as seldom as by default.
  Scenario scenario(plan);
  const auto write = [&](int number, Bytes key, size_t bytes) {
    const auto log = static_cast<LogId>(number % 2);
    Node& owner = *scenario.primary().Owner(log);
    const auto job = std::make_shared<OverwriteWithNoise>(number, std::move(key), bytes);
    *scenario.Attempt(owner.machine.Call(Submit(owner, job, log)));
  };
  AwaitMirrored(scenario, scenario.primary());
  for (int number = 0; number < 300; ++number) {
    write(number, fmt::format("a{}", number), 40 * kKiB);
  }
  AwaitMirrored(scenario, scenario.primary());
  scenario.world().fabric().Cut("primary", "dr");
  for (int number = 0; number < 600; ++number) {
    write(number, "a", 4 * kKiB);
    scenario.RunFor(500ms);
  }
  const Position last = scenario.Status(scenario.primary()).last;
  const auto keep_tight = [&] {
    for (Node& node : scenario.dr().nodes()) {
      sim::Drive& drive = node.machine.drive();
      const uint64_t stored = drive.UsedBytes() - drive.Files()["reserve"];
      drive.capacity = stored / 4 * 5 + plan.options.blocks.disk_reserve;
    }
    scenario.RunFor(100ms);
  };
  for (int step = 0; step < 200; ++step) {
    keep_tight();
  }
  ASSERT_EQ(RoomOf(scenario.dr().view()).headroom, Headroom::kTight);

  scenario.world().fabric().between_sites.bytes_per_second = 200 * kKiB;
  scenario.world().fabric().Heal();
  for (int step = 0; scenario.Watermark() < last; ++step) {
    ASSERT_LT(step, 3000);
    ASSERT_NE(scenario.Status(scenario.primary()).peers["dr"].problem, "the peer's disks are full");
    keep_tight();
  }
}

// Above their reserve, the disks hold the live data six times, and a quarter of the backlog.
Duration LongestStallOfACatchUp(uint32_t logs, bool landing) {
  Plan plan = MakePlan(Topology::kPair, Code{1, 2});
  plan.logs = logs;
  plan.sites[1].nodes = 3;
  plan.sites[1].ships_to.clear();
  plan.options.open_log.landing = landing;
  plan.engine.buffer_bytes = 512 * kKiB;
  plan.engine.part_bytes = 256 * kKiB;
  Scenario scenario(plan);
  AwaitMirrored(scenario, scenario.primary());
  scenario.world().fabric().Cut("primary", "dr");
  for (int write = 0; write < 600; ++write) {
    const auto log = static_cast<LogId>(write % logs);
    Node& owner = *scenario.primary().Owner(log);
    const auto job = std::make_shared<OverwriteWithNoise>(write, fmt::format("a{}", write % 24));
    *scenario.Attempt(owner.machine.Call(Submit(owner, job, log)));
  }
  for (Node& node : scenario.dr().nodes()) {
    node.machine.drive().capacity = node.machine.drive().UsedBytes() + 10 * kMiB;
  }
  scenario.RunFor(2s);
  scenario.world().fabric().Heal();

  const Position last = scenario.Status(scenario.primary()).last;
  Duration longest{};
  for (auto reached = scenario.Watermark(); reached < last; reached = scenario.Watermark()) {
    const Duration began = scenario.world().elapsed();
    if (!scenario.RunUntil([&] { return scenario.Watermark() > reached; }, 1min)) return 1min;
    longest = std::max(longest, scenario.world().elapsed() - began);
  }
  return longest;
}

TEST(OverwritingCatchUp, DoesNotWaitForATimeThatOnlyItsOwnEntriesCanMove) {
  EXPECT_LT(LongestStallOfACatchUp(1, /*landing=*/false), 5s);
}

TEST(OverwritingCatchUp, DoesNotWaitLongForALogThatLacksRoomToo) {
  EXPECT_LT(LongestStallOfACatchUp(2, /*landing=*/false), 8s);
}

TEST(OverwritingCatchUp, DoesNotFillTheDisksThroughLanders) {
  EXPECT_LT(LongestStallOfACatchUp(1, /*landing=*/true), 5s);
}

// A replay of the log would bring every deleted value too, and fill the disks again.
bool ReseedCopiesRows(bool trim_first) {
  Plan plan = MakePlan();
  plan.options.open_log.retention = 24h;
  Scenario scenario(plan);
  Operator user(scenario);
  scenario.AwaitWatermark(scenario.Write(20));
  FillDisks(scenario, scenario.dr());
  const Position last = scenario.Write(20);
  if (trim_first) {
    user.Complete("peer remove", [&] { return user.RemovePeer(scenario.primary(), "dr"); });
    scenario.Checkpoint(scenario.primary());
  }
  bool copied = false;
  scenario.intercept = [&copied](const Scenario::Message& message) {
    copied |= message.method == SeedRows::kMethod;
    return Scenario::Fate{};
  };
  user.Complete("rejoin", [&] { return user.Rejoin(scenario.dr(), scenario.primary(), true); });
  AddSpace(scenario.dr());
  scenario.AwaitWatermark(last);
  scenario.Finish();
  return copied;
}

TEST(FullStandby, IsReseededFromRowsAfterARemovalAndACheckpoint) {
  EXPECT_TRUE(ReseedCopiesRows(/*trim_first=*/true));
}

TEST(FullStandby, IsReseededFromRowsThoughThePrimaryHasTheWholeLog) {
  EXPECT_TRUE(ReseedCopiesRows(/*trim_first=*/false));
}

void ExpectNoDataUntilThereIsRoom(Scenario& scenario) {
  const Position last = scenario.Write(20);
  scenario.RunFor(5s);
  size_t sent = 0;
  scenario.intercept = [&sent](const Scenario::Message& message) {
    sent += CrossesLink(message) && (IsOfBatch(message) || message.method == SeedRows::kMethod);
    return Scenario::Fate{};
  };
  scenario.RunFor(30s);
  EXPECT_EQ(sent, 0);
  EXPECT_EQ(scenario.Status(scenario.primary()).peers["dr"].problem, "the peer's disks are full");
  AddSpace(scenario.dr());
  scenario.AwaitWatermark(last);
  scenario.Finish();
}

TEST(FullStandby, IsNotSentTheEntriesThatItRefusedAgain) {
  Scenario scenario;
  scenario.AwaitWatermark(scenario.Write());
  FillDisks(scenario, scenario.dr());
  ExpectNoDataUntilThereIsRoom(scenario);
}

TEST(FullStandby, IsNotSentTheRowsThatItRefusedAgain) {
  Plan plan = MakePlan();
  plan.sites[0].ships_to.clear();
  Scenario scenario(plan);
  Operator user(scenario);
  Site& primary = scenario.primary();
  scenario.Write(20);
  AwaitTrimmed(scenario, primary);
  FillDisks(scenario, scenario.dr());
  user.Complete("peer add", [&] { return user.AddPeer(primary, primary.PeerFor("dr")); });
  ExpectNoDataUntilThereIsRoom(scenario);
}

TEST(FullStandby, IsNotPromotedBesideAHealthyPrimary) {
  Scenario scenario;
  Site& dr = scenario.dr();
  scenario.AwaitWatermark(scenario.Write());
  FillDisks(scenario, dr);
  scenario.Write();
  scenario.RunFor(5s);
  harbor::Site console(dr.name(), dr.admin().network(), dr.admin().meta());
  for (int run = 0; run < 10; ++run) {
    EXPECT_EQ(scenario.Attempt(Promote(console, {.dry_run = true}))->live_primary, "primary");
    scenario.RunFor(70ms);
  }
  ASSERT_TRUE(scenario.Attempt(Promote(console, {})).Is(Fault::kRefused));
  scenario.world().fabric().Cut("primary", "dr");
  EXPECT_EQ(scenario.Attempt(Promote(console, {.dry_run = true}))->live_primary, "");
}

}  // namespace
}  // namespace harbor::simulate
