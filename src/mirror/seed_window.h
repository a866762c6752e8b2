#pragma once

#include <algorithm>
#include <deque>

#include "core/runtime/rpc.h"

namespace harbor {

// Sizes a seed's pieces, and bounds those that are in flight. They grow only while they are quick,
// since one that times out crosses the link twice.
class SeedWindow {
 public:
  explicit SeedWindow(size_t most_bytes)
      : most_bytes_(most_bytes),
        least_bytes_(std::min(most_bytes, kLeastPieceBytes)),
        piece_bytes_(least_bytes_) {}

  // Of the next piece, before compression.
  size_t piece_bytes() const { return piece_bytes_; }
  bool empty() const { return sent_.empty(); }

  // Only on a quick link do pieces overlap, and then they take no more room than one may.
  bool HasRoomFor(size_t bytes) const {
    return empty() || (piece_bytes_ == most_bytes_ && sent_.size() < kMaxPieces &&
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
    const bool quick = Now() - oldest.at < kQuickPiece;
    piece_bytes_ = quick ? 2 * piece_bytes_ : piece_bytes_ / 2;
    piece_bytes_ = std::clamp(piece_bytes_, least_bytes_, most_bytes_);
    bytes_ -= oldest.bytes;
    sent_.pop_front();
  }

 private:
  static constexpr size_t kLeastPieceBytes = 64 * kKiB;
  static constexpr size_t kMaxPieces = 3;
  static constexpr Duration kQuickPiece = 3s;

  struct Sent {
    size_t bytes;
    Instant at;
    Task<Empty> receipt;
  };

  const size_t most_bytes_;
  const size_t least_bytes_;
  size_t piece_bytes_;
  std::deque<Sent> sent_;
  size_t bytes_ = 0;
};

}  // namespace harbor
