#pragma once

#include "core/base/pack.h"

namespace harbor {

// A node's calls to a peer go through another node, since they fail directly.
struct DetourStatus {
  std::string peer;
  std::string unreached;  // The name of the peer's node. Empty if this node reaches none of them.
  HARBOR_FIELDS(peer, unreached);
};

}  // namespace harbor
