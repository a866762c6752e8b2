#pragma once

#include "core/base/pack.h"
#include "core/runtime/party.h"

namespace harbor {

// The process at a third site that helps to fence a primary. See pact_rules.h.
struct WitnessEntry {
  std::string name;  // Of its authority, among the trusted peers.
  Address address;
  // The two sites that it stands between, in the roles that they had when they were named.
  std::string primary;
  std::string heir;

  // The one standby whose promotion can fence the cluster of that name.
  const std::string& HeirOf(std::string_view leader) const {
    return leader == heir ? primary : heir;
  }
  bool operator==(const WitnessEntry&) const = default;
  HARBOR_FIELDS(name, address, primary, heir);
};

}  // namespace harbor
