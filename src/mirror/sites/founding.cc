#include "mirror/sites/founding.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "core/runtime/backoff.h"
#include "mirror/wire/admission.h"
#include "mirror/wire/own_settings.h"

namespace harbor {
namespace {

// More than one, since a node may be unable to reach the other site.
constexpr size_t kAskingNodes = 3;
constexpr Duration kWarnAfter = 10s;
constexpr Duration kWarnInterval = 1min;

bool IsAsker(const Cluster& cluster) {
  auto live = cluster.view().members |
              std::views::filter([](const auto& one) { return one.second.Alive(); });
  auto askers = live | std::views::keys | std::views::take(kAskingNodes);
  return std::ranges::count(askers, cluster.self()) > 0;
}

// Any log's answer has what its cluster follows, and which clusters have led that. Only an open
// log may vouch: a peer without one may be a few emptied nodes, beside others that hold the data.
Task<> Ask(Cluster& cluster, PeerLink& link, Peer peer) {
  const Location found = co_await link.Find(peer, {});
  if (found.owner.empty()) co_return;
  const Probe probe{.route = {LogId{}, cluster.settings().id, found.id}};
  const SinkState sink = co_await cluster.network().Call(found.Owner(), probe);
  co_await GiveWayIfReplacing(cluster, PredecessorAt(peer.name, sink, cluster.settings()));
  co_await ChangeOwnRole(cluster, role_events::Vouch{peer.name});
}

}  // namespace

Task<> AskPeersWhileFounding(Cluster& cluster, PeerLinks& links) {
  Backoff backoff(50ms, 500ms);
  Instant warn_at = Now() + kWarnAfter;
  while (const auto* founding = cluster.settings().role.As<roles::Founding>()) {
    if (Now() >= warn_at) {
      warn_at = Now() + kWarnInterval;
      spdlog::warn("{}. {}", WaitOf(*founding), RemedyFor(*founding));
    }
    std::vector<Peer> peers = cluster.settings().peers;
    std::erase_if(peers, [&](const Peer& peer) {
      return std::ranges::count(founding->awaited, peer.name) == 0 || !IsAsker(cluster);
    });
    Gather<> answers;
    for (const Peer& peer : peers) {
      answers.Add(0, Ask(cluster, links.To(peer), peer));
    }
    // What fails is tried again in the next round.
    while (co_await answers.Next()) {
    }
    co_await backoff.Wait();
  }
}

Task<Empty> GiveWayIfReplacing(Cluster& cluster, Predecessor predecessor) {
  if (!Replaces(cluster.settings(), predecessor)) co_return {};
  co_await ChangeOwnRole(cluster, role_events::Replace{predecessor.holder, predecessor.reign});
  spdlog::error("{} holds the data of an earlier cluster named {}, which this one lacks; {}",
                predecessor.holder, predecessor.name,
                cluster.settings().TakesEntries()
                    ? "this cluster is now a standby, which that one can seed"
                    : "this cluster serves nothing until `harbor rejoin --reseed`");
  co_return {};
}

}  // namespace harbor
