#include "node/fencing/heir_duties.h"

#include <spdlog/spdlog.h>

namespace harbor {
namespace {

// A promotion closes the heir just after its claim, and a failover that is tried again claims anew.
// Safety does not rest on it.
constexpr Duration kLongestIdleGrant = 4s;

bool IsHeirOf(const Settings& own, const Pact& pact) {
  return own.role.Is<roles::Standby>() && own.id == pact.heir && own.followed == pact.number.reign;
}

Task<> GiveBack(Cluster& cluster, WitnessEntry witness, OpenGrant grant) {
  co_await OnCallOff(cluster, AnyAfter(grant.pact));
  co_await CallWitness(cluster.network(), witness, ReturnGrant{grant});
  spdlog::info("this cluster has given back the grant of a promotion that was not finished");
}

}  // namespace

CallOff AnyAfter(const Pact& pact) {
  const Reign& reign = pact.number.reign;
  return {pact.heir, {reign.founder, reign.era + 1, reign.stamp}};
}

Task<> HeirDuties::Settle(Cluster& cluster, PactLedger ledger, bool wants_new_pact) {
  const Settings own = cluster.settings();
  std::optional<OpenGrant> idle = ledger.open_grant;
  if (!own.witness || (idle && !IsHeirOf(own, idle->pact))) idle.reset();
  if (std::exchange(idle_, idle) != idle) idle_since_ = Now();
  if (idle && Now() >= idle_since_ + kLongestIdleGrant) {
    co_return co_await GiveBack(cluster, *own.witness, *idle);
  }
  // The primary may not reach the witness, and this site may be put back to before it agreed.
  const std::optional<Pact>& pact = ledger.armed;
  if (own.witness && pact && IsHeirOf(own, *pact) &&
      (wants_new_pact || Reaches(own.ended_pact, pact->number)) &&
      !Reaches(ledger.ended, pact->number) && !Reaches(ledger.granted, pact->number)) {
    co_await CallWitness(cluster.network(), *own.witness, EndPact{*pact, true});
  }
}

}  // namespace harbor
