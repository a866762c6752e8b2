#include "front/resp/lost_watches.h"

namespace harbor::resp {
namespace {

// More than one for each connection that a node takes by default.
constexpr size_t kMostWatches = 16'384;

}  // namespace

void LostWatches::Note(const LostWatch& watch) {
  const std::lock_guard lock(mutex_);
  if (kept_.size() == kMostWatches && !kept_.contains(KeyOf(watch))) return;
  Kept& kept = kept_.try_emplace(KeyOf(watch), Kept{watch, Now()}).first->second;
  if (watch.settled && !kept.watch.settled) kept = {watch, kept.noted_at};
  noted_.Notify();
}

bool LostWatches::Take(uint64_t sender, uint16_t slot) {
  const std::lock_guard lock(mutex_);
  const auto end = kept_.upper_bound({sender, slot, UINT64_MAX});
  for (auto one = kept_.lower_bound({sender, slot, 0}); one != end; ++one) {
    if (!std::exchange(one->second.watch.settled, true)) return true;
  }
  return false;
}

std::map<NodeId, std::vector<LostWatch>> LostWatches::Untold(
    const std::function<NodeId(uint16_t)>& owner_of) {
  const std::lock_guard lock(mutex_);
  std::map<NodeId, std::vector<LostWatch>> untold;
  for (const auto& [key, kept] : kept_) {
    const NodeId owner = owner_of(kept.watch.slot);
    if (owner != NodeId{} && owner != kept.told) untold[owner].push_back(kept.watch);
  }
  return untold;
}

void LostWatches::NoteTold(NodeId node, const std::vector<LostWatch>& watches) {
  const std::lock_guard lock(mutex_);
  for (const LostWatch& watch : watches) {
    const auto one = kept_.find(KeyOf(watch));
    if (one != kept_.end() && one->second.watch.settled == watch.settled) one->second.told = node;
  }
}

void LostWatches::DropOld() {
  const std::lock_guard lock(mutex_);
  const Instant now = Now();
  std::erase_if(kept_, [now](const auto& one) { return one.second.noted_at + kLifetime <= now; });
}

bool LostWatches::empty() const {
  const std::lock_guard lock(mutex_);
  return kept_.empty();
}

}  // namespace harbor::resp
