#pragma once

#include "cluster/members/records/view.h"

namespace harbor {

// Invariant: no address is both a node's and a branch's, or a drill could write to the real data.
// Throws kRefused if `joining` brings addresses that would break that.
void RequireApartFromBranches(const View& view, const Member& joining);

}  // namespace harbor
