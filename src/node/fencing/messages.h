#pragma once

// What is said about pacts. cluster/members/records/pact_rules.h has the rules.

#include "cluster/members/records/pact_rules.h"
#include "core/runtime/rpc.h"

namespace harbor {

// These are small, and a late one may stop the primary.
constexpr CallOptions kPactCall{.priority = Priority::kCommit, .timeout = 2s};

// What an heir says besides. A witness leaves it empty.
struct Renewal {
  std::optional<Ruling> word;  // The latest that it has stored with a witness.
  bool has_ended = false;      // It has agreed to end the pact.
  uint64_t run = 0;            // For the next pact. See heir_runs.h.
  HARBOR_FIELDS(word, has_ended, run);
};

// The witness answers, and so does any node of the heir. Success is a lease.
struct RenewLease {
  static constexpr std::string_view kMethod = "mirror.renew_lease";
  using Reply = Renewal;

  Pact pact;
  HARBOR_FIELDS(pact);
};

// Likewise. Success means that no promotion will ever use the pact.
struct EndPact {
  static constexpr std::string_view kMethod = "mirror.end_pact";
  using Reply = Empty;

  Pact pact;
  Added<bool> is_from_heir;  // So the witness does not take it for a sign of the primary.
  HARBOR_FIELDS(pact, is_from_heir);
};

// Tells the witness that every log has bound the pact.
struct ArmPact {
  static constexpr std::string_view kMethod = "mirror.arm_pact";
  using Reply = Empty;

  Pact pact;
  HARBOR_FIELDS(pact);
};

// From an heir that has stopped every promotion which could hold that grant.
struct ReturnGrant {
  static constexpr std::string_view kMethod = "mirror.return_grant";
  using Reply = Empty;

  OpenGrant grant;
  HARBOR_FIELDS(grant);
};

// Whether the heir would promote itself. The witness passes it on to the primary.
struct FailoverForecast {
  Ruling pact;
  std::string obstacle;  // Empty if it would.
  HARBOR_FIELDS(pact, obstacle);
};

struct WitnessReport {
  // A primary that has not called for this long is taken for gone. Safety does not rest on it.
  static constexpr Duration kSilence = 2500ms;

  PactLedger ledger;
  bool hears_primary = false;
  std::optional<FailoverForecast> forecast;  // The heir's latest, if that is recent.

  // Whether the primary still gets its leases there, for this pact.
  bool Renews(const Ruling& pact) const { return hears_primary && ledger.granted != pact; }
  HARBOR_FIELDS(ledger, hears_primary, forecast);
};

// Swaps news of promotions with the witness, and may ask it for a grant.
struct AskWitness {
  static constexpr std::string_view kMethod = "mirror.ask_witness";
  using Reply = WitnessReport;

  Reign latest;
  std::string leader;
  bool is_primary = false;
  std::optional<Pact> claim;  // The ledger shows whether it was granted.
  bool force = false;         // Grant it even while the primary is heard.
  std::optional<FailoverForecast> forecast;
  HARBOR_FIELDS(latest, leader, is_primary, claim, force, forecast);
};

// From a primary that is in doubt. See start_check.h. Yields whether that clears it.
struct CheckStart {
  static constexpr std::string_view kMethod = "mirror.check_start";
  using Reply = bool;

  Reign reign;
  std::optional<Ruling> pact;  // The one in its settings.
  HARBOR_FIELDS(reign, pact);
};

// Tells that process of the witness that a cleared primary has no pact with an earlier one.
struct NoteNoPact {
  static constexpr std::string_view kMethod = "mirror.no_pact";
  using Reply = Empty;

  Reign reign;
  uint64_t witness_run = 0;
  HARBOR_FIELDS(reign, witness_run);
};

// Has a node pass the question on, since an operator's machine may not reach the witness.
struct ConsultWitness {
  static constexpr std::string_view kMethod = "node.consult_witness";
  using Reply = WitnessReport;

  WitnessEntry witness;
  AskWitness question;
  HARBOR_FIELDS(witness, question);
};

// Asks a node of the heir whether any still remembers that run. See heir_runs.h.
struct RecallRun {
  static constexpr std::string_view kMethod = "node.recall_run";
  using Reply = bool;

  uint64_t run = 0;
  HARBOR_FIELDS(run);
};

// Has a node of the primary end the present pact, if there is one, and drop it from the settings.
struct LeavePact {
  static constexpr std::string_view kMethod = "node.leave_pact";
  using Reply = Empty;
  HARBOR_FIELDS();
};

// Yields the microseconds that are left of another node's lease.
struct ShareLease {
  static constexpr std::string_view kMethod = "node.share_lease";
  using Reply = int64_t;

  Ruling pact;
  HARBOR_FIELDS(pact);
};

template <class Request>
Task<typename Request::Reply> CallWitness(Network& network, const WitnessEntry& witness,
                                          const Request& request, CallOptions options = kPactCall) {
  return network.Call(PeerAt(witness.name, witness.address), request, options);
}

}  // namespace harbor
