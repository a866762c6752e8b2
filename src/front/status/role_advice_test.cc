#include "front/status/role_advice.h"

#include <gtest/gtest.h>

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
