#pragma once

#include <map>

#include "core/runtime/task.h"
#include "front/config/config.h"

namespace harbor {

class AsioLoop;

// What etcd is told at its start. It heeds this only if it has no data.
struct EtcdEntry {
  std::string name;
  std::map<std::string, std::string> peer_urls;  // By name.
  // What all ids are made from, for one of the first members. Otherwise it asks a running one.
  std::optional<std::string> token;
};

// Readies this member's folder, and the others, for its start.
//
// Raft loses commits if an id comes back having forgotten them. So a member with no data waits
// until one remembers it, or a quorum says that it never ran, or most members are found empty. Most
// empty members choose one founder, whose fresh token shuts out the members of any earlier etcd.
//
// Throws kUnavailable if it has run, and the others cannot replace it.
Task<EtcdEntry> PrepareToJoinEtcd(AsioLoop& loop, const Config& config, const EtcdMember& self);

std::string EtcdUrl(const Address& address);

}  // namespace harbor
