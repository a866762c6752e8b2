#include "log/landing/stream_records.h"

#include "log/commit/record_limits.h"
#include "log/format/formats.h"

namespace harbor {
namespace {

// Less takes a page of each holder's journal either way.
constexpr size_t kLeastCompressedBytes = 4 * kKiB;

Task<> ReadExtent(LogContext& context, Extent extent, StoredPieces& pieces) {
  for (uint64_t offset = 0; offset < extent.length;) {
    std::vector<Stripe> stripes =
        co_await ReadStripes(context.cluster, extent, offset, context.options.extent_bytes,
                             Priority::kRead, context.ReportDamage());
    offset = stripes.back().next_offset;
    // Heirs are waiting, and a stream's extents unpack to many megabytes.
    StoredPieces more =
        co_await Blocking([keys = context.cluster.stripe_keys(), stripes = std::move(stripes)] {
          StoredPieces all;
          for (const Stripe& stripe : stripes) {
            std::ranges::move(PiecesIn(keys, stripe), std::back_inserter(all));
          }
          return all;
        });
    std::ranges::move(more, std::back_inserter(pieces));
  }
}

}  // namespace

bool RecordRoom::TryToAdd(const Piece& piece) {
  HARBOR_CHECK(BytesInRecord(piece) <= kMaxRecordBytes);
  if (used_ + BytesInRecord(piece) > kMaxRecordBytes) return false;
  used_ += BytesInRecord(piece);
  return true;
}

Chunk RecordOf(const std::vector<Piece>& pieces, Position position) {
  Chunk record{.first = position, .last = position, .bytes = Pack(pieces)};
  HARBOR_CHECK(record.bytes.size() <= kMaxRecordBytes);
  size_t tiny_bytes = 0;
  for (const Piece& piece : pieces) {
    if (IsTinyAndPlain(piece.chunk)) tiny_bytes += piece.chunk.bytes.size();
  }
  if (record.bytes.size() >= kLeastCompressedBytes && 4 * tiny_bytes > record.bytes.size()) {
    CompressIfPlain(record);
  }
  return record;
}

std::vector<Piece> PiecesOf(const Chunk& record) {
  const Bytes plain = record.compressed ? Decompress(record.bytes) : Bytes();
  return UnpackWhole<std::vector<Piece>>("a landing record",
                                         record.compressed ? plain : record.bytes);
}

StoredPieces PiecesIn(const StripeKeys& keys, const Stripe& stripe) {
  StoredPieces pieces;
  for (const Chunk& record : UnpackStripe<LogStripe>(keys, stripe).chunks) {
    for (Piece& piece : PiecesOf(record)) {
      pieces.emplace_back(std::move(piece), record.first);
    }
  }
  return pieces;
}

Task<StoredPieces> ReadPieces(LogContext& context, std::vector<Extent> extents) {
  StoredPieces pieces;
  Gather<> reads;
  for (Extent& extent : extents) {
    reads.Add(0, ReadExtent(context, std::move(extent), pieces));
  }
  while (auto read = co_await reads.Next()) {
    *read->result;
  }
  co_return pieces;
}

void DropRepeats(std::vector<Chunk>& chunks_of_grant) {
  const auto span = [](const Chunk& chunk) { return std::pair(chunk.first, chunk.last); };
  std::ranges::sort(chunks_of_grant, {}, span);
  const auto repeats = std::ranges::unique(chunks_of_grant, {}, span);
  chunks_of_grant.erase(repeats.begin(), repeats.end());
}

Mishaps MishapsToTell(Mishaps recorded, const Lineage& ancestors, Epoch since) {
  const auto later = std::ranges::find_if(
      ancestors, [since](const Ancestor& one) { return one.last.epoch >= since; });
  if (later != ancestors.begin() && later != ancestors.end() && later->last.epoch != since) {
    recorded.lost_in = std::max(recorded.lost_in, later->last.epoch);
  }
  return recorded;
}

}  // namespace harbor
