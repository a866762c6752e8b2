#include "front/resp/guards/lost_watches.h"

#include <algorithm>
#include <ranges>

#include "core/base/checksum.h"
#include "log/state/watch_table.h"

namespace harbor::resp {

uint32_t SumOfCommands(const RequestList& commands) {
  uint64_t sum = 0;
  std::vector<BytesView> scratch;
  for (const RequestList::Request& request : commands.requests()) {
    if (request.command == nullptr) continue;
    for (const BytesView arg : commands.ArgsOf(request, scratch)) {
      sum = Mix(sum ^ Crc32c(arg));
    }
  }
  return sum;
}

std::set<uint32_t> KeysNamedBy(const RequestList& commands) {
  std::set<uint32_t> keys;
  std::vector<BytesView> scratch;
  for (const RequestList::Request& request : commands.requests()) {
    if (request.command == nullptr) continue;
    request.command->ForEachKey(commands.ArgsOf(request, scratch),
                                [&keys](BytesView key) { keys.insert(Crc32c(key)); });
  }
  return keys;
}

std::set<uint32_t> KeysWatchedBy(const Multi& multi) {
  std::set<uint32_t> keys;
  for (const auto& watch : multi.watches) {
    keys.insert(Crc32c(watch->key));
  }
  return keys;
}

void LostWatches::Note(const LostWatch& watch) {
  const std::lock_guard lock(mutex_);
  // Some libraries end every connection with a reset.
  if (watch.commands && kept_.size() >= kMany / 4 && !kept_.contains(KeyOf(watch))) return;
  Kept& kept = kept_.try_emplace(KeyOf(watch), Kept{watch, Now()}).first->second;
  if (watch.settled && !kept.watch.settled) kept = {watch, kept.noted_at};
  noted_.Notify();
}

bool LostWatches::Stop(const Multi& multi) {
  if (!multi.commands.writes() || !HasAny(multi.sender, multi.slot)) return false;
  const std::set<uint32_t> watched = KeysWatchedBy(multi);
  const std::set<uint32_t> named = KeysNamedBy(multi.commands);
  const uint32_t sum = SumOfCommands(multi.commands);

  const std::lock_guard lock(mutex_);
  const auto own =
      std::ranges::subrange(kept_.lower_bound({multi.sender, multi.slot, 0}),
                            kept_.upper_bound({multi.sender, multi.slot, UINT64_MAX})) |
      std::views::values;
  const bool was_stopped = std::ranges::any_of(
      own, [&](const Kept& kept) { return kept.stopped_client == multi.client; });
  const auto is_unguarded = [&](uint32_t key) {
    return named.contains(key) && !watched.contains(key);
  };
  for (Kept& kept : own) {
    LostWatch& watch = kept.watch;
    if (watch.settled || (watch.commands && !(watched.empty() && watch.commands == sum))) continue;
    if (std::ranges::all_of(watch.keys, [&](uint32_t key) { return watched.contains(key); }))
      continue;
    const bool is_near = watch.commands || std::ranges::any_of(watch.keys, is_unguarded);
    // It has started again since, so all of its watches are in force.
    if (was_stopped && !is_near && !watched.empty()) continue;
    const size_t kind = 2 * size_t{is_near} + size_t{watched.empty()};
    if (kept.stopped_kinds.test(kind)) continue;
    kept.stopped_kinds.set(kind);
    kept.stopped_client = multi.client;
    watch.settled = is_near && watched.empty();
    return true;
  }
  return false;
}

bool LostWatches::HasAny(uint64_t sender, uint16_t slot) const {
  const std::lock_guard lock(mutex_);
  return kept_.lower_bound({sender, slot, 0}) != kept_.upper_bound({sender, slot, UINT64_MAX});
}

bool LostWatches::HasTooManyOf(uint64_t sender) const {
  const std::lock_guard lock(mutex_);
  if (kept_.size() < kMany) return false;
  const auto further =
      std::ranges::next(kept_.lower_bound({sender, 0, 0}), kMany / 16, kept_.end());
  return further != kept_.end() && further->second.watch.sender == sender;
}

std::vector<LostWatch> LostWatches::Unsettled() const {
  const std::lock_guard lock(mutex_);
  std::vector<LostWatch> watches;
  for (const auto& [key, kept] : kept_) {
    if (!kept.watch.settled) watches.push_back(kept.watch);
  }
  return watches;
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
