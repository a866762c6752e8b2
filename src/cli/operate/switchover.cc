#include "cli/operate/switchover.h"

#include "cli/operate/peers.h"
#include "cli/operate/promote.h"
#include "cli/operate/reigns.h"

namespace harbor {
namespace {

// Writes are paused only once the standby has come this close.
constexpr Duration kCloseEnough = 700ms;
constexpr Duration kLongestPause = 5s;
// Under a steady overload it comes no closer, but drains quickly once the writes stop.
constexpr Duration kCloseEnoughIfSteady = kLongestPause / 2;

Task<LogDescription> UntilHeld(Site& to, LogId log, const LogDescription& wanted, Instant give_up) {
  const Position last = wanted.end.position;
  while (true) {
    LogDescription held = co_await to.CallOwner(DescribeLog{log}, {}, give_up - Now());
    if (held.end.position >= last) {
      if (held.history.Has(last, wanted.history.IdAt(last))) co_return held;
      Fail(Fault::kRefused, "log {} has forked between the two clusters; use rejoin", Raw(log));
    }
    if (Now() >= give_up) {
      Fail(Fault::kTimeout, "{} is {} entries behind in log {}", to.name(),
           last - held.end.position, Raw(log));
    }
    co_await Sleep(20ms);
  }
}

// Waits until `to` holds all that `from` has now.
Task<std::vector<LogDescription>> CatchUp(Site& from, Site& to, Duration limit) {
  const Instant give_up = Now() + limit;
  const std::vector<LogDescription> wanted = co_await from.DescribeLogs(limit);
  co_return co_await to.ForEachLog<LogDescription>(
      [&](LogId log) { return UntilHeld(to, log, wanted[Raw(log)], give_up); });
}

// A primary that cannot commit has no lag either. So each log is given new settings to bind, as it
// will be in the pause.
Task<> RehearsePause(Site& from) {
  co_await from.Update([](Settings& settings) {
    if (settings.role == Role::kPrimary) ++settings.version;
  });
}

Task<> Prepare(Site& from, Site& to) {
  const Peer* peer = from.settings().FindPeer(to.settings().name);
  if (peer == nullptr) Fail(Fault::kRefused, "{} does not ship to {}", from.name(), to.name());
  if (peer->paused) Fail(Fault::kRefused, "shipping to {} is paused", to.name());
  if (to.settings().role != Role::kStandby) Fail(Fault::kRefused, "{} is no standby", to.name());
  const Instant give_up = Now() + Site::kPatience;
  for (Duration lag_before = Duration::max();;) {
    const Instant start = Now();
    co_await RehearsePause(from);
    const std::vector<LogDescription> logs = co_await CatchUp(from, to, give_up - start);
    CheckPromotable(logs);
    for (const LogDescription& log : logs) {
      if (log.origin.filter.prefixes.empty()) continue;
      Fail(Fault::kRefused, "{} holds only some of the keys", to.name());
    }
    const Duration lag = Now() - start;
    const bool steady = lag >= std::exchange(lag_before, lag);
    if (lag <= (steady ? kCloseEnoughIfSteady : kCloseEnough)) break;
    if (Now() >= give_up) Fail(Fault::kTimeout, "{} lags too far for a short pause", to.name());
  }
  co_await EnsurePeer(to, from);
}

Task<> ChangeRole(Site& site, Role from, Role to) {
  co_await site.Update([=](Settings& settings) {
    if (settings.role == from) settings.role = to;
  });
}

// Yields the reign that `to` may begin.
Task<Reign> PauseAndDrain(Site& from, Site& to) {
  const bool was_writing = from.settings().role == Role::kPrimary;
  const Reign followed = from.settings().followed;
  co_await ChangeRole(from, Role::kPrimary, Role::kDeposed);
  auto held = co_await Try(CatchUp(from, to, was_writing ? kLongestPause : Site::kPatience));
  // After an interrupted run, that run's promotion of `to` may still be on its way.
  if (!held.ok() && was_writing) {
    co_await from.Update([followed](Settings& settings) {
      // It may have heard of a promotion meanwhile.
      if (settings.role != Role::kDeposed || settings.followed != followed) return;
      settings.role = Role::kPrimary;
    });
  }
  Reign next = NextReign(*held);
  next.era = std::max(next.era, from.settings().era + 1);
  co_return next;
}

}  // namespace

Task<Duration> Switchover(Site& from, Site& to) {
  co_await from.Refresh();
  co_await to.Refresh();
  if (from.settings().id == to.settings().id) Fail(Fault::kRefused, "these are the same cluster");
  if (from.settings().logs != to.settings().logs) {
    Fail(Fault::kRefused, "the clusters have different numbers of logs");
  }
  const Role from_role = from.settings().role;
  Duration pause{};
  if (to.settings().role != Role::kPrimary) {
    if (from_role == Role::kStandby) Fail(Fault::kRefused, "{} is not the primary", from.name());
    co_await Prepare(from, to);
    const Instant paused_at = Now();
    const Reign reign = co_await PauseAndDrain(from, to);
    co_await to.Update([reign](Settings& settings) { BeginReign(settings, reign); });
    co_await to.DescribeLogs();
    pause = Now() - paused_at;
  } else if (from_role == Role::kPrimary) {
    Fail(Fault::kRefused, "both clusters are primaries; use rejoin on the one that should yield");
  } else if (from_role == Role::kDeposed) {
    // Only a cluster that holds nothing of its own may become a standby without going back.
    co_await CatchUp(from, to, kLongestPause);
    co_await EnsurePeer(to, from);
  }
  co_await ChangeRole(from, Role::kDeposed, Role::kStandby);
  co_await from.DescribeLogs();
  co_return pause;
}

}  // namespace harbor
