#include "mirror/following.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "mirror/admission.h"
#include "mirror/own_settings.h"
#include "mirror/reign_news.h"

namespace harbor {
namespace {

// Two new connections over a slow link, with time to pass a dead node.
constexpr Duration kFoundingWait = 3s;
constexpr Duration kFoundingRetry = 100ms;

bool HasLogs(const View& view) {
  for (uint32_t log = 0; log < view.settings.logs; ++log) {
    if (view.OwnerOf(LogId{log}).epoch != Epoch{}) return true;
  }
  return false;
}

}  // namespace

Task<Empty> GiveWayIfReplacing(Cluster& cluster, Predecessor predecessor) {
  if (!Replaces(cluster.settings(), predecessor)) co_return {};
  // Logs that exist may have taken writes, which only an operator may drop.
  const Role role = HasLogs(cluster.view()) ? Role::kDeposed : Role::kStandby;
  spdlog::error("{} holds the data of an earlier cluster named {}, which this one lacks; {}",
                predecessor.holder, predecessor.name,
                role == Role::kStandby
                    ? "this cluster is now a standby, which that one can seed"
                    : "this cluster serves nothing until `harbor rejoin --reseed`");
  co_await ChangeOwnSettings(cluster, [predecessor, role](Settings& settings) {
    if (!Replaces(settings, predecessor)) return;
    settings.role = role;
    settings.followed = predecessor.reign;
  });
  co_return {};
}

Task<> NamePredecessor(OpenLog& open_log, Location peer) {
  const DirectoryState& state = open_log.state();
  const bool came_from_it =
      state.origin.name == peer.name || std::ranges::count(state.settings.primaries, peer.name) > 0;
  if (!came_from_it || peer.others.empty()) co_return;
  Cluster& cluster = open_log.context.cluster;
  const Predecessor predecessor{cluster.settings().name, peer.name, ReignOf(open_log)};
  co_await cluster.network().Call(peer.others.front(), predecessor);
}

Reign ReignOf(const OpenLog& open_log) {
  return ReignOf(open_log.state().settings, open_log.state().history, open_log.entries.last());
}

Task<> JoinReign(OpenLog& open_log, Reign source, ReignNews news) {
  Cluster& cluster = open_log.context.cluster;
  const auto may_join = [source, own = ReignOf(open_log)](const Settings& settings) {
    return settings.TakesEntries() &&
           StandingOf(source, settings.followed, own) == Standing::kToBeJoined;
  };
  if (may_join(cluster.settings())) {
    co_await ChangeOwnSettings(cluster, [source, news, may_join](Settings& settings) {
      if (!may_join(settings)) return;
      settings.followed = source;
      AddPrimaries(settings, news.primaries);
    });
  }
  while (open_log.state().settings.version < cluster.settings().version) {
    co_await open_log.directory->changed().Wait();
  }
}

Task<> YieldIfOutranked(OpenLog& open_log, ReignNews news) {
  const Reign& later = news.latest;
  const Settings& bound = open_log.state().settings;
  if (!later.Supersedes(LatestKnown(bound.followed, ReignOf(open_log)))) co_return;
  if (!bound.TakesEntries()) open_log.YieldTo(later);
  co_await NoteReign(open_log.context.cluster, later);
}

Task<> YieldIfOutranked(OpenLog& open_log, std::string peer, SinkState sink) {
  const Settings& bound = open_log.state().settings;
  if (const Predecessor earlier = PredecessorAt(peer, sink, bound); Replaces(bound, earlier)) {
    open_log.executor.Depose();
    co_await GiveWayIfReplacing(open_log.context.cluster, earlier);
    co_return;
  }
  co_await YieldIfOutranked(open_log, {LatestKnown(sink.followed, sink.reign)});
}

Task<> FoundingCheck::Pass(LogId log) {
  const bool exists = cluster_.view().OwnerOf(log).epoch != Epoch{};
  if (exists || !cluster_.settings().TakesWrites()) co_return;
  if (!give_up_) give_up_ = Now() + kFoundingWait;
  Gather<> peers;
  for (const Peer& peer : cluster_.settings().peers) {
    peers.Add(0, Ask(peer, log));
  }
  while (co_await peers.Next(*give_up_)) {
  }
}

Task<> FoundingCheck::Ask(Peer peer, LogId log) {
  for (;; co_await Sleep(kFoundingRetry)) {
    auto found = co_await Try(links_.To(peer).Find(peer, {log}));
    if (found.Is(Fault::kRefused) || (found.ok() && found->epoch == Epoch{})) co_return;
    if (!found.ok() || found->owner.empty()) continue;
    const Probe probe{.route = {log, cluster_.settings().id, found->id}};
    auto sink = co_await Try(cluster_.network().Call(found->owner, probe));
    if (!sink.ok()) continue;
    const Predecessor earlier = PredecessorAt(peer.name, *sink, cluster_.settings());
    if ((co_await Try(GiveWayIfReplacing(cluster_, earlier))).ok()) co_return;
  }
}

}  // namespace harbor
