#pragma once

#include "cli/operate/site.h"

namespace harbor {

// Checks that `peer` is another cluster of this shape that holds no other data, and starts shipping
// to it. An empty one is seeded. Safe to run again.
Task<> AddPeer(Site& site, Peer peer);
// Lets go of the log that is kept for it. An unknown name is kNotFound.
Task<> RemovePeer(Site& site, std::string name);
Task<> ChangePeer(Site& site, std::string name, std::function<void(Peer&)> change);

// For a change of roles, which outdates any pause of shipping to the other cluster.
void EndPause(Settings& settings, const std::string& name);
// Adds the peer if it is new, and ends any pause.
void ShipTo(Settings& settings, const Peer& peer);
// Makes `source` ship to `sink`, in the same way.
Task<> EnsurePeer(Site& source, Site& sink);

}  // namespace harbor
