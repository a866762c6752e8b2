#include "storage/repair/narrower.h"

#include <algorithm>
#include <ranges>

#include "core/runtime/ticks.h"
#include "storage/repair/messages.h"

namespace harbor {
namespace {

constexpr Duration kTick = 500ms;
constexpr Duration kLongestPause = 30s;
constexpr CallOptions kCheckOptions{Priority::kFlush, 10s};

}  // namespace

Narrower::Narrower(Cluster& cluster, Catalog& catalog, Ledger& ledger)
    : cluster_(cluster), catalog_(catalog), ledger_(ledger) {
  scope_.Spawn(Run());
}

Task<> Narrower::Run() {
  while (true) {
    co_await SleepUntil(NextTick(kTick));
    std::erase_if(retries_, [&](const auto& one) { return !ledger_.wide().contains(one.first); });
    const std::map<CopyId, BlockSet> wide = ledger_.wide();
    for (const CopyId& id : std::views::keys(wide)) {
      std::optional<Extent> extent = catalog_.sealed().Find(id);
      Retry& retry = retries_[id];
      if (extent && catalog_.writable() && Now() >= retry.at) {
        retry.pause = std::min(2 * retry.pause + kTick, kLongestPause);
        retry.at = Now() + retry.pause;
        co_await TryToNarrow(std::move(*extent));
      }
      ledger_.Reassess(id);
    }
  }
}

Task<> Narrower::TryToNarrow(Extent extent) {
  const BlockSet intact = co_await FindIntact(extent);
  const std::optional<Extent> now = catalog_.sealed().Find(extent.id);
  if (intact.count() < extent.code.width() || !now || now->holders != extent.holders) co_return;
  if (!ledger_.KeepsSpread(extent, intact) || !ledger_.StartNarrowing(extent.id)) co_return;
  const BlockSet kept = ChooseKept(extent, intact);
  // It fails only when the log is closing.
  (void)co_await Try(catalog_.Narrow(extent.id, kept));
  ledger_.EndNarrowing();
}

// A copy that has yet to be drained is better than one that crowds a domain.
BlockSet Narrower::ChooseKept(const Extent& extent, BlockSet intact) const {
  const BlockSet unwanted = ledger_.wide().at(extent.id);
  BlockSet kept;
  for (const bool may_crowd : {false, true}) {
    for (const BlockSet choice : {intact & ~unwanted, intact}) {
      for (size_t place = 0; place < choice.size() && kept.count() < extent.code.width(); ++place) {
        if (!choice[place]) continue;
        const BlockSet more = BlockSet(kept).set(place);
        if (may_crowd || ledger_.Spread(extent, more) == more.count()) kept = more;
      }
    }
  }
  return kept;
}

Task<BlockSet> Narrower::FindIntact(const Extent& extent) {
  Gather<bool> checks;
  for (uint32_t place = 0; place < extent.holders.size(); ++place) {
    const Member* member = cluster_.view().Find(extent.holders[place].node);
    if (member == nullptr || !member->Alive()) continue;
    checks.Add(place, cluster_.Call(member->id(), CheckCopy{extent, place}, kCheckOptions));
  }
  BlockSet intact;
  while (auto check = co_await checks.Next()) {
    if (!check->result.ok()) continue;
    intact[check->tag] = *check->result;
    if (!*check->result) {
      ledger_.NoteDamage(extent.id, extent.holders[check->tag], Ledger::Harm::kCorrupt);
    }
  }
  co_return intact;
}

}  // namespace harbor
