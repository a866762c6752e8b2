#include "stream/intake.h"

#include "stream/holder_read.h"

#include "stream/knob.h"
namespace harbor {
namespace {

// A helper that answers, but this much later than the others, would set the pace of the rebuild.
constexpr int kSlowFactor = 5;
#define kLeastSlowTime Duration(300ms*KNOB(SCALE,1))
constexpr Duration kSlowFor = 15s;

}  // namespace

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
  const Instant start = Now();
  if (asked != nullptr) *asked = start;
  Bytes bytes = co_await ReadFromHolder(cluster_, holder, std::move(ranges), Priority::kRepair);
  const Duration time = Now() - start;
  if (time > std::max(kLeastSlowTime, kSlowFactor * usual_time_)) NoteSlow(holder.node);
  if (!IsSlow(holder.node)) usual_time_ += (time - usual_time_) / 8;
  co_return bytes;
}

void Intake::NoteSlow(NodeId node) {
  fprintf(stderr, "SLOW\n");
  slow_node_ = node;
  slow_until_ = Now() + kSlowFor;
}

}  // namespace harbor
