#include "core/erasure/stripe.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "core/base/checksum.h"
#include "core/erasure/overlap.h"

namespace harbor {
namespace {

static_assert(std::endian::native == std::endian::little, "stored numbers are little-endian");

constexpr uint8_t kBlockVersion = 1;

struct Header {
  uint32_t block_checksum;  // Of the block's place, the rest of the header, and the contents.
  uint8_t version : 4;
  uint8_t overlap : 4;  // A release that does not know it sees another version.
  uint8_t index;
  Code code;
  // XORed with the checksum seed, so that a search does not take users' bytes for headers.
  uint32_t masked_payload_size;
  uint32_t stripe_checksum;  // The writer's, of the stripe's place and its whole payload.
};
static_assert(sizeof(Header) == kBlockHeaderBytes);

Header HeaderOf(BytesView block) {
  Header header;
  std::memcpy(&header, block.data(), sizeof header);
  return header;
}

uint32_t BlockChecksum(BytesView block, uint32_t seed) {
  return Crc32c(block.substr(sizeof(Header::block_checksum)), seed);
}

// A row of the Cauchy matrix does not depend on how many follow it, so the first k+m stay the same.
Coder CoderWith(Code code, size_t extras) {
  return {{code.k, static_cast<uint8_t>(code.m + extras)}, Layout::kBlocks};
}

// Writes the data blocks that are not `present` into `payload`, which has the others.
void DecodeMissing(Code code, BlockSet present, std::span<const char* const> contents, size_t size,
                   Bytes& payload) {
  std::vector<Part> missing;
  std::vector<char*> out;
  for (uint8_t index = 0; index < code.k; ++index) {
    if (present[index]) continue;
    missing.push_back({index, 0});
    out.push_back(payload.data() + index * size);
  }
  if (missing.empty()) return;
  const auto recipe = CoderWith(code, MostExtras(code)).Plan(present, missing);
  HARBOR_CHECK(recipe != nullptr);
  std::vector<const char*> in;
  for (const Part part : recipe->inputs()) {
    in.push_back(contents[part.block]);
  }
  recipe->Run(in, out, size);
}

}  // namespace

uint32_t ChecksumSeed(const StripeId& stripe) {
  const CopyId& id = stripe.extent;
  const std::array<uint64_t, 4> place = {uint64_t{Raw(id.log)} << 8 | Raw(id.kind), Raw(id.epoch),
                                         id.serial, stripe.offset};
  return Crc32c({reinterpret_cast<const char*>(place.data()), sizeof place});
}

size_t BlockSize(Code code, size_t payload_size) {
  return kBlockHeaderBytes + (payload_size + code.k - 1) / code.k;
}

size_t MostLate(Code code) { return std::min<size_t>((code.m + 1) / 2, kMaxWidth - code.width()); }

size_t MostExtras(Code code) {
  return std::min<size_t>(MostLate(code) + (code.k == 1 ? code.m : 0), kMaxWidth - code.width());
}

std::vector<Bytes> EncodeStripe(Code code, const StripeId& stripe, BytesView payload,
                                size_t extras) {
  return EncodeOverlapping(code, stripe, payload, extras, 0);
}

std::vector<Bytes> EncodeOverlapping(Code code, const StripeId& stripe, BytesView payload,
                                     size_t extras, size_t overlap) {
  HARBOR_CHECK(payload.size() <= kMaxMessageBytes && code.width() <= kMaxWidth);
  HARBOR_CHECK(extras <= MostExtras(code) && overlap <= kMostOverlap);
  const size_t size = BlockSize(code, payload.size()) - kBlockHeaderBytes;
  std::vector<Bytes> blocks(code.width() + extras);
  std::array<char*, kMaxWidth> contents;
  for (size_t index = 0; index < blocks.size(); ++index) {
    Bytes& block = blocks[index];
    block.reserve(kBlockHeaderBytes + size);
    block.resize(kBlockHeaderBytes);
    const size_t start = code.k == 1 ? 0 : index * size;
    if (start < payload.size()) block.append(payload.substr(start, size));
    block.resize(kBlockHeaderBytes + size);
    contents[index] = block.data() + kBlockHeaderBytes;
  }
  if (code.k > 1 && code.m > 0) {
    const std::span all(contents);
    CoderWith(code, extras)
        .Encoder()
        ->Run(all.first(code.k), all.subspan(code.k, code.m + extras), size);
  }

  const uint32_t seed = ChecksumSeed(stripe);
  Header header{.version = kBlockVersion,
                .overlap = static_cast<uint8_t>(overlap),
                .code = code,
                .masked_payload_size = static_cast<uint32_t>(payload.size()) ^ seed,
                .stripe_checksum = Crc32c(payload, seed)};
  for (Bytes& block : blocks) {
    std::memcpy(block.data(), &header, sizeof header);
    const uint32_t checksum = BlockChecksum(block, seed);
    std::memcpy(block.data(), &checksum, sizeof checksum);
    ++header.index;
  }
  return blocks;
}

std::optional<size_t> ClaimedBlockSize(BytesView bytes, const StripeId& stripe) {
  if (bytes.size() < kBlockHeaderBytes) return std::nullopt;
  const Header header = HeaderOf(bytes);
  const Code code = header.code;
  if (code.k == 0 || code.width() > kMaxWidth || header.index >= code.width() + MostExtras(code)) {
    return std::nullopt;
  }
  const size_t payload_size = header.masked_payload_size ^ ChecksumSeed(stripe);
  if (payload_size > kMaxMessageBytes) return std::nullopt;
  return BlockSize(code, payload_size);
}

std::optional<Block> ParseAnyBlock(BytesView bytes, const StripeId& stripe) {
  const std::optional<size_t> size = ClaimedBlockSize(bytes, stripe);
  if (!size || *size > bytes.size()) return std::nullopt;
  const BytesView stored = bytes.substr(0, *size);
  const Header header = HeaderOf(stored);
  if (header.block_checksum != BlockChecksum(stored, ChecksumSeed(stripe))) return std::nullopt;
  if (header.version != kBlockVersion) {
    Fail(Fault::kRefused, "a block has format version {}; this build reads version {}",
         uint8_t{header.version}, kBlockVersion);
  }
  return Block{header.index, stored, header.code};
}

std::optional<Block> ParseBlock(BytesView bytes, const StripeId& stripe, size_t index) {
  if (bytes.size() < kBlockHeaderBytes || HeaderOf(bytes).index != index) return std::nullopt;
  return ParseAnyBlock(bytes, stripe);
}

uint8_t OverlapOf(const Block& block) { return HeaderOf(block.stored).overlap; }

// A block that overlaps others counts as if it came in the place of the first of those.
bool HasBlockAfter(BytesView copy, const CopyId& extent, size_t index, uint64_t offset,
                   size_t count) {
  size_t found = 0;
  for (uint64_t at = offset + 1; at + kBlockHeaderBytes <= copy.size(); ++at) {
    const std::optional<Block> block = ParseBlock(copy.substr(at), {extent, at}, index);
    if (block && ++found >= count + OverlapOf(*block)) return true;
  }
  return false;
}

Bytes DecodeStripe(Code code, const StripeId& stripe, std::span<const Block> blocks) {
  BlockSet present;
  std::array<const char*, kMaxWidth> contents{};
  const Header first = blocks.empty() ? Header{} : HeaderOf(blocks[0].stored);
  for (const Block& block : blocks) {
    const Header header = HeaderOf(block.stored);
    if (header.code != code || header.index != block.index ||
        header.stripe_checksum != first.stripe_checksum ||
        block.stored.size() != blocks[0].stored.size()) {
      Fail(Fault::kCorrupt, "the blocks at offset {} are not of one stripe", stripe.offset);
    }
    present.set(block.index);
    contents[block.index] = block.stored.data() + kBlockHeaderBytes;
  }
  if (present.count() < code.k) {
    Fail(Fault::kUnavailable, "a stripe has {} of the {} blocks it needs", present.count(), code.k);
  }

  const size_t size = blocks[0].stored.size() - kBlockHeaderBytes;
  Bytes payload;
  if (code.k == 1) {
    payload = blocks[0].stored.substr(kBlockHeaderBytes);
  } else {
    payload.resize(size * code.k);
    for (size_t index = 0; index < code.k; ++index) {
      if (present[index]) std::memcpy(payload.data() + index * size, contents[index], size);
    }
    DecodeMissing(code, present, contents, size, payload);
  }

  const uint32_t seed = ChecksumSeed(stripe);
  payload.resize(std::min<size_t>(payload.size(), first.masked_payload_size ^ seed));
  if (Crc32c(payload, seed) != first.stripe_checksum) {
    Fail(Fault::kCorrupt, "the stripe at offset {} fails its writer's checksum", stripe.offset);
  }
  return payload;
}

}  // namespace harbor
