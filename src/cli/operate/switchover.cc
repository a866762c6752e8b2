#include "cli/operate/switchover.h"

#include "cli/operate/feeding.h"
#include "cli/operate/peers.h"
#include "cli/operate/promote.h"
#include "cli/operate/reigns.h"
#include "cli/operate/witness.h"
#include "cluster/members/records/levels.h"
#include "core/runtime/promise.h"
#include "core/runtime/racers.h"
#include "mirror/sites/awaited_word.h"
#include "mirror/wire/admission.h"

namespace harbor {
namespace {

// Writes are paused only once the standby has come this close.
constexpr Duration kCloseEnough = 700ms;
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
    if (settings.TakesWrites()) ++settings.version;
  });
}

void CheckIsHeir(const Site& to, std::span<const LogDescription> logs) {
  CheckPromotable(logs);
  for (const LogDescription& log : logs) {
    if (log.origin.filter.prefixes.empty()) continue;
    Fail(Fault::kRefused, "{} holds only some of the keys", to.name());
  }
}

Task<> AwaitSmallLag(Site& from, Site& to) {
  const Instant give_up = Now() + Site::kPatience;
  for (Duration lag_before = Duration::max();;) {
    const Instant start = Now();
    co_await RehearsePause(from);
    CheckIsHeir(to, co_await CatchUp(from, to, give_up - start));
    const Duration lag = Now() - start;
    const bool steady = lag >= std::exchange(lag_before, lag);
    if (lag <= (steady ? kCloseEnoughIfSteady : kCloseEnough)) break;
    if (Now() >= give_up) Fail(Fault::kTimeout, "{} lags too far for a short pause", to.name());
  }
}

bool IsPaused(const RoleChange& from) { return from.settings().role.Is<roles::Pausing>(); }

void CheckMayHandOver(const RoleChange& from, const Site& to) {
  const std::string& name = from.settings().name;
  const auto* pausing = from.settings().role.As<roles::Pausing>();
  if (pausing != nullptr && pausing->heir != to.settings().name) {
    Fail(Fault::kRefused, "a switchover to {0} was begun; finish it with --to {0}", pausing->heir);
  }
  if (!IsPaused(from) && !from.settings().TakesWrites()) {
    Fail(Fault::kRefused, "{} is not the primary", name);
  }
  const Peer* peer = from.settings().FindPeer(to.settings().name);
  if (peer == nullptr) Fail(Fault::kRefused, "{} does not ship to {}", name, to.name());
  if (peer->paused) Fail(Fault::kRefused, "shipping to {} is paused", to.name());
  if (!to.settings().TakesEntries()) Fail(Fault::kRefused, "{} is no standby", to.name());
}

// The reign that a switchover is to begin.
struct Succession {
  Reign reign;
  std::vector<LogDescription> logs;  // Of the cluster that hands over.
  LogDescription heirs_log;
};

Task<> Crown(RoleChange& to, const Succession& next) {
  return to.Commit(role_events::Crown{next.reign}, [&next](Settings& settings) {
    NoteStartOfReign(settings, next.logs, next.heirs_log);
  });
}

// From here on no earlier run can promote `to`. Yields the reign that this one may.
Task<Succession> Reserve(RoleChange& to, Site& from) {
  const std::vector<LogDescription> logs = co_await from.DescribeLogs();
  to.Expect(LatestReign(logs));
  co_await to.Sign([&](Settings& settings) {
    if (!settings.TakesEntries()) Fail(Fault::kRefused, "{} is no standby", settings.name);
    if (settings.followed.Supersedes(LatestReign(logs))) {
      Fail(Fault::kRefused, "{} follows a later promotion than {}", settings.name, from.name());
    }
    ShipTo(settings, PeerFor(from));
  });
  // So that it has no such settings left to bind in the pause.
  const std::vector<LogDescription> heirs = co_await to.site().DescribeLogs();
  co_return {Transition(to.settings(), role_events::Crown{NextReign(logs)}).followed, logs,
             heirs.front()};
}

Task<> PauseDrainAndCrown(RoleChange& from, RoleChange& to, const Succession& next) {
  co_await from.Commit(role_events::Pause{to.settings().name, next.reign});
  CheckIsHeir(to.site(), co_await CatchUp(from.site(), to.site(), kLongestPause));
  co_await from.Check();
  co_await Crown(to, next);
}

