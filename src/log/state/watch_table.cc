#include "log/state/watch_table.h"

namespace harbor {

std::shared_ptr<KeyWatch> WatchTable::Watch(BytesView key, Deadline deadline) {
  Tidy();
  std::weak_ptr<uint64_t>& slot = changes_[Bytes(key)];
  std::shared_ptr<uint64_t> changes = slot.lock();
  if (!changes) slot = changes = std::make_shared<uint64_t>(0);
  return std::make_shared<KeyWatch>(KeyWatch{Bytes(key), deadline, changes, *changes});
}

bool WatchTable::Changed(const KeyWatch& watch) const {
  const auto found = changes_.find(watch.key);
  return found == changes_.end() || found->second.lock() != watch.changes ||
         *watch.changes != watch.changes_at_start;
}

void WatchTable::NoteEffects(BytesView effects) {
  if (changes_.empty()) return;
  while (const auto effect = TakeEffect(effects)) {
    const auto found = changes_.find(effect->key);
    if (found == changes_.end()) continue;
    if (const auto changes = found->second.lock()) ++*changes;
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
