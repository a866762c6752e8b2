#pragma once

#include <map>
#include <vector>

#include "core/base/types.h"

namespace harbor::migrate {

// Who has the slots of a Redis Cluster, as one of its primaries sees it.
struct ClusterView {
  std::string own_id;
  std::string own_epoch;
  uint32_t own_slots = 0;
  std::map<std::string, std::string> slots_by_id;
  std::vector<std::string>
      replicas;  // Their addresses, and those of failed nodes, which return as such.
};

// Takes a reply to CLUSTER NODES. Throws kUnavailable if the server is no primary, is moving a
// slot, or is out of touch with another that has slots. It might then have been replaced unawares.
ClusterView ParseClusterView(const std::string& server, const std::string& nodes);

}  // namespace harbor::migrate
