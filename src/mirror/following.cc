#include "mirror/following.h"

#include <spdlog/spdlog.h>

#include "mirror/admission.h"

namespace harbor {
namespace {

// Two new connections over a slow link, with time to pass a dead node.
constexpr Duration kFoundingWait = 3s;
constexpr Duration kFoundingRetry = 100ms;

// Returns once the view has the outcome.
Task<> ChangeOwnSettings(Cluster& cluster, std::function<void(Settings&)> change) {
  co_await UpdateSettings(cluster.meta(),
                          [change, lineage = LineageKey(cluster.settings())](Settings& settings) {
                            if (LineageKey(settings) != lineage) {
                              Fail(Fault::kUnavailable, "etcd's contents were lost or replaced");
                            }
                            change(settings);
                          });
  co_await cluster.Commit({.get = {SettingsKey()}});
}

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
                    ? "this cluster is now a standby, and is seeded once that one is the primary"
                    : "this cluster serves nothing until `harbor rejoin --reseed`");
  co_await ChangeOwnSettings(cluster, [predecessor, role](Settings& settings) {
    if (!Replaces(settings, predecessor)) return;
    settings.role = role;
    settings.followed = predecessor.reign;
  });
  co_return {};
}

Task<> NamePredecessor(OpenLog& open_log, Location peer) {
  if (open_log.state().origin.name != peer.name || peer.others.empty()) co_return;
  Cluster& cluster = open_log.context.cluster;
  const Predecessor predecessor{cluster.settings().name, peer.name, ReignOf(open_log)};
  co_await cluster.network().Call(peer.others.front(), predecessor);
}

Reign ReignOf(const OpenLog& open_log) {
  return ReignOf(open_log.state().settings, open_log.state().history, open_log.entries.last());
}

Task<> JoinReign(OpenLog& open_log, Reign source) {
  Cluster& cluster = open_log.context.cluster;
  const auto may_join = [source, own = ReignOf(open_log)](const Settings& settings) {
    return settings.role == Role::kStandby &&
           StandingOf(source, settings.followed, own) == Standing::kToBeJoined;
  };
  if (may_join(cluster.settings())) {
    co_await ChangeOwnSettings(cluster, [source, may_join](Settings& settings) {
      if (may_join(settings)) settings.followed = source;
    });
  }
  while (open_log.state().settings.version < cluster.settings().version) {
    co_await open_log.directory->changed().Wait();
  }
}

Task<> YieldIfOutranked(OpenLog& open_log, std::string peer, SinkState sink) {
  Cluster& cluster = open_log.context.cluster;
  const Settings bound = open_log.state().settings;
  if (const Predecessor earlier{peer, sink.origin_name, sink.reign}; Replaces(bound, earlier)) {
    open_log.executor.Depose();
    co_await GiveWayIfReplacing(cluster, earlier);
    co_return;
  }
  const Reign later = LatestKnown(sink.followed, sink.reign);
  const Reign known = LatestKnown(bound.followed, ReignOf(open_log));
  if (bound.role == Role::kStandby || !later.Supersedes(known)) co_return;
  if (bound.role == Role::kPrimary) {
    open_log.executor.Depose();
    spdlog::warn("peer {} has seen a later promotion; this cluster stops taking writes", peer);
  }
  co_await ChangeOwnSettings(cluster, [later](Settings& settings) {
    // The log may not have bound a promotion or a rejoin of its cluster yet.
    const Reign own{later.founder, settings.era, settings.followed.stamp};
    const Reign& highest = settings.followed.empty() ? own : settings.followed;
    if (settings.role == Role::kStandby || !later.Supersedes(highest)) return;
    settings.role = Role::kDeposed;
    settings.followed = later;
  });
}

Task<> FoundingCheck::Pass(LogId log) {
  const bool exists = cluster_.view().OwnerOf(log).epoch != Epoch{};
  if (exists || cluster_.settings().role != Role::kPrimary) co_return;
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
    const Predecessor earlier{peer.name, sink->origin_name, sink->reign};
    if ((co_await Try(GiveWayIfReplacing(cluster_, earlier))).ok()) co_return;
  }
}

}  // namespace harbor
