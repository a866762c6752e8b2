#include "storage/repair/scrubber.h"

#include <algorithm>

#include "storage/repair/counted.h"
#include "storage/repair/messages.h"

namespace harbor {
namespace {

constexpr CallOptions kCheckOptions{Priority::kScrub, 1min};
constexpr size_t kExtentsAtOnce = 2;
constexpr Duration kLongestTick = 10s;
constexpr Duration kRepairPatience = 1min;
constexpr size_t kHopelessAfterFailures = 4;

}  // namespace

Scrubber::Scrubber(Cluster& cluster, Catalog& catalog, Ledger& ledger, Duration period)
    : cluster_(cluster), catalog_(catalog), ledger_(ledger), period_(period) {
  if (period > 0s) scope_.Spawn(ScrubSlowly());
}

Task<> Scrubber::ScrubSlowly() {
  const Duration tick = std::min(kLongestTick, period_ / 4 + 1ms);
  std::optional<CopyId> last;
  double rounds = 0;   // Owed for the open extents.
  double extents = 0;  // Owed for the sealed ones.
  while (true) {
    co_await Sleep(tick);
    const double share = std::chrono::duration<double>(tick) / period_;
    Findings findings;
    if ((rounds += share) >= 1) {
      rounds = 0;
      for (const Extent& extent : catalog_.open()) {
        co_await Check(extent, findings);
      }
    }
    extents += share * static_cast<double>(catalog_.sealed().size());
    for (; extents >= 1 && !catalog_.sealed().empty(); --extents) {
      // Each owner starts at random, or a log that often moves would never be scrubbed to its end.
      if (!last) last = catalog_.sealed().IdAt(Random() % catalog_.sealed().size());
      std::optional<Extent> next = catalog_.sealed().After(*last);
      if (!next) next = catalog_.sealed().First();
      last = next->id;
      co_await Check(std::move(*next), findings);
    }
  }
}

Task<ScrubReport> Scrubber::ScrubNow() {
  const Counted impatient(ledger_.impatient(), ledger_.changed());
  Findings findings;
  std::set<CopyId> ids;
  co_await VisitSealed(catalog_, [&ids](const Extent& extent) { ids.insert(extent.id); });
  for (const Extent& extent : catalog_.open()) {
    co_await Check(extent, findings);
  }
  Gather<> checks;
  for (const CopyId& id : ids) {
    if (checks.pending() == kExtentsAtOnce) co_await checks.Next();
    if (auto extent = catalog_.sealed().Find(id)) checks.Add(0, Check(*extent, findings));
  }
  while (co_await checks.Next()) {
  }

  co_await AwaitRepairs(findings.damaged);
  for (const CopyId& id : findings.damaged) {
    findings.report.copies_unrepaired += ledger_.DamagedCopies(id);
  }
  for (const Extent& extent : catalog_.open()) {
    ids.insert(extent.id);
  }
  const auto unreadable = [this](const CopyId& id) {
    return ledger_.LostBlocks(id) > cluster_.settings().code.m;
  };
  findings.report.extents_unreadable = std::ranges::count_if(ids, unreadable);
  co_return findings.report;
}

Task<> Scrubber::Check(Extent extent, Findings& findings) {
  Gather<bool> checks;
  for (uint32_t index = 0; index < extent.holders.size(); ++index) {
    const Member* member = cluster_.view().Find(extent.holders[index].node);
    if (member != nullptr && member->Alive()) {
      checks.Add(index, cluster_.Call(member->id(), CheckCopy{extent, index}, kCheckOptions));
    } else {
      ++findings.report.copies_unchecked;
    }
  }
  while (auto check = co_await checks.Next()) {
    if (!check->result.ok()) {
      ++findings.report.copies_unchecked;
      continue;
    }
    findings.report.bytes_checked += extent.length;
    // A copy that was trimmed or replaced meanwhile is no damage.
    if (*check->result ||
        !ledger_.NoteDamage(extent.id, extent.holders[check->tag], Ledger::Harm::kCorrupt)) {
      continue;
    }
    ++findings.report.copies_damaged;
    findings.damaged.insert(extent.id);
  }
}

Task<> Scrubber::AwaitRepairs(std::set<CopyId>& damaged) {
  const auto repaired = [this](const CopyId& id) { return ledger_.DamagedCopies(id) == 0; };
  const auto hopeless = [this](const CopyId& id) {
    return ledger_.FailedRebuilds(id) >= kHopelessAfterFailures;
  };
  Instant give_up = Now() + kRepairPatience;
  while (true) {
    if (std::erase_if(damaged, repaired) > 0) give_up = Now() + kRepairPatience;
    if (std::ranges::all_of(damaged, hopeless) || !catalog_.writable() || Now() > give_up) break;
    co_await Sleep(200ms);
  }
}

}  // namespace harbor
