#pragma once

#include "cluster/members/view.h"

namespace harbor {

// Throws kRefused while a member runs an earlier release, which would close its logs on meeting a
// record that this one wrote.
Task<> RequireNoEarlierRelease(Network& network, const View& view);

}  // namespace harbor
