#include "operate/promote.h"

#include <algorithm>

#include "mirror/admission.h"
#include "node/promotion_requests.h"
#include "operate/peers.h"
#include "operate/reigns.h"

namespace harbor {
namespace {

constexpr size_t kPeerAddresses = 12;
// All that a disaster may lose to looking for a live primary.
constexpr Duration kPrimaryWait = 1500ms;
constexpr Duration kAskAgain = 100ms;

// The cluster that these logs came from, unless they are too narrow ever to be shipped back.
std::optional<Peer> FormerSource(std::span<const LogDescription> logs) {
  Peer peer{.name = logs.front().origin.name};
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

// A log that is changing hands has no shipper for a moment, so it is asked again if others have.
Task<> AskForPrimary(Site& site, bool& ships_every_log) {
  std::vector<LogId> unshipped;
  for (uint32_t log = 0; log < site.settings().logs; ++log) {
    unshipped.push_back(LogId{log});
  }
  for (;; co_await Sleep(kAskAgain)) {
    const std::vector<LogId> asked = std::exchange(unshipped, {});
    const auto ask = [&](size_t i) { return site.CallOwner(HasLivePrimary{asked[i]}); };
    auto answers = co_await ForEach<bool>(asked.size(), asked.size(), ask);
    for (size_t i = 0; i < asked.size(); ++i) {
      if (!answers[i].ok() || !*answers[i]) unshipped.push_back(asked[i]);
    }
    ships_every_log = unshipped.empty();
    if (ships_every_log || unshipped.size() == site.settings().logs) co_return;
  }
}

Task<bool> PrimaryShipsEveryLog(Site& site) {
  bool ships = false;
  if (site.settings().role != Role::kStandby) co_return ships;
  co_await FirstOf(AskForPrimary(site, ships), Pause(kPrimaryWait));
  co_return ships;
}

// Unlike Site::DescribeLogs, it names every log that does not answer.
Task<std::vector<LogDescription>> DescribeEach(Site& site) {
  const auto describe = [&site, version = site.settings().version](size_t log) {
    return site.CallOwner(DescribeLog{static_cast<LogId>(log), version});
  };
  const size_t count = site.settings().logs;
  std::vector<LogDescription> logs;
  std::vector<std::string> problems;
  for (auto& log : co_await ForEach<LogDescription>(count, count, describe)) {
    log.ok() ? logs.push_back(std::move(*log)) : problems.push_back(log.error().what());
  }
  if (!problems.empty()) Fail(Fault::kUnavailable, "{}", fmt::join(problems, "\n  "));
  co_return logs;
}

Task<Promotion> WithStatesChecked(Site& site, Promotion promotion) {
  const auto await_state = [&site](size_t log) {
    return site.CallOwner(AwaitState{static_cast<LogId>(log)}, {.timeout = Site::kPatience});
  };
  const size_t count = promotion.logs.size();
  auto states = co_await ForEach<AwaitState::Reply>(count, count, await_state);
  for (size_t log = 0; log < count; ++log) {
    if (!states[log].ok()) {
      promotion.logs[log].problem = states[log].error().what();
    } else if (const std::optional<std::string>& problem = *states[log]) {
      promotion.logs[log].problem = fmt::format("log {}: {}", log, *problem);
    }
  }
  co_return promotion;
}

Task<Promotion> Plan(Site& site, const std::vector<LogDescription>& logs, bool consistent) {
  Promotion plan{.reign = NextReign(logs), .filter = logs.front().origin.filter};
  for (const LogDescription& log : logs) {
    const Term& term = log.history.TimesAt(log.end.position);
    plan.logs.push_back(
        {{log.end.position, log.end.time_ms - term.AheadOfDate()}, log.end.position});
    if (log.end.time_ms - term.lead_ms >= plan.cut_ms) continue;
    plan.cut_ms = log.end.time_ms - term.lead_ms;
    plan.complete_ms = plan.logs.back().end.time_ms;
  }
  if (!consistent) co_return plan;
  // Logs that an interrupted run has cut already end before the time that it chose.
  if (const WallMs chosen_ms = site.settings().cut_ms; chosen_ms != 0) {
    plan.complete_ms += chosen_ms - plan.cut_ms;
    plan.cut_ms = chosen_ms;
  }
  const std::vector<Position> kept = co_await site.ForEachLog<Position>(
      [&](LogId log) { return site.CallOwner(FindPositionBefore{log, plan.cut_ms}); });
  for (size_t log = 0; log < logs.size(); ++log) {
    if (kept[log] < logs[log].earliest_rewind && kept[log] < logs[log].end.position) {
      Fail(Fault::kRefused, "log {} has no checkpoint from before the time when all were complete",
           log);
    }
    plan.logs[log].kept = kept[log];
  }
  co_return plan;
}

Task<uint64_t> GoBackToOneMoment(Site& site, const Promotion& plan, Export& out) {
  co_await site.Update([&plan](Settings& settings) {
    if (settings.role != Role::kDeposed) Fail(Fault::kRefused, "the role changed meanwhile");
    settings.cut_ms = plan.cut_ms;
  });
  co_await site.DescribeLogs();
  std::vector<Cut> cuts;
  for (const Promotion::Log& log : plan.logs) {
    cuts.push_back({log.kept, log.kept});
  }
  co_return co_await GoBack(site, std::move(cuts), out);
}

}  // namespace

void CheckPromotable(std::span<const LogDescription> logs) {
  const Reign latest = LatestReign(logs);
  for (size_t log = 0; log < logs.size(); ++log) {
    if (latest.IsForeignTo(
            ReignOf(logs[log].settings, logs[log].history, logs[log].end.position))) {
      Fail(Fault::kRefused,
           "log {} is from another primary than the logs before it; empty this cluster's nodes and "
           "etcd, and let one primary seed it",
           log);
    }
    if (!logs[log].whole) Fail(Fault::kRefused, "log {} is still being seeded", log);
    if (logs[log].end.position == 0) {
      Fail(Fault::kRefused, "log {} has received nothing yet: it is still to be seeded", log);
    }
    if (!logs[log].writable) {
      Fail(Fault::kRefused, "too few nodes are up for log {} to write a stripe; add nodes", log);
    }
  }
}

Task<Promotion> Promote(Site& site, PromoteOptions options) {
  co_await site.Refresh();
  std::vector<LogDescription> logs = co_await DescribeEach(site);
  if (site.settings().role == Role::kPrimary) {
    Promotion done = co_await Plan(site, logs, false);
    done.was_primary = true;
    done.reign = LatestReign(logs);
    co_return co_await WithStatesChecked(site, std::move(done));
  }
  const bool consistent = options.consistent != nullptr;
  if (site.settings().cut_ms == 0) {
    CheckPromotable(logs);
  } else if (!consistent) {
    Fail(Fault::kRefused, "a consistent promotion was interrupted; run it again with --consistent");
  }
  Promotion plan = co_await Plan(site, logs, consistent);
  if (!options.force && co_await PrimaryShipsEveryLog(site)) {
    plan.live_primary = logs.front().origin.name;
    if (!options.dry_run) {
      Fail(Fault::kRefused,
           "{0} is a healthy primary, and is shipping every log here. To swap the roles and lose "
           "nothing, run `harbor switchover --to {1}` on {0}. To depose it anyway, and leave its "
           "newest writes behind, add --force",
           plan.live_primary, site.name());
    }
  }
  if (options.dry_run) co_return co_await WithStatesChecked(site, std::move(plan));

  // Closing the sinks first makes each log's end, and the era, final.
  co_await site.Update([](Settings& settings) {
    if (settings.role == Role::kStandby) settings.role = Role::kDeposed;
  });
  logs = co_await site.DescribeLogs();
  plan = co_await Plan(site, logs, consistent);
  if (consistent) plan.exported = co_await GoBackToOneMoment(site, plan, *options.consistent);

  const std::optional<Peer> source = FormerSource(logs);
  if (source) plan.former_source = source->name;
  co_await site.Update([&](Settings& settings) {
    if (settings.role == Role::kStandby) Fail(Fault::kRefused, "the role changed meanwhile");
    BeginReign(settings, plan.reign);
    settings.cut_ms = 0;
    if (source) ShipTo(settings, *source);
  });
  plan.reign = site.settings().followed;
  co_await site.DescribeLogs();
  co_return co_await WithStatesChecked(site, std::move(plan));
}

}  // namespace harbor
