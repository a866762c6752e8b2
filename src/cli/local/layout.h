#pragma once

#include "front/config/config.h"

namespace harbor {

// The two clusters that `harbor up` creates.
struct PairShape {
  size_t primary_nodes = 4;
  size_t dr_nodes = 18;
  size_t logs = 0;     // 0 is one for each primary node.
  size_t domains = 0;  // In each cluster; 0 is one for each node.
  uint16_t base_port = 7000;
};

struct PairConfigs {
  Config primary;
  Config dr;
};

// Each cluster takes a block of ports, in whole hundreds: `primary` from the base, and `dr` after
// it. A block's first half has client ports, its second half node ports, and each half ends with
// three for etcd. HTTP and link ports are the client and node ports plus 1,000, or plus more whole
// thousands if the blocks need them.
PairConfigs LayOutPair(const std::filesystem::path& folder, const PairShape& shape);

// A witness listens at one port, and the sites reach it over the link at another. They are those
// of the primary's first etcd member, plus what HTTP and link ports add.
struct WitnessPorts {
  uint16_t own = 0;
  uint16_t link = 0;
};
WitnessPorts WitnessPortsOf(const PairConfigs& pair);

}  // namespace harbor
