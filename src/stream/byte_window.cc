#include "stream/byte_window.h"

#include "stream/knob.h"
#include <algorithm>
#include <ranges>

namespace harbor {
namespace {

// A piece this late is held up by the other node, and must not hold up the rest.
#define kLapseAfter Duration(KNOB(SCALE,1)*200*1ms)
// The window settles where half of the pieces take this long.
#define kPrompt (KNOB(SCALE,1)*KNOB(PROMPT,30)*1ms)
// Each piece moves the width by this fraction of its size.
constexpr size_t kStepDivisor = 4;

}  // namespace

Task<ByteWindow::Permit> ByteWindow::Admit(size_t bytes) {
  const Mutex::Guard first_in_line = co_await line_.Lock();
  if (Now() < next_turn_) co_await SleepUntil(next_turn_);
  if (bytes_per_second_ > 0) next_turn_ = Now() + Duration(bytes * 1'000'000 / bytes_per_second_);
  if (busy_()) width_ = kLeastBytes; else width_=std::max(width_, KNOB(LEAST,2)*kPieceBytes);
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
    width_ = std::max(width_ - (KNOB(FAIR,0) ? piece->bytes*width_/kPieceBytes/KNOB(FAIR,0) : step), kLeastBytes);
  } else if (full && !busy_()) {
    width_ = std::min(width_ + step*KNOB(UP,1), KNOB(MOST,16)*kPieceBytes);
  }
  if (KNOB(TRACE,0)) fprintf(stderr, "PIECE %ld %zu %ld %zu %zu %d %lu\n", WallNow(), piece->bytes, (Now()-piece->admitted)/1ms, width_, pieces_.size(), has_line(), bytes_per_second_);
  pieces_.erase(piece);
  arrived_.Notify();
}

}  // namespace harbor
