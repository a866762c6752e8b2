#include <gtest/gtest.h>

#include "log/takeover/new_term.h"
#include "testkit/simulator/operator.h"
#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

class NoExport final : public Export {
 public:
  void Add(LogId /*log*/, Position /*position*/, const Entry& /*entry*/) override {}
  void AddRow(LogId /*log*/, Applied /*end*/, const Effect& /*effect*/, bool /*certain*/) override {
  }
  void Sync() override {}
};

// Writes go to two logs in turn, so a moment keeps some first ones of them all.
struct WritesInTurn {
  static Plan TwoLogs() {
    Plan plan = MakePlan(Topology::kFanOut);
    plan.logs = 2;
    plan.options.open_log.retention = 1h;
    return plan;
  }

  void WriteInTurn(Site& site, int rounds) {
    for (int round = 0; round < rounds; ++round) {
      for (const LogId log : scenario.logs()) {
        writes.emplace_back(log, AwaitAnswer(scenario, site, log, Clients::Request::kBlindWrite));
        scenario.RunFor(100ms);
      }
    }
  }

  void HoldBackLog1FromFar() {
    scenario.RunFor(500ms);
    all_held = writes.size();
    scenario.intercept = [](const Scenario::Message& message) {
      return Scenario::Fate{.lost = message.to.site == "far" && ShipsEntriesOf(LogId{1}, message)};
    };
  }

  void BootWithSkew(Site& site, Duration skew, Duration outage = {}) {
    for (Node& node : site.nodes()) {
      node.machine.SetWallSkew(skew);
      {
        const auto entered = node.machine.Enter();
        node.machine.disk()->Remove("clock");
      }
      node.machine.Crash();
    }
    if (outage > 0s) scenario.RunFor(outage);
    site.BootStopped();
    scenario.RunFor(3s);
  }

  // As machines do whose clocks have no battery.
  void BootToTheSameDate() { BootWithSkew(scenario.primary(), began - Now() - 1h); }

  // The outage is doubted until the links heal.
  void BootWithLinksDown(Duration outage) {
    scenario.world().fabric().Cut("primary", "dr");
    scenario.world().fabric().Cut("primary", "far");
    BootWithSkew(scenario.primary(), 0s, outage);
  }

  void HealLinks() {
    scenario.world().fabric().Heal();
    scenario.RunFor(10s);
  }

  void TrimLog0OfFar() { scenario.Checkpoint(scenario.site("far")); }

  // A batch ends with its term, so new owners give shipping a place to stop.
  void WriteInNewTerms() {
    Site& site = scenario.primary();
    for (Node& node : site.nodes()) {
      node.machine.Crash();
      site.Boot(node);
      scenario.RunFor(2s);
    }
    WriteInTurn(scenario.primary(), 10);
  }

  void ShipToFarOnlyTermsBegunBy(Position in_log0, Position in_log1) {
    scenario.intercept = [=](const Scenario::Message& message) {
      if (message.to.site != "far" || !ShipsEntries(message)) return Scenario::Fate{};
      // Batches land only in a term that the sink has begun.
      if (message.method == Land::kMethod) return Scenario::Fate{};
      const auto batch = Unpack<Batch>(message.request);
      return Scenario::Fate{.lost = batch.term.first >
                                    (batch.route.log == LogId{0} ? in_log0 : in_log1)};
    };
  }

  // Log 0 gets a checkpoint later in the stretch, and then the end of the doubt.
  void LeaveLog1OfFarInADoubtedStretch() {
    WriteInTurn(scenario.primary(), 5);
    BootWithLinksDown(60s);
    WriteInTurn(scenario.primary(), 10);
    all_held = writes.size();
    const Position in_log1 = writes.back().second;
    WriteInNewTerms();
    ShipToFarOnlyTermsBegunBy(writes[writes.size() - 2].second, in_log1);
    HealLinks();
    TrimLog0OfFar();
    ShipToFarOnlyTermsBegunBy(std::numeric_limits<Position>::max(), in_log1);
    WriteInTurn(scenario.primary(), 1);
    scenario.AwaitWatermark(writes[writes.size() - 2].second, "far");
  }

