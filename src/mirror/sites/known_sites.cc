#include "mirror/sites/known_sites.h"

#include <algorithm>

#include "mirror/sites/awaited_word.h"

namespace harbor {

std::vector<Peer> KnownSites(const Cluster& cluster, const Origin& origin) {
  const Settings& own = cluster.settings();
  std::vector<Peer> sites = own.peers;
  const auto add = [&](Peer site) {
    const bool is_new = std::ranges::count(sites, site.name, &Peer::name) == 0;
    if (is_new && !site.name.empty() && site.name != own.name) sites.push_back(std::move(site));
  };
  add({origin.name, origin.addresses});
  const Word word = WordToSend(cluster);
  if (!word) return sites;
  add({word->primary, word->primary_addresses});
  for (const AwaitedPeers::Entry& entry : word->peers) {
    add({.name = entry.name, .addresses = entry.addresses, .id = entry.id});
  }
  return sites;
}

std::vector<Peer> KnownSites(const OpenLog& open_log) {
  return KnownSites(open_log.context.cluster, open_log.state().origin);
}

std::vector<NodeId> FirstLiveNodes(const View& view, size_t most) {
  std::vector<NodeId> nodes;
  for (const auto& [id, member] : view.members) {
    if (nodes.size() == most) break;
    if (member.Alive()) nodes.push_back(id);
  }
  return nodes;
}

}  // namespace harbor
