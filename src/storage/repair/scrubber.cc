#include "storage/repair/scrubber.h"

#include <algorithm>

#include "storage/repair/counted.h"
#include "storage/repair/messages.h"

namespace harbor {
namespace {

constexpr CallOptions kCheckOptions{Priority::kScrub, 1min};
constexpr size_t kExtentsAtOnce = 2;
constexpr Duration kRepairPatience = 1min;
constexpr size_t kHopelessAfterFailures = 4;

}  // namespace

Task<ScrubReport> Scrubber::ScrubNow() {
  const Counted impatient(ledger_.impatient(), ledger_.changed());
  Findings findings;
  std::set<CopyId> ids;
  co_await VisitSealed(catalog_, [&ids](const Extent& extent) { ids.insert(extent.id); });
  co_await catalog_.CatchUpExtras();
  for (const Extent& extent : catalog_.open()) {
    co_await CheckAll(extent, findings);
  }
  Gather<> checks;
  for (const CopyId& id : ids) {
    if (checks.pending() == kExtentsAtOnce) co_await checks.Next();
    if (auto extent = catalog_.sealed().Find(id)) checks.Add(0, CheckAll(*extent, findings));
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

Task<> Scrubber::CheckAll(Extent extent, Findings& findings) {
  const std::vector<Holder> unchecked = co_await Check(extent, extent.holders, findings);
  findings.report.copies_unchecked += unchecked.size();
}

Task<std::vector<Holder>> Scrubber::Check(Extent extent, std::vector<Holder> holders,
                                          Findings& findings) {
  std::vector<Holder> unchecked;
  Gather<bool> checks;
  for (uint32_t index = 0; index < extent.holders.size(); ++index) {
    if (std::ranges::count(holders, extent.holders[index]) == 0) continue;
    const Member* member = cluster_.view().Find(extent.holders[index].node);
    if (member != nullptr && member->Alive()) {
      checks.Add(index, cluster_.Call(member->id(), CheckCopy{extent, index}, kCheckOptions));
    } else {
      unchecked.push_back(extent.holders[index]);
    }
  }
  while (auto check = co_await checks.Next()) {
    if (!check->result.ok()) {
      unchecked.push_back(extent.holders[check->tag]);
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
  co_return unchecked;
}

bool Scrubber::AwaitsRepair(const CopyId& extent) const {
  return ledger_.DamagedCopies(extent) > 0 &&
         ledger_.FailedRebuilds(extent) < kHopelessAfterFailures;
}

Task<> Scrubber::AwaitRepairs(std::set<CopyId>& damaged) {
  const auto repaired = [this](const CopyId& id) { return ledger_.DamagedCopies(id) == 0; };
  const auto hopeless = [this](const CopyId& id) { return !AwaitsRepair(id); };
  Instant give_up = Now() + kRepairPatience;
  while (true) {
    if (std::erase_if(damaged, repaired) > 0) give_up = Now() + kRepairPatience;
    if (std::ranges::all_of(damaged, hopeless) || !catalog_.writable() || Now() > give_up) break;
    co_await Sleep(200ms);
  }
}

}  // namespace harbor