  Result<Promotion> PlanForFar() {
    scenario.RunFor(2s);
    Site& far = scenario.site("far");
    harbor::Site console(far.name(), far.admin().network(), far.admin().meta());
    NoExport out;
    return scenario.Attempt(Promote(console, {.dry_run = true, .consistent = &out}));
  }

  void ExpectFarToKeepJustWhatBothLogsHold() {
    Result<Promotion> plan = PlanForFar();
    ASSERT_TRUE(plan.ok()) << plan.error().what();
    const auto [ahead, shipped] = writes[writes.size() - 2];
    ASSERT_GE(plan->logs[Raw(ahead)].end.position, shipped);
    std::vector<bool> kept;
    for (const auto& [log, position] : writes) {
      kept.push_back(position <= plan->logs[Raw(log)].kept);
    }
    EXPECT_TRUE(std::ranges::is_sorted(kept, std::greater())) << testing::PrintToString(kept);
    EXPECT_GE(std::ranges::count(kept, true), all_held - 1);
  }

  Scenario scenario{TwoLogs()};
  std::vector<std::pair<LogId, Position>> writes;
  size_t all_held = 0;
  const Instant began = Now();
};

class OneMoment : public testing::Test, public WritesInTurn {};

TEST_F(OneMoment, LiesBeforeABootThatOnlyOneLogHasPassed) {
  WriteInTurn(scenario.primary(), 150);
  HoldBackLog1FromFar();
  WriteInTurn(scenario.primary(), 5);
  BootWithSkew(scenario.primary(), -25s);
  WriteInTurn(scenario.primary(), 5);
  ExpectFarToKeepJustWhatBothLogsHold();
}

TEST_F(OneMoment, LiesAfterABootThatEveryLogHasPassed) {
  WriteInTurn(scenario.primary(), 150);
  BootWithSkew(scenario.primary(), -25s);
  WriteInTurn(scenario.primary(), 5);
  HoldBackLog1FromFar();
  WriteInTurn(scenario.primary(), 5);
  ExpectFarToKeepJustWhatBothLogsHold();
}

TEST_F(OneMoment, LiesBetweenTwoBootsWithSlowClocks) {
  WriteInTurn(scenario.primary(), 5);
  BootWithSkew(scenario.primary(), -60s);
  WriteInTurn(scenario.primary(), 150);
  HoldBackLog1FromFar();
  WriteInTurn(scenario.primary(), 5);
  BootWithSkew(scenario.primary(), -80s);
  WriteInTurn(scenario.primary(), 5);
  ExpectFarToKeepJustWhatBothLogsHold();
}

TEST_F(OneMoment, LiesBetweenTwoBootsToTheSameDate) {
  WriteInTurn(scenario.primary(), 5);
  BootToTheSameDate();
  WriteInTurn(scenario.primary(), 100);
  HoldBackLog1FromFar();
  WriteInTurn(scenario.primary(), 5);
  BootToTheSameDate();
  WriteInTurn(scenario.primary(), 5);
  ExpectFarToKeepJustWhatBothLogsHold();
}

TEST_F(OneMoment, LiesBeforeARightBootBetweenTwoToTheSameDate) {
  WriteInTurn(scenario.primary(), 5);
  BootToTheSameDate();
  WriteInTurn(scenario.primary(), 100);
  HoldBackLog1FromFar();
  BootWithSkew(scenario.primary(), 0s);
  WriteInTurn(scenario.primary(), 5);
  BootToTheSameDate();
  WriteInTurn(scenario.primary(), 5);
  ExpectFarToKeepJustWhatBothLogsHold();
}

TEST_F(OneMoment, LiesBeforeAThirdBootToTheSameDateThatALogLacks) {
  for (int boot = 0; boot < 3; ++boot) {
    WriteInTurn(scenario.primary(), 150);
    if (boot == 2) HoldBackLog1FromFar();
    BootToTheSameDate();
  }
  WriteInTurn(scenario.primary(), 5);
  ExpectFarToKeepJustWhatBothLogsHold();
  scenario.intercept = nullptr;
  scenario.RunFor(15s);
  HoldBackLog1FromFar();
  WriteInTurn(scenario.primary(), 5);
  ExpectFarToKeepJustWhatBothLogsHold();
}

