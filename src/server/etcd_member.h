#pragma once

#include "config/config.h"

namespace harbor {

class AsioLoop;

// Whether the member's folder holds etcd's data.
bool HasEtcdData(const EtcdMember& member);

// Turns this process into etcd, as the member `name`. A member that lost its data first replaces
// its old self among the others, unless `all_new` says that no member has run before.
[[noreturn]] void RunEtcdMember(AsioLoop& loop, const Config& config, const std::string& name,
                                bool all_new);

}  // namespace harbor
