#include "log/rocks/table_format.h"

#include <openssl/sha.h>
#include <rocksdb/table.h>
#include <zstd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <ranges>
#include <span>

#include "core/base/varint.h"

// These are part of the tables' format. The library exports them, but installs no header for them.
namespace rocksdb {
uint64_t Hash64(const char* data, size_t size);
uint32_t ComputeBuiltinChecksum(ChecksumType type, const char* data, size_t size);
}  // namespace rocksdb

namespace harbor {
namespace {

// A kind of checksum, then the places of the list of blocks and of the index, a version and a
// magic.
constexpr size_t kFooterBytes = 53;
constexpr size_t kVersionInFooter = 41;
constexpr size_t kIdentityBytes = 16;
// A stored key ends in a byte for its kind of row, and seven for its sequence number.
constexpr size_t kKeyEndBytes = 8;
constexpr char kDeletedRow = 0;
constexpr char kPutRow = 1;

void Expect(bool holds, std::string_view what) {
  if (!holds) Fail(Fault::kCorrupt, "a table's {} is not as expected", what);
}

uint64_t TakeNumber(BytesView& in) { return TakeVarint(in, UINT64_MAX, "a number in a table"); }

BytesView Take(BytesView& in, uint64_t size) {
  Expect(size <= in.size(), "block size");
  const BytesView taken = in.substr(0, size);
  in.remove_prefix(size);
  return taken;
}

uint32_t WordAt(BytesView bytes, size_t offset) {
  Take(bytes, offset);
  uint32_t word = 0;
  std::memcpy(&word, Take(bytes, sizeof word).data(), sizeof word);
  return word;
}

BlockPlace TakePlace(BytesView& in) {
  const uint64_t offset = TakeNumber(in);
  return {offset, TakeVarint(in, UINT32_MAX, "the size of a block")};
}

BytesView RowKeyOf(BytesView stored_key) {
  return Take(stored_key, stored_key.size() - kKeyEndBytes);
}

// Entries, whose keys share a start with the one before. Then the offsets of the *restarts*, which
// are entries that share nothing, and their count.
class Block {
 public:
  explicit Block(BytesView bytes) : restarts_(WordAt(bytes, bytes.size() - sizeof(uint32_t))) {
    entries_ = Take(bytes, bytes.size() - (restarts_ + 1) * sizeof(uint32_t));
    offsets_ = bytes;
    if (entries_.empty()) restarts_ = 0;
  }

  size_t restarts() const { return restarts_; }
  BytesView From(size_t restart) const {
    BytesView rest = entries_;
    Take(rest, restart < restarts_ ? WordAt(offsets_, restart * sizeof(uint32_t)) : rest.size());
    return rest;
  }

  // The first restart at which `is_before` is false. It is given the entries from there on.
  template <class Test>
  size_t FirstNot(Test is_before) const {
    const auto all = std::views::iota(size_t{0}, restarts_);
    return std::ranges::partition_point(all, [&](size_t i) { return is_before(From(i)); }) -
           all.begin();
  }

 private:
  size_t restarts_;
  BytesView entries_;
  BytesView offsets_;
};

// Changes `key` from the last entry's to this one's, and yields the value.
BytesView TakeEntry(BytesView& entries, Bytes& key) {
  key.resize(TakeVarint(entries, key.size(), "the shared part of a key"));
  const uint64_t own_bytes = TakeNumber(entries);
  const uint64_t value_bytes = TakeNumber(entries);
  key += Take(entries, own_bytes);
  return Take(entries, value_bytes);
}

BytesView TakeRestartKey(BytesView& entries, bool values_have_sizes) {
  TakeVarint(entries, 0, "the shared part of a restart");
  const uint64_t key_bytes = TakeNumber(entries);
  if (values_have_sizes) TakeNumber(entries);
  return Take(entries, key_bytes);
}

BytesView TakeIndexKey(BytesView& entries, IndexFormat format) {
  const BytesView key = TakeRestartKey(entries, format.values_have_sizes);
  return format.keys_have_numbers ? RowKeyOf(key) : key;
}

// Each entry of an index is a restart. Its key is at or after all in its block, and before the
// next.
std::pair<BytesView, BlockPlace> IndexEntry(const Block& index, IndexFormat format, size_t number) {
  BytesView entry = index.From(number);
  const BytesView key = TakeIndexKey(entry, format);
  const BlockPlace place = TakePlace(entry);
  Expect(entry.size() == index.From(number + 1).size(), "spacing of restarts");
  return {key, place};
}

// The entries of a block that lies in the table's last bytes.
class NamedValues {
 public:
  NamedValues(BlockPlace place, BytesView end, uint64_t end_offset) {
    Take(end, place.offset - end_offset);
    BytesView entries = Block(Take(end, place.size)).From(0);
    for (Bytes name; !entries.empty();) {
      const BytesView value = TakeEntry(entries, name);
      values_[name] = value;
    }
  }

