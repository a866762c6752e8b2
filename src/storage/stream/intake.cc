#include "storage/stream/intake.h"

#include "storage/stream/holder_read.h"

namespace harbor {
namespace {

// A helper that answers, but this much later than the others, would set the pace of the rebuild.
constexpr int kSlowFactor = 5;
constexpr Duration kLeastSlowTime = 300ms;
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
  const Duration limit = std::max(kLeastSlowTime, kSlowFactor * usual_time_);
  // The piece that makes a node slow counts too, or nothing would once all have become slower.
  if (!IsSlow(holder.node)) usual_time_ += (std::min(time, limit) - usual_time_) / 8;
  if (time > limit) NoteSlow(holder.node);
  co_return bytes;
}

void Intake::NoteSlow(NodeId node) {
  slow_node_ = node;
  slow_until_ = Now() + kSlowFor;
}

bool Intake::IsSlow(NodeId node) const {
  return cluster_.Slow(node) || (node == slow_node_ && Now() < slow_until_);
}

}  // namespace harbor
