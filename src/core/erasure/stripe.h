#pragma once

// Stripes of logs and directories: one commit each, in blocks that describe themselves.

#include <optional>
#include <span>
#include <vector>

#include "core/erasure/coder.h"

namespace harbor {

enum class StreamKind : uint8_t { kDirectory = 1, kLog = 2, kTable = 3 };

// Names one node's stored share of an extent, and is never reused. An extent is named by the id of
// its original copies; a rebuilt copy gets a new one.
struct CopyId {
  LogId log{};
  Epoch epoch{};  // Of the owner that made it.
  uint64_t serial = 0;
  StreamKind kind{};

  auto operator<=>(const CopyId&) const = default;
  HARBOR_FIELDS(log, epoch, serial, kind);
};

// The blocks of a stripe have one size, so they start at one offset in every copy.
struct StripeId {
  CopyId extent;
  uint64_t offset = 0;
};

// Starts the checksum of anything stored at this place, so that bytes from elsewhere fail it.
uint32_t ChecksumSeed(const StripeId& stripe);

// A block that passed its checksum. Points into the bytes it was parsed from.
struct Block {
  size_t index = 0;
  BytesView stored;  // Header and contents. The next stripe starts after it.
  Code code;
};

constexpr size_t kBlockHeaderBytes = 16;

// The stored size of each block of a stripe with this much payload.
size_t BlockSize(Code code, size_t payload_size);

// How many holders a commit may do without: 1 for three copies, and 2 for RS(10,4).
size_t MostLate(Code code);
// How many further parity blocks a stripe may have: those, and with whole copies m more.
size_t MostExtras(Code code);

// The k+m blocks of a stripe and `extras` more, ready to store. Any k of them decode.
std::vector<Bytes> EncodeStripe(Code code, const StripeId& stripe, BytesView payload,
                                size_t extras = 0);

// The block at the start of `bytes`, if it is whole, intact, and the one named. Throws kRefused if
// it is intact but of another version, since that must not pass for damage.
std::optional<Block> ParseBlock(BytesView bytes, const StripeId& stripe, size_t index);

// The same for a copy whose index and code are not known. The block tells them.
std::optional<Block> ParseAnyBlock(BytesView bytes, const StripeId& stripe);

// The stored size that the header at the start of `bytes` claims. Nothing has checked it.
std::optional<size_t> ClaimedBlockSize(BytesView bytes, const StripeId& stripe);

// Whether `copy`, a whole copy from its start, holds `count` intact blocks that start after
// `offset`.
bool HasBlockAfter(BytesView copy, const CopyId& extent, size_t index, uint64_t offset,
                   size_t count = 1);

// The payload, checked against the writer's checksum. Blocks may come in any order, with repeats.
// Throws kUnavailable with fewer than k distinct blocks, and kCorrupt on a mismatch.
Bytes DecodeStripe(Code code, const StripeId& stripe, std::span<const Block> blocks);

}  // namespace harbor
