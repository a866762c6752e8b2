#pragma once

#include "cluster/cluster.h"

namespace harbor {

// Every key of a cluster is under this prefix.
inline constexpr std::string_view kRecordPrefix = "harbor/";

// Never ends. One node at a time compares etcd's members, and writes again each record that is
// damaged on any of them or has no checksum yet, from a sound copy of the same revision.
Task<> KeepRecordsWhole(Cluster& cluster);

// etcd's contents, as far as they can be read. A damaged record counts as an empty one.
struct Salvage {
  View view;
  std::vector<std::string> damaged;  // With the keys that must exist, and do not.
};
Task<Salvage> SalvageView(MetaStore& meta);

// Throws kRefused if only release 0.1.0 has written this view. Its nodes may still be running, and
// would close their logs at the first record with a checksum.
void RequireUpgraded(const View& view);

}  // namespace harbor
