#include <gtest/gtest.h>

#include "node/messages/log_messages.h"
#include "storage/stream/commit_rule.h"
#include "testkit/simulator/scenario.h"
#include "testkit/simulator/storage_audit.h"

namespace harbor::simulate {
namespace {

// On `3x` the extra holder is sent nothing while the others are quick, but a commit may need it.
TEST(StandingBy, AScrubFindsRotInTheExtraCopy) {
  Plan plan = QuietSite({1, 2}, 5);
  plan.options.open_log.hand_over_after = 100ms;
  Scenario scenario(plan);
  Site& site = scenario.primary();
  scenario.RunFor(10s);
  scenario.Write(3);
  scenario.RunFor(2s);
  const Extent open = *scenario.Attempt(ReadDirectory(site, Scenario::kLog))->state.open;
  ASSERT_EQ(CommitRule(open.code, open).slack(), 1);
  const std::string path = fmt::format("blocks/0/{}-{}.log", Raw(open.id.epoch), open.id.serial);
  const auto drive_of = [&](const Holder& holder) {
    return &site.node(holder.node).machine.drive();
  };
  const auto size_at = [&](const Holder& holder) { return drive_of(holder)->Files().at(path); };
  const auto [shortest, longest] = std::ranges::minmax(open.holders, {}, size_at);
  ASSERT_LT(size_at(shortest), size_at(longest));
  drive_of(shortest)->FlipBit(path, 0);

  const ScrubLog scrub{Scenario::kLog};
  EXPECT_EQ(scenario.Attempt(site.CallOwner(Scenario::kLog, scrub))->copies_damaged, 1);
  scenario.Finish();
}

TEST(StandingBy, IsNotForTheHoldersOfALandingStream) {
  Plan plan = QuietSite({1, 2}, 7);
  if (plan.options.open_log.landing_bytes == 0) GTEST_SKIP();
  plan.options.open_log.hand_over_after = 100ms;
  Scenario scenario(plan);
  scenario.RunFor(10s);
  scenario.Write(3);
  for (Node& late : scenario.primary().nodes()) {
    scenario.RunFor(3s);
    scenario.intercept = [&late](const Scenario::Message& message) {
      const bool is_late = AppendsEntries(message) && message.to.name == late.name();
      return Scenario::Fate{.delay = is_late ? 80ms : 0ms};
    };
    const Instant began = Now();
    scenario.Write();
    EXPECT_LT((Now() - began) / 1ms, 50) << late.name();
  }
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
