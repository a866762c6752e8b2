#include "storage/stream/byte_window.h"

#include <algorithm>
#include <ranges>

namespace harbor {
namespace {

// A piece this late is held up by the other node, and must not hold up the rest.
constexpr Duration kLapseAfter = 200ms;

}  // namespace

Task<ByteWindow::Permit> ByteWindow::Admit(size_t bytes) {
  const Mutex::Guard first_in_line = co_await line_.Lock();
  if (Now() < pace_.next()) co_await SleepUntil(pace_.next());
  pace_.Charge(Now(), bytes, bytes_per_second_);
  if (busy_()) window_.Restart();
  while (RoomAt(bytes) > Now()) {
    co_await arrived_.Wait(RoomAt(bytes));
  }
  co_return Permit(this, {pieces_.insert(pieces_.end(), {bytes, Now()})});
}

Instant ByteWindow::RoomAt(size_t bytes) const {
  for (const Piece& piece : std::views::reverse(pieces_)) {
    bytes += piece.bytes;
    if (bytes > window_.width()) return piece.admitted + kLapseAfter;
  }
  return {};
}

void ByteWindow::Remove(std::list<Piece>::iterator piece) {
  const bool full = RoomAt(std::max(piece->bytes, kPieceBytes)) > Now();
  window_.NoteReturn(piece->bytes, Now() - piece->admitted, full && !busy_());
  pieces_.erase(piece);
  arrived_.Notify();
}

}  // namespace harbor
