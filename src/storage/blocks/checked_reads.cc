#include "storage/blocks/checked_reads.h"

#include "core/base/checksum.h"
#include "storage/blocks/copy_files.h"

namespace harbor {
namespace {

constexpr size_t kChecksumBytes = sizeof(uint32_t);
constexpr size_t kCellsPerRead = 256;
// Enough for 256 GiB of copies.
constexpr size_t kMaxKnownBytes = 256 * kMiB;

Bytes ChecksumsIn(BytesView cells, size_t cell_bytes) {
  Bytes checksums;
  for (size_t end = cell_bytes; end <= cells.size(); end += cell_bytes) {
    checksums += cells.substr(end - kChecksumBytes, kChecksumBytes);
  }
  return checksums;
}

[[noreturn]] void FailAsForeign(const CopyId& copy) {
  Fail(Fault::kIo, "{} is not its writer's copy", PathOf(copy));
}

}  // namespace

Task<Bytes> CheckedReads::Read(ReadCheckedRanges request) {
  const size_t cell = request.cell_bytes;
  if (cell < kChecksumBytes || request.copy_bytes % cell != 0) {
    Fail(Fault::kInvalid, "{} bytes are not cells of {}", request.copy_bytes, cell);
  }
  for (const auto& [offset, size] : request.ranges) {
    if (offset % cell != 0 || size % cell != 0 || offset > request.copy_bytes) {
      Fail(Fault::kInvalid, "{} bytes at {} are not cells of the copy", size, offset);
    }
  }
  const Checksums all = co_await ChecksumsOf(request);
  Bytes expected;
  for (const auto& [offset, size] : request.ranges) {
    expected.append(*all, offset / cell * kChecksumBytes, size / cell * kChecksumBytes);
  }
  Bytes cells = co_await source_({request.copy, request.ranges, request.priority});
  if (ChecksumsIn(cells, cell) != expected) FailAsForeign(request.copy);
  co_return cells;
}

Task<CheckedReads::Checksums> CheckedReads::ChecksumsOf(const ReadCheckedRanges& request) {
  const std::pair key(request.copy, request.copy_checksum);
  const size_t size = request.copy_bytes / request.cell_bytes * kChecksumBytes;
  const auto found = known_.find(key);
  if (found != known_.end() && found->second->size() == size) co_return found->second;

  const auto checksums = std::make_shared<Bytes>();
  const uint64_t window = kCellsPerRead * request.cell_bytes;
  for (uint64_t offset = 0; offset < request.copy_bytes; offset += window) {
    const ByteRange range{offset, std::min(window, request.copy_bytes - offset)};
    const Bytes cells = co_await source_({request.copy, {range}, request.priority});
    if (cells.size() != range.size) FailAsForeign(request.copy);
    *checksums += ChecksumsIn(cells, request.cell_bytes);
  }
  if (Crc32c(*checksums) != request.copy_checksum) FailAsForeign(request.copy);

  // Starting afresh also drops those of deleted copies.
  if (known_bytes_ > kMaxKnownBytes) {
    known_.clear();
    known_bytes_ = 0;
  }
  if (known_.emplace(key, checksums).second) known_bytes_ += size;
  co_return checksums;
}

}  // namespace harbor
