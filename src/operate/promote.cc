#include "operate/promote.h"

#include <algorithm>

namespace harbor {
namespace {

constexpr size_t kPeerAddresses = 12;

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

Task<Promotion> Plan(Site& site, const std::vector<LogDescription>& logs, bool consistent) {
  Promotion plan{.era = LatestEra(logs) + 1,
                 .complete_ms = logs.front().end.time_ms,
                 .filter = logs.front().origin.filter};
  for (const LogDescription& log : logs) {
    plan.logs.push_back({log.end, log.end.position});
    plan.complete_ms = std::min(plan.complete_ms, log.end.time_ms);
  }
  if (!consistent) co_return plan;
  // Logs that an interrupted run has cut already end before the time that it chose.
  if (site.settings().cut_ms != 0) plan.complete_ms = site.settings().cut_ms;
  const std::vector<Position> kept = co_await site.ForEachLog<Position>(
      [&](LogId log) { return site.CallOwner(FindPositionBefore{log, plan.complete_ms}); });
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
    settings.cut_ms = plan.complete_ms;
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
  for (size_t log = 0; log < logs.size(); ++log) {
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
  std::vector<LogDescription> logs = co_await site.DescribeLogs();
  if (site.settings().role == Role::kPrimary) {
    Promotion done = co_await Plan(site, logs, false);
    done.was_primary = true;
    done.era = site.settings().era;
    co_return done;
  }
  const bool consistent = options.consistent != nullptr;
  if (site.settings().cut_ms == 0) {
    CheckPromotable(logs);
  } else if (!consistent) {
    Fail(Fault::kRefused, "a consistent promotion was interrupted; run it again with --consistent");
  }
  Promotion plan = co_await Plan(site, logs, consistent);
  if (options.dry_run) co_return plan;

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
    settings.role = Role::kPrimary;
    settings.era = std::max(settings.era, plan.era);
    settings.cut_ms = 0;
    if (source && settings.FindPeer(source->name) == nullptr) settings.peers.push_back(*source);
  });
  co_await site.DescribeLogs();
  co_return plan;
}

}  // namespace harbor
