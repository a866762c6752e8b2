#include "front/resp/cursors.h"

#include "front/resp/reply.h"

namespace harbor::resp {

uint64_t Cursors::Save(Place place, uint64_t previous) {
  const std::lock_guard lock(mutex_);
  // Random, so that another node's cursor means nothing here.
  uint64_t cursor = 0;
  while (cursor == 0 || by_cursor_.contains(cursor)) {
    cursor = kLeast + random_() % kLeast + (place.is_second_try ? kSecondTry : 0);
  }
  oldest_first_.push_back({cursor, previous, std::move(place)});
  by_cursor_[cursor] = std::prev(oldest_first_.end());
  bytes_ += oldest_first_.back().bytes();
  while (bytes_ > byte_limit_) {
    Forget(oldest_first_.front().cursor);
  }
  return cursor;
}

Cursors::Place Cursors::Load(uint64_t cursor) {
  std::optional<Place> place = Find(cursor);
  if (!place)
    Reject("ERR invalid cursor: it has expired or is from another node; start again from 0");
  return std::move(*place);
}

std::optional<Cursors::Place> Cursors::Find(uint64_t cursor) {
  const std::lock_guard lock(mutex_);
  const auto found = by_cursor_.find(cursor);
  if (found == by_cursor_.end()) return std::nullopt;
  const Saved& saved = *found->second;
  Forget(saved.previous);
  return saved.place;
}

void Cursors::Forget(uint64_t cursor) {
  const auto found = by_cursor_.find(cursor);
  if (found == by_cursor_.end()) return;
  bytes_ -= found->second->bytes();
  oldest_first_.erase(found->second);
  by_cursor_.erase(found);
}

}  // namespace harbor::resp
