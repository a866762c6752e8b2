#pragma once

#include <algorithm>
#include <deque>

#include "core/runtime/flow_window.h"
#include "core/runtime/rpc.h"

namespace harbor {

// Sizes a seed's pieces, and bounds those that are in flight. They grow only while they are quick,
// since one that times out crosses the link twice.
class SeedWindow {
 public:
  explicit SeedWindow(size_t most_bytes)
      : most_bytes_(most_bytes),
        piece_({.least = std::min(most_bytes, kLeastPieceBytes),
                .first = std::min(most_bytes, kLeastPieceBytes),
                .most = most_bytes,
                .prompt = 3s,
                .widening = 1,
                .narrowing = 0.5}) {}

  // Of the next piece, before compression.
  size_t piece_bytes() const { return piece_.width(); }
  bool empty() const { return sent_.empty(); }

  // Only on a quick link do pieces overlap, and then they take no more room than one may.
  bool HasRoomFor(size_t bytes) const {
    return empty() || (piece_bytes() == most_bytes_ && sent_.size() < kMaxPieces &&
                       bytes_ + bytes <= most_bytes_);
  }

  Duration TimeoutFor(size_t bytes) const {
    return 30s + (bytes_ + bytes) / kLeastPieceBytes * 500ms;
  }

  void Add(size_t bytes, Task<Empty> receipt) {
    sent_.push_back({bytes, Now(), std::move(receipt)});
    bytes_ += bytes;
  }

  // Throws if the sink did not take it.
  Task<> AwaitOldest() {
    Sent& oldest = sent_.front();
    co_await oldest.receipt;
    piece_.NoteReturn(piece_bytes(), Now() - oldest.at);
    bytes_ -= oldest.bytes;
    sent_.pop_front();
  }

 private:
  static constexpr size_t kLeastPieceBytes = 64 * kKiB;
  static constexpr size_t kMaxPieces = 3;

  struct Sent {
    size_t bytes;
    Instant at;
    Task<Empty> receipt;
  };

  const size_t most_bytes_;
  FlowWindow piece_;
  std::deque<Sent> sent_;
  size_t bytes_ = 0;
};

}  // namespace harbor
