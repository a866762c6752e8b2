#include "mirror/peer_link.h"

namespace harbor {
namespace {

constexpr size_t kAddressesShared = 6;
constexpr size_t kAskedAtOnce = 2;
// Long enough for a new connection over a slow link.
constexpr Duration kLocateTimeout = 1500ms;

}  // namespace

std::vector<Address> SomeLinkAddresses(const View& view, NodeId first) {
  const auto& members = view.members;
  std::vector<Address> addresses;
  auto next = members.lower_bound(first);
  for (size_t seen = 0; seen < members.size() && addresses.size() < kAddressesShared; ++seen) {
    if (next == members.end()) next = members.begin();
    if (next->second.Alive()) addresses.push_back(next->second.link_address);
    ++next;
  }
  return addresses;
}

Task<Location> PeerLink::Find(Peer peer, LogId log) {
  std::vector<Address> known = peer.addresses;
  known.insert(known.end(), learned_.begin(), learned_.end());
  if (known.empty()) Fail(Fault::kRefused, "peer {} has no addresses", peer.name);

  // Two are asked, so that one silent node costs no time.
  std::vector<Address> asked;
  if (!last_to_answer_.empty()) asked.push_back(last_to_answer_);
  while (asked.size() < kAskedAtOnce) {
    asked.push_back(known[Random() % known.size()]);
  }
  Gather<Location> answers;
  for (size_t i = 0; i < asked.size(); ++i) {
    answers.Add(i, cluster_.network().Call(asked[i], Locate{log}, {.timeout = kLocateTimeout}));
  }
  while (true) {
    auto answer = co_await answers.Next();
    if (!answer->result.ok() && answers.pending() > 0) continue;
    last_to_answer_.clear();
    Location location = std::move(*answer->result);
    CheckPeerIdentity(cluster_.settings(), peer, location);
    last_to_answer_ = asked[answer->tag];
    learned_ = location.others;
    co_return location;
  }
}

void CheckPeerIdentity(const Settings& own, const Peer& peer, const Location& location) {
  if (location.id == own.id) Fail(Fault::kRefused, "peer {} is this cluster itself", peer.name);
  if (location.name != peer.name) {
    Fail(Fault::kRefused, "the addresses of peer {} lead to cluster {}", peer.name, location.name);
  }
  if (location.logs != own.logs) {
    Fail(Fault::kRefused, "peer {} has {} logs and this cluster has {}", peer.name, location.logs,
         own.logs);
  }
}

Task<> PeerLink::Spend(uint64_t bytes_per_second, size_t bytes) {
  if (std::exchange(bytes_per_second_, bytes_per_second) != bytes_per_second) budget_free_at_ = {};
  if (bytes_per_second == 0) co_return;
  const Instant turn = std::max(Now(), budget_free_at_);
  budget_free_at_ = turn + Duration(bytes * 1'000'000 / bytes_per_second);
  if (turn > Now()) co_await SleepUntil(turn);
}

}  // namespace harbor
