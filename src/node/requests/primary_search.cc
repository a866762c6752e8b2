#include "node/requests/primary_search.h"

#include <algorithm>

#include "mirror/sites/reign_news.h"

namespace harbor {
namespace {

constexpr uint32_t kAskedOfEach = 2;
// Short, since the next round may be the one that finds a new primary.
constexpr CallOptions kAskOptions{.timeout = 700ms};

}  // namespace

PrimarySearch::PrimarySearch(Cluster& cluster, RpcServer& server, std::function<Peer()> source)
    : cluster_(cluster), source_(std::move(source)) {
  server.Handle<FindPrimary>([this](FindPrimary request) { return Answer(std::move(request)); });
}

Task<std::optional<PrimaryMap>> PrimarySearch::Answer(FindPrimary request) {
  const Settings& settings = cluster_.settings();
  if (KeepsFollowers(settings)) {
    co_return PrimaryMap{NewsOf(settings).latest, SlotMapOf(cluster_.view(), cluster_.self())};
  }
  if (std::ranges::count(request.searched, settings.id) > 0) co_return std::nullopt;
  co_return co_await Search(std::move(request));
}

void PrimarySearch::AskNeighbours(FindPrimary request, Gather<FindPrimary::Reply>& answers) {
  const Peer source = source_();
  if (source.addresses.empty() && !request.from_fellow) {
    const LogId log{turn_ % cluster_.view().log_count()};
    request.from_fellow = true;
    answers.Add(0, cluster_.Call(cluster_.view().OwnerOf(log).node, request, kAskOptions));
  }
  request.from_fellow = false;
  request.searched.push_back(cluster_.settings().id);
  for (const auto& [address, name] : ChooseAddresses(source)) {
    answers.Add(0, cluster_.network().Call(PeerAt(name, address), request, kAskOptions));
  }
}

Task<std::optional<PrimaryMap>> PrimarySearch::Search(FindPrimary request) {
  Gather<std::optional<PrimaryMap>> answers;
  AskNeighbours(std::move(request), answers);
  while (auto answer = co_await answers.Next()) {
    if (!answer->result.ok()) continue;
    std::optional<PrimaryMap>& found = *answer->result;
    if (found && MayRedirectTo(cluster_.settings(), *found)) co_return std::move(found);
  }
  ++turn_;
  co_return std::nullopt;
}

std::set<std::pair<Address, std::string>> PrimarySearch::ChooseAddresses(const Peer& source) const {
  std::set<std::pair<Address, std::string>> chosen;
  const auto choose = [&](const Peer& site) {
    const std::vector<Address>& known = site.addresses;
    for (size_t i = 0; i < kAskedOfEach && !known.empty(); ++i) {
      chosen.emplace(known[(size_t{turn_} * kAskedOfEach + i) % known.size()], site.name);
    }
  };
  choose(source);
  for (const Peer& peer : cluster_.settings().peers) {
    if (!cluster_.network().IsReceiver(peer.name)) choose(peer);
  }
  return chosen;
}

}  // namespace harbor
