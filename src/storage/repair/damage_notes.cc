#include "storage/repair/damage_notes.h"

#include <algorithm>
#include <ranges>

namespace harbor {
namespace {

constexpr Duration kPause = 1s;
constexpr Duration kPausePerExtent = 1ms;
// Each edit has the whole list. Others take the places of those that are mended.
constexpr size_t kMostNoted = 1024;

}  // namespace

DamageNotes::DamageNotes(Catalog& catalog, Ledger& ledger, Scrubber& scrubber)
    : catalog_(catalog), ledger_(ledger), scrubber_(scrubber) {
  scope_.Spawn(Run());
}

void DamageNotes::ShowToHolder(const CopyId& extent, const Holder& holder) {
  if (auto sealed = catalog_.sealed().Find(extent)) scope_.Spawn(Check(std::move(*sealed), holder));
}

Task<> DamageNotes::Check(Extent extent, Holder holder) {
  Scrubber::Findings findings;
  co_await scrubber_.Check(std::move(extent), {holder}, findings);
}

Task<> DamageNotes::Run() {
  co_await Sleep(0s);  // The catalog's owner may still be under construction.
  for (const CopyId& id : catalog_.noted_damage()) {
    if (const auto extent = catalog_.sealed().Find(id)) unchecked_[id] = extent->holders;
  }
  scope_.Spawn(CheckInherited());
  while (true) {
    while (!catalog_.writable() || ToNote() == catalog_.noted_damage()) {
      co_await ledger_.changed().Wait();
    }
    const std::vector<CopyId> extents = ToNote();
    std::ignore = co_await Try(catalog_.RecordDamage(extents));
    // A crash forgets what is found meanwhile, so only long lists are paced.
    const bool is_noted = catalog_.noted_damage() == extents;
    co_await Sleep(is_noted ? kPausePerExtent * std::ssize(extents) : kPause);
  }
}

Task<> DamageNotes::CheckInherited() {
  while (!unchecked_.empty()) {
    for (auto& [id, holders] : unchecked_) {
      Scrubber::Findings findings;
      if (const auto extent = catalog_.sealed().Find(id)) {
        holders = co_await scrubber_.Check(*extent, holders, findings);
      } else {
        holders.clear();
      }
    }
    if (std::erase_if(unchecked_, [](const auto& one) { return one.second.empty(); }) > 0) {
      ledger_.changed().Notify();
    }
    co_await Sleep(kPause);
  }
}

std::vector<CopyId> DamageNotes::ToNote() const {
  std::vector<CopyId> extents;
  std::ranges::set_union(std::views::keys(unchecked_), ledger_.CorruptExtents(kMostNoted),
                         std::back_inserter(extents));
  extents.resize(std::min(extents.size(), kMostNoted));
  return extents;
}

}  // namespace harbor
