#pragma once

#include "front/config/config.h"

namespace harbor {

// Throws kInvalid, naming the file, if this etcd member's certificate or key has a byte-order mark.
// Harbor reads past one, but etcd does not. Files that cannot be read here pass.
void CheckEtcdKeyPair(const Config& config, const std::string& member);

}  // namespace harbor
