#pragma once

#include <map>
#include <memory>

#include "storage/stream/extent.h"

namespace harbor {

// Keeps a new copy from being collected as an orphan. Hold it until the directory has the copy.
using Draft = std::shared_ptr<const CopyId>;

// Hands out the ids of one epoch of one log.
class CopyIds {
 public:
  // Each claim counts from its own start, given by `seed`. Ids name files and start checksums, so
  // another cluster's file, or one from before etcd was restored, is not taken for one of its own.
  CopyIds(LogId log, Epoch epoch, uint64_t seed = 0)
      : log_(log), epoch_(epoch), start_(seed % kStarts), serial_(start_) {}

  // The serials given out are above the one, and up to the other.
  uint64_t start() const { return start_; }
  uint64_t serial() const { return serial_; }
  LogId log() const { return log_; }
  Epoch epoch() const { return epoch_; }

  Draft Next(StreamKind kind) {
    std::erase_if(drafts_, [](const auto& draft) { return draft.second.expired(); });
    auto draft = std::make_shared<const CopyId>(CopyId{log_, epoch_, ++serial_, kind});
    drafts_[*draft] = draft;
    return draft;
  }

  bool IsDraft(const CopyId& id) const {
    const auto found = drafts_.find(id);
    return found != drafts_.end() && !found->second.expired();
  }

 private:
  // Leaves room to count within 32 bits, which pack smaller.
  static constexpr uint64_t kStarts = uint64_t{1} << 31;

  LogId log_;
  Epoch epoch_;
  uint64_t start_;
  uint64_t serial_;
  std::map<CopyId, std::weak_ptr<const CopyId>> drafts_;
};

// An extent that is stored at full width, but not yet in the directory.
struct DraftExtent {
  Extent extent;
  Draft draft;
};

}  // namespace harbor
