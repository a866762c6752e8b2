#pragma once

#include <list>

#include "core/runtime/flow_window.h"
#include "core/runtime/pace.h"
#include "core/runtime/signal.h"

namespace harbor {

// Bounds the bulk bytes that are on their way to a node, or from it. They queue before its link,
// and commits wait in the same queue. While the node is busy the window is narrow. Otherwise it
// widens for as long as pieces come promptly, to keep the link and the disks at work.
class ByteWindow {
  struct Piece {
    size_t bytes = 0;
    Instant admitted{};
  };

 public:
  // One part of the largest piggybacked copy.
  static constexpr size_t kPieceBytes = 512 * kKiB + 16 * kKiB;
  static constexpr size_t kLeastBytes = 2 * kPieceBytes;  // 9 ms of a 1 Gbit/s link.
  static constexpr size_t kMostBytes = 16 * kPieceBytes;

  struct Release {
    std::list<Piece>::iterator piece;
    void operator()(ByteWindow* window) const { window->Remove(piece); }
  };
  using Permit = std::unique_ptr<ByteWindow, Release>;

  // While any exist, pieces are spaced to the sum of their rates, since a full window still takes
  // all that a link or a core has.
  class Allowance {
   public:
    Allowance(ByteWindow& window, uint64_t bytes_per_second)
        : window_(window), bytes_per_second_(bytes_per_second) {
      window_.bytes_per_second_ += bytes_per_second_;
    }
    Allowance(const Allowance&) = delete;
    ~Allowance() { window_.bytes_per_second_ -= bytes_per_second_; }

   private:
    ByteWindow& window_;
    uint64_t bytes_per_second_;
  };

  explicit ByteWindow(std::function<bool()> busy) : busy_(std::move(busy)) {}

  // First come, first served. Hold the result until the piece has arrived.
  Task<Permit> Admit(size_t bytes);
  // Whatever is sent on a path waits behind a piece, so a busy node asks for small ones, though
  // each costs a call and a disk read. An idle one saves CPU with large ones.
  size_t read_bytes() const { return busy_() ? kPieceBytes / 4 : kIdleParts * kPieceBytes; }
  size_t parts_per_read() const { return busy_() ? 1 : kIdleParts; }
  // Whether some pieces are waiting their turn.
  bool has_line() const { return line_.locked(); }

 private:
  static constexpr size_t kIdleParts = 2;

  // When `bytes` more will fit, if no piece arrives first.
  Instant RoomAt(size_t bytes) const;
  void Remove(std::list<Piece>::iterator piece);

  std::function<bool()> busy_;
  FlowWindow window_{{.least = kLeastBytes,
                      .first = kLeastBytes,
                      .most = kMostBytes,
                      .prompt = 30ms,
                      .widening = 0.25,
                      .narrowing = 0.25}};
  uint64_t bytes_per_second_ = 0;
  Pace pace_;
  Mutex line_;
  std::list<Piece> pieces_;  // Oldest first.
  Signal arrived_;
};

}  // namespace harbor
