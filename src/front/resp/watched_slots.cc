#include "front/resp/watched_slots.h"

namespace harbor::resp {

void WatchedSlots::Add(uint64_t sender, uint16_t slot) {
  watched_.try_emplace(slot, LostWatch{sender, slot});
}

void WatchedSlots::End() {
  for (auto& [slot, watch] : std::exchange(watched_, {})) {
    watch.settled = true;
    if (watch.id != 0) lost_.Note(watch);
  }
}

void WatchedSlots::EndByExec() {
  if (!watched_.empty()) executed_.clear();
  for (const auto& [slot, watch] : watched_) {
    executed_[slot] = {watch.sender, slot};
  }
  End();
}

void WatchedSlots::LoseWhere(const std::function<bool(uint16_t)>& has_moved) {
  for (auto& [slot, watch] : watched_) {
    if (has_moved(slot)) Lose(watch);
  }
}

void WatchedSlots::LoseAll() {
  watched_.merge(std::exchange(executed_, {}));
  for (auto& [slot, watch] : std::exchange(watched_, {})) {
    Lose(watch);
  }
}

void WatchedSlots::Lose(LostWatch& watch) {
  if (watch.id != 0) return;
  watch.id = Random() | 1;
  lost_.Note(watch);
}

}  // namespace harbor::resp
