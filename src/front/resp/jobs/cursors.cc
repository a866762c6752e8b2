#include "front/resp/jobs/cursors.h"

#include "front/resp/protocol/reply.h"

namespace harbor::resp {

uint64_t Cursors::Save(Place place, uint64_t previous, std::optional<uint64_t> anchor) {
  const std::lock_guard lock(mutex_);
  uint64_t cursor = anchor ? kLeast + kAnchored + *anchor : 0;
  const auto twin = by_cursor_.find(cursor);
  const bool shared = twin != by_cursor_.end() && twin->second->place == place;
  if (shared) Forget(cursor);
  // Random, so that another node's cursor means nothing here.
  while (cursor == 0 || by_cursor_.contains(cursor)) {
    cursor = kLeast + random_() % kAnchors;
  }
  oldest_first_.push_back({cursor, previous, std::move(place), shared});
  by_cursor_[cursor] = std::prev(oldest_first_.end());
  bytes_ += oldest_first_.back().bytes();
  while (bytes_ > byte_limit_) {
    Forget(oldest_first_.front().cursor);
  }
  return cursor;
}

Cursors::Place Cursors::Load(uint64_t cursor) {
  std::optional<Place> place = Find(cursor);
  if (!place) RejectUnknown();
  return std::move(*place);
}

void Cursors::RejectUnknown() {
  Reject("ERR invalid cursor: it has expired or is from another node; start again from 0");
}

std::optional<uint64_t> Cursors::AnchorIn(uint64_t cursor) {
  if (cursor < kLeast || ((cursor - kLeast) & kAnchored) == 0) return std::nullopt;
  return cursor % kAnchors;
}

std::optional<Cursors::Place> Cursors::Find(uint64_t cursor) {
  const std::lock_guard lock(mutex_);
  const auto found = by_cursor_.find(cursor);
  if (found == by_cursor_.end()) return std::nullopt;
  Saved& saved = *found->second;
  const auto previous = by_cursor_.find(std::exchange(saved.previous, 0));
  if (previous != by_cursor_.end() && !previous->second->shared) Forget(previous->first);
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
