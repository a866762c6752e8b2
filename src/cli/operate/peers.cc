#include "cli/operate/peers.h"

#include <algorithm>

#include "cli/operate/awaited_guard.h"
#include "cli/operate/rivals.h"
#include "cli/operate/role_change.h"
#include "cli/operate/witness.h"
#include "cluster/members/records/levels.h"
#include "mirror/link/peer_link.h"
#include "mirror/sites/peer_addresses.h"
#include "mirror/wire/admission.h"

namespace harbor {
namespace {

// For a peer to hear from this cluster's nodes, which may have yet to get its authority.
constexpr Duration kFollowWait = 3s;

Task<SinkState> ProbeSink(Network& link, const Peer& peer, LogId log, const LogDescription& own) {
  for (const Instant give_up = Now() + Site::kPatience;; co_await Sleep(200ms)) {
    Result<SinkState> sink = co_await Try(ProbeOnce(link, peer, log, own));
    if (!sink.Is(Fault::kNotOwner) || Now() >= give_up) co_return std::move(*sink);
  }
}

// Why a sink cannot go on from what it holds, or nothing.
Task<std::string> ObstacleAt(Site& site, const Peer& peer, LogId log, const LogDescription& own) {
  const SinkState sink = co_await ProbeSink(site.network(), peer, log, own);
  if (!sink.damage.empty()) co_return fmt::format("log {}: {}", Raw(log), sink.damage);
  if (sink.last == 0 || sink.has_source_last || !own.whole) co_return "";
  if (sink.last + 1 < own.first) co_return fmt::format("log {} is trimmed past its end", Raw(log));
  // A relay may be behind its own peer, and know too little to tell.
  const bool can_tell = sink.last <= own.end.position || own.settings.TakesWrites();
  const bool follows =
      sink.last <= own.end.position && own.history.Has(sink.last, sink.last_term.id);
  co_return can_tell && !follows ? fmt::format("its log {} is a fork", Raw(log)) : "";
}

Reign ReignOfLog(const LogDescription& log) {
  return ReignOf(log.settings, log.history, log.end.position);
}

Task<> CheckSink(Network& link, const Peer& peer, LogId log, const LogDescription& own) {
  const SinkState sink = co_await ProbeSink(link, peer, log, own);
  const Reign reign = ReignOfLog(own);
  if (reign.IsForeignTo(sink.reign) || reign.IsForeignTo(sink.followed)) {
    Fail(Fault::kRefused, "peer {} holds other data, which is never overwritten", peer.name);
  }
  if (sink.takes_entries && sink.level < own.settings.level) {
    throw Error(Fault::kRefused, DescribeLowerLevel(peer.name, sink.level, own.settings.level));
  }
  if (sink.last == 0) co_return;
  if (sink.takes_entries && !peer.filter.Covers(sink.filter)) {
    Fail(Fault::kRefused, "peer {} holds keys that this filter leaves out", peer.name);
  }
}

Peer& Named(Settings& settings, const std::string& name) {
  const auto found = std::ranges::find(settings.peers, name, &Peer::name);
  if (found == settings.peers.end()) {
    Fail(Fault::kNotFound, "{} has no peer named {}", settings.name, name);
  }
  return *found;
}

// A peer that is in reach knows whether it is awaited by the time that the command ends, even if
// some log here does not answer.
Task<> AwaitKnown(Site& site, std::vector<Address> former_peer = {}) {
  if (Reigns(site.settings())) co_await SpreadWordFrom(site, {std::move(former_peer)});
  co_await DescribeOwnLogs(site);
}

// Only once the peer is recorded is the log kept for it.
Task<> FindObstacle(Site& site, const Peer& peer, std::string& first) {
  if (site.settings().role.Is<roles::Founding>()) co_return;
  const std::vector<LogDescription> logs = co_await site.DescribeLogs();
  for (std::string& obstacle : co_await site.ForEachLog<std::string>(
           [&](LogId log) { return ObstacleAt(site, peer, log, logs[Raw(log)]); })) {
    if (first.empty()) first = std::move(obstacle);
  }
}

}  // namespace

Task<Location> LocateAt(Network& link, const Peer& peer, LogId log) {
  Gather<Location> answers;
  for (const Address& address : peer.addresses) {
    answers.Add(0, link.Call(PeerAt(peer.name, address), Locate{log}));
  }
  std::string problem = "it has no addresses";
  while (auto answer = co_await answers.Next()) {
    if (answer->result.ok()) co_return std::move(*answer->result);
    problem = answer->result.error().what();
  }
  Fail(Fault::kUnreachable, "cannot reach peer {}: {}", peer.name, problem);
}

Task<SinkState> ProbeOnce(Network& link, const Peer& peer, LogId log, const LogDescription& own) {
  const Location location = co_await LocateAt(link, peer, log);
  CheckPeerIdentity(own.settings, peer, location);
  if (location.owner.empty()) Fail(Fault::kNotOwner, "peer {} does not serve yet", peer.name);
  Probe probe{.route = {log, own.settings.id, location.id}};
  probe.last = own.end.position;
  probe.last_term = own.history.IdAt(probe.last);
  co_return co_await link.Call(location.Owner(), probe);
}

Task<std::vector<LogDescription>> DescribeOwnLogs(Site& site) {
  if (!site.settings().role.Is<roles::Founding>()) co_return co_await site.DescribeLogs();
  const LogDescription empty{.settings = Transition(site.settings(), role_events::Insist{})};
  co_return std::vector(site.view().log_count(), empty);
}

Task<ClusterId> CheckPeer(Site& site, Network& link, Peer peer, bool force) {
  co_await site.Refresh();
  if (peer.name == site.settings().name) Fail(Fault::kRefused, "a cluster cannot be its own peer");
  const std::vector<LogDescription> logs = co_await DescribeOwnLogs(site);
  co_await site.ForEachLog<void>(
      [&](LogId log) { return CheckSink(link, peer, log, logs[Raw(log)]); });
  const SinkState sink = co_await ProbeSink(link, peer, LogId{}, logs.front());
  const Location found = co_await LocateAt(link, peer, LogId{});
  co_await RequireNobodyDeposed(logs.front(), link, found, sink, force);
  co_return found.id;
}

Task<std::string> AddPeer(Site& site, Peer peer, bool force, std::function<void(Peer&)> options) {
  peer.id = co_await CheckPeer(site, site.network(), peer, force);
  const auto add = [&](Settings& settings) {
    if (settings.FindPeer(peer.name) == nullptr) settings.peers.push_back(peer);
    Peer& entry = Named(settings, peer.name);
    entry.id = peer.id;
    entry.addresses = peer.addresses;
    if (options) options(entry);
  };
  std::string obstacle;
  co_await RecordAndAwait(site, WordsOfAdding(peer.name), add,
                          [&](const Settings&) { return FindObstacle(site, peer, obstacle); });
  co_return obstacle;
}

ChangeWords WordsOfAdding(const std::string& name) {
  return {"peer " + name,
          fmt::format("Run this again to finish, or `harbor peer remove {}` to undo it", name)};
}

Task<bool> AwaitFollowing(Site& site, Peer peer) {
  const ChangeWords words = WordsOfAdding(peer.name);
  for (const Instant give_up = Now() + kFollowWait;; co_await Sleep(50ms)) {
    const LogDescription own = co_await AfterRecording(words, site.CallOwner(DescribeLog{LogId{}}));
    const SinkState sink =
        co_await AfterRecording(words, ProbeSink(site.network(), peer, LogId{}, own));
    const Reign reign = ReignOfLog(own);
    if (reign.empty()) co_return false;
    if (reign.IsForeignTo(sink.followed)) {
      Fail(
          Fault::kRefused,
          "{0} is a peer now, but gets nothing: it has begun to follow another primary, with other "
          "data. Run `harbor peer remove {0}`",
          peer.name);
    }
    if (!sink.followed.empty() || Now() >= give_up) co_return !sink.followed.empty();
  }
}

Task<> RemovePeer(Site& site, std::string name) {
  co_await site.Refresh();
  Settings known = site.settings();
  const Peer former = Named(known, name);
  const auto remove = [&name](Settings& settings) {
    const auto* founding = settings.role.As<roles::Founding>();
    if (founding != nullptr && std::ranges::count(founding->awaited, name) > 0) {
      Fail(Fault::kRefused, "{}. {}", WaitOf(*founding), RemedyFor(*founding));
    }
    std::erase_if(settings.peers, [&name](const Peer& peer) { return peer.name == name; });
  };
  const ChangeWords words{"the removal of " + name,
                          fmt::format("To undo it, run `harbor peer add {}`", name)};
  co_await RecordAndAwait(site, words, remove,
                          [&](const Settings&) { return AwaitKnown(site, former.addresses); });
}

Task<> SetPeerPaused(Site& site, std::string name, bool paused) {
  const ChangeWords words{
      fmt::format("the {} of {}", paused ? "pause" : "resumption", name),
      fmt::format("To undo it, run `harbor peer {} {}`", paused ? "resume" : "pause", name)};
  const auto change = [&](Settings& settings) { Named(settings, name).paused = paused; };
  co_await RecordAndAwait(site, words, change, [&](const Settings&) { return AwaitKnown(site); });
}

Task<> ChangePeer(Site& site, std::string name, std::function<void(Peer&)> change) {
  const ChangeWords words{"the change of " + name,
                          "To undo it, run `harbor peer set` with the former values"};
  co_await RecordAndAwait(
      site, words, [&](Settings& settings) { change(Named(settings, name)); },
      [&](const Settings&) { return AwaitKnown(site); });
}

void EndPause(Settings& settings, const std::string& name) {
  if (settings.FindPeer(name) != nullptr) Named(settings, name).paused = false;
}

void ShipTo(Settings& settings, const Peer& peer) {
  if (settings.FindPeer(peer.name) == nullptr) settings.peers.push_back(peer);
  // It may have been rebuilt on other machines since the entry was made.
  std::vector<Address>& known = Named(settings, peer.name).addresses;
  known = RefreshedAddresses(known, peer.addresses);
  if (peer.id != ClusterId{}) Named(settings, peer.name).id = peer.id;
  EndPause(settings, peer.name);
}

Peer PeerFor(const Site& sink) {
  return {.name = sink.settings().name,
          .addresses = SomeLinkAddresses(sink.view(), NodeId{}),
          .id = sink.settings().id};
}

Task<> EnsurePeer(Site& source, Settings checked, Peer peer) {
  const auto ship = [&](Settings& settings) {
    RequireSameStanding(checked, settings);
    ShipTo(settings, peer);
  };
  co_await EndPactBefore(source, ship);
  co_await source.Update(ship);
}

Filter FilterOfCopy(std::span<const LogDescription> ours, std::span<const LogDescription> theirs) {
  for (size_t log = 0; log < ours.size(); ++log) {
    const LogDescription& own = ours[log];
    if (!own.origin.filter.prefixes.empty()) return own.origin.filter;
    if (!own.widening) continue;
    // A filtered copy that was promoted stays wide only for a primary that followed it.
    const Position at = own.widening->at;
    const bool was_followed =
        at <= theirs[log].end.position && theirs[log].history.Has(at, own.history.IdAt(at));
    if (!was_followed) return own.widening->before;
  }
  return {};
}

}  // namespace harbor
