#include "mirror/sites/reign_ages.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/members/time/reign_clock.h"
#include "log/format/step_back.h"
#include "mirror/link/peer_link.h"
#include "mirror/sites/following.h"
#include "mirror/sites/known_sites.h"
#include "mirror/sites/reign_news.h"
#include "mirror/wire/own_settings.h"

namespace harbor {
namespace {

using Ages = std::vector<ReignAge>;

constexpr Duration kPatience = 1500ms;
constexpr Duration kFirstInterval = 50ms;
constexpr Duration kInterval = 2s;

Ages AgesNow(Cluster& cluster) { return AgesOf(cluster.settings(), cluster.clock().Read()); }

bool LacksOwnAge(const Settings& settings, const SiteTime& now) {
  return settings.TakesWrites() &&
         FindAge(AgesOf(settings, now), NewsOf(settings).latest) == nullptr;
}

Task<Ages> TellAges(Cluster& cluster, WallMs date_ms) {
  co_await cluster.clock().AwaitAgreed();
  const SiteTime now = cluster.clock().Read();
  if (LacksOwnAge(cluster.settings(), now)) {
    co_await NoteInOwnSettings(cluster, [now, date_ms](Settings& settings) {
      if (!LacksOwnAge(settings, now)) return;
      StoreAge(settings, AgeByDate(NewsOf(settings).latest, date_ms), now);
    });
  }
  co_return AgesNow(cluster);
}

// Only what never changes with time is right in it.
ReignAge RecordOf(const Settings& settings, const Reign& reign) {
  const Ages ages = AgesOf(settings, {});
  const ReignAge* stored = FindAge(ages, reign);
  return stored != nullptr ? *stored : AgeByDate(reign, 0);
}

Task<> Judge(Cluster& cluster, Contest claim) {
  const ReignAge own = RecordOf(cluster.settings(), NewsOf(cluster.settings()).latest);
  if (!IsRival(own, claim.reign)) co_return;
  if (claim.measured_from == own.measured_from) {
    co_return co_await NoteInOwnSettings(cluster, [own, claim](Settings& settings) {
      if (settings.TakesWrites()) NoteKnown(settings, own.reign, {&claim.reign, 1});
    });
  }
  spdlog::error(
      "this cluster's promotion has deposed another, and nothing shows which was the later; this "
      "cluster stops too. Run `harbor promote --force` on the one that is to go on");
  co_await ChangeOwnRole(cluster, role_events::Contest{own.reign, claim.reign});
}

// To one node, since each that hears it passes it on.
Task<> SendClaim(Cluster& cluster, Peer site, Contest claim) {
  Location found = co_await FindAtAnyAddress(cluster, std::move(site), LogId{});
  if (found.owner.empty() && !found.others.empty()) found.owner = found.others.front();
  co_await cluster.network().Call(found.Owner(), claim, {.timeout = kInterval});
}

Task<> SpreadClaim(Cluster& cluster, std::vector<Peer> sites, Contest claim) {
  claim.senders.push_back(cluster.settings().name);
  Gather<> sent;
  for (Peer& site : sites) {
    if (std::ranges::count(claim.senders, site.name) > 0 || site.addresses.empty()) continue;
    sent.Add(0, SendClaim(cluster, std::move(site), claim));
  }
  // What fails is tried again in the next round.
  while (co_await sent.Next()) {
  }
}

// When this node last passed on the claims of some stamps.
using PassedOn = std::map<uint64_t, Instant>;

Task<Empty> HearClaim(Cluster& cluster, std::shared_ptr<PassedOn> passed_on, Contest claim) {
  std::erase_if(*passed_on, [](const auto& one) { return Now() >= one.second + kInterval / 2; });
  if (cluster.settings().TakesWrites()) {
    co_await Judge(cluster, std::move(claim));
  } else if (passed_on->try_emplace(claim.reign.stamp, Now()).second) {
    co_await SpreadClaim(cluster, KnownSites(cluster), std::move(claim));
  }
  co_return {};
}

Task<> ClaimIfOutranked(OpenLog& open_log) {
  Cluster& cluster = open_log.context.cluster;
  const auto& terms = open_log.state().history.terms;
  // A deposed primary may have written only to other logs.
  const bool has_stopped = cluster.settings().IsFrozen() && !terms.empty();
  const Reign held = has_stopped ? ReignOf(terms.back()) : ReignOf(open_log);
  if (!cluster.settings().followed.Supersedes(held)) co_return;
  co_await SpreadClaim(cluster, KnownSites(open_log),
                       {held, RecordOf(cluster.settings(), held).measured_from});
}

Task<> TakeIfBetter(Cluster& cluster, Ages theirs, Duration slack, bool is_source) {
  const auto take = [=, now = cluster.clock().Read()](Settings& settings) {
    const Reign latest = NewsOf(settings).latest;
    const ReignAge* heard = FindAge(theirs, latest);
    // Going back needs the settings to stay as they are.
    if (heard == nullptr || settings.IsFrozen()) return;
    const std::vector<Reign> known = RecordOf(settings, latest).known;
    if (IsBetter(*heard, slack, is_source, FindAge(AgesOf(settings, now), latest))) {
      StoreAge(settings, *heard, now);
    }
    NoteKnown(settings, latest, known);
    NoteKnown(settings, latest, heard->known);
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
  const bool is_source =
      cluster.settings().TakesEntries() && site.name == open_log.state().origin.name;
  co_await TakeIfBetter(cluster, theirs, slack, is_source);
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

// A reign from before an upgrade has no record of what it knew, and so would pass for the successor
// of every reign of a lower era. It did know of those whose entries it holds.
Task<> NoteReignsInLog(OpenLog& open_log) {
  std::vector<Reign> held;
  std::ranges::transform(open_log.state().history.terms, std::back_inserter(held),
                         [](const Term& term) { return ReignOf(term); });
  return NoteInOwnSettings(open_log.context.cluster, [held = std::move(held)](Settings& settings) {
    const Reign latest = NewsOf(settings).latest;
    if (settings.TakesWrites() && RecordOf(settings, latest).known.empty()) {
      NoteKnown(settings, latest, held);
    }
  });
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
  std::ignore = co_await Try(NoteReignsInLog(open_log));
  std::ignore = co_await Try(ForgetPastReigns(open_log));
}

}  // namespace

void ServeAges(RpcServer& server, Cluster& cluster) {
  server.Handle<AskAges>(
      [&cluster](AskAges request) { return TellAges(cluster, request.date_ms); });
  server.Handle<Contest>([&cluster, passed_on = std::make_shared<PassedOn>()](Contest claim) {
    return HearClaim(cluster, passed_on, std::move(claim));
  });
}

Task<> KeepComparingAges(OpenLog& open_log) {
  const auto standing = [&open_log] {
    const DirectoryState& state = open_log.state();
    return std::tuple(state.settings.followed, state.settings.demotions, state.origin.name);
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
    rounds.Spawn(ClaimIfOutranked(open_log));
    rounds.Spawn(CompareWithAll(open_log));
  }
}

}  // namespace harbor
