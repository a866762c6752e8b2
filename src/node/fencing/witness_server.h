#pragma once

#include "node/fencing/messages.h"

namespace harbor {

// A whole witness but for its port. It stores nothing and calls nobody. A new one refuses every
// pact that names another, so nothing that an earlier one promised can be broken.
class WitnessServer {
 public:
  explicit WitnessServer(Network& network);
  ~WitnessServer() { network_.Serve(nullptr); }

 private:
  struct History {
    PactLedger ledger;
    std::optional<Instant> heard_at;  // From the primary of the latest reign.
    Instant told_at{};                // Of that reign, by any site.
    std::optional<FailoverForecast> forecast;
    Instant forecast_at{};
  };

  History& HistoryOf(const Reign& reign, const std::string& leader, bool is_from_primary);
  PactLedger& LedgerFor(const Pact& pact) { return HistoryOf(pact.number.reign, "", true).ledger; }
  WitnessReport Answer(const AskWitness& question);

  Network& network_;
  const uint64_t run_ = Random() | 1;
  std::map<ClusterId, History> histories_;  // By their founders.
  RpcServer server_;
};

}  // namespace harbor
