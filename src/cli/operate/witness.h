#pragma once

// An operator's changes of a primary's witness and pact. See cluster/members/records/pact_rules.h.

#include "cli/operate/site.h"

namespace harbor {

// Has the primary end its pact, if the view shows one. Throws kUnavailable if neither the witness
// nor the heir agrees. It makes no new one for some seconds.
Task<> EndAnyPact(Site& site);
// The same, if the change could not be made under the pact.
Task<> EndPactBefore(Site& site, std::function<void(Settings&)> change);

// What is left empty stays as it is. At first the heir is the only peer that may lead.
struct WitnessChange {
  std::string name;
  Address address;
  std::string heir;
  std::optional<FailoverPolicy::Mode> mode;
  std::optional<Duration> max_loss;
};

// The entry that SetWitness would record. Throws kRefused or kInvalid.
WitnessEntry WitnessAfter(Site& site, const WitnessChange& change);
// Yields the peers that may lead and are not known to have stored it.
Task<std::vector<std::string>> SetWitness(Site& site, WitnessChange change);
// With `force` it drops a pact that nobody agrees to end, and yields whether it did.
Task<bool> RemoveWitness(Site& site, bool force);

}  // namespace harbor
