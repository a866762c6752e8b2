#pragma once

// When a primary makes, arms and ends a pact. No I/O. Safety rests on none of these times.

#include "node/fencing/messages.h"

namespace harbor {

// How the witness or the heir has answered lately.
struct Contact {
  std::string problem;  // With its last answer, or empty.
  Duration lasted{};    // For how long it has had a problem, or none.
};

struct PactFacts {
  Contact witness;
  Contact heir;
  PactLedger ledger;                // Only without a problem of the witness.
  Renewal renewal;                  // Only without one of the heir.
  bool is_resting = false;          // A pact has ended lately.
  bool heir_only_receives = false;  // Its promotion must not stop the primary.
};

struct PactPlan {
  enum class Step : uint8_t { kNone, kMake, kArm, kEnd };

  Step step = Step::kNone;
  std::string obstacle;  // Why a promotion could not fence the primary now, or empty.
};

// The settings must allow a pact. See WhyNoPact.
PactPlan PlanPact(const Settings& primary, const PactFacts& facts);

}  // namespace harbor