TEST_F(OneMoment, LiesInADoubtedStretchThatOnlyOneLogHasLeft) {
  LeaveLog1OfFarInADoubtedStretch();
  ExpectFarToKeepJustWhatBothLogsHold();
}

TEST_F(OneMoment, InADoubtedStretchIsNotTrimmedAway) {
  LeaveLog1OfFarInADoubtedStretch();
  TrimLog0OfFar();
  ExpectFarToKeepJustWhatBothLogsHold();
}

TEST_F(OneMoment, IsFoundThoughOneLogIsTrimmedPastTheEndOfADoubt) {
  WriteInTurn(scenario.primary(), 5);
  BootWithLinksDown(90s);
  WriteInTurn(scenario.primary(), 5);
  HealLinks();
  WriteInTurn(scenario.primary(), 5);
  TrimLog0OfFar();
  WriteInTurn(scenario.primary(), 5);
  HoldBackLog1FromFar();
  WriteInTurn(scenario.primary(), 5);
  ExpectFarToKeepJustWhatBothLogsHold();
}

TEST_F(OneMoment, LiesBeforeABootWithFastClocks) {
  WriteInTurn(scenario.primary(), 20);
  HoldBackLog1FromFar();
  WriteInTurn(scenario.primary(), 5);
  BootWithSkew(scenario.primary(), 1h);
  WriteInTurn(scenario.primary(), 5);
  ExpectFarToKeepJustWhatBothLogsHold();
}

TEST_F(OneMoment, LiesInTheEarliestReignThatALogEndsIn) {
  scenario.RunFor(2s);
  BootWithSkew(scenario.dr(), 8s);
  for (Node& node : scenario.dr().nodes()) {
    node.machine.SetWallSkew(0s);
  }
  WriteInTurn(scenario.primary(), 80);
  HoldBackLog1FromFar();
  WriteInTurn(scenario.primary(), 50);
  Operator user(scenario);
  user.Complete("switchover", [&] { return user.Switchover(scenario.primary(), scenario.dr()); });
  WriteInTurn(scenario.dr(), 5);
  ExpectFarToKeepJustWhatBothLogsHold();
}

// A boot is ordered by a revision of etcd, which means nothing at another site.
TEST_F(OneMoment, FirstTermOfAReignInheritsNoBoot) {
  const History history{{Term{.first = 1, .era = 1, .base = {.revision = 500}}}};
  Settings settings;
  settings.era = 1;
  EXPECT_EQ(NewTerm(settings, history, 1).base.revision, 500);
  settings.era = 2;
  EXPECT_TRUE(NewTerm(settings, history, 1).base.IsBefore({.revision = 1}));
}

TEST_F(OneMoment, BeforeASlowBootThatALogLacksIsNotTrimmedAway) {
  WriteInTurn(scenario.primary(), 150);
  HoldBackLog1FromFar();
  BootWithSkew(scenario.primary(), -25s);
  WriteInTurn(scenario.primary(), 5);
  ASSERT_TRUE(PlanForFar().ok());
  TrimLog0OfFar();
  ExpectFarToKeepJustWhatBothLogsHold();
}

TEST_F(OneMoment, IsNotTrimmedAwayForACheckpointBetweenItAndASlowBoot) {
  WriteInTurn(scenario.primary(), 150);
  HoldBackLog1FromFar();
  WriteInTurn(scenario.primary(), 10);
  TrimLog0OfFar();
  BootWithSkew(scenario.primary(), -25s);
  WriteInTurn(scenario.primary(), 60);
  TrimLog0OfFar();
  ExpectFarToKeepJustWhatBothLogsHold();
}

