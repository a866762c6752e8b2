#include "front/resp/watched_slots.h"

namespace harbor::resp {

void WatchedSlots::Add(uint64_t sender, uint16_t slot) {
  if (watched_.contains(slot)) return;
  const LostWatch watch{sender, slot, Random()};
  watched_.emplace(slot, Watched{watch, copies_.Make(watch)});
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

void WatchedSlots::LoseWhere(const std::function<bool(uint16_t)>& has_moved) {
  for (auto& [slot, one] : watched_) {
    if (has_moved(slot)) Lose(one);
  }
}

void WatchedSlots::LoseAll() {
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