  BytesView operator[](const Bytes& name) const {
    Expect(values_.contains(name), name);
    return values_.at(name);
  }
  uint64_t Number(const Bytes& name) const {
    BytesView value = (*this)[name];
    return TakeNumber(value);
  }
  std::optional<BlockPlace> Place(const Bytes& name) const {
    if (!values_.contains(name)) return std::nullopt;
    BytesView value = values_.at(name);
    return TakePlace(value);
  }

 private:
  std::map<Bytes, BytesView> values_;
};

std::string IdentityOf(BytesView end) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(end.data()), end.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(kIdentityBytes), ""));
}

}  // namespace

TableEnd ParseTableEnd(BytesView end, uint64_t table_size) {
  Expect(end.size() >= kFooterBytes, "size");
  const uint64_t end_offset = table_size - end.size();
  BytesView footer = end.substr(end.size() - kFooterBytes);
  Expect(WordAt(footer, kVersionInFooter) == kTableFormatVersion, "version");
  TableEnd parsed{.identity = IdentityOf(end)};
  parsed.checksum_kind = Take(footer, 1).front();
  const NamedValues blocks(TakePlace(footer), end, end_offset);
  parsed.index = TakePlace(footer);
  parsed.filter = blocks.Place("partitionedfilter.rocksdb.BuiltinBloomFilter");
  parsed.filter_has_pieces = parsed.filter.has_value();
  if (!parsed.filter) parsed.filter = blocks.Place("fullfilter.rocksdb.BuiltinBloomFilter");
  parsed.range_deletes = blocks.Place("rocksdb.range_del");

  const NamedValues properties(blocks.Place("rocksdb.properties").value_or(BlockPlace{}), end,
                               end_offset);
  Expect(!properties["rocksdb.creating.session.identity"].empty(), "writer");
  parsed.tail_offset = properties.Number("rocksdb.data.size");
  Expect(parsed.tail_offset <= table_size - kFooterBytes, "size of rows");
  parsed.index_format = {
      .keys_have_numbers = properties.Number("rocksdb.index.key.is.user.key") == 0,
      .values_have_sizes = properties.Number("rocksdb.index.value.is.delta.encoded") == 0};
  parsed.index_has_pieces = WordAt(properties["rocksdb.block.based.table.index.type"], 0) ==
                            rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  return parsed;
}

std::optional<Bytes> UnpackBlock(const TableEnd& end, BytesView stored, size_t most_bytes) {
  BytesView trailer = stored;
  BytesView packed = Take(trailer, stored.size() - kBlockTrailerBytes);
  Expect(rocksdb::ComputeBuiltinChecksum(static_cast<rocksdb::ChecksumType>(end.checksum_kind),
                                         stored.data(), packed.size() + 1) == WordAt(trailer, 1),
         "checksum");
  if (trailer.front() == rocksdb::kNoCompression) return Bytes(packed);
  Expect(trailer.front() == rocksdb::kZSTD, "compression");
  const uint64_t size = TakeNumber(packed);
  if (size > most_bytes) return std::nullopt;
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  Bytes block(size, '\0');
  Expect(
      ZSTD_decompressDCtx(context.get(), block.data(), size, packed.data(), packed.size()) == size,
      "compressed block");
  return block;
}