TEST_F(OneMoment, LetsLogsTrimWhileOneCatchesUpWithABootAndAfterwards) {
  Site& far = scenario.site("far");
  WriteInTurn(scenario.primary(), 5);
  HoldBackLog1FromFar();
  WriteInTurn(scenario.primary(), 10);
  const Position before_boot = writes[writes.size() - 2].second;
  TrimLog0OfFar();
  WriteInTurn(scenario.primary(), 10);
  const Position in_log1 = writes.back().second;
  BootWithSkew(scenario.primary(), -1h);
  WriteInTurn(scenario.primary(), 5);
  const Position after_boot = writes[writes.size() - 2].second;
  const auto first_after_a_trim = [&](Duration wait = 30s) {
    scenario.RunFor(wait);
    TrimLog0OfFar();
    return scenario.Status(far).first;
  };
  EXPECT_LT(first_after_a_trim(), before_boot);

  ShipToFarOnlyTermsBegunBy(std::numeric_limits<Position>::max(), in_log1);
  // After so many lost batches, the shipper waits half a minute before it tries again.
  scenario.Await(
      "log 1 to catch up",
      [&] { return far.Owner(LogId{1})->Find(LogId{1})->committed() >= in_log1; }, 32s);
  // The logs' completeness is published every 10 s.
  EXPECT_GT(first_after_a_trim(11s), before_boot);
  ExpectFarToKeepJustWhatBothLogsHold();

  scenario.intercept = nullptr;
  EXPECT_GT(first_after_a_trim(), after_boot);
}

TEST_F(OneMoment, BetweenTwoBootsToTheSameDateIsNotTrimmedAway) {
  WriteInTurn(scenario.primary(), 5);
  BootToTheSameDate();
  WriteInTurn(scenario.primary(), 200);
  HoldBackLog1FromFar();
  BootToTheSameDate();
  WriteInTurn(scenario.primary(), 5);
  TrimLog0OfFar();
  scenario.RunFor(15s);
  TrimLog0OfFar();
  ExpectFarToKeepJustWhatBothLogsHold();
}

// Calls that are slow one way put a node's time 100 ms off, which it knows as its error. It forgets
// that error when it becomes its own ruler.
struct TwoRulers : WritesInTurn {
  static NodeId IdOf(const Node* node) { return node->core->cluster().self(); }

  explicit TwoRulers(LogId held) : held_back(held) {
    WriteInTurn(scenario.primary(), 1);
    for (Node& node : scenario.primary().nodes()) {
      by_id.push_back(&node);
    }
    std::ranges::sort(by_id, {}, IdOf);
    scenario.intercept = [this](const Scenario::Message& message) { return FateOf(message); };
  }

  Scenario::Fate FateOf(const Scenario::Message& message) const {
    if (is_holding && message.to.site == "far" && ShipsEntriesOf(held_back, message)) {
      return {.lost = true};
    }
    if (message.method != "node.clock") return {};
    const bool is_reply = message.reply != nullptr;
    const auto calls = [&](const Node* node) {
      return node != nullptr && (is_reply ? message.to : message.from).name == node->machine.name();
    };
    const bool is_unheard = is_reply && mute != nullptr && message.from.name == mute->name();
    return {.lost = calls(deaf) || is_unheard, .delay = calls(off) && is_reply ? 200ms : 0ms};
  }

  Node* Owner(uint32_t log) { return scenario.primary().Owner(LogId{log}); }
  Node* LaterOwner() { return std::ranges::max({Owner(0), Owner(1)}, {}, IdOf); }

  // Rulers begin close together. This stands for the drift of a long partition.
  static bool SetBackIfRuler(Node& node) {
    const auto entered = node.machine.Enter();
    ClusterClock& clock = node.core->cluster().clock();
    SteadyFix fix = clock.fix();
    if (fix.ruler != RulerId{}) return false;
    fix.over_monotonic -= 100ms;
    clock.Set(clock.base(), fix, /*agreed=*/true);
    return true;
  }

  // Whether one owner's time is surely behind the other's, though both are sure of theirs.
  bool AreApart() {
    std::vector<Duration> earliest;
    std::vector<Duration> latest;
    for (Node* node : {Owner(0), Owner(1)}) {
      if (node == nullptr) return false;
      const auto entered = node->machine.Enter();
      const ClusterClock& clock = node->core->cluster().clock();
      earliest.push_back(clock.FineSteady() - clock.Error());
      latest.push_back(clock.FineSteady() + clock.Error());
    }
    return std::ranges::max(earliest) > std::ranges::min(latest) + 80ms;
  }

