#include "cli/operate/rejoin.h"

#include <algorithm>

#include "cli/operate/feeding.h"
#include "cli/operate/old_copy.h"
#include "cli/operate/peers.h"
#include "cli/operate/reigns.h"
#include "cli/operate/row_export.h"
#include "cluster/members/records/levels.h"
#include "log/format/step_back.h"
#include "mirror/sites/awaited_word.h"
#include "node/requests/promotion_requests.h"

namespace harbor {
namespace {

// Each remembers the keys that both clusters have written since the fork.
constexpr size_t kLogsComparedAtOnce = 4;

bool HoldsNothing(const LogDescription& log) { return log.end.position == 0; }

// Going back drops data, so a mix-up of the two clusters must stop in these two checks.
void CheckPair(const Site& site, const Site& primary) {
  if (site.settings().id == primary.settings().id) {
    Fail(Fault::kRefused, "these are the same cluster");
  }
  if (!primary.settings().TakesWrites()) {
    Fail(Fault::kRefused, "{} is not a primary", primary.name());
  }
  if (site.view().log_map() != primary.view().log_map()) {
    Fail(Fault::kRefused, "the clusters have different numbers of logs");
  }
  RequireLevel(site.settings(), primary.settings().level);
}

// Whether these logs know of a promotion after `reign` that was not their own cluster's.
bool HasSeenAnothersAfter(const std::vector<LogDescription>& logs, const Reign& reign) {
  const auto is_anothers = [&](const Term& term) {
    return !term.tags.empty() && ReignOf(term).Supersedes(reign);
  };
  return std::ranges::any_of(logs, [&](const LogDescription& log) {
    const Settings& own = log.settings;
    return (own.leader != own.name && own.followed.Supersedes(reign)) ||
           std::ranges::any_of(log.history.terms, is_anothers);
  });
}

// Yields the reign to follow.
Reign CheckMayYield(const Site& site, const std::vector<LogDescription>& ours, const Site& primary,
                    const std::vector<LogDescription>& theirs, bool reseed, bool only_receives) {
  if (!std::ranges::all_of(ours, HoldsNothing) && !Related(ours, theirs)) {
    // An old primary that was rebuilt on empty disks has begun a history of its own. While its logs
    // are whole, the export holds all that it has.
    const auto untrimmed = [](const LogDescription& log) { return log.first == 1; };
    const bool rebuilt =
        std::ranges::all_of(ours, untrimmed) && LatestEra(ours) < primary.settings().era;
    if (!rebuilt || !reseed) {
      Fail(Fault::kRefused, "{} holds other data than {}{}", site.name(), primary.name(),
           rebuilt ? "; --reseed exports all of it first" : ", which is never overwritten");
    }
  }
  CheckHasEveryKey(primary, theirs, site, ours);
  const Reign reign = LatestReign(theirs);
  if (only_receives ? HasSeenAnothersAfter(ours, reign) : LatestReign(ours).Supersedes(reign)) {
    Fail(Fault::kRefused, "{} has seen a later promotion than {}; rejoin the other way round",
         site.name(), primary.name());
  }
  for (size_t log = 0; log < ours.size() && !reseed; ++log) {
    const Seed& seed = ours[log].seed;
    const bool copies_another = seed.copying && seed.source != primary.settings().id;
    if (copies_another || !HasEntriesOfSeed(theirs[log], ours[log])) {
      Fail(Fault::kRefused, "the primary cannot finish the seed of log {}; add --reseed", log);
    }
  }
  return reign;
}

Task<> CheckCanReplace(const LogDescription& ours, Site& primary, LogId log) {
  if (!HoldsNothing(ours)) co_await CheckReadsEveryRow(primary, log);
}

// A reseed drops even what the two clusters share, and exports none of that.
Task<> CheckCanSeed(Site& site, const std::vector<LogDescription>& ours, Site& primary) {
  co_await CheckReaches(primary, site);
  co_await primary.ForEachLog<void>(
      [&](LogId log) { return CheckCanReplace(ours[Raw(log)], primary, log); });
}

ForkedLog FindFork(size_t log, const LogDescription& ours, const LogDescription& theirs) {
  const Position last = ours.end.position;
  const Position shared = CommonPrefix(ours.history, last, theirs.history, theirs.end.position);
  const Position fork = LatestFork(ours.history, last, theirs.history, theirs.end.position);
  return {static_cast<LogId>(log), ours, theirs, fork, fork == shared};
}

void CheckCanGoBack(const ForkedLog& forked) {
  const auto& [id, ours, theirs, fork, is_known] = forked;
  if (!is_known) {
    Fail(Fault::kRefused, "the clusters no longer know where log {} forked; add --reseed", Raw(id));
  }
  const bool goes_back = fork < ours.end.position;
  if (goes_back && (fork < ours.earliest_rewind || fork + 1 < ours.first || !ours.whole)) {
    Fail(Fault::kRefused, "log {} has no checkpoint from before the fork; add --reseed", Raw(id));
  }
  CheckKeepsEntriesAfter(theirs, id, fork);
}

// As in a plain rejoin, and with the keys that a seed would bring.
bool CanCatchUp(const ForkedLog& log) try {
  CheckCanGoBack(log);
  const Filter held = FilterOfCopy({&log.ours, 1}, {&log.theirs, 1});
  const Peer* peer = log.theirs.settings.FindPeer(log.ours.settings.name);
  return peer == nullptr || (held.Covers(peer->filter) && peer->filter.Covers(held));
} catch (const Error&) {
  return false;
}

Task<OldCopyPlan> PlanReseed(Site& site, const std::vector<LogDescription>& ours,
                             const std::vector<LogDescription>& theirs) {
  return PlanOldCopy(site, ours, [&ours, &theirs](size_t log) {
    return CanCatchUp(FindFork(log, ours[log], theirs[log]));
  });
}

// Checks all that can be known beforehand, and then stops the cluster's writes and batches.
Task<> Yield(RoleChange& change, Site& primary, const Settings& leader, bool reseed,
             bool only_receives) {
  Site& site = change.site();
  const std::vector<LogDescription> ours = co_await site.DescribeLogs();
  const std::vector<LogDescription> theirs = co_await primary.DescribeLogs();
  const Reign reign = CheckMayYield(site, ours, primary, theirs, reseed, only_receives);
  Peer peer = PeerFor(site);
  peer.filter = FilterOfCopy(ours, theirs);
  if (leader.FindPeer(peer.name) == nullptr && std::ranges::all_of(ours, HoldsNothing)) {
    Fail(Fault::kRefused,
         "{} is empty, so nothing tells which keys it may get; use `harbor peer add`", site.name());
  }
  co_await CheckServes(primary, theirs);
  if (reseed) {
    co_await CheckCanSeed(site, ours, primary);
    std::ignore = co_await PlanReseed(site, ours, theirs);
  }
  for (size_t log = 0; log < ours.size() && !reseed; ++log) {
    CheckCanGoBack(FindFork(log, ours[log], theirs[log]));
  }

  change.Expect(reign);
  co_await change.Check();
  const role_events::Yield event{reign, leader.name, only_receives};
  // If this is refused, the primary must not have been changed.
  std::ignore = Transition(change.settings(), event);
  co_await EnsurePeer(primary, leader, std::move(peer));
  co_await change.Commit(event, [&](Settings& settings) {
    EndPause(settings, leader.name);
    // The link may be down.
    StoreIfNews(settings, primary.settings().awaited);
  });
}

// Going back drops the present tables. If the log cannot build them again, that is as much as a
// reseed drops.
Task<> CheckCanRebuild(Site& site, Site& primary, const ForkedLog& log) {
  if (log.fork >= log.ours.end.position) co_return;
  const auto rehearsed =
      co_await Try(site.CallOwner(RehearseRewind{log.id, log.fork}, RehearseRewind::kCall));
  if (!rehearsed.ok()) co_await CheckReadsEveryRow(primary, log.id);
}

// The export may have taken long, or this command may have been suspended.
Task<> CheckStillLeads(Site& primary, const Settings& leader,
                       const std::vector<ForkedLog>& forked) {
  const std::vector<LogDescription> now = co_await primary.DescribeLogs();
  for (const auto& [id, ours, theirs, fork, is_known] : forked) {
    const LogDescription& log = now[Raw(id)];
    // `accept-loss` shortens a log, and leaves its cluster's standing alone.
    const Term* term = is_known ? log.history.At(fork) : nullptr;
    if (log.end.position < fork || (term != nullptr && term->id != ours.history.IdAt(fork))) {
      Fail(Fault::kRefused, "log {} of {} has gone back meanwhile", Raw(id), primary.name());
    }
  }
  co_await CheckServes(primary, now);
  co_await primary.Refresh();
  RequireSameStanding(leader, primary.settings());
}

// A branch needs a state of every log, and half a seed is none.
Task<> DropUnfinishedSeeds(RoleChange& change, Site& primary, const Settings& leader,
                           const std::vector<ForkedLog>& forked) {
  if (std::ranges::all_of(forked, [](const ForkedLog& log) { return log.ours.whole; })) co_return;
  std::vector<Position> kept;
  for (const ForkedLog& log : forked) {
    kept.push_back(log.ours.whole ? log.ours.end.position : 0);
    if (!log.ours.whole) co_await primary.CallOwner(ForgetWatermark{log.id, change.site().name()});
  }
  co_await CheckStillLeads(primary, leader, forked);
  co_await DropEntriesAfter(change, std::move(kept));
}

}  // namespace

Task<Rejoined> Rejoin(Site& site, Site& primary, Export& out, bool reseed, bool only_receives) {
  co_await site.RefreshToChange();
  co_await primary.RefreshToChange();
  RoleChange change(site);
  const Settings leader = primary.settings();
  CheckPair(site, primary);
  co_await Yield(change, primary, leader, reseed, only_receives);

  // Ours first: they have stopped, so all that they got from the primary is in its answer.
  const std::vector<LogDescription> ours = co_await site.DescribeLogs();
  const std::vector<LogDescription> theirs = co_await primary.DescribeLogs();
  NoteCopies(ours, out);
  Rejoined rejoined{.held = FilterOfCopy(ours, theirs)};
  std::vector<ForkedLog> forked;
  std::vector<Position> exported_after;
  std::vector<Position> kept;
  for (size_t log = 0; log < ours.size(); ++log) {
    RequireSameStanding(leader, theirs[log].settings);
    forked.push_back(FindFork(log, ours[log], theirs[log]));
    const Position last = ours[log].end.position;
    const Position fork = forked.back().fork;
    rejoined.logs.push_back({last, CommonPrefix(ours[log].history, last, theirs[log].history,
                                                theirs[log].end.position)});
    if (!reseed) CheckCanGoBack(forked.back());
    out.NoteFork(forked.back().id, forked.back().LastShared());
    exported_after.push_back(std::max(fork, ours[log].first - 1));
    kept.push_back(reseed ? 0 : fork);
  }
  const auto export_rows = [&](LogId log) {
    return ExportDifferingRows(change, primary, forked[Raw(log)], out);
  };
  auto rows = co_await Try(site.ForEachLog<uint64_t>(export_rows, kLogsComparedAtOnce));
  for (const ForkedLog& log : forked) {
    if (rows.ok()) out.NoteTrimmed(log.id, log.fork + 1, log.ours.first - 1);
  }
  // If the rows cannot be read, the way on is `accept-loss`, which may drop these entries.
  if (rows.ok() || rows.Is(Fault::kUnavailable)) {
    co_await site.ForEachLog<void>([&](LogId log) { return ReviewExport(primary, log, out); },
                                   kLogsComparedAtOnce);
    const auto pick_certain = [&](LogId log, std::set<Bytes> row_keys) {
      return UnwrittenSinceFork(primary, log, forked[Raw(log)].LastShared(), std::move(row_keys));
    };
    rejoined.exported =
        co_await ExportWritesAfter(change, std::move(exported_after), out, pick_certain);
  }
  for (const uint64_t count : *rows) {
    rejoined.rows += count;
  }
  if (reseed) {
    co_await change.Check();
    // A seed may only just have ended.
    const OldCopyPlan plan = co_await PlanReseed(site, ours, theirs);
    for (const LogId log : plan.spared) {
      co_await CheckCanRebuild(site, primary, forked[Raw(log)]);
      kept[Raw(log)] = forked[Raw(log)].fork;
    }
    rejoined.spared = plan.spared.size();
    if (plan.makes_one) {
      co_await DropUnfinishedSeeds(change, primary, leader, forked);
      rejoined.why_no_old_copy = co_await KeepOldCopy(site, LatestReign(theirs));
    }
    co_await CheckReaches(primary, site);
    // Being deposed, this cluster makes no new claim until it has been emptied.
    const std::string name = site.settings().name;
    co_await primary.ForEachLog<Empty>(
        [&](LogId log) { return primary.CallOwner(ForgetWatermark{log, name}); });
  } else {
    co_await site.ForEachLog<void>(
        [&](LogId log) { return CheckCanRebuild(site, primary, forked[Raw(log)]); });
  }
  co_await CheckStillLeads(primary, leader, forked);
  co_await DropEntriesAfter(change, std::move(kept));
  co_await change.Commit(role_events::Rejoin{}, [&](Settings& settings) {
    // Its promotion added the primary, which takes nothing from it. Its logs would be kept for
    // ever.
    const auto is_primary = [&leader](const Peer& peer) { return peer.name == leader.name; };
    if (only_receives) std::erase_if(settings.peers, is_primary);
    const Peer* entry = theirs.front().settings.FindPeer(settings.name);
    if (entry != nullptr) settings.kept = entry->filter;
  });
  co_await site.DescribeLogs();
  co_return rejoined;
}

}  // namespace harbor
