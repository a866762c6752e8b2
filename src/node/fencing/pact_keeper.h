#pragma once

#include "cluster/members/site/cluster.h"
#include "core/runtime/backoff.h"
#include "node/fencing/heir_duties.h"
#include "node/fencing/heir_line.h"
#include "node/fencing/heir_runs.h"
#include "node/fencing/pact_plan.h"
#include "node/messages/status_messages.h"

namespace harbor {

// On the node in charge of a cluster that has a witness, swaps news with that each second. On a
// primary, it also makes, arms and ends pacts. Two nodes may do so at once.
class PactKeeper {
 public:
  PactKeeper(Cluster& cluster, RpcServer& server, HeirRuns& runs);

  Added<FenceStatus> status() const;
  // As LeavePact.
  Task<Empty> Leave();

 private:
  // When one party's answers last turned good or bad.
  class Watch {
   public:
    Contact Note(std::string problem);

   private:
    bool is_well_ = false;
    std::optional<Instant> since_;
  };
  // What only the node in charge knows.
  struct Charge {
    explicit Charge(Network& network) : line(network) {}

    HeirLine line;
    HeirDuties duties;
    Watch witness;
    Watch heir;
    Watch run;              // On an heir: whether it remembers that of the armed pact.
    std::set<LogId> bound;  // The logs that are known to have bound `bound_pact`.
    Ruling bound_pact;
    std::string obstacle;
    Bytes obstacle_is_of;  // Which role and pact. Empty before the first step.
  };

  Task<> Run();
  void NoteEndedPact();
  Task<> Step(Settings own);
  Task<WitnessReport> SwapNews(Settings own);
  Task<> StepAsPrimary(Settings own);
  Task<> Make(Settings own, uint64_t witness_run, uint64_t heir_run);
  Task<> Arm(Settings own);
  Task<> End(Settings own, bool ask_witness, bool ask_heir);
  Task<> KeepEndingBrokenPact();
  Task<> EndBrokenPact(Settings own);

  Cluster& cluster_;
  HeirRuns& runs_;
  std::optional<Charge> charge_;
  Added<WitnessEntry> last_witness_;
  Added<Pact> last_pact_;
  Instant pact_seen_at_{};
  // Each change of a pact has every log commit, so a link that flaps must cause few.
  Backoff rests_{20s, 80s};
  Instant rest_ends_at_{};
  Scope scope_;
};

}  // namespace harbor
