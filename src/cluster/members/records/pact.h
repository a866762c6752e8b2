#pragma once

#include "cluster/members/records/awaited.h"

namespace harbor {

// A primary's promise to serve only on a lease from its witness or its heir. See pact_rules.h.
struct Pact {
  Ruling number;  // The change of settings that made it.
  ClusterId heir{};
  uint64_t witness_run = 0;  // Random for each process, since a witness forgets all when it ends.
  uint32_t lease_ms = 0;     // So that a promotion by any release waits long enough.
  uint64_t heir_run = 0;     // An heir that has forgotten it may have forgotten the pact's end.

  Duration lease() const { return 1ms * lease_ms; }
  bool operator==(const Pact&) const = default;
  HARBOR_FIELDS(number, heir, witness_run, lease_ms, heir_run);
};

// One that an operator dropped by force. The others may still take it to be in force.
struct BrokenPact {
  Pact pact;
  WitnessEntry witness;
  HARBOR_FIELDS(pact, witness);
};

// A time in which a primary answers some confirming users without a peer. See alone_rules.h.
struct TimeAlone {
  WallMs began_ms = 0;     // Only for operators.
  bool is_ending = false;  // They confirm again, but a peer may lack what they wrote.
  HARBOR_FIELDS(began_ms, is_ending);
};

}  // namespace harbor
