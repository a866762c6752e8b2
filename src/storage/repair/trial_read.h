#pragma once

// Copies that are damaged in different places may still give every stripe, and a disk that fails to
// read may recover. So only a try at reading an extent shows that it is lost.

#include "cluster/members/site/cluster.h"
#include "storage/stream/extent.h"

namespace harbor {

// Whether every stripe of a sealed extent decodes now.
Task<bool> ReadsWhole(Cluster& cluster, Extent extent);

// Whether it does not, although each holder's disk is at work or evicted. For whoever would delete
// it.
Task<bool> IsBeyondRescue(Cluster& cluster, Extent extent);

}  // namespace harbor
