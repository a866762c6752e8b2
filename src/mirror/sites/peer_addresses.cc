#include "mirror/sites/peer_addresses.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "log/owner/open_log.h"
#include "mirror/link/peer_link.h"
#include "mirror/wire/own_settings.h"

namespace harbor {
namespace {

constexpr Duration kCheckInterval = 2s;
constexpr CallOptions kAskOptions{.timeout = 3s};
// Half of them may go before the entry changes, which restarts its shippers.
constexpr size_t kMostAddresses = 12;
constexpr size_t kEnoughLive = 6;

bool Has(const std::vector<Address>& addresses, const Address& address) {
  return std::ranges::find(addresses, address) != addresses.end();
}

// Those of the entry that answer as the peer, and the live nodes that they name.
Task<std::vector<Address>> FindLive(Cluster& cluster, Peer peer) {
  Gather<Location> answers;
  for (size_t i = 0; i < peer.addresses.size(); ++i) {
    answers.Add(
        i, cluster.network().Call(PeerAt(peer.name, peer.addresses[i]), Locate{}, kAskOptions));
  }
  std::vector<Address> live;
  while (auto answer = co_await answers.Next()) {
    if (!answer->result.ok() || IsStranger(peer, *answer->result)) continue;
    try {
      CheckPeerIdentity(cluster.settings(), peer, *answer->result);
    } catch (const Error&) {
      continue;  // Another cluster has that address now.
    }
    std::vector<Address> named = std::move(answer->result->others);
    named.push_back(peer.addresses[answer->tag]);
    for (Address& address : named) {
      if (!Has(live, address)) live.push_back(std::move(address));
    }
  }
  co_return live;
}

std::vector<NodeId> KnownNodes(const Settings& own, const std::string& peer) {
  const bool has_some = own.peer_nodes && own.peer_nodes->contains(peer);
  return has_some ? own.peer_nodes->at(peer) : std::vector<NodeId>{};
}

// The answers of those that are the peer's.
Task<std::vector<AskForNodes::Reply>> AskForKnownNodes(Cluster& cluster, Peer peer) {
  const AskForNodes request{KnownNodes(cluster.settings(), peer.name)};
  Gather<AskForNodes::Reply> calls;
  for (const Address& address : peer.addresses) {
    calls.Add(0, cluster.network().Call(PeerAt(peer.name, address), request, kAskOptions));
  }
  std::vector<AskForNodes::Reply> answers;
  while (auto call = co_await calls.Next()) {
    if (call->result.ok() && call->result->cluster == peer.id) answers.push_back(*call->result);
  }
  co_return answers;
}

// Had its nodes only moved, nothing would tell whether the originals still run.
Task<bool> HasOtherNodes(Cluster& cluster, Peer moved) {
  if (KnownNodes(cluster.settings(), moved.name).empty()) co_return true;
  const auto answers = co_await AskForKnownNodes(cluster, std::move(moved));
  co_return !answers.empty() && std::ranges::none_of(answers, &AskForNodes::Reply::has_any);
}

Task<> Refresh(Cluster& cluster, Peer peer, std::vector<Address> rumoured = {}) {
  const ClusterId own = cluster.settings().id;
  std::vector<Address> live = co_await FindLive(cluster, peer);
  if (live.empty() && !rumoured.empty()) {
    Peer moved = peer;
    moved.addresses = std::move(rumoured);
    if (co_await HasOtherNodes(cluster, moved)) live = co_await FindLive(cluster, moved);
  }
  const std::vector<Address> fresh = RefreshedAddresses(peer.addresses, live);
  if (fresh == peer.addresses) co_return;
  co_await UpdateSettings(cluster.meta(), [own, peer, fresh](Settings& settings) {
    // A deposed cluster may be going back, which needs its settings to stay as they are.
    if (settings.id != own || settings.IsFrozen()) return;
    for (Peer& entry : settings.peers) {
      if (entry.name == peer.name && entry.addresses == peer.addresses) entry.addresses = fresh;
    }
  });
  spdlog::info("peer {} has other nodes than its entry named; the entry now follows", peer.name);
}

// Only a primary confirms writes. It notes them only once most are new, since each change of the
// settings costs every log a commit.
Task<> NoteNodes(Cluster& cluster, Peer peer) {
  if (!cluster.settings().TakesWrites()) co_return;
  std::vector<NodeId> nodes;
  for (const AskForNodes::Reply& answer : co_await AskForKnownNodes(cluster, peer)) {
    nodes.push_back(answer.self);
  }
  const std::vector<NodeId> known = KnownNodes(cluster.settings(), peer.name);
  const auto is_known = [&known](NodeId node) { return std::ranges::count(known, node) > 0; };
  if (nodes.empty() || 2 * std::ranges::count_if(nodes, is_known) > std::ssize(nodes)) co_return;
  co_await NoteInOwnSettings(cluster, [name = peer.name, nodes](Settings& own) {
    if (!own.TakesWrites()) return;
    if (!own.peer_nodes) own.peer_nodes.emplace();
    (*own.peer_nodes)[name] = nodes;
    std::erase_if(*own.peer_nodes, [&](const auto& one) { return !own.FindPeer(one.first); });
  });
  spdlog::info("recorded the nodes of peer {}", peer.name);
}

Task<AskForNodes::Reply> TellOfNodes(Cluster& cluster, AskForNodes request) {
  const bool has_any = std::ranges::any_of(request.nodes, [&cluster](NodeId node) {
    const Member* member = cluster.view().Find(node);
    return member != nullptr && member->Alive();
  });
  co_return {cluster.settings().id, cluster.self(), has_any};
}

Task<Empty> HearWhereabouts(Cluster& cluster, Whereabouts news) {
  const Peer* peer = cluster.settings().FindPeer(news.sender.name);
  // Only its id tells a peer from another cluster of that name.
  if (peer == nullptr || peer->id == ClusterId{}) co_return {};
  std::vector<Address>& addresses = news.sender.addresses;
  addresses.resize(std::min(addresses.size(), kMostAddresses));
  co_await Refresh(cluster, *peer, addresses);
  co_return {};
}

}  // namespace

std::vector<Address> RefreshedAddresses(const std::vector<Address>& known,
                                        const std::vector<Address>& live) {
  std::vector<Address> fresh = known;
  std::erase_if(fresh, [&](const Address& address) { return !Has(live, address); });
  if (fresh.size() >= std::min(kEnoughLive, live.size())) return known;
  for (const std::vector<Address>* more : {&live, &known}) {
    for (const Address& address : *more) {
      if (fresh.size() < kMostAddresses && !Has(fresh, address)) fresh.push_back(address);
    }
  }
  return fresh;
}

Task<> KeepTellingWhereabouts(OpenLog& open_log) {
  Cluster& cluster = open_log.context.cluster;
  for (size_t round = 0;; ++round) {
    co_await Sleep(kCheckInterval);
    Gather<Empty> calls;
    const auto tell_one_of = [&](const std::vector<Address>& addresses) {
      if (addresses.empty()) return;
      calls.Add(0, cluster.network().Call(addresses[round % addresses.size()],
                                          Whereabouts{OriginFrom(cluster)}, kAskOptions));
    };
    if (cluster.settings().TakesEntries()) tell_one_of(open_log.state().origin.addresses);
    for (const Peer& peer : cluster.settings().peers) {
      tell_one_of(peer.addresses);
    }
    while (co_await calls.Next()) {
    }
  }
}

void ServeWhereabouts(RpcServer& server, Cluster& cluster) {
  server.Handle<Whereabouts>(
      [&cluster](Whereabouts news) { return HearWhereabouts(cluster, std::move(news)); });
  server.Handle<AskForNodes>(
      [&cluster](AskForNodes request) { return TellOfNodes(cluster, std::move(request)); });
}

Task<> KeepPeerAddresses(Cluster& cluster) {
  while (true) {
    co_await Sleep(kCheckInterval);
    const View& view = cluster.view();
    if (view.OwnerOf(LogId{}).node != cluster.self() || view.settings.IsFrozen()) {
      continue;
    }
    Gather<> peers;
    for (const Peer& peer : view.settings.peers) {
      peers.Add(0, Refresh(cluster, peer));
      peers.Add(0, NoteNodes(cluster, peer));
    }
    // What fails is tried again in the next round.
    while (co_await peers.Next()) {
    }
  }
}

}  // namespace harbor
