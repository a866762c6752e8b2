#include "node/fencing/pact_plan.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

using Step = PactPlan::Step;

struct PlanCase {
  std::string name;
  std::function<void(PactFacts&)> alter;
  Step step;
  bool is_fenced = false;
};

const Ruling kWord{{ClusterId{1}, 1}, 0, 2};
const Pact kPact{.number = {kWord.reign, 0, 3}, .witness_run = 7};

void Check(const Settings& primary, const std::vector<PlanCase>& cases) {
  for (const auto& [name, alter, step, is_fenced] : cases) {
    PactFacts facts{.witness = {"", 1min},
                    .heir = {"", 1min},
                    .ledger = {.run = 7, .armed = kPact},
                    .renewal = {kWord}};
    alter(facts);
    const PactPlan plan = PlanPact(primary, facts);
    EXPECT_EQ(plan.step, step) << name;
    EXPECT_EQ(plan.obstacle.empty(), is_fenced) << name;
  }
}

TEST(PlanPact, MakesOneOnlyWhenAllIsWell) {
  Check({.awaited = AwaitedPeers{.ruled = kWord}},
        {{"all is well", [](PactFacts&) {}, Step::kMake},
         {"no witness", [](PactFacts& now) { now.witness.problem = "silent"; }, Step::kNone},
         {"no heir", [](PactFacts& now) { now.heir.problem = "silent"; }, Step::kNone},
         {"just back", [](PactFacts& now) { now.heir.lasted = 1s; }, Step::kNone},
         {"a receiver", [](PactFacts& now) { now.heir_only_receives = true; }, Step::kNone},
         {"resting", [](PactFacts& now) { now.is_resting = true; }, Step::kNone},
         {"an old word", [](PactFacts& now) { --now.renewal.word->version; }, Step::kNone},
         {"no word", [](PactFacts& now) { now.renewal.word.reset(); }, Step::kNone}});
}

TEST(PlanPact, KeepsOneThroughAHiccupAndEndsItAfterALoss) {
  Check({.pact = kPact},
        {{"all is well", [](PactFacts&) {}, Step::kNone, true},
         {"not armed", [](PactFacts& now) { now.ledger.armed.reset(); }, Step::kArm},
         {"a late heir", [](PactFacts& now) { now.heir = {"silent", 9s}; }, Step::kNone},
         {"a lost heir", [](PactFacts& now) { now.heir = {"silent", 10s}; }, Step::kEnd},
         {"a late witness", [](PactFacts& now) { now.witness = {"silent", 9s}; }, Step::kNone},
         {"a lost witness", [](PactFacts& now) { now.witness = {"silent", 10s}; }, Step::kEnd},
         {"a new witness", [](PactFacts& now) { ++now.ledger.run; }, Step::kEnd},
         {"a receiver", [](PactFacts& now) { now.heir_only_receives = true; }, Step::kEnd},
         {"ended there", [](PactFacts& now) { now.ledger.ended = kPact.number; }, Step::kEnd},
         {"ended by the heir", [](PactFacts& now) { now.renewal.has_ended = true; }, Step::kEnd}});
}

}  // namespace
}  // namespace harbor
