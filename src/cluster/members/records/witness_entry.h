#pragma once

#include "core/base/pack.h"
#include "core/runtime/party.h"

namespace harbor {

// What the heir does about a disaster without being told. See node/fencing/failover_keeper.h.
struct FailoverPolicy {
  enum class Mode : uint8_t { kManual, kReport, kAutomatic };

  Mode mode = Mode::kManual;
  int64_t max_loss_ms = 0;  // For how long the primary may have acknowledged what the heir lacks.

  bool operator==(const FailoverPolicy&) const = default;
  HARBOR_FIELDS(mode, max_loss_ms);
};

// The process at a third site that helps to fence a primary. See pact_rules.h.
struct WitnessEntry {
  std::string name;  // Of its authority, among the trusted peers.
  Address address;
  // The two sites that it stands between, in the roles that they had when they were named.
  std::string primary;
  std::string heir;
  FailoverPolicy failover;  // Like the rest, it changes only between pacts.

  // The one standby whose promotion can fence the cluster of that name.
  const std::string& HeirOf(std::string_view leader) const {
    return leader == heir ? primary : heir;
  }
  bool operator==(const WitnessEntry&) const = default;
  HARBOR_FIELDS(name, address, primary, heir, failover);
};

}  // namespace harbor