  void Write(LogId log) {
    writes.emplace_back(
        log, AwaitAnswer(scenario, scenario.primary(), log, Clients::Request::kBlindWrite));
  }

  // The last entry that "far" gets of one log is followed at once by a write to the other.
  void ExpectOneMomentOnceTheyAreApart() {
    WriteInTurn(scenario.primary(), 5);
    ASSERT_TRUE(scenario.RunUntil([this] { return SetBackIfRuler(*off); }, 20s));
    ASSERT_TRUE(scenario.RunUntil([this] { return AreApart(); }, 20s));
    WriteInTurn(scenario.primary(), 1);
    Write(held_back);
    Write(LogId{1 - Raw(held_back)});
    const Position last = writes[writes.size() - 2].second;
    scenario.Await("the write to be shipped", [&] {
      return scenario.site("far").Owner(held_back)->Find(held_back)->committed() >= last;
    });
    is_holding = true;
    ASSERT_TRUE(AreApart());
    Write(LogId{1 - Raw(held_back)});
    Write(held_back);
    ExpectFarToKeepJustWhatBothLogsHold();
  }

  void ExpectNothingDroppedOnceTheyAgree() {
    off = deaf = mute = nullptr;
    is_holding = false;
    scenario.RunFor(20s);
    WriteInTurn(scenario.primary(), 2);
    all_held = writes.size() + 1;
    ExpectFarToKeepJustWhatBothLogsHold();
  }

  // The first member makes its own clock the ruler, so the node cannot keep a better reading.
  void PutOff(Node* node) {
    off = node;
    deaf = by_id[0];
    scenario.RunFor(20s);
    WriteInTurn(scenario.primary(), 2);
    scenario.RunFor(2s);
    all_held = writes.size() + 1;
  }

  const LogId held_back;
  std::vector<Node*> by_id;
  Node* off = nullptr;
  Node* deaf = nullptr;  // Its calls for the time are lost.
  Node* mute = nullptr;  // Its answers are.
  bool is_holding = false;
};

TEST(OneRuler, IsFoundBeforeAPartitionThatLeavesTwo) {
  for (const LogId held : {LogId{0}, LogId{1}}) {
    TwoRulers site(held);
    site.PutOff(site.LaterOwner());
    site.deaf = site.off;
    site.ExpectOneMomentOnceTheyAreApart();
    site.scenario.Checkpoint(site.scenario.site("far"));
    site.ExpectFarToKeepJustWhatBothLogsHold();
    site.ExpectNothingDroppedOnceTheyAgree();
  }
}

TEST(OneRuler, ThatIsTrimmedAwayRefusesThePromotion) {
  TwoRulers site(LogId{0});
  site.PutOff(site.LaterOwner());
  site.deaf = site.off;
  site.scenario.RunFor(2min);
  site.TrimLog0OfFar();
  site.scenario.RunFor(15s);  // Until that checkpoint is known to lie before the logs' ends.
  site.TrimLog0OfFar();
  const Result<Promotion> plan = site.PlanForFar();
  ASSERT_FALSE(plan.ok());
  EXPECT_EQ(plan.error().fault(), Fault::kRefused);
  EXPECT_NE(std::string(plan.error().what()).find("without --consistent"), std::string::npos)
      << plan.error().what();
  site.ExpectNothingDroppedOnceTheyAgree();
}

TEST(OneRuler, IsFoundBeforeAChangeThatOnlyOneOwnerHasHeardOf) {
  for (const LogId held : {LogId{0}, LogId{1}}) {
    TwoRulers site(held);
    site.PutOff(site.by_id[1]);
    site.mute = site.off;
    site.by_id[0]->machine.Crash();
    site.ExpectOneMomentOnceTheyAreApart();
    site.ExpectNothingDroppedOnceTheyAgree();
  }
}

}  // namespace
}  // namespace harbor::simulate
