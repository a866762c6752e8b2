#pragma once

#include "log/owner/flush_pace.h"
#include "log/owner/turns.h"

namespace harbor {

// What the logs of one node share, so that its memory does not grow with their number.
class NodeShare {
 public:
  size_t logs = 1;
  FlushPace quiet_flushes;
  Turns large_commits{2};  // See LargeTurn.

  // While a log waits for room in the write buffers, all logs write their tables at full speed.
  Counted NoteWaitForRoom() { return {waits_for_room_, wait_ended_}; }
  bool needs_room() const { return waits_for_room_ > 0; }

  // A place for a large batch from a peer to wait for its turn, unless all are taken.
  std::optional<Counted> TakePlaceForLargeBatch() {
    if (large_batches_ >= kLargeBatchesWaiting) return std::nullopt;
    return Counted(large_batches_, batch_left_);
  }

 private:
  static constexpr size_t kLargeBatchesWaiting = 8;

  size_t large_batches_ = 0;
  size_t waits_for_room_ = 0;
  Signal batch_left_;
  Signal wait_ended_;
};

}  // namespace harbor
