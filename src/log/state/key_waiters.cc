#include "log/state/key_waiters.h"

namespace harbor {

KeyWaiters::Waiter::Waiter(std::shared_ptr<KeyWaiters> table, KeyType type,
                           std::span<const Bytes> keys, std::function<void()> wake)
    : table_(std::move(table)), type_(type), wake_(std::move(wake)) {
  for (const Bytes& key : keys) {
    auto& line = *table_->lines_.try_emplace(key).first;
    std::list<Waiter*>& waiters = line.second.waiters;
    if (!waiters.empty() && waiters.back() == this) continue;  // It named the key twice.
    places_.push_back({&line, waiters.insert(waiters.end(), this)});
    line.second.stream_waiters += type == KeyType::kStream;
  }
}

// It may have been woken for an element that it has not taken.
KeyWaiters::Waiter::~Waiter() {
  for (const auto& [entry, own] : places_) {
    auto& [key, line] = *entry;
    line.waiters.erase(own);
    line.stream_waiters -= type_ == KeyType::kStream;
    line.waiters.empty() ? void(table_->lines_.erase(table_->lines_.find(key))) : line.WakeFirst();
  }
}

void KeyWaiters::Line::WakeFirst() const {
  uint64_t left = type == KeyType::kStream ? 0 : size;
  for (auto waiter = waiters.begin(); left > 0 && waiter != waiters.end(); ++waiter) {
    if ((*waiter)->type_ != type) continue;
    (*waiter)->wake_();
    --left;
  }
}

void KeyWaiters::Note(const Run& run) {
  if (lines_.empty()) return;
  std::vector<Line*> changed;
  ForEachEffect(run.entries, [&](const Effect& effect) {
    const KindTraits& traits = TraitsOf(effect.kind);
    if (traits.row != RowKind::kHash && effect.kind != EffectKind::kDeleteGroup) return;
    const auto found = lines_.find(effect.key);
    if (found == lines_.end()) return;
    Line& line = found->second;
    line.type = traits.type;
    line.size = effect.field_count;
    if (!std::exchange(line.changed, true)) changed.push_back(&line);
  });
  for (Line* line : changed) {
    line->changed = false;
    line->WakeFirst();
    if (line->stream_waiters == 0) continue;
    for (const Waiter* waiter : line->waiters) {
      if (waiter->type_ == KeyType::kStream) waiter->wake_();
    }
  }
}

}  // namespace harbor
