#include "mirror/sites/abandoned_pause.h"

#include <spdlog/spdlog.h>

#include "cluster/members/records/change_signature.h"
#include "mirror/link/peer_link.h"
#include "mirror/wire/own_settings.h"

namespace harbor {
namespace {

// Several times as long as a command that runs lets a pause last.
constexpr Duration kAbandonedAfter = 20s;
constexpr Duration kRetryPause = 1s;

Task<> Resume(Cluster& cluster, Settings paused) {
  const Peer* heir = paused.FindPeer(paused.role.As<roles::Pausing>()->heir);
  if (heir == nullptr) co_return;
  const Location found = co_await FindAtAnyAddress(cluster, *heir, LogId{});
  if (found.owner.empty()) co_return;
  co_await cluster.network().Call(found.Owner(), CallOff{heir->id, paused.role.reserved()});
  co_await ChangeOwnSettings(cluster, [version = paused.version](Settings& settings) {
    if (settings.version == version) settings = Transition(settings, role_events::Resume{});
  });
  if (!cluster.settings().TakesWrites()) co_return;
  spdlog::info("the switchover to {} was abandoned; this cluster takes writes again", heir->name);
}

}  // namespace

Task<Empty> OnCallOff(Cluster& cluster, CallOff request) {
  const MetaStore::Outcome read = co_await cluster.Commit({.get = {SettingsKey(), ChangeKey()}});
  const Settings own = cluster.settings();
  // A restored etcd may have forgotten the crown.
  const bool is_current = read.got[0].value == PackMeta(own);
  const bool is_uncrowned = own.id == request.heir && own.role.Is<roles::Standby>() &&
                            own.era < request.reserved.era &&
                            request.reserved.Supersedes(own.followed);
  MetaStore::Transaction sign{
      .expect = {{SettingsKey(), read.got[0].revision}, {ChangeKey(), read.got[1].revision}},
      .put = {{ChangeKey(), PackMeta(ChangeSignature{Random() | 1, own.generation})}}};
  if (!is_current || !is_uncrowned || !(co_await cluster.Commit(std::move(sign))).applied) {
    Fail(Fault::kRefused, "{} is no standby", own.name);
  }
  co_return {};
}

Task<> KeepEndingAbandonedPauses(Cluster& cluster) {
  while (true) {
    while (!cluster.settings().role.Is<roles::Pausing>()) {
      co_await cluster.changed().Wait();
    }
    const Settings paused = cluster.settings();
    for (const Instant due = Now() + kAbandonedAfter; cluster.settings().version == paused.version;
         co_await Sleep(kRetryPause)) {
      if (Now() < due || !IsInCharge(cluster)) continue;
      std::ignore = co_await Try(Resume(cluster, paused));
    }
  }
}

}  // namespace harbor
