#pragma once

// A cluster as its clients see it.

#include "cluster/members/records/view.h"

namespace harbor {

struct SlotMap {
  struct Server {
    Address client_address;
    bool up = false;

    bool operator==(const Server&) const = default;
    HARBOR_FIELDS(client_address, up);
  };

  ClusterId cluster{};
  // Members that are down and own nothing are left out, or clients would keep dialling them.
  std::map<NodeId, Server> servers;
  std::vector<NodeId> owners;  // By log. Empty if the cluster has no members.
  Added<LogMap> split_logs;    // Set once a log has a child.

  LogMap logs() const { return split_logs.value_or(LogMap{static_cast<uint32_t>(owners.size())}); }
  bool IsWhole(uint32_t first_logs) const;
  // By slot, since another cluster may be at another step of a split.
  const Server& OwnerOf(uint16_t slot) const {
    return servers.at(owners.at(Raw(logs().LogOf(slot))));
  }
  bool operator==(const SlotMap& other) const;
  HARBOR_FIELDS(cluster, servers, owners, split_logs);
};

// Who the map shows for a log. Never null while the cluster has members.
const Member* ShownOwner(const View& view, NodeId self, LogId log);

SlotMap SlotMapOf(const View& view, NodeId self);

// The map of a cluster that has just said that it is the primary.
struct PrimaryMap {
  Reign reign;
  SlotMap slots;
  HARBOR_FIELDS(reign, slots);
};

// Whether following clients belong at this cluster. One that pauses for a switchover keeps them
// until it has heard of its heir's reign.
inline bool KeepsFollowers(const Settings& settings) {
  return settings.TakesWrites() || settings.role.Is<roles::Pausing>();
}

// Whether this cluster may send its following clients there. Invariant: it sends them only within
// its history, and never to an earlier reign than it knows of. So redirections form no loop.
bool MayRedirectTo(const Settings& settings, const PrimaryMap& primary);

}  // namespace harbor
