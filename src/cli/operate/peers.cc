#include "cli/operate/peers.h"

#include <algorithm>

#include "mirror/admission.h"
#include "mirror/peer_addresses.h"
#include "mirror/peer_link.h"

namespace harbor {
namespace {

Task<Location> LocateAt(Site& site, const Peer& peer, LogId log) {
  Gather<Location> answers;
  for (const Address& address : peer.addresses) {
    answers.Add(0, site.network().Call(address, Locate{log}));
  }
  std::string problem = "it has no addresses";
  while (auto answer = co_await answers.Next()) {
    if (answer->result.ok()) co_return std::move(*answer->result);
    problem = answer->result.error().what();
  }
  Fail(Fault::kUnreachable, "cannot reach peer {}: {}", peer.name, problem);
}

Task<SinkState> ProbeOnce(Site& site, const Peer& peer, LogId log) {
  const Location location = co_await LocateAt(site, peer, log);
  CheckPeerIdentity(site.settings(), peer, location);
  if (location.owner.empty()) Fail(Fault::kNotOwner, "peer {} does not serve yet", peer.name);
  const Probe probe{.route = {log, site.settings().id, location.id}};
  co_return co_await site.network().Call(location.owner, probe);
}

Task<> CheckSink(Site& site, const Peer& peer, LogId log, const LogDescription& own) {
  const Instant give_up = Now() + Site::kPatience;
  Result<SinkState> sink = co_await Try(ProbeOnce(site, peer, log));
  while (sink.Is(Fault::kNotOwner) && Now() < give_up) {
    co_await Sleep(200ms);
    sink = co_await Try(ProbeOnce(site, peer, log));
  }
  const Reign reign = ReignOf(own.settings, own.history, own.end.position);
  if (reign.IsForeignTo(sink->reign) || reign.IsForeignTo(sink->followed)) {
    Fail(Fault::kRefused, "peer {} holds other data, which is never overwritten", peer.name);
  }
  if (sink->last == 0) co_return;
  if (sink->takes_entries && !peer.filter.Covers(sink->filter)) {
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

}  // namespace

Task<> AddPeer(Site& site, Peer peer) {
  co_await site.Refresh();
  if (peer.name == site.settings().name) Fail(Fault::kRefused, "a cluster cannot be its own peer");
  const std::vector<LogDescription> logs = co_await site.DescribeLogs();
  co_await site.ForEachLog<void>(
      [&](LogId log) { return CheckSink(site, peer, log, logs[Raw(log)]); });
  co_await site.Update([&peer](Settings& settings) {
    if (settings.FindPeer(peer.name) == nullptr) settings.peers.push_back(peer);
    Named(settings, peer.name) = peer;
  });
  co_await site.DescribeLogs();
}

Task<> RemovePeer(Site& site, std::string name) {
  co_await site.Refresh();
  Settings known = site.settings();
  Named(known, name);
  co_await site.Update([&name](Settings& settings) {
    std::erase_if(settings.peers, [&name](const Peer& peer) { return peer.name == name; });
  });
  co_await site.DescribeLogs();
}

Task<> ChangePeer(Site& site, std::string name, std::function<void(Peer&)> change) {
  co_await site.Update([&](Settings& settings) { change(Named(settings, name)); });
  co_await site.DescribeLogs();
}

void EndPause(Settings& settings, const std::string& name) {
  if (settings.FindPeer(name) != nullptr) Named(settings, name).paused = false;
}

void ShipTo(Settings& settings, const Peer& peer) {
  if (settings.FindPeer(peer.name) == nullptr) settings.peers.push_back(peer);
  // It may have been rebuilt on other machines since the entry was made.
  std::vector<Address>& known = Named(settings, peer.name).addresses;
  known = RefreshedAddresses(known, peer.addresses);
  EndPause(settings, peer.name);
}

Task<> EnsurePeer(Site& source, Site& sink) {
  const Peer peer{sink.settings().name, SomeLinkAddresses(sink.view(), NodeId{})};
  co_await source.Update([&peer](Settings& settings) { ShipTo(settings, peer); });
}

}  // namespace harbor
