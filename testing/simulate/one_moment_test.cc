#include <gtest/gtest.h>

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

  void BootWithSkew(Site& site, Duration skew) {
    for (Node& node : site.nodes()) {
      node.machine.SetWallSkew(skew);
      {
        const auto entered = node.machine.Enter();
        node.machine.disk()->Remove("clock");
      }
      node.machine.Crash();
    }
    site.BootStopped();
    scenario_.RunFor(3s);
  }

  void ExpectFarToKeepJustWhatBothLogsHold() {
    scenario_.RunFor(2s);
    Site& far = scenario_.site("far");
    harbor::Site console(far.name(), far.admin().network(), far.admin().meta());
    NoExport out;
    Result<Promotion> plan =
        scenario_.Attempt(Promote(console, {.dry_run = true, .consistent = &out}));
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

}  // namespace
}  // namespace harbor::simulate
