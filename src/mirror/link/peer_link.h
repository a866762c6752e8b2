#pragma once

#include "cluster/members/site/cluster.h"
#include "core/runtime/backoff.h"
#include "core/runtime/credit.h"
#include "core/runtime/pace.h"
#include "core/runtime/promise.h"
#include "mirror/link/bundler.h"
#include "mirror/link/copy_budget.h"
#include "mirror/link/first_contacts.h"
#include "mirror/link/landers.h"
#include "mirror/link/link_room.h"
#include "mirror/link/link_window.h"
#include "mirror/sites/abandoned_pause.h"
#include "mirror/sites/peer_addresses.h"
#include "mirror/sites/reign_news.h"

namespace harbor {

// A few live nodes' link addresses, from `first` on in id order.
std::vector<Address> SomeLinkAddresses(const View& view, NodeId first);

// Throws kRefused unless what answered is `peer`: another cluster, of that name and this shape.
void CheckPeerIdentity(const Settings& own, const Peer& peer, const Location& location);

// Whether another cluster than the one that the entry stands for has answered under its name.
inline bool IsStranger(const Peer& peer, const Location& location) {
  return peer.id != ClusterId{} && peer.id != location.id;
}

// A sink whose answer takes this long may have died.
constexpr Duration kSinkIsLate = 250ms;
// How long a question waits at the peer for a log to move.
constexpr Duration kWaitAtPeer = 400ms;

// This cluster, as a sink is told of it.
Origin OriginFrom(const Cluster& cluster);
Probe ProbeFrom(const Cluster& cluster, const Route& route);

inline bool IsDoor(const Location& location) {
  return location.epoch == Epoch{} && !location.owner.empty();
}

// Sent while the log was still being taken over.
struct EarlyProbe {
  ClusterId peer{};
  Instant asked_at{};
  Future<SinkState> answer;
};

// This server's way to one peer, shared by all of its logs: where the peer's nodes and landers
// are, the bundles for those, one window, and the budgets for its rate and for copies.
class PeerLink {
 public:
  explicit PeerLink(Cluster& cluster)
      : PeerLink(cluster, std::make_shared<FirstContacts>(cluster)) {}

  // Finds the log's owner at the peer. Throws kRefused if the peer is not who it should be. Yields
  // a stranger only if no other answers. Once the peer has been silent, all callers share one slow
  // round of its addresses, and get that error until one answers.
  Task<Location> Find(Peer peer, Locate request);
  // Find, even if the peer has been silent.
  Task<Location> Ask(Peer peer, Locate request);
  // Ask, which tries only a few nodes, for a caller that will not try again.
  Task<Location> AskAtAnyAddress(Peer peer, LogId log);
  // `least`, or so many round trips if the peer answers that slowly. A wait that a busy peer cannot
  // meet ends in more questions, which make it busier.
  Duration AtLeast(Duration least, int round_trips) const {
    return std::max(least, round_trips * contacts_->round_trip());
  }
  // The same, for a call that takes the peer little work.
  Duration LateAfter(Duration least) const { return AtLeast(least, 4); }
  struct Move {
    bool answered = false;
    std::optional<Location> heir;
  };
  // Waits at the peer, for some hundred milliseconds or a few round trips, until the log has a live
  // owner of a later epoch than `past`.
  Task<Move> AwaitMove(Peer peer, LogId log, Epoch past);
  // A node of the peer to which this one has a connection, with epoch 0 and as if it were the
  // owner: it passes probes and batches on. So a log's heir ships at once, where finding the sink
  // and connecting to it would take three more round trips.
  std::optional<Location> door() const;
  // A site that takes writes keeps two, since either may have failed since it was last called.
  const std::vector<Location>& doors() const { return doors_; }
  Task<> RefreshDoors(Peer peer);
  // Asks through the door where a log that this node has just claimed stands, so that the round
  // trip overlaps the takeover.
  void ProbeEarly(LogId log);
  std::optional<EarlyProbe> TakeEarlyProbe(LogId log);
  // These make the connections that shipping will need, which takes several round trips. A failure
  // is left for the shipper to find.
  Task<> Connect(Callee node);
  // Connect, which also tells where that node has the log.
  Task<Location> AskAsABatch(const Callee& node, LogId log);
  Task<> ConnectToSink(Peer peer, LogId log);
  Landers& landers() { return landers_; }
  ShipRounds& rounds() { return rounds_; }
  Bundler& bundler() { return bundler_; }
  LinkWindow& window() { return window_; }
  LinkRoom& room() { return room_; }
  CopyBudget& copies() { return copies_; }
  // Waits until `bytes` may be sent. Logs get their turns in the order that they ask.
  Task<> Spend(uint64_t bytes_per_second, size_t bytes);
  // A batch above kFullCommitBytes needs one, from before it is read until its receipt.
  Task<Credit::Loan> AwaitLargeTurn() { return large_batches_.Take(); }

 private:
  PeerLink(Cluster& cluster, std::shared_ptr<FirstContacts> contacts)
      : cluster_(cluster), contacts_(std::move(contacts)) {}

  Task<Location> AskOnlyAt(Peer peer, Address address, LogId log);
  std::vector<Address> AddressesOf(const Peer& peer) const;
  Task<Location> TryDoor(Peer peer, Address node, Duration timeout);
  Task<> AddDoor(Peer peer, Address node);
  Task<> AwaitEndOfSilence(const Peer& peer);
  Task<> Knock(Callee node);
  void EndSilence();

  Cluster& cluster_;
  const std::shared_ptr<FirstContacts> contacts_;
  std::optional<Error> silence_;  // The last failure, until the peer answers again.
  Signal silence_ended_;
  // The longest pause bounds how much later than a cut's end shipping goes on.
  Backoff knocks_{20ms, 500ms};
  Instant next_knock_{};
  size_t next_address_ = Random();
  std::vector<Address> learned_;
  std::vector<Address> chosen_;  // Asked lately, and not seen to fail.
  Instant chosen_at_{};
  Address last_to_answer_;
  std::vector<Location> doors_;
  uint64_t bytes_per_second_ = 0;
  Pace budget_;
  Mutex spending_;
  Credit large_batches_{3, 6};
  LinkWindow window_;
  LinkRoom room_;
  CopyBudget copies_;
  std::map<LogId, EarlyProbe> early_probes_;
  ShipRounds rounds_{cluster_.clock()};
  Bundler bundler_{cluster_.network(), rounds_};
  Landers landers_{*this};
  Scope scope_;
};

// PeerLink::AskAtAnyAddress, for an operator's question.
Task<Location> FindAtAnyAddress(Cluster& cluster, Peer peer, LogId log);

// This server's links, each made when it is first needed.
class PeerLinks {
 public:
  explicit PeerLinks(Cluster& cluster) : cluster_(cluster) {
    scope_.Spawn(KeepPeerAddresses(cluster));
    scope_.Spawn(KeepSwappingNews(cluster));
    scope_.Spawn(KeepEndingAbandonedPauses(cluster));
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
