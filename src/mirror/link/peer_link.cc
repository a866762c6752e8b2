#include "mirror/link/peer_link.h"

namespace harbor {
namespace {

constexpr size_t kAddressesShared = 6;
constexpr size_t kAskedAtOnce = 2;
constexpr size_t kMostAsked = 4;
constexpr Duration kAskAnother = 250ms;
// All nodes of a site begin with the same few addresses, and each one that they try is a handshake
// there. So the more they are, the longer they wait for those that they chose, and keep to them.
constexpr Duration kAskAnotherPerNode = 2ms;
constexpr Duration kKeepChoicesPerNode = 25ms;
constexpr Duration kDoorInterval = 3s;
constexpr Duration kLongestMoveWait = 2s;
constexpr Duration kSilenceWait = 200ms;

std::string_view HostOf(std::string_view address) { return address.substr(0, address.rfind(':')); }

// One of the nodes that a door has named, on another machine if there is any. Empty if none.
Address SecondDoorBeside(const Location& door) {
  std::vector<Address> others = door.others;
  std::erase(others, door.owner);
  const auto is_beside = [&](const Address& one) { return HostOf(one) == HostOf(door.owner); };
  if (!std::ranges::all_of(others, is_beside)) std::erase_if(others, is_beside);
  return others.empty() ? Address{} : others[Random() % others.size()];
}

// A repeat would only share the first call, and one dead node would pass for a silent peer.
const Address& PickUnasked(std::span<const Address> known, std::span<const Address> asked) {
  const size_t start = Random() % known.size();
  for (size_t step = 0; step < known.size(); ++step) {
    const Address& address = known[(start + step) % known.size()];
    if (std::ranges::count(asked, address) == 0) return address;
  }
  return known[start];
}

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

Origin OriginFrom(const Cluster& cluster) {
  return {cluster.settings().name, SomeLinkAddresses(cluster.view(), cluster.self())};
}

Probe ProbeFrom(const Cluster& cluster, const Route& route) {
  Origin origin = OriginFrom(cluster);
  return {.route = route,
          .source_name = std::move(origin.name),
          .source_addresses = std::move(origin.addresses),
          .news = NewsOf(cluster.settings())};
}

std::vector<Address> PeerLink::AddressesOf(const Peer& peer) const {
  std::vector<Address> known = peer.addresses;
  known.insert(known.end(), learned_.begin(), learned_.end());
  if (known.empty()) Fail(Fault::kRefused, "peer {} has no addresses", peer.name);
  return known;
}

Task<Location> PeerLink::Find(Peer peer, Locate request) {
  if (silence_) co_await AwaitEndOfSilence(peer);
  co_return co_await Ask(std::move(peer), request);
}

Task<> PeerLink::AwaitEndOfSilence(const Peer& peer) {
  std::vector<Address> known = AddressesOf(peer);
  // A second knock at one address would only share the first one's call.
  std::ranges::sort(known);
  known.erase(std::ranges::unique(known).begin(), known.end());
  for (const Instant give_up = Now() + kSilenceWait; silence_;) {
    if (Now() >= give_up) throw Error(*silence_);
    // It does not wait for the last knock, which across a cut link ends only with its timeout.
    if (Now() >= next_knock_) {
      next_knock_ = Now() + knocks_.Next();
      scope_.Spawn(Knock(PeerAt(peer.name, known[next_address_++ % known.size()])));
      continue;
    }
    co_await silence_ended_.Wait(std::min(next_knock_, give_up));
  }
}

Task<> PeerLink::Knock(Callee node) {
  auto answer = co_await Try(contacts_->Knock(node));
  if (!silence_) co_return;
  if (!answer.ok()) {
    silence_ = answer.error();
    co_return;
  }
  last_to_answer_ = node.address;
  EndSilence();
}

void PeerLink::EndSilence() {
  silence_.reset();
  knocks_.Reset();
  next_knock_ = {};
  silence_ended_.Notify();
}

Task<Location> PeerLink::Ask(Peer peer, Locate request) {
  const std::vector<Address> known = AddressesOf(peer);
  std::vector<Address> asked;
  Gather<Location> answers;
  const Duration wait = 1ms * request.wait_ms;
  const auto ask = [&](const Address& address) {
    answers.Add(asked.size(), contacts_->Ask(PeerAt(peer.name, address), request));
    asked.push_back(address);
  };
  const int64_t fellows = std::ssize(cluster_.view().members);
  if (Now() >= chosen_at_ + kKeepChoicesPerNode * fellows) chosen_.clear();
  const auto ask_one_more = [&] {
    if (chosen_.empty()) chosen_at_ = Now();
    const auto unasked = std::ranges::find_if(
        chosen_, [&](const Address& address) { return std::ranges::count(asked, address) == 0; });
    const bool has_one = unasked != chosen_.end();
    const Address address = has_one ? *unasked : PickUnasked(known, asked);
    if (!has_one && std::ranges::count(chosen_, address) == 0) chosen_.push_back(address);
    ask(address);
  };
  const Duration patience = wait + AtLeast(std::max(kAskAnother, kAskAnotherPerNode * fellows), 2);
  // Two are asked at once, so that one silent node costs no time, and more if both are slow.
  if (!last_to_answer_.empty()) ask(last_to_answer_);
  while (asked.size() < kAskedAtOnce) {
    ask_one_more();
  }
  std::optional<Location> stranger;
  while (true) {
    const Instant ask_another = asked.size() < kMostAsked ? Now() + patience : kNever;
    auto answer = co_await answers.Next(ask_another);
    if (!answer) {
      ask_one_more();
      continue;
    }
    if (answer->result.ok()) {
      last_to_answer_.clear();
      EndSilence();
      CheckPeerIdentity(cluster_.settings(), peer, *answer->result);
      if (!IsStranger(peer, *answer->result)) {
        last_to_answer_ = asked[answer->tag];
        learned_ = answer->result->others;
        co_return std::move(*answer->result);
      }
      stranger = std::move(*answer->result);
    }
    std::erase(chosen_, asked[answer->tag]);
    if (answers.pending() > 0) continue;
    last_to_answer_.clear();
    if (!stranger) silence_ = answer->result.error();
    co_return stranger ? std::move(*stranger) : std::move(*answer->result);
  }
}

// On a link of its own, since a link prefers the addresses that it has chosen before.
Task<Location> PeerLink::AskOnlyAt(Peer peer, Address address, LogId log) {
  PeerLink link(cluster_, contacts_);
  peer.addresses = {std::move(address)};
  co_return co_await link.Ask(std::move(peer), {log});
}

Task<Location> FindAtAnyAddress(Cluster& cluster, Peer peer, LogId log) {
  PeerLink link(cluster);
  co_return co_await link.AskAtAnyAddress(std::move(peer), log);
}

Task<Location> PeerLink::AskAtAnyAddress(Peer peer, LogId log) {
  PeerLink link(cluster_, contacts_);
  link.last_to_answer_ = contacts_->last_to_answer();
  const auto is_peer = [&peer](Result<Location>& found) {
    return found.ok() && !IsStranger(peer, *found);
  };
  Gather<Location> answers;
  answers.Add(0, link.Ask(peer, {log}));
  auto best = co_await answers.Next(Now() + AtLeast(kAskAnother, 2));
  if (best && is_peer(best->result)) co_return std::move(*best->result);
  for (const Address& address : peer.addresses) {
    answers.Add(0, AskOnlyAt(peer, address, log));
  }
  while (auto answer = co_await answers.Next()) {
    if (is_peer(answer->result)) co_return std::move(*answer->result);
    // Who answered instead tells more than who did not.
    if (!best || answer->result.ok() || answer->result.Is(Fault::kRefused))
      best = std::move(answer);
  }
  co_return std::move(*best->result);
}

Task<PeerLink::Move> PeerLink::AwaitMove(Peer peer, LogId log, Epoch past) {
  const Instant next_try = Now() + kSinkIsLate;
  const auto wait_ms =
      static_cast<uint16_t>(std::min(LateAfter(kWaitAtPeer), kLongestMoveWait) / 1ms);
  auto found = co_await Try(Find(std::move(peer), {log, past, wait_ms}));
  if (found.ok() && !found->owner.empty() && found->epoch > past) co_return {true, *found};
  co_await SleepUntil(next_try);
  co_return {.answered = found.ok()};
}

void PeerLink::ProbeEarly(LogId log) {
  early_probes_.erase(log);
  if (doors_.empty()) return;
  const Location& door = doors_.front();
  const Probe probe = ProbeFrom(cluster_, {log, cluster_.settings().id, door.id, true});
  Task<SinkState> call =
      cluster_.network().Call(door.Owner(), probe, {Priority::kCommit, 2 * kSinkIsLate});
  early_probes_.emplace(log, EarlyProbe{door.id, Now(), Start(scope_, std::move(call))});
}

std::optional<EarlyProbe> PeerLink::TakeEarlyProbe(LogId log) {
  const auto found = early_probes_.extract(log);
  return found ? std::optional(found.mapped()) : std::nullopt;
}

std::optional<Location> PeerLink::door() const {
  return doors_.empty() ? std::nullopt : std::optional(doors_.front());
}

Task<Location> PeerLink::TryDoor(Peer peer, Address node, Duration timeout) {
  Location found = co_await cluster_.network().Call(PeerAt(peer.name, node), Locate{},
                                                    {Priority::kCommit, timeout});
  if (IsStranger(peer, found)) Fail(Fault::kRefused, "another cluster answers at {}", node);
  CheckPeerIdentity(cluster_.settings(), peer, found);
  found.owner = std::move(node);
  found.epoch = {};
  co_return found;
}

Task<> PeerLink::AddDoor(Peer peer, Address node) {
  if (node.empty()) co_return;
  auto door = co_await Try(TryDoor(std::move(peer), std::move(node), contacts_->patience()));
  if (door.ok()) doors_.push_back(std::move(*door));
}

Task<> PeerLink::RefreshDoors(Peer peer) {
  for (size_t place = 0; place < doors_.size();) {
    auto door = co_await Try(TryDoor(peer, doors_[place].owner, kLocateTimeout));
    if (door.ok()) {
      doors_[place++] = std::move(*door);
    } else {
      doors_.erase(doors_.begin() + static_cast<ptrdiff_t>(place));
    }
  }
  if (doors_.empty() && (co_await Try(Find(peer, {}))).ok()) {
    co_await AddDoor(peer, last_to_answer_);
  }
  if (doors_.size() == 1 && cluster_.settings().TakesWrites()) {
    co_await AddDoor(peer, SecondDoorBeside(doors_.front()));
  }
}

Task<> PeerLinks::KeepDoors() {
  while (true) {
    Gather<> peers;
    for (const Peer& peer : cluster_.settings().peers) {
      peers.Add(0, To(peer).RefreshDoors(peer));
    }
    while (co_await peers.Next()) {
    }
    co_await Sleep(kDoorInterval);
  }
}

Task<> PeerLink::Connect(Callee node) { std::ignore = co_await Try(AskAsABatch(node, {})); }

Task<Location> PeerLink::AskAsABatch(const Callee& node, LogId log) {
  return cluster_.network().Call(node, Locate{log}, {Priority::kCommit, contacts_->patience()});
}

Task<> PeerLink::ConnectToSink(Peer peer, LogId log) {
  auto sink = co_await Try(Find(std::move(peer), {log}));
  if (sink.ok() && !sink->owner.empty()) co_await Connect(sink->Owner());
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

// Bytes are charged only at their turn, so a conversation that ends meanwhile leaves no debt.
Task<> PeerLink::Spend(uint64_t bytes_per_second, size_t bytes) {
  if (std::exchange(bytes_per_second_, bytes_per_second) != bytes_per_second) budget_ = {};
  if (bytes_per_second == 0) co_return;
  const Instant asked = Now();
  const Mutex::Guard first_in_line = co_await spending_.Lock();
  const Instant turn = std::max(asked, budget_.next());
  if (turn > Now()) co_await SleepUntil(turn);
  budget_.Charge(turn, bytes, bytes_per_second);
}

}  // namespace harbor
