#include "log/state/watch_table.h"

#include "log/state/slot_note.h"

namespace harbor {

std::shared_ptr<KeyWatch> WatchTable::Watch(BytesView key, Deadline deadline) {
  Tidy();
  std::weak_ptr<EffectCounts>& slot = changes_[Bytes(key)];
  std::shared_ptr<EffectCounts> counts = slot.lock();
  if (!counts) slot = counts = std::make_shared<EffectCounts>();
  return std::make_shared<KeyWatch>(
      KeyWatch{Bytes(key), deadline, counts, counts->changes, counts->notes});
}

bool WatchTable::Changed(const KeyWatch& watch) const {
  const auto found = changes_.find(watch.key);
  return found == changes_.end() || found->second.lock() != watch.counts || watch.HasSeenChange() ||
         (watch.sees_notes && watch.counts->notes != watch.notes_at_start);
}

void WatchTable::NoteEffects(BytesView effects) {
  if (changes_.empty()) return;
  while (const auto effect = TakeEffect(effects)) {
    if (const std::optional<uint16_t> slot = NotedSlot(*effect)) {
      for (const auto& [key, watched] : changes_) {
        if (const auto counts = watched.lock(); counts && SlotOf(key) == *slot) ++counts->notes;
      }
      continue;
    }
    const auto found = changes_.find(effect->key);
    if (found == changes_.end()) continue;
    if (const auto counts = found->second.lock()) {
      ++(IsNote(effect->kind) ? counts->notes : counts->changes);
    }
  }
}

void WatchTable::Tidy() {
  if (calls_until_tidy_ > 0) {
    --calls_until_tidy_;
    return;
  }
  std::erase_if(changes_, [](const auto& item) { return item.second.expired(); });
  calls_until_tidy_ = changes_.size();
}

}  // namespace harbor
