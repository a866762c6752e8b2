#include "storage/blocks/copy_reads.h"

#include "storage/blocks/bad_pages.h"
#include "storage/blocks/copy_files.h"

namespace harbor {

Joined ReadJoined(File& file, std::span<const ByteRange> ranges, Bytes room) {
  Joined joined{std::move(room)};
  for (const ByteRange& range : ranges) {
    const size_t before = joined.bytes.size();
    joined.unreadable_until = std::max(
        joined.unreadable_until, ReadAroundBadPages(file, joined.bytes, range.offset, range.size));
    const size_t size = joined.bytes.size() - before;
    if (size == range.size) continue;
    joined.early_end = std::min(range.offset + size, joined.early_end.value_or(UINT64_MAX));
  }
  return joined;
}

// A try that must not wait still starts the read. So the disk works on all misses side by side.
EachRead ReadEach(Disk& disk, std::span<const CopyRange> reads) {
  std::vector<Bytes> replies(reads.size());
  OpenTables::Files cached;
  for (const bool may_wait : {false, true}) {
    for (size_t i = 0; i < reads.size(); ++i) {
      if (!replies[i].empty()) continue;
      const auto [offset, size] = reads[i].range;
      try {
        const auto known = cached.find(reads[i].copy);
        const auto file =
            known != cached.end() ? known->second : disk.OpenToRead(PathOf(reads[i].copy));
        Bytes bytes = may_wait ? file->Read(offset, size) : Bytes(size, '\0');
        if (!may_wait && !file->ReadCached(bytes, offset)) continue;
        replies[i] = std::move(bytes);
        if (!may_wait && file->IsInMemory(offset, size)) cached.emplace(reads[i].copy, file);
      } catch (const Error&) {
        replies[i].clear();
      }
    }
  }
  for (size_t i = 0; i < reads.size(); ++i) {
    replies[i] = CutAsAsked(reads[i], std::move(replies[i]));
  }
  return {std::move(replies), std::move(cached)};
}

Bytes CutAsAsked(const CopyRange& read, Bytes bytes) {
  if (!read.cut) return bytes;
  const CellCut& cut = *read.cut;
  return cut.format.CheckedPayload(cut.data_block, read.range.offset, bytes, cut.payload.offset,
                                   cut.payload.size);
}

Bytes SumOf(BytesView joined, std::span<const ByteRange> ranges, const CellSum& sum) {
  if (ranges.empty() || ranges.size() != sum.factors.size()) {
    Fail(Fault::kInvalid, "a sum needs ranges, and a factor for each");
  }
  const size_t size = joined.size() / ranges.size();
  Bytes total(size, '\0');
  for (size_t i = 0; i < ranges.size(); ++i) {
    const BytesView cells = joined.substr(i * size, size);
    if (ranges[i].size != size || !sum.format.Intact(ranges[i].offset, cells)) {
      Fail(Fault::kIo, "a cell is missing or damaged");
    }
    AddScaled(total, cells, sum.factors[i]);
  }
  return total;
}

size_t Clip(std::vector<ByteRange>& ranges, uint64_t length) {
  size_t total = 0;
  for (ByteRange& range : ranges) {
    range.offset = std::min(range.offset, length);
    range.size = std::min(range.size, length - range.offset);
    total += range.size;
  }
  if (total > kMaxMessageBytes) Fail(Fault::kInvalid, "{} bytes are too many to read", total);
  return total;
}

size_t LikelyBytes(std::span<const ByteRange> ranges) {
  size_t total = 0;
  for (const ByteRange& range : ranges) {
    if (range.size < kMaxMessageBytes) total += range.size;
  }
  return total;
}

}  // namespace harbor
