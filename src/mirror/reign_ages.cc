#include "mirror/reign_ages.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/members/reign_clock.h"
#include "mirror/following.h"
#include "mirror/known_sites.h"
#include "mirror/own_settings.h"
#include "mirror/reign_news.h"

namespace harbor {
namespace {

using Ages = std::vector<ReignAge>;

constexpr Duration kPatience = 1500ms;
constexpr Duration kFirstInterval = 50ms;
constexpr Duration kInterval = 2s;
// The guesses in an age that its site does not store, and that no other should.
constexpr uint32_t kUnrecorded = std::numeric_limits<uint32_t>::max();

Ages AgesNow(Cluster& cluster) { return AgesOf(cluster.settings(), cluster.clock().Read()); }

bool LacksOwnAge(const Settings& settings, const SiteTime& now) {
  return settings.TakesWrites() && settings.level >= FormatLevel::kSafeguards &&
         FindAge(AgesOf(settings, now), NewsOf(settings).latest) == nullptr;
}

Task<Ages> TellAges(Cluster& cluster, WallMs date_ms) {
  co_await cluster.clock().AwaitAgreed();
  const SiteTime now = cluster.clock().Read();
  const Settings& own = cluster.settings();
  // Its rival may be finalized.
  if (own.level < FormatLevel::kSafeguards && own.TakesWrites()) {
    ReignAge age = AgeByDate(NewsOf(own).latest, now.civil_ms);
    age.guesses = kUnrecorded;
    co_return Ages{age};
  }
  if (LacksOwnAge(own, now)) {
    co_await NoteInOwnSettings(cluster, [now, date_ms](Settings& settings) {
      if (!LacksOwnAge(settings, now)) return;
      StoreAge(settings, AgeByDate(NewsOf(settings).latest, date_ms), now);
    });
  }
  co_return AgesNow(cluster);
}

Task<Empty> StopIfLeading(Cluster& cluster, Reign reign) {
  const role_events::Contest event{reign};
  if (!Changes(cluster.settings(), event)) co_return {};
  spdlog::error(
      "wrong clocks have let this cluster's promotion depose another, which may be the later one; "
      "this cluster stops too. Run `harbor promote` on the one that is to go on");
  co_await ChangeOwnRole(cluster, event);
  co_return {};
}

bool IsContested(const Ages& winners, const Ages& losers, Duration slack) {
  return !winners.empty() && std::ranges::any_of(losers, [&](const ReignAge& loser) {
    return IsMisordered(winners.front(), loser, slack);
  });
}

Task<> TakeIfBetter(Cluster& cluster, Ages theirs, Duration slack, bool is_source) {
  const auto take = [=, now = cluster.clock().Read()](Settings& settings) {
    const Reign latest = NewsOf(settings).latest;
    const ReignAge* heard = FindAge(theirs, latest);
    // Going back needs the settings to stay as they are.
    if (heard == nullptr || heard->guesses == kUnrecorded || settings.IsFrozen()) return;
    if (IsBetter(*heard, slack, is_source, FindAge(AgesOf(settings, now), latest))) {
      StoreAge(settings, *heard, now);
    }
  };
  return NoteInOwnSettings(cluster, take);
}

Task<> CompareWith(OpenLog& open_log, Peer site) {
  Cluster& cluster = open_log.context.cluster;
  co_await cluster.clock().AwaitAgreed();
  const Instant asked_at = Now();
  const Ages theirs =
      co_await AskAnyNode(cluster, site, AskAges{cluster.clock().Civil()}, kPatience);
  const Duration slack = Now() - asked_at;
  // This process may have been paused.
  if (slack > kPatience) co_return;
  const Ages ours = AgesNow(cluster);
  if (IsContested(ours, theirs, slack)) {
    co_await StopIfLeading(cluster, ours.front().reign);
    co_await TellAll(cluster, KnownSites(open_log), Contest{ours.front().reign}, kPatience);
  } else if (IsContested(theirs, ours, slack)) {
    co_await AskAnyNode(cluster, site, Contest{theirs.front().reign}, kPatience);
  } else {
    const bool is_source =
        cluster.settings().TakesEntries() && site.name == open_log.state().origin.name;
    co_await TakeIfBetter(cluster, theirs, slack, is_source);
  }
}

// A reign whose entries have been dropped has nothing left to contest another with.
Task<> ForgetPastReigns(OpenLog& open_log) {
  const auto forget = [held = ReignOf(open_log)](Settings& settings) {
    const Reign latest = NewsOf(settings).latest;
    if (settings.IsFrozen() || FindAge(AgesOf(settings, {}), latest) == nullptr) return;
    ForgetAgesExcept(settings, latest, held);
  };
  return NoteInOwnSettings(open_log.context.cluster, forget);
}

Task<> CompareWithAll(OpenLog& open_log) {
  Gather<> sites;
  for (Peer& site : KnownSites(open_log)) {
    if (open_log.context.cluster.network().IsReceiver(site.name)) continue;
    sites.Add(0, CompareWith(open_log, std::move(site)));
  }
  // What fails is tried again in the next round.
  while (co_await sites.Next()) {
  }
  std::ignore = co_await Try(ForgetPastReigns(open_log));
}

}  // namespace

void ServeAges(RpcServer& server, Cluster& cluster) {
  server.Handle<AskAges>(
      [&cluster](AskAges request) { return TellAges(cluster, request.date_ms); });
  server.Handle<Contest>(
      [&cluster](Contest request) { return StopIfLeading(cluster, request.reign); });
}

Task<> KeepComparingAges(OpenLog& open_log) {
  const auto standing = [&open_log] {
    const DirectoryState& state = open_log.state();
    return std::tuple(state.settings.followed, state.settings.level, state.settings.demotions,
                      state.origin.name);
  };
  // A site that is silent must not hold up the next round with the others.
  Scope rounds;
  // The wait comes first, since a log's heir has more urgent connections to make.
  for (Duration interval = kInterval;; interval = std::min(8 * interval, kInterval)) {
    const auto before = standing();
    for (const Instant next = Now() + interval; standing() == before && Now() < next;) {
      co_await open_log.directory->changed().Wait(next);
    }
    if (standing() != before) interval = kFirstInterval;
    if (open_log.context.cluster.settings().level >= FormatLevel::kSafeguards) {
      rounds.Spawn(CompareWithAll(open_log));
    }
  }
}

}  // namespace harbor
