#pragma once

// Each step of a change of role signs one record in etcd, and commits only while that is as its
// command last saw it. So a new signature stops every command that has begun.

#include "cluster/members/records/meta_keys.h"

namespace harbor {

// Among the watched keys, so that it is read with the settings, and mended like them.
inline std::string ChangeKey() { return fmt::format("{}change", kViewPrefix); }

// The record, without the note that a command adds. See cli/operate/role_change.h.
struct ChangeSignature {
  uint64_t signature = 0;  // Random, and never 0.
  uint32_t generation = 0;
  HARBOR_FIELDS(signature, generation);
};

}  // namespace harbor
