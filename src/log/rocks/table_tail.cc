#include "log/rocks/table_tail.h"

#include <openssl/sha.h>

#include <array>
#include <cstring>
#include <span>

#include "core/base/varint.h"

namespace harbor {
namespace {

// A type of checksum, then the places of the list of blocks and of the index, a version and a
// magic.
constexpr size_t kFooterBytes = 53;
constexpr size_t kIdentityBytes = 16;

uint64_t TakeNumber(BytesView& in) { return TakeVarint(in, UINT64_MAX, "a number in a table"); }

BytesView Take(BytesView& in, uint64_t size) {
  if (size > in.size()) Fail(Fault::kCorrupt, "a table's block is cut short");
  const BytesView taken = in.substr(0, size);
  in.remove_prefix(size);
  return taken;
}

// `place` is an offset in the table and a size.
BytesView BlockAt(BytesView place, BytesView end, uint64_t end_offset) {
  const uint64_t offset = TakeNumber(place);
  if (offset < end_offset) Fail(Fault::kCorrupt, "a table's properties are too far from its end");
  Take(end, offset - end_offset);
  return Take(end, TakeNumber(place));
}

// A block has entries, whose keys share a start with the one before, then offsets and their count.
BytesView ValueIn(BytesView block, BytesView wanted) {
  uint32_t offsets = 0;
  if (block.size() < sizeof offsets) Fail(Fault::kCorrupt, "a table's block is cut short");
  std::memcpy(&offsets, block.data() + block.size() - sizeof offsets, sizeof offsets);
  BytesView entries = Take(block, block.size() - (offsets + uint64_t{1}) * sizeof offsets);
  for (Bytes key; !entries.empty();) {
    key.resize(TakeVarint(entries, key.size(), "the shared part of a key"));
    const uint64_t own_bytes = TakeNumber(entries);
    const uint64_t value_bytes = TakeNumber(entries);
    key += Take(entries, own_bytes);
    const BytesView value = Take(entries, value_bytes);
    if (key == wanted) return value;
  }
  Fail(Fault::kCorrupt, "a table lacks {}", wanted);
}

}  // namespace

TableEnd ParseTableEnd(BytesView end, uint64_t table_size) {
  if (end.size() < kFooterBytes) Fail(Fault::kCorrupt, "a table is too short");
  const uint64_t end_offset = table_size - end.size();
  const BytesView blocks = BlockAt(end.substr(end.size() - kFooterBytes + 1), end, end_offset);
  const BytesView properties = BlockAt(ValueIn(blocks, "rocksdb.properties"), end, end_offset);
  ValueIn(properties, "rocksdb.creating.session.identity");
  BytesView data_size = ValueIn(properties, "rocksdb.data.size");

  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(end.data()), end.size(), digest.data());
  return {fmt::format("{:02x}", fmt::join(std::span(digest).first(kIdentityBytes), "")),
          TakeVarint(data_size, table_size - kFooterBytes, "the size of a table's rows")};
}

}  // namespace harbor
