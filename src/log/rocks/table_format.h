#pragma once

// Reads RocksDB's block-based tables, as far as a lookup of one row needs. A table's *tail* is all
// that follows its rows: filters, indexes, range deletes and properties. Whatever is damaged, or is
// not as Harbor has RocksDB write it, throws kCorrupt.

#include <optional>
#include <vector>

#include "core/base/types.h"

namespace harbor {

constexpr uint32_t kTableFormatVersion = 5;
// So many of a table's last bytes hold its properties and its footer.
constexpr size_t kTableEndBytes = 4 * kKiB;
// A kind of compression and a checksum follow each block.
constexpr size_t kBlockTrailerBytes = 5;

struct BlockPlace {
  uint64_t offset = 0;
  uint64_t size = 0;  // Without its trailer.
};

struct IndexFormat {
  bool keys_have_numbers = false;  // A key ends in its sequence number.
  bool values_have_sizes = false;
};

struct TableEnd {
  // No two tables share it, since the properties hold their writer's random id. File names are
  // used again after going back, and in every log.
  std::string identity;
  uint64_t tail_offset = 0;

  uint8_t checksum_kind = 0;
  IndexFormat index_format;
  // Each is either whole, or else an index of its pieces.
  BlockPlace index;
  bool index_has_pieces = false;
  std::optional<BlockPlace> filter;
  bool filter_has_pieces = false;
  std::optional<BlockPlace> range_deletes;
};

// From the last bytes of a table of `table_size`.
TableEnd ParseTableEnd(BytesView end, uint64_t table_size);

// Checks a block by its trailer, and unpacks it. Nothing if that would take over `most_bytes`.
std::optional<Bytes> UnpackBlock(const TableEnd& end, BytesView stored, size_t most_bytes);
// Of the compressed block with which these bytes seem to begin, or 0. It checks nothing.
uint64_t GuessUnpackedBytes(BytesView stored);

// The only block that may have the newest version of a row, by an index.
std::optional<BlockPlace> SeekInIndex(BytesView index, IndexFormat format, BytesView row_key);

// The last key and the place of each block.
std::vector<std::pair<BytesView, BlockPlace>> ListIndex(BytesView index, IndexFormat format);

struct StoredRow {
  bool deleted = false;
  BytesView value;
};
// The newest version in a block of rows.
std::optional<StoredRow> SeekInRows(BytesView block, BytesView row_key);

// The first key of each range delete, and the key that ends it.
std::vector<std::pair<Bytes, BytesView>> ListRangeDeletes(BytesView block);

// A filter is lines of bits and then a short note. All of one key's bits are in one line.
class FilterKey {
 public:
  static constexpr int kBitsPerKey = 16;
  static constexpr size_t kLineBytes = 64;
  static constexpr size_t kNoteBytes = 5;
  // No filter of kBitsPerKey sets fewer bits for a key. These rule out 29 of 30 absent keys without
  // the note.
  static constexpr int kLeastBits = 4;

  explicit FilterKey(BytesView row_key);

  // The offset of its line, in a filter that has lines.
  uint64_t LineIn(uint64_t filter_size) const;
  bool HasBits(BytesView line, int bits) const;
  static int BitsByNote(BytesView note);
  static int BitsOf(BytesView filter);
  bool MayBeIn(BytesView filter) const;

 private:
  uint64_t hash_;
};

}  // namespace harbor
