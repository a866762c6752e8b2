#pragma once

#include "operate/site.h"

namespace harbor {

// Checks that `peer` is another cluster of this shape that holds no other data, and starts shipping
// to it. An empty one is seeded. Safe to run again.
Task<> AddPeer(Site& site, Peer peer);
// Lets go of the log that is kept for it. An unknown name is kNotFound.
Task<> RemovePeer(Site& site, std::string name);
Task<> ChangePeer(Site& site, std::string name, std::function<void(Peer&)> change);

// Makes `source` ship to `sink`, unless it already names it as a peer.
Task<> EnsurePeer(Site& source, Site& sink);

}  // namespace harbor
