#pragma once

#include "cluster/members/site/cluster.h"

namespace harbor {

// Never ends. One node at a time compares etcd's members, and writes again each record that is
// damaged on any of them or has no checksum yet, from a sound copy of the same revision.
Task<> KeepRecordsWhole(Cluster& cluster);

// etcd's contents, as far as they can be read. A damaged record counts as an empty one.
struct SalvagedView {
  View view;
  bool damaged = false;  // Or a record that must exist is missing.
};
Task<SalvagedView> SalvageView(MetaStore& meta);
// Only for after a rebuild, which has written every record that is needed.
Task<> BlankDamagedRecords(MetaStore& meta);

// Throws kRefused if only earlier releases have run this view's members. They may still be running,
// and would close their logs at the first record of this one.
void RequireUpgraded(const View& view);

}  // namespace harbor