// Swaps the writer, or else gives `from` its writes back if that is surely safe.
Task<> SwapWriter(RoleChange& from, RoleChange& to, const Succession& next) {
  const Reign& reign = next.reign;
  // A drain that is late says why, just before this.
  const Duration limit = kLongestPause + 500ms;
  Result<> done =
      co_await Try(FirstOf(PauseDrainAndCrown(from, to, next),
                           FailAfter(limit, Fault::kTimeout, "the pause took too long")));
  if (!done.ok() && to.in_doubt()) done = co_await Try(Crown(to, next));
  if (done.ok()) co_return;
  const Settings& heir = to.site().settings();
  if (to.in_doubt() || heir.era >= reign.era || !reign.Supersedes(heir.followed)) *done;
  // This also voids a pause that is still on its way to etcd.
  co_await from.Commit(role_events::Resume{});
  Fail(done.error().fault(), "{}; {} takes writes as before", done.error().what(),
       from.site().name());
}

Task<> BecomeStandby(RoleChange& from, const Settings& leader) {
  from.Expect(leader.followed);
  co_await from.Commit(role_events::StepDown{leader.followed, leader.name},
                       [&leader](Settings& settings) { StoreIfNews(settings, leader.awaited); });
  co_await from.site().DescribeLogs();
}

Task<Duration> Swap(RoleChange& from, Site& to_site) {
  CheckMayHandOver(from, to_site);
  if (!IsPaused(from)) {
    // Each is to ship to the other.
    RequireLevel(to_site.settings(), from.settings().level);
    RequireLevel(from.settings(), to_site.settings().level);
    co_await AwaitSmallLag(from.site(), to_site);
    co_await CheckReaches(to_site, from.site());
    // The heir of the pact may be a third site, which could not fence the next primary.
    if (from.settings().witness) co_await from.site().Refresh();
    co_await EndAnyPact(from.site());
  }
  co_await from.Check();
  co_await to_site.Refresh();
  RoleChange to(to_site);
  const Succession next = co_await Reserve(to, from.site());
  const Instant paused_at = Now();
  co_await SwapWriter(from, to, next);
  co_await to_site.DescribeLogs();
  const Duration pause = Now() - paused_at;
  co_await BecomeStandby(from, to.settings());
  co_return pause;
}

// Only a cluster that holds nothing of its own may become a standby without going back.
Task<> Follow(RoleChange& from, Site& to) {
  const Settings leader = to.settings();
  const bool is_standby = from.settings().TakesEntries();
  if (from.settings().TakesWrites()) {
    Fail(Fault::kRefused, "both clusters are primaries; use rejoin on the one that should yield");
  }
  if (is_standby && leader.FindPeer(from.settings().name) == nullptr) {
    Fail(Fault::kRefused, "{} is the primary already, but does not ship to {}; use rejoin",
         to.name(), from.site().name());
  }
  const std::vector<LogDescription> theirs = co_await CatchUp(from.site(), to, kLongestPause);
  const std::vector<LogDescription> ours = co_await from.site().DescribeLogs();
  if (LatestReign(ours).Supersedes(LatestReign(theirs))) {
    Fail(Fault::kRefused, "{} has seen a later promotion than {}", from.site().name(), to.name());
  }
  CheckHasEveryKey(to, theirs, from.site(), ours);
  for (uint32_t log = 0; log < ours.size(); ++log) {
    CheckKeepsEntriesAfter(theirs[log], LogId{log}, ours[log].end.position);
  }
  co_await CheckReaches(to, from.site());
  if (is_standby) co_return;
  Peer peer = PeerFor(from.site());
  peer.filter = FilterOfCopy(ours, theirs);
  co_await EnsurePeer(to, leader, std::move(peer));
  co_await BecomeStandby(from, leader);
}

}  // namespace

Task<Duration> Switchover(Site& from, Site& to) {
  co_await from.RefreshToChange();
  co_await to.RefreshToChange();
  if (from.settings().id == to.settings().id) Fail(Fault::kRefused, "these are the same cluster");
  if (from.view().log_map() != to.view().log_map()) {
    Fail(Fault::kRefused, "the clusters have different numbers of logs");
  }
  RoleChange change(from);
  if (to.settings().TakesWrites()) {
    co_await Follow(change, to);
    co_return Duration{};
  }
  Result<Duration> pause = co_await Try(Swap(change, to));
  const bool stays_paused = (IsPaused(change) && from.settings().IsFrozen()) || change.in_doubt();
  if (pause.ok() || !stays_paused) co_return *pause;
  Fail(pause.error().fault(),
       "{}\n{} may take no writes until a switchover finishes. If none can, use `harbor promote`",
       pause.error().what(), from.name());
}

}  // namespace harbor
