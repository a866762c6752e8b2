#include "storage/stream/intake.h"

#include "storage/stream/holder_read.h"

namespace harbor {

Task<Bytes> Intake::Read(Holder holder, std::vector<ByteRange> ranges, Instant* asked) {
  const size_t most = window_.read_bytes();
  const size_t total = TotalSize(ranges);
  if (total <= most) co_return co_await ReadPiece(holder, std::move(ranges), asked);
  Bytes bytes;
  bytes.reserve(total);
  for (const ByteRange& range : ranges) {
    for (size_t done = 0; done < range.size; done += most) {
      const ByteRange piece{range.offset + done, std::min(most, range.size - done)};
      bytes += co_await ReadPiece(holder, {piece}, asked);
    }
  }
  co_return bytes;
}

Task<Bytes> Intake::ReadPiece(Holder holder, std::vector<ByteRange> ranges, Instant* asked) {
  if (asked != nullptr) *asked = kNever;
  const ByteWindow::Permit permit = co_await window_.Admit(TotalSize(ranges));
  if (asked != nullptr) *asked = Now();
  co_return co_await ReadFromHolder(cluster_, holder, std::move(ranges), Priority::kRepair);
}

}  // namespace harbor
