#include "cli/migrate/room.h"

#include <algorithm>
#include <utility>

namespace harbor::migrate {

Room::Round::Round(Room& room, size_t bytes) : room_(room), bytes_(bytes) {
  std::unique_lock lock(room.mutex_);
  const uint64_t turn = room.rounds_come_++;
  room.moved_.wait(lock, [&] {
    return turn == room.rounds_begun_ &&
           (room.taken_ == 0 || room.taken_ + bytes <= room.capacity());
  });
  ++room.rounds_begun_;
  room.taken_ += bytes;
  room.moved_.notify_all();
}

Room::Round::~Round() {
  const std::lock_guard lock(room_.mutex_);
  room_.taken_ -= bytes_;
  room_.grown_to_ = std::min(room_.grown_to_ + std::min(bytes_, room_.grown_to_), room_.ceiling_);
  room_.moved_.notify_all();
}

void Room::Round::NoteDrop() {
  const std::lock_guard lock(room_.mutex_);
  if (bytes_ > kLeastRoundBytes) room_.was_dropped_ = true;
}

void Room::Restart() {
  const std::lock_guard lock(mutex_);
  if (std::exchange(was_dropped_, false)) ceiling_ = std::max(ceiling_ / 2, kLeastRoundBytes);
  grown_to_ = kLeastRoundBytes;
}

void Room::SetFree(size_t bytes) {
  const std::lock_guard lock(mutex_);
  free_ = bytes;
}

size_t Room::free() const {
  const std::lock_guard lock(mutex_);
  return free_;
}

bool Room::is_limited() const {
  const std::lock_guard lock(mutex_);
  return free_ != kUnlimited || ceiling_ < kMostRoundBytes;
}

size_t Room::round_bytes() const {
  const std::lock_guard lock(mutex_);
  return std::clamp(capacity() / kReaders, kLeastRoundBytes, grown_to_);
}

}  // namespace harbor::migrate
