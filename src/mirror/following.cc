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

Task<> GiveWayToPredecessor(Cluster& cluster, std::string peer, SinkState sink, Role role) {
  spdlog::error("peer {} holds the data of an earlier cluster named {}, which this one lacks; {}",
                peer, sink.origin_name,
                role == Role::kStandby
                    ? "this cluster is now a standby, and is seeded once that peer is the primary"
                    : "this cluster serves nothing until `harbor rejoin --reseed`");
  co_await ChangeOwnSettings(cluster, [sink, role](Settings& settings) {
    if (!ReplacesSourceOf(sink, settings)) return;
    settings.role = role;
    settings.followed = sink.reign;
  });
}

}  // namespace

Reign ReignOf(const Partition& partition) {
  return ReignOf(partition.state().settings, partition.state().history, partition.log.last());
}

Task<> JoinReign(Partition& partition, Reign source) {
  Cluster& cluster = partition.tenure.cluster;
  const auto may_join = [source, own = ReignOf(partition)](const Settings& settings) {
    return settings.role == Role::kStandby &&
           StandingOf(source, settings.followed, own) == Standing::kToBeJoined;
  };
  if (may_join(cluster.settings())) {
    co_await ChangeOwnSettings(cluster, [source, may_join](Settings& settings) {
      if (may_join(settings)) settings.followed = source;
    });
  }
  while (partition.state().settings.version < cluster.settings().version) {
    co_await partition.directory->changed().Wait();
  }
}

Task<> YieldIfOutranked(Partition& partition, std::string peer, SinkState sink) {
  Cluster& cluster = partition.tenure.cluster;
  const Settings bound = partition.state().settings;
  if (ReplacesSourceOf(sink, bound)) {
    partition.executor.Depose();
    co_return co_await GiveWayToPredecessor(cluster, peer, sink, Role::kDeposed);
  }
  const Reign later = LatestKnown(sink.followed, sink.reign);
  const Reign known = LatestKnown(bound.followed, ReignOf(partition));
  if (bound.role == Role::kStandby || !later.Supersedes(known)) co_return;
  if (bound.role == Role::kPrimary) {
    partition.executor.Depose();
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
    if (!ReplacesSourceOf(*sink, cluster_.settings())) co_return;
    if ((co_await Try(GiveWayToPredecessor(cluster_, peer.name, *sink, Role::kStandby))).ok()) {
      co_return;
    }
  }
}

}  // namespace harbor
