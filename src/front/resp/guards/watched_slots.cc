#include "front/resp/guards/watched_slots.h"

#include "core/base/checksum.h"
#include "core/base/slots.h"

namespace harbor::resp {

void WatchedSlots::Add(uint64_t sender, BytesView key) {
  const auto [place, is_new] = watched_.try_emplace(SlotOf(key));
  auto& [watch, copy, is_lost] = place->second;
  if (is_new) watch = {sender, place->first, Random()};
  const uint32_t sum = Crc32c(key);
  if (watch.keys.size() == LostWatch::kMostKeys || std::ranges::count(watch.keys, sum) > 0) return;
  watch.keys.push_back(sum);
  copy = copies_.Make(watch);
}

void WatchedSlots::End() {
  SettleLost();
  watched_.clear();
}

void WatchedSlots::EndByExec() {
  if (watched_.empty()) return;
  SettleLost();
  executed_ = std::exchange(watched_, {});
}

void WatchedSlots::NoteTransaction(const Multi& multi) {
  if (multi.watches.empty() || executed_.empty()) return;
  last_transaction_ = executed_.begin()->second.watch;
  last_transaction_->slot = multi.slot;
  last_transaction_->commands = SumOfCommands(multi.commands);
  last_transaction_->id =
      Mix(multi.sender ^ *last_transaction_->commands);  // Alike ones count once.
}

void WatchedSlots::LoseWhere(const std::function<bool(uint16_t)>& has_moved) {
  for (auto& [slot, one] : watched_) {
    if (has_moved(slot)) Lose(one);
  }
}

void WatchedSlots::LoseAll() {
  if (last_transaction_ && executed_.empty()) lost_.Note(*last_transaction_);
  last_transaction_.reset();
  watched_.merge(std::exchange(executed_, {}));
  for (auto& [slot, one] : std::exchange(watched_, {})) {
    Lose(one);
  }
}

void WatchedSlots::Lose(Watched& one) {
  if (!std::exchange(one.is_lost, true)) lost_.Note(one.watch);
}

// Each gets a new id, since it can be lost again with the reply to its EXEC.
void WatchedSlots::SettleLost() {
  for (auto& [slot, one] : watched_) {
    if (!std::exchange(one.is_lost, false)) continue;
    lost_.Note({one.watch.sender, slot, std::exchange(one.watch.id, Random()), /*settled=*/true});
  }
}

}  // namespace harbor::resp
