#include "log/state/key_waiters.h"

#include <algorithm>

namespace harbor {

KeyWaiters::Waiter::Waiter(std::shared_ptr<KeyWaiters> table, KeyType type,
                           std::span<const Bytes> keys, std::optional<Bytes> group,
                           std::function<bool()> wake)
    : table_(std::move(table)), type_(type), group_(std::move(group)), wake_(std::move(wake)) {
  for (const Bytes& key : keys) {
    auto& line = *table_->lines_.try_emplace(key).first;
    std::list<InLine>& waiters = line.second.waiters;
    if (!waiters.empty() && waiters.back().waiter == this) continue;  // It named the key twice.
    places_.push_back({&line, waiters.insert(waiters.end(), InLine{this})});
    if (line.second.next == waiters.end()) --line.second.next;
    line.second.stream_waiters += type == KeyType::kStream;
  }
}

// It may have been woken for an element that it has not taken.
KeyWaiters::Waiter::~Waiter() {
  for (const auto& [entry, own] : places_) {
    auto& [key, line] = *entry;
    line.woken -= own->woken_in == line.round;
    if (line.next == own) ++line.next;
    line.waiters.erase(own);
    line.stream_waiters -= type_ == KeyType::kStream;
    if (group_) line.WakeOneOf(*group_);
    line.waiters.empty() ? void(table_->lines_.erase(table_->lines_.find(key))) : line.WakeFirst();
  }
}

bool KeyWaiters::Waiter::MayOvertake() const {
  return type_ != KeyType::kStream && std::ranges::any_of(places_, [](const Place& place) {
           return place.own != place.line->second.waiters.begin();
         });
}

void KeyWaiters::Line::WakeFirst() {
  if (type == KeyType::kStream) return;
  for (; woken < size && next != waiters.end(); ++next) {
    if (next->waiter->type_ != type) continue;
    next->waiter->wake_();
    next->woken_in = round;
    ++woken;
  }
}

void KeyWaiters::Line::WakeOneOf(const Bytes& group) const {
  for (const auto& [waiter, woken_in] : waiters) {
    if (waiter->group_ == group && waiter->wake_()) return;
  }
}

void KeyWaiters::Line::WakeReaders() const {
  std::unordered_map<BytesView, uint64_t> woken_of;
  for (const auto& [waiter, woken_in] : waiters) {
    if (waiter->type_ != KeyType::kStream) continue;
    if (!waiter->group_ || lost_group) {
      waiter->wake_();
    } else if (uint64_t& woken = woken_of[*waiter->group_]; woken == 0 || woken < new_messages) {
      woken += waiter->wake_();
    }
  }
}

// Most changes of a group are deliveries and acknowledgements, which leave it nothing to read.
void KeyWaiters::NoteGroup(const Effect& effect) const {
  const auto found = lines_.find(effect.key);
  if (found == lines_.end()) return;
  const Line& line = found->second;
  if (!line.last_message || GroupState::Decode(effect.value).last_delivered < *line.last_message) {
    line.WakeOneOf(Bytes(effect.field));
  }
}

void KeyWaiters::Note(const Run& run) {
  if (lines_.empty()) return;
  std::vector<Line*> changed;
  ForEachEffect(run.entries, [&](const Effect& effect) {
    if (effect.kind == KindThatPuts(MemberKind::kGroup)) return NoteGroup(effect);
    const KindTraits& traits = TraitsOf(effect.kind);
    const bool is_message = effect.kind == KindThatPuts(MemberKind::kMessage);
    if (traits.row != RowKind::kHash && effect.kind != EffectKind::kDeleteGroup && !is_message)
      return;
    const auto found = lines_.find(effect.key);
    if (found == lines_.end()) return;
    Line& line = found->second;
    if (!std::exchange(line.changed, true)) changed.push_back(&line);
    line.new_messages += is_message;
    if (is_message) {
      line.last_message = MessageId::Decode(effect.field);
      return;
    }
    line.lost_group |= IsDelete(effect.kind);
    line.type = traits.type;
    line.size = effect.field_count;
  });
  for (Line* line : changed) {
    line->changed = false;
    ++line->round;
    line->woken = 0;
    line->next = line->waiters.begin();
    line->WakeFirst();
    if (line->stream_waiters > 0) line->WakeReaders();
    line->new_messages = 0;
    line->lost_group = false;
  }
}

}  // namespace harbor
