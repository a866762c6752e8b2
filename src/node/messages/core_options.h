#pragma once

#include "cluster/members/records/tree_shape.h"
#include "cluster/members/upkeep/detector_options.h"
#include "log/directory/options.h"
#include "mirror/wire/options.h"
#include "storage/blocks/block_store.h"
#include "storage/repair/repairer.h"

namespace harbor {

struct CoreOptions {
  Member self;  // Its name, domain and addresses.
  // Name, code, logs, role and peers. Used only by the node that creates the cluster.
  Settings initial;
  std::vector<std::string> trusted_clusters;  // The peers that its TLS folder names.
  std::vector<Callee> listed_nodes;           // In the config file, as of any cluster.
  std::string boot;                           // Differs after each start of the machine.
  bool moved = false;  // The operator says that the node's address has changed.

  NodeTreeShape relays{.roots = 24, .fanout = 16};  // See Uplink.
  // Of entries, from which a node commits in a landing stream of its own. See
  // journal/stream-placement.md.
  uint64_t busy_bytes_per_second = 3 * kMiB;
  BlockStoreOptions blocks;
  DetectorOptions detector;
  LogOptions open_log;
  MirrorOptions mirror;
  RepairOptions repair;
};

}  // namespace harbor
