#pragma once

#include "core/runtime/task.h"
#include "front/config/config.h"

namespace harbor {

class AsioLoop;

enum class EtcdEntry {
  kFounder,     // It has never run, or most members are empty.
  kReplacement  // The others have dropped its old self, and expect it under a new id.
};

// Readies the others for a member that has no data. A founder always gets the same id, and Raft
// loses commits if an id comes back having forgotten them. So this waits until one member
// remembers it, or a quorum says that it never ran, or most members are found empty. Throws
// kUnavailable if it has run, and the others cannot replace it.
Task<EtcdEntry> PrepareToJoinEtcd(AsioLoop& loop, const Config& config, const EtcdMember& self);

std::string EtcdUrl(const Address& address);

}  // namespace harbor
