#pragma once

#include "cluster/members/cluster.h"
#include "log/owner/turns.h"
#include "mirror/messages.h"
#include "mirror/peer_addresses.h"

namespace harbor {

// A few live nodes' link addresses, from `first` on in id order.
std::vector<Address> SomeLinkAddresses(const View& view, NodeId first);

// Throws kRefused unless what answered is `peer`: another cluster, of that name and this shape.
void CheckPeerIdentity(const Settings& own, const Peer& peer, const Location& location);

// This server's way to one peer, shared by all of its logs: where the peer's nodes are, and one
// rate budget.
class PeerLink {
 public:
  explicit PeerLink(Cluster& cluster) : cluster_(cluster) {}

  // Finds the log's owner at the peer. Throws kRefused if the peer is not who it should be.
  Task<Location> Find(Peer peer, Locate request);
  // A node of the peer to which this one has a connection, with epoch 0 and as if it were the
  // owner: it passes probes and batches on. So a log's heir ships at once, where finding the sink
  // and connecting to it would take three more round trips.
  const std::optional<Location>& door() const { return door_; }
  Task<> RefreshDoor(Peer peer);
  // These make the connections that shipping will need, which takes several round trips. A failure
  // is left for the shipper to find.
  Task<> Connect(Address node);
  Task<> ConnectToSink(Peer peer, LogId log);
  // Waits until `bytes` may be sent. Logs get their turns in the order that they ask.
  Task<> Spend(uint64_t bytes_per_second, size_t bytes);
  // A batch above kFullCommitBytes needs one, from before it is read until its receipt.
  Task<Counted> AwaitLargeTurn() { return large_batches_.Await(); }

 private:
  Cluster& cluster_;
  std::vector<Address> learned_;
  Address last_to_answer_;
  std::optional<Location> door_;
  uint64_t bytes_per_second_ = 0;
  Instant budget_free_at_{};
  Turns large_batches_{3};
};

// This server's links, each made when it is first needed.
class PeerLinks {
 public:
  explicit PeerLinks(Cluster& cluster) : cluster_(cluster) {
    scope_.Spawn(KeepPeerAddresses(cluster));
    scope_.Spawn(KeepDoors());
  }

  PeerLink& To(const Peer& peer) { return links_.try_emplace(peer.name, cluster_).first->second; }

 private:
  Task<> KeepDoors();

  Cluster& cluster_;
  std::map<std::string, PeerLink> links_;
  Scope scope_;
};

}  // namespace harbor
