#include "storage/blocks/ballast.h"

#include "core/runtime/future.h"

namespace harbor {
namespace {

constexpr int kQuietMeasures = 2;
// The node needs the file once the room beside it would not last for so many measures.
constexpr int kMeasuresAhead = kQuietMeasures + 2;

uint64_t SizeOfFile(Disk& disk) try {
  return disk.OpenToRead(Ballast::kPath)->Size();
} catch (const Error& error) {
  if (error.fault() != Fault::kNotFound) throw;
  return 0;
}

void Resize(Disk& disk, uint64_t bytes) {
  disk.Remove(Ballast::kPath);
  try {
    if (bytes == 0) return;
    disk.Allocate(Ballast::kPath, bytes);
    disk.SyncFolder(".");
  } catch (const Error&) {
    disk.Remove(Ballast::kPath);
    throw;
  }
}

}  // namespace

Task<> Ballast::Measure() {
  // So it is after a write that the device refused, whatever that says is free.
  const bool reached = space_.free_on_device() < held_;
  co_await Read();
  const uint64_t left = space_.free_on_device() + space_.used();
  const uint64_t little = space_.reserve() / (IsSqueezed() ? 1024 : 32);
  const bool taken = left + little < std::exchange(left_by_others_, left);
  quiet_measures_ = taken ? 0 : std::min(quiet_measures_ + 1, kQuietMeasures);
  left_with_room_ = SpareBytes() >= space_.reserve() ? left : std::max(left_with_room_, left);
  NoteNeed(reached);

  const uint64_t wanted = WantedBytes();
  if (wanted == held_) co_return;
  std::ignore = co_await Try(Blocking([disk = disk_, wanted] { Resize(*disk, wanted); }));
  co_await Read();
}

Task<> Ballast::Read() {
  const auto [held, free] =
      co_await Blocking([disk = disk_] { return std::pair(SizeOfFile(*disk), disk->FreeBytes()); });
  held_ = held;
  space_.SetDeviceFree(free + held);
}

void Ballast::NoteNeed(bool reached) {
  const uint64_t written = space_.appended() - std::exchange(appended_, space_.appended());
  const uint64_t ahead = kMeasuresAhead * written + space_.reserve() / 1024;
  if (SpareBytes() >= space_.reserve()) {
    needed_ = false;
  } else if (!needed_ && (reached || space_.free_on_device() <= held_ + ahead)) {
    needed_ = true;
    // A program that is still writing must meet its error first.
    if (IsSqueezed()) quiet_measures_ = 0;
  }
}

bool Ballast::IsSqueezed() const {
  return left_by_others_ + space_.reserve() / 32 < left_with_room_;
}

uint64_t Ballast::SpareBytes() const {
  return space_.free() - std::min(space_.free(), space_.reserve());
}

uint64_t Ballast::WantedBytes() const {
  const uint64_t reserve = space_.reserve();
  const uint64_t spare = SpareBytes();
  const bool may_go = quiet_measures_ == kQuietMeasures && (needed_ || !IsSqueezed());
  // The node's own writes must find it gone before they reach it.
  if (spare <= reserve / 2) return may_go ? 0 : held_;
  if (spare < reserve || !space_.counted()) return held_;
  // With less data, no deletes could bring the reserve back.
  if (space_.used() < reserve / 2) return 0;
  const uint64_t fitting = reserve / 8 * 5;
  const bool is_near = held_ >= fitting / 8 * 7 && held_ <= fitting / 8 * 9;
  return is_near || space_.used() < reserve ? held_ : fitting;
}

}  // namespace harbor
