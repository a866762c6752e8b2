#include "front/status/role_advice.h"

#include <gtest/gtest.h>

#include "front/status/screen.h"
#include "testkit/fakes/fake_readings.h"

namespace harbor {
namespace {

std::string AllAdvice(const Survey& survey) {
  std::string text;
  for (const Advice& advice : BuildReport(survey).advice) {
    text += advice.problem + " " + advice.action + "\n";
  }
  return text;
}

TEST(RoleAdvice, SaysWhatStoppedTheClusterAndWhichVerbGoesOn) {
  const std::vector<std::pair<RoleState::State, std::string>> cases = {
      {roles::Founding{{"dr"}}, "Start dr"},
      {roles::Pausing{"dr"}, "switchover --to dr"},
      {roles::Deposed{}, "west was promoted"},
      {roles::Deposed{}, "or a `harbor rejoin` here has not finished"},
      {roles::Rebuilt{"dr"}, "dr holds the data"},
      {roles::Promoting{}, "`harbor promote` again"},
      {roles::Cutting{5}, "--consistent` again"},
      {roles::GoingBack{5}, "--consistent` again"},
      {roles::GoingBack{}, "`harbor rejoin` is no longer running"}};
  for (const auto& [state, words] : cases) {
    Survey survey = fakes::HealthySurvey(Role::kDeposed, 4);
    survey.view.settings.role = RoleState(state);
    survey.view.settings.leader = "west";
    EXPECT_PRED_FORMAT2(testing::IsSubstring, words, AllAdvice(survey));
  }
}

TEST(RoleAdvice, PromisesNoPromotionThatWouldBeRefused) {
  Survey survey;
  const auto reset = [&]() -> LogStatus& {
    survey = fakes::HealthySurvey(Role::kStandby, 18);
    return survey.readings.at(fakes::Node(3)).status.logs.front();
  };
  const auto expect = [&](const std::string& words) {
    EXPECT_PRED_FORMAT2(testing::IsSubstring, "Promotion   " + words,
                        ReportScreen(BuildReport(survey), false));
  };
  reset();
  expect("would serve at once, if the primary is lost");
  reset().last = 0;
  expect("not possible until it is seeded");
  reset().seeding = true;
  expect("not possible until it is seeded");
  reset().writable = false;
  expect("not possible until enough nodes are up");
  reset().problem = "too few nodes";
  expect("would wait");
  reset() = {.id = LogId{3}, .epoch = Epoch{5}};
  expect("would wait");
  reset().may_lack = "east had paused it";
  expect("needs --force, since east had paused it");
  reset();
  survey.view.settings.witness.emplace();
  survey.readings.at(fakes::Node(3)).status.fence = FenceStatus{.obstacle = "it is silent"};
  expect("needs --unfenced, since it is silent");
  reset();
  survey.etcd_answers = false;
  expect("not possible until etcd");
  reset();
  survey.etcd_is_old = true;
  expect("not possible until etcd");
}

// As after a switchover and back, the standby has its source as a peer.
TEST(RoleAdvice, InADisasterIsToPromoteAndNotToRemoveThePrimary) {
  Survey survey = fakes::HealthySurvey(Role::kStandby, 18);
  survey.view.settings.peers = {{.name = "west"}};
  for (auto& [node, reading] : survey.readings) {
    if (reading.rates) reading.rates->bytes_received = 0;
    for (LogStatus& log : reading.status.logs) {
      log.source = "west";
      log.staleness_ms = 16'000;
      log.peers["west"] = {.lag_ms = 86'000, .problem = "connection refused"};
    }
  }
  const std::vector<Advice> advice = BuildReport(survey).advice;
  ASSERT_EQ(advice.size(), 1) << AllAdvice(survey);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "harbor promote", advice.front().action);
}

}  // namespace
}  // namespace harbor
