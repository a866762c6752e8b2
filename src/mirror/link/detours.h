#pragma once

#include "cluster/members/site/cluster.h"
#include "mirror/link/way.h"
#include "mirror/wire/detour_status.h"

namespace harbor {

// A node's network, which takes calls to peers around a part of the link that has failed. If this
// node reaches no node of a peer, its calls go through a *fellow*, which is a node of its own
// cluster. If it misses one address, they go through a *door*, which is another node of the peer.
//
// A detour is taken only on evidence: the same node answers through it and not directly, in
// several times as long. So a link that is cut, slow or full for all changes nothing. No log
// moves, and no promise rests on the way that a call takes. See journal/detours.md.
class Detours final : public Network {
 public:
  // The cluster is first used by a call to a peer.
  Detours(Network& direct, Cluster& cluster) : direct_(direct), cluster_(cluster) {}

  Future<Bytes> Send(const Callee& to, std::string_view method, Bytes body,
                     CallOptions options) override;
  void Serve(RpcServer* server) override { direct_.Serve(server); }
  bool IsReceiver(std::string_view cluster) const override { return direct_.IsReceiver(cluster); }

  // Lets other nodes go through this one.
  void HandleForwarding(RpcServer& server);
  // Those that have proved needed twice.
  std::vector<DetourStatus> Status() const;

 private:
  struct PeerWays {
    std::string name;
    Way whole;
    std::map<Address, Way> by_address;  // Idle while `whole` has a detour.
    Address last_called;
    Duration round_trip{};  // The shortest of late.
    Instant round_trip_at{};
  };
  struct Offer {
    Relay relay;
    Reached reached;
    Duration took{};
  };

  PeerWays& WaysTo(const std::string& peer);
  Future<Bytes> SendTo(PeerWays& peer, ForwardedCall call);
  Task<> AwaitReply(PeerWays& peer, Way* to_address, Way::CallId id, Future<Bytes> sent,
                    Future<Bytes> reply);
  void NoteAnswer(PeerWays& peer, std::optional<Duration> round_trip);
  Duration LateAfter(const PeerWays& peer) const;

  Task<> WatchForSilence();
  void ReviewIfSilent(PeerWays& peer);
  // `address` is that of the way, or empty for the way to the whole peer.
  Task<> Review(PeerWays& peer, Way& way, Address address);
  std::vector<Relay> SomeFellows();
  static std::vector<Address> LastHeard(const PeerWays& peer, size_t most, const Address& but);
  static std::vector<Relay> SomeDoors(const PeerWays& peer, const Address& address);
  Task<std::optional<Offer>> FirstOffer(PeerWays& peer, Address address, std::vector<Relay> relays);
  Task<bool> IsNeeded(PeerWays& peer, const Way& way, Address address, Offer offer);
  Task<bool> AnswersDirectly(const PeerWays& peer, Address address, Duration patience);

  Task<Reached> Answer(CheckLink request);
  Task<Bytes> Answer(ForwardToPeer request);

  Network& direct_;
  Cluster& cluster_;
  std::map<std::string, PeerWays> peers_;
  Way::CallId last_call_ = 0;
  NodeId last_fellow_asked_{};
  Scope scope_;
};

}  // namespace harbor
