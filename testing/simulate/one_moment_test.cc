#include <gtest/gtest.h>

#include "log/owner/takeover.h"
#include "testing/simulate/operator.h"
#include "testing/simulate/scenario.h"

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
class OneMoment : public testing::Test {
 protected:
  static Plan TwoLogs() {
    Plan plan = MakePlan(Topology::kFanOut);
    plan.logs = 2;
    plan.options.open_log.retention = 1h;
    return plan;
  }

  void WriteInTurn(Site& site, int rounds) {
    for (int round = 0; round < rounds; ++round) {
      for (const LogId log : scenario_.logs()) {
        writes_.emplace_back(log, AwaitAnswer(scenario_, site, log, Clients::Request::kBlindWrite));
        scenario_.RunFor(100ms);
      }
    }
  }

  void HoldBackLog1FromFar() {
    scenario_.RunFor(500ms);
    all_held_ = writes_.size();
    scenario_.intercept = [](const Scenario::Message& message) {
      return Scenario::Fate{.lost = message.to.site == "far" && LogShippedBy(message) == LogId{1}};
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
    if (outage > 0s) scenario_.RunFor(outage);
    site.BootStopped();
    scenario_.RunFor(3s);
  }

  // As machines do whose clocks have no battery.
  void BootToTheSameDate() { BootWithSkew(scenario_.primary(), began_ - Now() - 1h); }

  // The outage is doubted until the links heal.
  void BootWithLinksDown(Duration outage) {
    scenario_.world().fabric().Cut("primary", "dr");
    scenario_.world().fabric().Cut("primary", "far");
    BootWithSkew(scenario_.primary(), 0s, outage);
  }

  void HealLinks() {
    scenario_.world().fabric().Heal();
    scenario_.RunFor(10s);
  }

  void TrimLog0OfFar() { scenario_.Checkpoint(scenario_.site("far")); }

  // A batch ends with its term, so new owners give shipping a place to stop.
  void WriteInNewTerms() {
    Site& site = scenario_.primary();
    for (Node& node : site.nodes()) {
      node.machine.Crash();
      site.Boot(node);
      scenario_.RunFor(2s);
    }
    WriteInTurn(scenario_.primary(), 10);
  }

  void ShipToFarOnlyTermsBegunBy(Position in_log0, Position in_log1) {
    scenario_.intercept = [=](const Scenario::Message& message) {
      if (message.to.site != "far" || !LogShippedBy(message)) return Scenario::Fate{};
      const auto batch = Unpack<Batch>(message.request);
      return Scenario::Fate{.lost = batch.term.first >
                                    (batch.route.log == LogId{0} ? in_log0 : in_log1)};
    };
  }

  // Log 0 gets a checkpoint later in the stretch, and then the end of the doubt.
  void LeaveLog1OfFarInADoubtedStretch() {
    WriteInTurn(scenario_.primary(), 5);
    BootWithLinksDown(60s);
    WriteInTurn(scenario_.primary(), 10);
    all_held_ = writes_.size();
    const Position in_log1 = writes_.back().second;
    WriteInNewTerms();
    ShipToFarOnlyTermsBegunBy(writes_[writes_.size() - 2].second, in_log1);
    HealLinks();
    TrimLog0OfFar();
    ShipToFarOnlyTermsBegunBy(std::numeric_limits<Position>::max(), in_log1);
    WriteInTurn(scenario_.primary(), 1);
    scenario_.AwaitWatermark(writes_[writes_.size() - 2].second, "far");
  }

  Result<Promotion> PlanForFar() {
    scenario_.RunFor(2s);
    Site& far = scenario_.site("far");
    harbor::Site console(far.name(), far.admin().network(), far.admin().meta());
    NoExport out;
    return scenario_.Attempt(Promote(console, {.dry_run = true, .consistent = &out}));
  }

  void ExpectFarToKeepJustWhatBothLogsHold() {
    Result<Promotion> plan = PlanForFar();
    ASSERT_TRUE(plan.ok()) << plan.error().what();
    ASSERT_GE(plan->logs[0].end.position, writes_[writes_.size() - 2].second);
    std::vector<bool> kept;
    for (const auto& [log, position] : writes_) {
      kept.push_back(position <= plan->logs[Raw(log)].kept);
    }
    EXPECT_TRUE(std::ranges::is_sorted(kept, std::greater())) << testing::PrintToString(kept);
    EXPECT_GE(std::ranges::count(kept, true), all_held_ - 1);
  }

  Scenario scenario_{TwoLogs()};
  std::vector<std::pair<LogId, Position>> writes_;
  size_t all_held_ = 0;
  const Instant began_ = Now();
};

TEST_F(OneMoment, LiesBeforeABootThatOnlyOneLogHasPassed) {
  WriteInTurn(scenario_.primary(), 150);
  HoldBackLog1FromFar();
  WriteInTurn(scenario_.primary(), 5);
  BootWithSkew(scenario_.primary(), -25s);
  WriteInTurn(scenario_.primary(), 5);
  ExpectFarToKeepJustWhatBothLogsHold();
}

TEST_F(OneMoment, LiesAfterABootThatEveryLogHasPassed) {
  WriteInTurn(scenario_.primary(), 150);
  BootWithSkew(scenario_.primary(), -25s);
  WriteInTurn(scenario_.primary(), 5);
  HoldBackLog1FromFar();
  WriteInTurn(scenario_.primary(), 5);
  ExpectFarToKeepJustWhatBothLogsHold();
}

TEST_F(OneMoment, LiesBetweenTwoBootsWithSlowClocks) {
  WriteInTurn(scenario_.primary(), 5);
  BootWithSkew(scenario_.primary(), -60s);
  WriteInTurn(scenario_.primary(), 150);
  HoldBackLog1FromFar();
  WriteInTurn(scenario_.primary(), 5);
  BootWithSkew(scenario_.primary(), -80s);
  WriteInTurn(scenario_.primary(), 5);
  ExpectFarToKeepJustWhatBothLogsHold();
}

TEST_F(OneMoment, LiesBetweenTwoBootsToTheSameDate) {
  WriteInTurn(scenario_.primary(), 5);
  BootToTheSameDate();
  WriteInTurn(scenario_.primary(), 100);
  HoldBackLog1FromFar();
  WriteInTurn(scenario_.primary(), 5);
  BootToTheSameDate();
  WriteInTurn(scenario_.primary(), 5);
  ExpectFarToKeepJustWhatBothLogsHold();
}

TEST_F(OneMoment, LiesBeforeARightBootBetweenTwoToTheSameDate) {
  WriteInTurn(scenario_.primary(), 5);
  BootToTheSameDate();
  WriteInTurn(scenario_.primary(), 100);
  HoldBackLog1FromFar();
  BootWithSkew(scenario_.primary(), 0s);
  WriteInTurn(scenario_.primary(), 5);
  BootToTheSameDate();
  WriteInTurn(scenario_.primary(), 5);
  ExpectFarToKeepJustWhatBothLogsHold();
}

TEST_F(OneMoment, IsRefusedOnlyWhileALogLacksAThirdBootToTheSameDate) {
  for (int boot = 0; boot < 3; ++boot) {
    WriteInTurn(scenario_.primary(), 150);
    if (boot == 2) HoldBackLog1FromFar();
    BootToTheSameDate();
  }
  WriteInTurn(scenario_.primary(), 5);
  EXPECT_TRUE(PlanForFar().Is(Fault::kRefused));
  scenario_.intercept = nullptr;
  scenario_.RunFor(15s);
  HoldBackLog1FromFar();
  WriteInTurn(scenario_.primary(), 5);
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
  WriteInTurn(scenario_.primary(), 5);
  BootWithLinksDown(90s);
  WriteInTurn(scenario_.primary(), 5);
  HealLinks();
  WriteInTurn(scenario_.primary(), 5);
  TrimLog0OfFar();
  WriteInTurn(scenario_.primary(), 5);
  HoldBackLog1FromFar();
  WriteInTurn(scenario_.primary(), 5);
  ExpectFarToKeepJustWhatBothLogsHold();
}

TEST_F(OneMoment, LiesBeforeABootWithFastClocks) {
  WriteInTurn(scenario_.primary(), 20);
  HoldBackLog1FromFar();
  WriteInTurn(scenario_.primary(), 5);
  BootWithSkew(scenario_.primary(), 1h);
  WriteInTurn(scenario_.primary(), 5);
  ExpectFarToKeepJustWhatBothLogsHold();
}

TEST_F(OneMoment, LiesInTheEarliestReignThatALogEndsIn) {
  scenario_.RunFor(2s);
  BootWithSkew(scenario_.dr(), 8s);
  for (Node& node : scenario_.dr().nodes()) {
    node.machine.SetWallSkew(0s);
  }
  WriteInTurn(scenario_.primary(), 80);
  HoldBackLog1FromFar();
  WriteInTurn(scenario_.primary(), 50);
  Operator user(scenario_);
  user.Complete("switchover", [&] { return user.Switchover(scenario_.primary(), scenario_.dr()); });
  WriteInTurn(scenario_.dr(), 5);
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

}  // namespace
}  // namespace harbor::simulate
