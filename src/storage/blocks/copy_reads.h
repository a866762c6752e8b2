#pragma once

// Reading several ranges of a copy's file.

#include "core/runtime/disk.h"
#include "storage/blocks/messages.h"
#include "storage/blocks/open_tables.h"

namespace harbor {

struct Joined {
  Bytes bytes;
  std::optional<uint64_t> early_end;  // Set if the file ends before a range does.
  uint64_t unreadable_until = 0;      // As ReadAroundBadPages yields it.
};

// Blocks. The bytes are put in `room`.
Joined ReadJoined(File& file, std::span<const ByteRange> ranges, Bytes room);

struct EachRead {
  std::vector<Bytes> replies;
  OpenTables::Files cached;  // Those that had a range in memory.
};

// Blocks. As ReadCopies.
EachRead ReadEach(Disk& disk, std::span<const CopyRange> reads);
// The reply to a read that has found these bytes.
Bytes CutAsAsked(const CopyRange& read, Bytes bytes);

// The weighted sum of the ranges in `joined`. Throws kIo unless they are all there, and intact.
Bytes SumOf(BytesView joined, std::span<const ByteRange> ranges, const CellSum& sum);

// Cuts the ranges to a copy's length, and yields their total. Throws kInvalid if that is too much.
size_t Clip(std::vector<ByteRange>& ranges, uint64_t length);

// For a copy of unknown length. A range that no message could hold means "to the end".
size_t LikelyBytes(std::span<const ByteRange> ranges);

}  // namespace harbor
