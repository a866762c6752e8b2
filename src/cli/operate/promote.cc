#include "cli/operate/promote.h"

#include <algorithm>
#include <ranges>

#include "cli/operate/awaited_guard.h"
#include "cli/operate/failover_guard.h"
#include "cli/operate/given_up.h"
#include "cli/operate/one_moment.h"
#include "cli/operate/peers.h"
#include "cli/operate/primary_guard.h"
#include "cli/operate/reigns.h"
#include "cluster/members/records/alone_rules.h"
#include "mirror/wire/admission.h"
#include "node/requests/promotion_requests.h"

namespace harbor {
namespace {

constexpr size_t kPeerAddresses = 12;

struct Logs {
  std::vector<LogId> ids;  // Of `open`.
  std::vector<LogDescription> open;
  std::map<LogId, std::string> waiting;         // Those that no node has taken over, and why.
  std::map<LogId, LogDescription> half_seeded;  // Of those, the ones that were left out for that.

  // All that tell of the cluster's source and reign.
  std::vector<LogDescription> Described() const {
    std::vector<LogDescription> all = open;
    std::ranges::copy(std::views::values(half_seeded), std::back_inserter(all));
    return all;
  }

  // Those that can ask for a primary.
  std::vector<LogId> Askers() const {
    const auto others = std::views::keys(half_seeded);
    return ids.empty() ? std::vector(others.begin(), others.end()) : ids;
  }
};

// Prefers the old primary. A log that was given up has forgotten where it came from.
std::string SourceOf(std::span<const LogDescription> logs) {
  std::string source;
  for (const LogDescription& log : logs) {
    if (log.origin.name.empty()) continue;
    if (source.empty() || log.origin.name == log.settings.leader) source = log.origin.name;
  }
  return source;
}

// The cluster that these logs came from, unless they are too narrow ever to be shipped back.
std::optional<Peer> FormerSource(std::span<const LogDescription> logs) {
  Peer peer{.name = SourceOf(logs)};
  for (const LogDescription& log : logs) {
    if (!log.origin.filter.prefixes.empty()) return std::nullopt;
    if (log.origin.name != peer.name) continue;
    for (const Address& address : log.origin.addresses) {
      if (peer.addresses.size() == kPeerAddresses) break;
      if (std::ranges::count(peer.addresses, address) == 0) peer.addresses.push_back(address);
    }
  }
  if (peer.addresses.empty()) return std::nullopt;
  return peer;
}

bool HoldLatestReign(std::span<const LogDescription> logs) {
  return std::ranges::any_of(logs, [latest = LatestReign(logs)](const LogDescription& log) {
    return ReignOf(log.settings, log.history, log.end.position) == latest;
  });
}

// Asks the logs of `logs.ids`, and moves those that do not answer to `logs.waiting`. Throws, and
// names them all, unless they may be left for later. One that turns out never to have been filled
// then gives errors, and no false nils: see Settings::unseen.
Task<> Describe(Site& site, Logs& logs, bool needs_all, bool once_bound = true) {
  const std::vector<LogId> asked = std::exchange(logs.ids, {});
  const auto describe = [&, version = once_bound ? site.settings().version : 0](size_t i) {
    return site.Describe(asked[i], version);
  };
  auto answers = co_await ForEach<LogDescription>(asked.size(), asked.size(), describe);
  logs.open.clear();
  bool blocked = false;
  for (size_t i = 0; i < asked.size(); ++i) {
    if (answers[i].ok()) {
      logs.ids.push_back(asked[i]);
      logs.open.push_back(std::move(*answers[i]));
      continue;
    }
    logs.waiting[asked[i]] = answers[i].error().what();
    if (needs_all || site.settings().followed.empty()) blocked = true;
  }
  if (!blocked && !(logs.open.empty() && logs.half_seeded.empty())) co_return;
  std::vector<std::string> problems;
  for (const auto& [log, problem] : logs.waiting) {
    problems.push_back(problem);
  }
  Fail(Fault::kUnavailable, "{}", fmt::join(problems, "\n  "));
}

// Turns a plan for the logs of `planned` into the report on all.
Task<Promotion> Report(Site& site, Promotion promotion, std::vector<LogId> planned,
                       const Logs& logs) {
  std::vector<Promotion::Log> all(site.view().log_count(), {.known = false});
  for (size_t i = 0; i < planned.size(); ++i) {
    all[Raw(planned[i])] = promotion.logs[i];
  }
  for (const auto& [log, problem] : logs.waiting) {
    all[Raw(log)].problem = problem;
  }
  const auto await_state = [&](size_t i) {
    return site.CallOwner(AwaitState{logs.ids[i]}, {.timeout = Site::kPatience});
  };
  const size_t count = logs.ids.size();
  auto states = co_await ForEach<AwaitState::Reply>(count, count, await_state);
  for (size_t i = 0; i < count; ++i) {
    const uint32_t log = Raw(logs.ids[i]);
    if (!states[i].ok()) {
      all[log].problem = states[i].error().what();
    } else if (const std::optional<std::string>& problem = *states[i]) {
      all[log].problem = fmt::format("log {}: {}", log, *problem);
    } else if (!logs.open[i].whole) {
      all[log].problem = fmt::format("log {}: its seed was never finished", log);
    }
  }
  promotion.logs = std::move(all);
  co_return promotion;
}

void CheckLog(const LogDescription& log, size_t id, const Reign& latest, bool may_be_empty) {
  if (latest.IsForeignTo(ReignOf(log.settings, log.history, log.end.position))) {
    Fail(Fault::kRefused,
         "log {} is from another primary than the logs before it. Promote another cluster. Only "
         "once one has all the data that you want, empty this one's nodes and "
         "etcd, and let that one seed it",
         id);
  }
  if (!log.whole || (log.end.position == 0 && !may_be_empty)) {
    Fail(
        Fault::kRefused,
        "log {0} {1}. If another cluster holds the data, promote that one. If its source is gone "
        "for good, `harbor accept-loss --empty --log {0}` gives it up",
        id,
        log.whole ? "has received nothing yet: it is still to be seeded" : "is still being seeded");
  }
  if (!log.writable) {
    Fail(Fault::kRefused, "too few nodes are up for log {} to write a stripe; add nodes", id);
  }
}

// The time to which an interrupted consistent promotion was going back, or 0.
WallMs ChosenCut(const Settings& settings) { return settings.role.cut_ms(); }

bool IsGoingBack(const RoleChange& change) { return change.settings().role.Is<roles::GoingBack>(); }

// Why a log cannot end exactly at `kept`, or nothing. One that is empty has no part in the moment.
std::string WhyOutOfReach(const LogDescription& log, size_t id, Position kept) {
  const Position last = log.end.position;
  if (last > 0 && last < kept) {
    return fmt::format("log {} has lost entries from before the time when all were complete", id);
  }
  if (kept >= last || kept >= log.earliest_rewind) return "";
  return fmt::format("log {} has no checkpoint from before the time when all were complete", id);
}

[[noreturn]] void FailAsOutOfReach(const Settings& settings, std::string_view obstacle) {
  Fail(Fault::kRefused, "{}; promote without --consistent{}", obstacle,
       ChosenCut(settings) != 0
           ? " and with --force. Keep the export: the logs may lack any write in it"
           : "");
}

// Its export may be impossible, so it can be given up until it drops entries, and again if a loss
// leaves no way to finish it. Without its note, which `recover` loses and earlier releases did not
// make, neither can be told.
void RequireCutGivenUp(const RoleChange& change, std::span<const LogDescription> logs, bool force) {
  if (change.moment().steady_ms != ChosenCut(change.settings())) {
    if (force) return;
    Fail(Fault::kRefused,
         "a consistent promotion was interrupted; run it again with --consistent, or add --force "
         "to go on from what is left. Keep the export: the logs may lack any write in it");
  }
  for (size_t log = 0; log < logs.size(); ++log) {
    const std::string obstacle = WhyOutOfReach(logs[log], log, change.moment().kept.at(log));
    if (obstacle.empty()) continue;
    if (force) return;
    FailAsOutOfReach(change.settings(), obstacle);
  }
  const bool is_intact = !IsGoingBack(change);
  if (is_intact && force) return;
  Fail(Fault::kRefused, "a consistent promotion was interrupted; run it again with --consistent{}",
       is_intact ? ". To keep every entry instead, discard its export and add --force" : "");
}

// Half of a seed must never be served. Such a log closes itself, as any that was not seen does.
Task<> LeaveOutGivenUpSeeds(RoleChange& change, Logs& logs, bool consistent) {
  const bool going_back = IsGoingBack(change);
  for (size_t i = logs.ids.size(); i-- > 0;) {
    const LogId log = logs.ids[i];
    if (logs.open[i].whole || !co_await WasGivenUp(change.site(), log, going_back)) continue;
    if (consistent) {
      Fail(Fault::kRefused, "log {} is half seeded; promote without --consistent", Raw(log));
    }
    logs.half_seeded[log] = std::move(logs.open[i]);
    logs.waiting[log] = fmt::format(
        "log {0}: its seed was never finished; empty it with `harbor accept-loss --empty --log "
        "{0}`",
        Raw(log));
    logs.ids.erase(logs.ids.begin() + i);
    logs.open.erase(logs.open.begin() + i);
  }
}

Task<> CheckLogs(RoleChange& change, Logs& logs, bool consistent) {
  co_await LeaveOutGivenUpSeeds(change, logs, consistent);
  const Reign latest = LatestReign(logs.open);
  for (size_t i = 0; i < logs.ids.size(); ++i) {
    // A log may have had no entry before the cut.
    bool may_be_empty = ChosenCut(change.settings()) != 0;
    if (!may_be_empty && logs.open[i].end.position == 0) {
      may_be_empty = co_await WasGivenUp(change.site(), logs.ids[i], IsGoingBack(change));
    }
    CheckLog(logs.open[i], Raw(logs.ids[i]), latest, may_be_empty);
  }
}

// The moment that an interrupted run chose, if it can be told, or else the latest.
Task<Moment> ChooseMoment(RoleChange& change, const std::vector<LogDescription>& logs) {
  const WallMs chosen_ms = ChosenCut(change.settings());
  const Moment& noted = change.moment();
  if (chosen_ms != 0 && noted.steady_ms == chosen_ms) co_return noted;
  co_return co_await FindOneMoment(change.site(), logs, chosen_ms);
}

Task<Promotion> Plan(RoleChange& change, const Logs& all, bool consistent) {
  const std::vector<LogDescription>& logs = all.open;
  Promotion plan{.reign = NextReign(all.Described())};
  // The heir of a switchover may have been promoted, or still be, without this cluster's hearing.
  plan.reign = Outranking(change.settings().role.reserved(), plan.reign);
  for (const LogDescription& log : logs) {
    const WallMs date_ms = log.history.TimesAt(log.end.position).DateOf(log.end.time_ms);
    plan.logs.push_back({{log.end.position, date_ms}, log.end.position});
    if (!log.origin.filter.prefixes.empty()) plan.filter = log.origin.filter;
    if (log.end.position == 0) continue;
    plan.complete_ms = plan.complete_ms == 0 ? date_ms : std::min(plan.complete_ms, date_ms);
  }
  if (!consistent) co_return plan;
  const Moment moment = co_await ChooseMoment(change, logs);
  plan.cut_ms = moment.steady_ms;
  plan.complete_ms = moment.date_ms;
  for (size_t log = 0; log < logs.size(); ++log) {
    const std::string obstacle = WhyOutOfReach(logs[log], log, moment.kept.at(log));
    if (!obstacle.empty()) FailAsOutOfReach(change.settings(), obstacle);
    plan.logs[log].kept = std::min(moment.kept[log], logs[log].end.position);
  }
  co_return plan;
}

Task<> RehearseCut(Site& site, const Promotion& plan) {
  auto rehearsed = co_await Try(site.ForEachLog<Empty>([&](LogId log) {
    return site.CallOwner(RehearseRewind{log, plan.logs[Raw(log)].kept}, RehearseRewind::kCall);
  }));
  if (rehearsed.Is(Fault::kRefused)) {
    Fail(Fault::kRefused,
         "{}. Start every node that still has its disk, or promote without --consistent",
         rehearsed.error().what());
  }
  *rehearsed;
}

Task<uint64_t> GoBackToOneMoment(RoleChange& change, const Promotion& plan, Export& out) {
  std::vector<Position> kept;
  kept.reserve(plan.logs.size());
  for (const Promotion::Log& log : plan.logs) {
    kept.push_back(log.kept);
  }
  co_await change.CommitCut({plan.cut_ms, plan.complete_ms, kept});
  const std::vector<LogDescription> logs = co_await change.site().DescribeLogs();
  for (uint32_t log = 0; log < logs.size(); ++log) {
    out.NoteFork(LogId{log}, {kept[log], logs[log].history.IdAt(kept[log])});
  }
  const uint64_t exported = co_await ExportWritesAfter(change, kept, out);
  co_await DropEntriesAfter(change, std::move(kept));
  co_return exported;
}

// An operator who began a promotion has accepted its loss.
std::optional<FailoverPolicy> PolicyToObey(const Settings& own, const PromoteOptions& options) {
  if (!options.unattended || options.unattended == Unattended::kFinish) return std::nullopt;
  return own.witness.value().failover;
}

// A founding cluster has no logs, so there is nothing to plan.
Task<Promotion> Found(RoleChange& change, PromoteOptions options) {
  const roles::Founding founding = *change.settings().role.As<roles::Founding>();
  if (!options.force) Fail(Fault::kRefused, "{}. {}", WaitOf(founding), RemedyFor(founding));
  if (!options.dry_run) {
    co_await change.Commit(role_events::Insist{});
    co_await change.site().DescribeLogs();
  }
  const Settings& settings = change.settings();
  co_return Promotion{.reign = {settings.id, settings.era},
                      .logs = std::vector<Promotion::Log>(change.site().view().log_count())};
}

}  // namespace

void CheckPromotable(std::span<const LogDescription> logs) {
  const Reign latest = LatestReign(logs);
  for (size_t log = 0; log < logs.size(); ++log) {
    CheckLog(logs[log], log, latest, /*may_be_empty=*/false);
  }
}

Task<Promotion> Promote(Site& site, PromoteOptions options) {
  co_await site.RefreshToChange();
  RoleChange change(site);
  co_return co_await Promote(change, options);
}

Task<Promotion> Promote(RoleChange& change, PromoteOptions options) {
  Site& site = change.site();
  if (change.settings().role.Is<roles::Founding>()) co_return co_await Found(change, options);
  const bool consistent = options.consistent != nullptr;
  const bool was_cut = ChosenCut(change.settings()) != 0;
  const std::optional<FailoverPolicy> policy = PolicyToObey(change.settings(), options);
  const bool is_forecast = options.unattended == Unattended::kForecast;
  // A log that does not answer may be about to drop its entries, or lack too many.
  const bool needs_all = consistent || was_cut || IsGoingBack(change) || policy;
  Logs logs;
  for (uint32_t log = 0; log < site.view().log_count(); ++log) {
    logs.ids.push_back(LogId{log});
  }
  // Below full width a standby's logs bind no settings, though its nodes still change those.
  co_await Describe(
      site, logs, needs_all,
      /*once_bound=*/!(options.dry_run || is_forecast) || !change.settings().TakesEntries());
  if (change.settings().TakesWrites()) {
    Promotion done = co_await Plan(change, logs, false);
    done.was_primary = true;
    done.reign = LatestReign(logs.open);
    co_return co_await Report(site, std::move(done), logs.ids, logs);
  }
  if (was_cut && !consistent) RequireCutGivenUp(change, logs.open, options.force);
  co_await CheckLogs(change, logs, consistent);
  Promotion plan = co_await Plan(change, logs, consistent);
  if (consistent && !IsGoingBack(change)) co_await RehearseCut(site, plan);
  if (options.unattended) RequireNoArrears(logs.open);
  if (policy) {
    RequireWithinPolicy(*policy, logs.open, kLeaseLength + (is_forecast ? kTimeToClose : 0s));
  }
  // A forecast asks what would happen without the primary.
  const bool ignores_primary = options.force || is_forecast;
  PrimaryGuard guard(change, ignores_primary);
  // A run that has chosen a cut has passed it, and may have gone back since.
  const AwaitedGuard awaited(site, logs.ids, logs.open, options.force || was_cut);
  FenceGuard fence(change, ignores_primary, options.unfenced);
  if (options.dry_run) {
    plan.live_primary = (co_await guard.Look(logs.Askers())).name;
    plan.may_lack = co_await awaited.Look();
    plan.fence = co_await fence.Look();
    co_return co_await Report(site, std::move(plan), logs.ids, logs);
  }
  co_await guard.RefuseBesidePrimary(logs.Askers());
  co_await awaited.RefuseUnlessAwaited();
  if (is_forecast || options.unattended == Unattended::kReport) {
    co_await fence.RefuseUnlessFlagged();
    if (is_forecast) co_return {};
    RequireWithinPolicy(*policy, co_await site.DescribeLogs(), kLeaseLength);
    co_await guard.RefuseIfBackBy(Now() + kLeaseLength, logs.Askers());
    co_return {};
  }

  // This closes the sinks and stops any earlier command, so each log's end, and the era, are final.
  FenceOutlook outlook = co_await fence.Close(/*keeps_cut=*/consistent, policy);
  co_await Describe(site, logs, needs_all);
  co_await CheckLogs(change, logs, consistent);
  const std::vector<LogId> planned = logs.ids;
  plan = co_await Plan(change, logs, consistent);
  if (options.unattended) RequireNoArrears(logs.open);
  if (policy) RequireWithinPolicy(*policy, logs.open, fence.lease());
  if (options.unattended) co_await guard.RefuseIfBackBy(fence.leases_end_at(), logs.Askers());
  co_await fence.OutwaitLeases(outlook);
  plan.fence = outlook;
  if (consistent) {
    co_await guard.RefuseBesidePrimary(logs.Askers());
    plan.exported = co_await GoBackToOneMoment(change, plan, *options.consistent);
  }

  const std::vector<LogDescription> described = logs.Described();
  const std::optional<Peer> source = FormerSource(described);
  if (source) plan.former_source = source->name;
  co_await guard.RefuseBesidePrimary(logs.Askers());
  co_await change.Commit(role_events::Crown{plan.reign}, [&](Settings& settings) {
    std::ranges::copy(std::views::keys(logs.waiting), std::back_inserter(settings.unseen));
    if (source) ShipTo(settings, *source);
    // It cannot remove its witness, since it can no longer end its pact.
    if (outlook.is_fenced() && settings.awaited) NoteAware(settings, settings.awaited->primary);
    NoteStartOfReign(settings, described, described.front());
    // A primary that this cluster has only heard of may lack what this one holds.
    if (!HoldLatestReign(described)) settings.awaited.reset();
  });
  if (options.unattended) co_return {};
  plan.reign = change.settings().followed;
  co_await Describe(site, logs, needs_all);
  co_return co_await Report(site, std::move(plan), planned, logs);
}

}  // namespace harbor
