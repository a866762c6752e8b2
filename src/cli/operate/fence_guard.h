#pragma once

// The part of `promote` that fences the old primary. See cluster/members/records/pact_rules.h.

#include "cli/operate/role_change.h"
#include "node/fencing/messages.h"

namespace harbor {

// What a promotion does, or would do, about the old primary.
struct FenceOutlook {
  bool has_witness = false;
  std::string obstacle;        // With a witness: why it is not fenced, or empty.
  bool hears_primary = false;  // The witness does, so the promotion needs `force`.

  bool is_fenced() const { return has_witness && obstacle.empty(); }
};

class FenceGuard {
 public:
  FenceGuard(RoleChange& change, bool force, bool may_be_unfenced)
      : change_(change), force_(force), may_be_unfenced_(may_be_unfenced) {}

  // Changes nothing. Gives the witness time to miss a primary that has only just gone.
  Task<FenceOutlook> Look();
  // The same, but throws kRefused if a flag is needed.
  Task<FenceOutlook> RefuseUnlessFlagged();
  // Takes a grant if it can, and commits Close. Throws kRefused before that, if a flag is needed.
  Task<FenceOutlook> Close(bool keeps_cut, std::optional<FailoverPolicy> policy);
  // These are of the granted pact.
  Duration lease() const { return ledger_.armed.value().lease(); }
  Instant leases_end_at() const { return leases_end_at_; }
  // Returns once no lease of the granted pact is left. Crown must follow under Close's signature.
  // Throws kRefused if the heir may have been put back since its grant, and a flag is needed.
  Task<> OutwaitLeases(FenceOutlook& outlook);

 private:
  // Asks again while the witness is silent, until `patience` has passed.
  Task<FenceOutlook> Ask(std::optional<Pact> claim, Duration patience);
  Task<std::string> AskIfInDoubt();
  void RequireFlags(const FenceOutlook& outlook) const;

  RoleChange& change_;
  const bool force_;
  const bool may_be_unfenced_;
  PactLedger ledger_;  // As last reported.
  Instant leases_end_at_{};
};

}  // namespace harbor