uint64_t GuessUnpackedBytes(BytesView stored) {
  const std::optional<uint64_t> size = TryTakeVarint(stored);
  return size && *size == ZSTD_getFrameContentSize(stored.data(), stored.size()) ? *size : 0;
}

std::optional<BlockPlace> SeekInIndex(BytesView index, IndexFormat format, BytesView row_key) {
  const Block block(index);
  const size_t found =
      block.FirstNot([&](BytesView entry) { return TakeIndexKey(entry, format) < row_key; });
  if (found == block.restarts()) return std::nullopt;
  return IndexEntry(block, format, found).second;
}

std::vector<std::pair<BytesView, BlockPlace>> ListIndex(BytesView index, IndexFormat format) {
  const Block block(index);
  std::vector<std::pair<BytesView, BlockPlace>> entries;
  entries.reserve(block.restarts());
  for (size_t i = 0; i < block.restarts(); ++i) {
    entries.push_back(IndexEntry(block, format, i));
  }
  return entries;
}

std::optional<StoredRow> SeekInRows(BytesView block, BytesView row_key) {
  const Block rows(block);
  const size_t after = rows.FirstNot([&](BytesView entry) {
    return RowKeyOf(TakeRestartKey(entry, /*values_have_sizes=*/true)) < row_key;
  });
  Bytes key;
  for (BytesView entries = rows.From(after > 0 ? after - 1 : 0); !entries.empty();) {
    const BytesView value = TakeEntry(entries, key);
    const auto order = RowKeyOf(key) <=> row_key;
    if (order < 0) continue;
    if (order > 0) break;
    const char kind = key[row_key.size()];
    Expect(kind == kDeletedRow || kind == kPutRow, "kind of row");
    return StoredRow{.deleted = kind == kDeletedRow, .value = value};
  }
  return std::nullopt;
}

std::vector<std::pair<Bytes, BytesView>> ListRangeDeletes(BytesView block) {
  std::vector<std::pair<Bytes, BytesView>> ranges;
  Bytes key;
  for (BytesView entries = Block(block).From(0); !entries.empty();) {
    const BytesView end = TakeEntry(entries, key);
    ranges.emplace_back(RowKeyOf(key), end);
  }
  return ranges;
}

FilterKey::FilterKey(BytesView row_key) : hash_(rocksdb::Hash64(row_key.data(), row_key.size())) {}

uint64_t FilterKey::LineIn(uint64_t filter_size) const {
  const uint64_t lines = (filter_size - kNoteBytes) / kLineBytes;
  return ((hash_ & UINT32_MAX) * lines >> 32) * kLineBytes;
}

bool FilterKey::HasBits(BytesView line, int bits) const {
  for (uint32_t hash = hash_ >> 32; bits > 0; --bits, hash *= 0x9e3779b9) {
    const uint32_t bit = hash >> 23;
    if ((line[bit / 8] >> (bit % 8) & 1) == 0) return false;
  }
  return true;
}

// The note names the kind of filter in two bytes, and the bits for a key in the next.
int FilterKey::BitsByNote(BytesView note) {
  constexpr int kMostBits = 30;
  const int bits = static_cast<uint8_t>(note[2]);
  Expect(note[0] == '\xff' && note[1] == 0 && bits >= kLeastBits && bits <= kMostBits &&
             note[3] == 0 && note[4] == 0,
         "filter");
  return bits;
}

int FilterKey::BitsOf(BytesView filter) {
  Expect(filter.size() >= kLineBytes + kNoteBytes, "size of filter");
  return BitsByNote(filter.substr(filter.size() - kNoteBytes));
}

bool FilterKey::MayBeIn(BytesView filter) const {
  const int bits = BitsOf(filter);
  return HasBits(filter.substr(LineIn(filter.size())), bits);
}

}  // namespace harbor
