#pragma once

#include "cli/operate/recorded_change.h"
#include "mirror/wire/messages.h"

namespace harbor {

// Checks that `peer` is another cluster of this shape that holds no other data, and starts shipping
// to it. An empty one is seeded. Yields why it must rejoin first, or nothing. Safe to run again.
// Of a peer that is known, it changes only the id, the addresses and what `options` does.
Task<std::string> AddPeer(Site& site, Peer peer, bool force = false,
                          std::function<void(Peer&)> options = {});
ChangeWords WordsOfAdding(const std::string& name);
// All of AddPeer's refusals, which change nothing. Calls the peer through `link`, and yields its
// id. `force` lets the two meet even if that deposes the peer's primary.
Task<ClusterId> CheckPeer(Site& site, Network& link, Peer peer, bool force);
// An empty peer follows the first primary that reaches it. Yields whether it soon follows this
// cluster's history, and fails if another's.
Task<bool> AwaitFollowing(Site& site, Peer peer);
// Lets go of the log that is kept for it. An unknown name is kNotFound.
Task<> RemovePeer(Site& site, std::string name);
Task<> SetPeerPaused(Site& site, std::string name, bool paused);
Task<> ChangePeer(Site& site, std::string name, std::function<void(Peer&)> change);

// Site::DescribeLogs. A founding cluster has no logs, and is taken for what it is about to be.
Task<std::vector<LogDescription>> DescribeOwnLogs(Site& site);
// Asks the owner of a log at the peer where it stands, and changes nothing there.
Task<SinkState> ProbeOnce(Network& link, const Peer& peer, LogId log, const LogDescription& own);

// For a change of roles, which outdates any pause of shipping to the other cluster.
void EndPause(Settings& settings, const std::string& name);
// Adds the peer if it is new, and ends any pause.
void ShipTo(Settings& settings, const Peer& peer);
// An entry for `sink`, with all keys.
Peer PeerFor(const Site& sink);
// Makes `source` ship to `peer`, in the same way, unless its standing is no longer that of
// `checked`.
Task<> EnsurePeer(Site& source, Settings checked, Peer peer);
// The keys that a copy was meant to get, if it goes back to where it parted from `theirs`.
Filter FilterOfCopy(std::span<const LogDescription> ours, std::span<const LogDescription> theirs);

// What the first of its addresses to answer says. Throws kUnreachable if none does.
Task<Location> LocateAt(Network& link, const Peer& peer, LogId log);

}  // namespace harbor
