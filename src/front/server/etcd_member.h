#pragma once

#include "front/config/config.h"

namespace harbor {

class AsioLoop;

// Turns this process into etcd, as the member `name`. A member with no data first waits to learn
// from the others whether it has run before.
[[noreturn]] void RunEtcdMember(AsioLoop& loop, const Config& config, const std::string& name);

}  // namespace harbor
