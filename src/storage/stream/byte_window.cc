#include "storage/stream/byte_window.h"

#include <algorithm>
#include <ranges>

namespace harbor {
namespace {

// A piece this late is held up by the other node, and must not hold up the rest.
constexpr Duration kLapseAfter = 200ms;
// The window settles where half of the pieces take this long.
constexpr Duration kPrompt = 30ms;
// Each piece moves the width by this fraction of its size.
constexpr size_t kStepDivisor = 4;

}  // namespace

Task<ByteWindow::Permit> ByteWindow::Admit(size_t bytes) {
  const Mutex::Guard first_in_line = co_await line_.Lock();
  if (Now() < next_turn_) co_await SleepUntil(next_turn_);
  if (bytes_per_second_ > 0) next_turn_ = Now() + Duration(bytes * 1'000'000 / bytes_per_second_);
  if (busy_()) width_ = kLeastBytes;
  while (RoomAt(bytes) > Now()) {
    co_await arrived_.Wait(RoomAt(bytes));
  }
  co_return Permit(this, {pieces_.insert(pieces_.end(), {bytes, Now()})});
}

Instant ByteWindow::RoomAt(size_t bytes) const {
  for (const Piece& piece : std::views::reverse(pieces_)) {
    bytes += piece.bytes;
    if (bytes > width_) return piece.admitted + kLapseAfter;
  }
  return {};
}

void ByteWindow::Remove(std::list<Piece>::iterator piece) {
  const size_t step = piece->bytes / kStepDivisor;
  // Only a full window tells whether a wider one would do.
  const bool full = RoomAt(std::max(piece->bytes, kPieceBytes)) > Now();
  if (Now() - piece->admitted > kPrompt) {
    width_ = std::max(width_ - step, kLeastBytes);
  } else if (full && !busy_()) {
    width_ = std::min(width_ + step, kMostBytes);
  }
  pieces_.erase(piece);
  arrived_.Notify();
}

}  // namespace harbor
