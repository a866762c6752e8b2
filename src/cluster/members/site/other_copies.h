#pragma once

// What a primary that has lost data overlooks if it accepts that. No I/O.

#include "cluster/members/records/settings.h"

namespace harbor {

// Sentences that name the peers which may hold what is lost, and say how to keep that. Nothing
// unless the cluster takes writes and has a peer. A peer that is paused, filtered or silent counts
// too, since it may hold more than is left here.
std::optional<std::string> DescribeOtherCopies(const Settings& settings);

}  // namespace harbor
