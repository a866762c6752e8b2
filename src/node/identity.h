#pragma once

#include <optional>

#include "base/pack.h"
#include "runtime/disk.h"
#include "runtime/task.h"

namespace harbor {

// Whose disk this is. The one thing that a node stores besides blocks.
struct Identity {
  ClusterId cluster{};
  std::string node;
  uint32_t generation = 0;  // It refuses epochs of earlier ones.
  bool blank = false;       // It took this from a recovery, and has not joined since.
  HARBOR_FIELDS(cluster, node, generation, blank);
};

// Empty for a new disk.
Task<std::optional<Identity>> LoadIdentity(std::shared_ptr<Disk> disk);
Task<bool> IdentityIsDamaged(std::shared_ptr<Disk> disk);
Task<> SaveIdentity(std::shared_ptr<Disk> disk, Identity identity);

}  // namespace harbor
