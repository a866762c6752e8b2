#include "storage/blocks/ballast.h"

#include "core/runtime/future.h"

namespace harbor {
namespace {

constexpr int kQuietMeasures = 2;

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
  co_await Read();
  const uint64_t left = space_.free_on_device() + space_.used();
  const bool taken = left + space_.reserve() / 32 < std::exchange(left_by_others_, left);
  quiet_measures_ = taken ? 0 : std::min(quiet_measures_ + 1, kQuietMeasures);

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

uint64_t Ballast::WantedBytes() const {
  const uint64_t reserve = space_.reserve();
  const uint64_t spare = space_.free() - std::min(space_.free(), reserve);
  // The node's own writes must find it gone before they reach it.
  if (spare <= reserve / 2) return quiet_measures_ < kQuietMeasures ? held_ : 0;
  if (spare < reserve || !space_.counted()) return held_;
  // With less data, no deletes could bring the reserve back.
  if (space_.used() < reserve / 2) return 0;
  const uint64_t fitting = reserve / 8 * 5;
  const bool is_near = held_ >= fitting / 8 * 7 && held_ <= fitting / 8 * 9;
  return is_near || space_.used() < reserve ? held_ : fitting;
}

}  // namespace harbor
