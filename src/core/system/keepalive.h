#pragma once

#include "core/base/types.h"

namespace harbor {

// Has the kernel probe a TCP connection that has been quiet for a minute. So firewalls and NAT keep
// it, and it ends once the other machine has answered no probe for `patience`.
void KeepAlive(int socket, Duration patience);

}  // namespace harbor
