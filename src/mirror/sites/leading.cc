#include "mirror/sites/leading.h"

#include "mirror/link/peer_link.h"
#include "mirror/sites/reign_news.h"
#include "mirror/wire/admission.h"

namespace harbor {
namespace {

// A relay gives up this much sooner than its asker, so that its word arrives in time.
constexpr Duration kWayBack = 150ms;

// The peer counts in `unsettled` from when it answers until the owner of its log does.
Task<LivePrimary> AskPeer(Cluster& cluster, Peer peer, IsLeading question, int& unsettled) {
  const Location found = co_await FindAtAnyAddress(cluster, std::move(peer), question.log);
  ++unsettled;
  if (found.owner.empty()) co_return {};
  LivePrimary answer = co_await cluster.network().Call(found.Owner(), question);
  --unsettled;
  co_return answer;
}

// Those that may not have called since the log opened, or may never call.
std::vector<Peer> PeersToAsk(Cluster& cluster, const Origin& origin) {
  const Settings& own = cluster.settings();
  std::vector<Peer> peers;
  if (!origin.addresses.empty()) peers.push_back({origin.name, origin.addresses});
  for (const Peer& peer : own.peers) {
    if (own.IsFrozen() || peer.name == own.leader) peers.push_back(peer);
  }
  std::erase_if(peers, [&](const Peer& peer) {
    return peer.name != own.leader && cluster.network().IsReceiver(peer.name);
  });
  return peers;
}

}  // namespace

Task<LivePrimary> AskWhoLeads(Cluster& cluster, Upstream upstream, IsLeading question) {
  const Duration patience = IsLeading::kPatience - kWayBack * std::ssize(question.askers);
  const Instant give_up = Now() + std::max(patience, kWayBack);
  question.askers.push_back(cluster.settings().id);
  question.followed = LatestKnown(NewsOf(cluster.settings()).latest, question.followed);
  int unsettled = 0;
  Gather<LivePrimary> answers;
  for (const Callee& owner : upstream.owners) {
    answers.Add(0, cluster.network().Call(owner, question));
  }
  for (Peer& peer : PeersToAsk(cluster, upstream.origin)) {
    answers.Add(0, AskPeer(cluster, std::move(peer), question, unsettled));
  }
  while (auto answer = co_await answers.Next(give_up)) {
    if (!answer->result.ok()) continue;
    LivePrimary& word = *answer->result;
    if (!word.name.empty() || word.hand_over) co_return std::move(word);
    if (word.is_unsettled.value_or(false)) ++unsettled;
  }
  co_return LivePrimary{.is_unsettled = unsettled > 0};
}

}  // namespace harbor
