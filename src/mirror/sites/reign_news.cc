#include "mirror/sites/reign_news.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "mirror/wire/own_settings.h"

namespace harbor {
namespace {

constexpr Duration kSwapInterval = 2s;
constexpr size_t kMostPrimaries = 64;

Task<> Swap(Cluster& cluster, Peer peer) {
  if (peer.addresses.empty()) co_return;
  Gather<ReignNews> answers;
  for (const Address& address : peer.addresses) {
    answers.Add(0, cluster.network().Call(PeerAt(peer.name, address), NewsOf(cluster.settings()),
                                          {.timeout = kSwapInterval}));
  }
  while (auto answer = co_await answers.Next()) {
    if (!answer->result.ok() || cluster.network().IsReceiver(peer.name)) continue;
    co_await HearNews(cluster, std::move(*answer->result));
  }
}

}  // namespace

ReignNews NewsOf(const Settings& settings) {
  // A cluster that follows nothing yet is in its own first era, or in none.
  ReignNews news{settings.followed.empty() ? Reign{settings.id, settings.era} : settings.followed,
                 settings.primaries, settings.TakesWrites() ? settings.name : settings.leader};
  if (settings.era > 0) news.primaries.push_back(settings.name);
  return news;
}

void AddPrimaries(Settings& settings, const std::vector<std::string>& names) {
  if (settings.IsFrozen()) return;
  for (const std::string& name : names) {
    const bool known = name == settings.name || std::ranges::count(settings.primaries, name) > 0;
    if (!known && settings.primaries.size() < kMostPrimaries) settings.primaries.push_back(name);
  }
}

Task<> NoteReign(Cluster& cluster, Reign later, std::string leader) {
  const role_events::Hear event{later, leader};
  if (cluster.settings().TakesWrites() && Changes(cluster.settings(), event)) {
    spdlog::warn("{} has been promoted; this cluster stops taking writes",
                 leader.empty() ? "another cluster" : leader);
  }
  return ChangeOwnRole(cluster, event);
}

Task<ReignNews> HearNews(Cluster& cluster, ReignNews news) {
  const ClusterId founder = news.latest.founder;
  if (founder == cluster.settings().founder()) {
    co_await NoteReign(cluster, news.latest, news.leader);
    const auto add_names = [founder, names = news.primaries](Settings& settings) {
      if (settings.founder() == founder) AddPrimaries(settings, names);
    };
    co_await ChangeOwnSettingsIfNeeded(cluster, add_names);
  }
  co_return NewsOf(cluster.settings());
}

Task<> KeepSwappingNews(Cluster& cluster) {
  while (true) {
    co_await Sleep(kSwapInterval);
    if (cluster.view().OwnerOf(LogId{}).node != cluster.self()) continue;
    Gather<> peers;
    for (const Peer& peer : cluster.settings().peers) {
      peers.Add(0, Swap(cluster, peer));
    }
    // What fails is tried again in the next round.
    while (co_await peers.Next()) {
    }
  }
}

}  // namespace harbor
