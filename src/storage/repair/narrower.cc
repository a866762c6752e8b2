#include "storage/repair/narrower.h"

#include <algorithm>
#include <numeric>

#include "core/runtime/ticks.h"
#include "storage/repair/messages.h"
#include "storage/stream/extent_reader.h"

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
    for (const auto& [id, due] : wide) {
      std::optional<Extent> extent = catalog_.sealed().Find(id);
      const bool may_work =
          extent && (ledger_.LostBlocks(id) == 0 || due.count() >= extent->extras());
      Retry& retry = retries_[id];
      if (may_work && catalog_.writable() && Now() >= retry.at) {
        retry.pause = std::min(2 * retry.pause + kTick, kLongestPause);
        retry.at = Now() + retry.pause;
        (void)co_await Try(TryToNarrow(std::move(*extent)));
      }
      ledger_.Reassess(id);
    }
  }
}

Task<> Narrower::TryToNarrow(Extent extent) {
  const BlockSet intact = co_await FindIntact(extent);
  const auto wide = ledger_.wide().find(extent.id);
  if (wide == ledger_.wide().end()) co_return;
  const BlockSet due = wide->second;
  if (intact.count() < extent.code.width() && (due & ~intact).count() < extent.extras()) co_return;

  std::vector<size_t> places(extent.holders.size());
  std::iota(places.begin(), places.end(), 0);
  std::ranges::sort(places, {}, [&](size_t place) {
    // A copy that is due and whose node is away may yet be intact.
    const bool is_known_bad = due[place] && cluster_.Healthy(extent.holders[place].node);
    return std::tuple(!intact[place], due[place], is_known_bad, place);
  });
  BlockSet kept;
  for (const size_t place : std::span(places).first(extent.code.width())) {
    kept.set(place);
  }
  if (intact.count() < extent.code.k) {
    // Copies that are damaged in different places may still give every stripe. If not, this throws.
    Extent rest = extent;
    rest.KeepOnly(kept);
    for (uint64_t offset = 0; offset < rest.length;) {
      const auto stripes =
          co_await ReadStripes(cluster_, rest, offset, kMiB, Priority::kRepair, {});
      offset = stripes.back().next_offset;
    }
  }
  co_await catalog_.Narrow(extent.id, kept);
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
