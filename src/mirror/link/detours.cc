#include "mirror/link/detours.h"

#include <spdlog/spdlog.h>

#include "core/runtime/promise.h"
#include "core/runtime/ticks.h"
#include "mirror/link/door.h"
#include "mirror/wire/messages.h"

namespace harbor {
namespace {

constexpr Duration kLookInterval = 250ms;
constexpr Duration kLeastSilence = 500ms;
// A large site's nodes are all slow to answer while it starts.
constexpr Duration kSilencePerNode = 2ms;
constexpr int kSilenceInRoundTrips = 4;
constexpr Duration kRoundTripCountsFor = 10s;
// A direct call may need a new connection, which takes three round trips more.
constexpr int kDirectCallInRelayedOnes = 5;
// After a silence of the whole peer this many times too long, no one address is to blame.
constexpr int kOutageInSilences = 4;
constexpr size_t kFellowsAsked = 3;
constexpr size_t kDoorsAsked = 2;
constexpr Duration kReviewInterval = 500ms;
// So a way that keeps failing for moments is not taken again.
constexpr Duration kDirectFor = 5s;
constexpr Duration kUnusedFor = 10s;
// A fellow that has not tried for this long tries again when it is asked.
constexpr Duration kSilenceCountsFor = 2s;
// Within the site. The connection for commits must not wait behind what is meant for DR.
constexpr Priority kToFellow = Priority::kFlush;

template <class T>
bool IsUnanswered(const Result<T>& result) {
  return result.Is(Fault::kTimeout) || result.Is(Fault::kUnreachable);
}

}  // namespace

Future<Bytes> Detours::Send(const Callee& to, std::string_view method, Bytes body,
                            CallOptions options) {
  if (to.peer.empty()) return direct_.Send(to, method, std::move(body), options);
  return SendTo(WaysTo(to.peer), {to.address, std::string(method), std::move(body),
                                  options.priority, Duration(options.timeout + 999us) / 1ms});
}

Detours::PeerWays& Detours::WaysTo(const std::string& peer) {
  if (peers_.empty()) scope_.Spawn(WatchForSilence());
  const auto [found, is_new] = peers_.try_emplace(peer);
  if (is_new) found->second.name = peer;
  return found->second;
}

Future<Bytes> Detours::SendTo(PeerWays& peer, ForwardedCall call) {
  const CallOptions options = call.options();
  peer.last_called = call.to;
  Way* to_address = peer.whole.detour() ? nullptr : &peer.by_address[call.to];
  Future<Bytes> sent;
  if (to_address == nullptr) {
    const NodeId fellow = peer.whole.detour()->relay.fellow;
    sent = Start(scope_, cluster_.Call(fellow, ForwardToPeer{peer.name, std::move(call)},
                                       {kToFellow, options.timeout}));
  } else if (const auto& detour = to_address->detour()) {
    sent = direct_.Send(PeerAt(peer.name, detour->relay.door), ForwardToNode::kMethod,
                        Pack(ForwardToNode{std::move(call)}), options);
  } else {
    sent = direct_.Send(PeerAt(peer.name, call.to), call.method, std::move(call.body), options);
  }
  const Future<Bytes> reply;
  peer.whole.NoteCall(++last_call_, reply);
  if (to_address != nullptr) to_address->NoteCall(last_call_, reply);
  scope_.Spawn(AwaitReply(peer, to_address, last_call_, std::move(sent), reply));
  return reply;
}

Task<> Detours::AwaitReply(PeerWays& peer, Way* to_address, Way::CallId id, Future<Bytes> sent,
                           Future<Bytes> reply) {
  const Instant sent_at = Now();
  Result<Bytes> result = co_await sent.Outcome();
  const bool is_answered = !IsUnanswered(result);
  if (is_answered) NoteAnswer(peer, result.ok() ? std::optional(Now() - sent_at) : std::nullopt);
  peer.whole.NoteEnd(id, is_answered);
  if (to_address != nullptr) to_address->NoteEnd(id, is_answered);
  reply.Set(std::move(result));
}

void Detours::NoteAnswer(PeerWays& peer, std::optional<Duration> round_trip) {
  if (peer.whole.IsSilentFor(kOutageInSilences * LateAfter(peer))) {
    for (auto& [address, way] : peer.by_address) {
      way.ForgetSilence();
    }
  }
  if (!round_trip) return;
  const bool is_old = peer.round_trip == 0s || Now() > peer.round_trip_at + kRoundTripCountsFor;
  if (!is_old && *round_trip > peer.round_trip) return;
  peer.round_trip = *round_trip;
  peer.round_trip_at = Now();
}

Duration Detours::LateAfter(const PeerWays& peer) const {
  return std::max({kLeastSilence, kSilencePerNode * std::ssize(cluster_.view().members),
                   kSilenceInRoundTrips * peer.round_trip});
}

Task<> Detours::WatchForSilence() {
  while (true) {
    co_await SleepUntil(NextTick(kLookInterval));
    for (auto& [name, peer] : peers_) {
      ReviewIfSilent(peer);
    }
  }
}

void Detours::ReviewIfSilent(PeerWays& peer) {
  const Duration late = LateAfter(peer);
  const auto is_due = [late](const Way& way) {
    return !way.is_in_review && way.has_unreviewed_calls() && way.IsSilentFor(late);
  };
  if (is_due(peer.whole)) scope_.Spawn(Review(peer, peer.whole, {}));
  if (peer.whole.detour()) return;
  for (auto& [address, way] : peer.by_address) {
    const bool is_alone = peer.whole.heard_at() > way.silent_since();
    if (is_due(way) && is_alone) scope_.Spawn(Review(peer, way, address));
  }
}

// Goes on for as long as the way has a detour.
Task<> Detours::Review(PeerWays& peer, Way& way, Address address) {
  way.is_in_review = true;
  do {
    way.NoteReview();
    const Instant next = Now() + kReviewInterval;
    std::optional<Offer> offer;
    if (way.detour())
      offer = co_await FirstOffer(peer, address, std::vector(1, way.detour()->relay));
    if (!offer) {
      offer = co_await FirstOffer(peer, address,
                                  address.empty() ? SomeFellows() : SomeDoors(peer, address));
    }
    if (offer) {
      if (co_await IsNeeded(peer, way, address, *offer)) {
        if (!way.detour()) {
          spdlog::warn("{} does not answer directly, so calls to it go through another node",
                       address.empty() ? peer.name : offer->reached.name + " of " + peer.name);
        }
        way.NoteNeedOf(offer->relay, std::move(offer->reached));
      } else if (way.detour() && Now() > way.detour()->needed_at + kDirectFor) {
        way.GoDirect();
      }
    } else if (way.detour()) {
      way.NoteNoRelay();
      if (co_await AnswersDirectly(peer, way.detour()->reached.address, LateAfter(peer))) {
        way.GoDirect();
      }
    }
    if (Now() > way.used_at() + kUnusedFor) way.GoDirect();
    co_await SleepUntil(next);
  } while (way.detour());
  way.is_in_review = false;
}

// Each node begins with those after itself, so the load of many detours is spread.
std::vector<Relay> Detours::SomeFellows() {
  const auto& members = cluster_.view().members;
  if (last_fellow_asked_ == NodeId{}) last_fellow_asked_ = cluster_.self();
  std::vector<Relay> fellows;
  auto next = members.upper_bound(last_fellow_asked_);
  for (size_t seen = 0; seen < members.size() && fellows.size() < kFellowsAsked; ++seen, ++next) {
    if (next == members.end()) next = members.begin();
    last_fellow_asked_ = next->first;
    if (next->first != cluster_.self() && next->second.Alive()) fellows.push_back({next->first});
  }
  return fellows;
}

// Those that were heard last, and directly.
std::vector<Address> Detours::LastHeard(const PeerWays& peer, size_t most, const Address& but) {
  std::vector<std::pair<Instant, Address>> heard;
  for (const auto& [address, way] : peer.by_address) {
    if (address == but || way.detour() || way.heard_at() == Instant::min()) continue;
    heard.emplace_back(way.heard_at(), address);
  }
  std::ranges::sort(heard, std::greater{});
  std::vector<Address> addresses;
  for (size_t i = 0; i < std::min(most, heard.size()); ++i) {
    addresses.push_back(std::move(heard[i].second));
  }
  return addresses;
}

std::vector<Relay> Detours::SomeDoors(const PeerWays& peer, const Address& address) {
  std::vector<Relay> doors;
  for (Address& door : LastHeard(peer, kDoorsAsked, address)) {
    doors.push_back({.door = std::move(door)});
  }
  return doors;
}

Task<std::optional<Detours::Offer>> Detours::FirstOffer(PeerWays& peer, Address address,
                                                        std::vector<Relay> relays) {
  const Instant asked_at = Now();
  const CallOptions options{.timeout = 2 * LateAfter(peer)};
  Gather<Reached> answers;
  for (size_t i = 0; i < relays.size(); ++i) {
    answers.Add(
        i, address.empty()
               ? cluster_.Call(relays[i].fellow, CheckLink{peer.name, peer.last_called}, options)
               : direct_.Call(PeerAt(peer.name, relays[i].door), CheckNode{address}, options));
  }
  while (auto answer = co_await answers.Next()) {
    if (!answer->result.ok()) continue;
    co_return Offer{relays[answer->tag], std::move(*answer->result), Now() - asked_at};
  }
  co_return std::nullopt;
}

Task<bool> Detours::IsNeeded(PeerWays& peer, const Way& way, Address address, Offer offer) {
  const Duration patience = std::max(LateAfter(peer) / 2, kDirectCallInRelayedOnes * offer.took);
  if (way.detour()) co_return !co_await AnswersDirectly(peer, offer.reached.address, patience);
  const Instant asked_at = Now();
  Gather<bool> direct;
  direct.Add(0, AnswersDirectly(peer, offer.reached.address, patience + 2 * LateAfter(peer)));
  auto answer = co_await direct.Next(asked_at + patience);
  if (answer && *answer->result) co_return false;
  // A burst may have filled the link since the relay answered. Then it cannot overtake that call.
  if (!co_await FirstOffer(peer, address, std::vector(1, offer.relay))) co_return false;
  if (!answer) answer = co_await direct.Next(Now());
  co_return !(answer && *answer->result) && way.heard_at() < asked_at;
}

// Not on the connection of the batches, where it would wait behind them.
Task<bool> Detours::AnswersDirectly(const PeerWays& peer, Address address, Duration patience) {
  const Result<Location> answer =
      co_await Try(direct_.Call(PeerAt(peer.name, address), Locate{}, {.timeout = patience}));
  co_return !IsUnanswered(answer);
}

void Detours::HandleForwarding(RpcServer& server) {
  server.Handle<CheckLink>([this](CheckLink request) { return Answer(std::move(request)); });
  server.Handle<ForwardToPeer>([this](auto request) { return Answer(std::move(request)); });
  ServeAsDoor(server, cluster_);
}

// While the whole link is cut, all nodes ask each other, and that sends next to nothing over it.
Task<Reached> Detours::Answer(CheckLink request) {
  PeerWays& peer = WaysTo(request.peer);
  const Way& way = peer.whole;
  if (way.detour() ||
      (way.IsSilentFor(LateAfter(peer)) && Now() < way.used_at() + kSilenceCountsFor)) {
    Fail(Fault::kUnreachable, "this node does not reach {} either", peer.name);
  }
  const std::vector<Address> heard = LastHeard(peer, 1, {});
  const Address address = heard.empty() ? request.hint : heard.front();
  co_await Call(PeerAt(peer.name, address), Locate{}, {.timeout = 2 * LateAfter(peer)});
  co_return Reached{address};
}

Task<Bytes> Detours::Answer(ForwardToPeer request) {
  PeerWays& peer = WaysTo(request.peer);
  // So no call goes round in a circle.
  if (peer.whole.detour())
    Fail(Fault::kUnreachable, "this node does not reach {} either", peer.name);
  return SendTo(peer, std::move(request.call)).Get();
}

std::vector<DetourStatus> Detours::Status() const {
  const auto is_shown = [](const Way& way) {
    return way.detour() && way.detour()->times_in_a_row > 1;
  };
  std::vector<DetourStatus> detours;
  for (const auto& [name, peer] : peers_) {
    if (is_shown(peer.whole)) detours.push_back({name});
    if (peer.whole.detour()) continue;
    for (const auto& [address, way] : peer.by_address) {
      if (is_shown(way)) detours.push_back({name, way.detour()->reached.name});
    }
  }
  return detours;
}

}  // namespace harbor
