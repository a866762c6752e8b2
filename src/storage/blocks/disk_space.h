#pragma once

#include <algorithm>
#include <utility>

#include "storage/blocks/block_store.h"

namespace harbor {

// Keeps count of a disk's space, and says who may use the rest.
class DiskSpace {
 public:
  explicit DiskSpace(const BlockStoreOptions& options)
      : limit_(options.disk_limit == 0 ? UINT64_MAX : options.disk_limit),
        fixed_reserve_(options.disk_reserve),
        flush_bytes_(options.flush_bytes),
        used_(2 * options.journal_bytes) {}

  uint64_t used() const { return used_; }
  uint64_t free() const { return std::min(device_free_, UnderLimit()); }
  // Compactions grow with the data, until tables reach their largest size. The disk's own size says
  // nothing: it may be full of other things.
  uint64_t reserve() const {
    const uint64_t fitting =
        std::max(kLeastAutomaticReserve, std::min(used_ / 8, 8 * kGiB + used_ / 100));
    // With less, the compaction that would free the space of deleted keys could never end.
    const uint64_t least = std::min(used_, kFlushesInAMerge * flush_bytes_);
    return std::min(std::max(fixed_reserve_ > 0 ? fixed_reserve_ : fitting, least), limit_ / 2);
  }
  // As the reserve goes, work stops in an order that leaves a way out. In sixteenths of it:
  //   16  full       new values and repair
  //   12  short      deletes beyond a DeleteRation, so that their compaction fits
  //    3             compactions
  //    2  exhausted  deletes, which a compaction must never shut out
  //    1             flushes, which free the log that deletes wrote
  Fullness fullness() const {
    if (free() <= Sixteenths(2)) return Fullness::kExhausted;
    if (free() <= Sixteenths(12)) return Fullness::kShort;
    return free() <= reserve() ? Fullness::kFull : Fullness::kRoomy;
  }
  // A small disk fills in moments, so it needs a larger share. The local cache gives way by itself.
  Headroom headroom() const {
    const uint64_t stored = used_ - cached_;
    const uint64_t margin = std::max(stored / 8, std::min(stored / 2, 1 * kGiB));
    if (free() + cached_ <= reserve() + margin) return Headroom::kTight;
    // What a branch has written cannot give way, so it stops a whole reserve sooner.
    return free() + cached_ <= 2 * reserve() + margin * 3 / 2 ? Headroom::kLow : Headroom::kAmple;
  }

  // The last of the reserve is for commits alone, since a takeover needs those. They are left to
  // find out from the device itself whether they fit there.
  bool Admits(Priority priority, uint64_t bytes) const {
    if (priority < Priority::kFlush) return bytes <= UnderLimit();
    if (priority == Priority::kFlush) return bytes + Sixteenths(1) <= free();
    return bytes + (priority == Priority::kCompaction ? Sixteenths(3) : reserve()) <= free();
  }

  // Until the tables are counted, the only room known to be under a limit is that for commits
  // alone.
  bool MustAwaitCount(Priority priority, uint64_t bytes) const {
    if (counted_ || limit_ == UINT64_MAX) return false;
    return priority >= Priority::kFlush || appended_ + bytes > Sixteenths(1);
  }
  bool counted() const { return counted_; }
  void NoteCounted() { counted_ = true; }
  void NoteAppend(uint64_t bytes) { appended_ += bytes; }

  void Take(uint64_t bytes) {
    used_ += bytes;
    device_free_ -= std::min(device_free_, bytes);
  }
  void GiveBack(uint64_t bytes) {
    used_ -= bytes;
    device_free_ += bytes;
  }
  // For bytes that were miscounted, and so change nothing on the device.
  void Correct(uint64_t counted, uint64_t actual) { used_ += actual - counted; }
  void SetDeviceFree(uint64_t bytes) { device_free_ = bytes; }

  // The local cache gets half of the room above the reserve, so it is gone before the disk is full.
  uint64_t CacheLimit() const {
    const uint64_t room = free() + cached_;
    return (room - std::min(room, reserve())) / 2;
  }
  void SetCached(uint64_t bytes) { Correct(std::exchange(cached_, bytes), bytes); }

 private:
  static constexpr uint64_t kFlushesInAMerge = 8;

  uint64_t Sixteenths(uint64_t count) const { return reserve() / 16 * count; }
  uint64_t UnderLimit() const { return limit_ - std::min(limit_, used_); }

  uint64_t limit_;
  uint64_t fixed_reserve_;
  uint64_t flush_bytes_;
  uint64_t used_;
  uint64_t device_free_ = 0;
  uint64_t appended_ = 0;  // Since the start.
  bool counted_ = false;
  uint64_t cached_ = 0;  // Part of `used_`.
};

}  // namespace harbor
