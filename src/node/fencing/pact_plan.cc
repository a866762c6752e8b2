#include "node/fencing/pact_plan.h"

namespace harbor {
namespace {

using Step = PactPlan::Step;

// A primary that loses both within this time stops. A shorter one would end pacts for a hiccup.
constexpr Duration kEndAfter = 10s;
constexpr Duration kMakeAfter = 2s;

bool IsLost(const Contact& contact) {
  return !contact.problem.empty() && contact.lasted >= kEndAfter;
}

PactPlan PlanWithout(const Settings& primary, const PactFacts& facts) {
  if (!primary.awaited || facts.renewal.word != primary.awaited->ruled) {
    return {Step::kNone, "its heir has yet to store the latest change of its peers or its witness"};
  }
  const bool is_calm = std::min(facts.witness.lasted, facts.heir.lasted) >= kMakeAfter;
  return {is_calm && !facts.is_resting ? Step::kMake : Step::kNone,
          "it makes a pact once the witness and its heir have answered for a while"};
}

}  // namespace

PactPlan PlanPact(const Settings& primary, const PactFacts& facts) {
  const auto& [witness, heir, ledger, renewal, is_resting, heir_only_receives] = facts;
  if (heir_only_receives)
    return {primary.pact ? Step::kEnd : Step::kNone, "its heir only receives"};
  const std::string& problem = witness.problem.empty() ? heir.problem : witness.problem;
  if (!primary.pact) {
    return problem.empty() ? PlanWithout(primary, facts) : PactPlan{Step::kNone, problem};
  }
  const Pact& pact = *primary.pact;
  if (witness.problem.empty() && ledger.run != pact.witness_run) {
    return {Step::kEnd, "the witness has restarted"};
  }
  if ((witness.problem.empty() && Reaches(ledger.ended, pact.number)) ||
      (heir.problem.empty() && renewal.has_ended)) {
    return {Step::kEnd, "its pact is ending"};
  }
  if (!problem.empty())
    return {IsLost(witness) || IsLost(heir) ? Step::kEnd : Step::kNone, problem};
  if (ledger.armed != pact) return {Step::kArm, "some of its logs have yet to store its pact"};
  return {};
}

}  // namespace harbor
