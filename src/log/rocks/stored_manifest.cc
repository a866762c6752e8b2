#include "log/rocks/stored_manifest.h"

#include <bit>
#include <boost/endian/conversion.hpp>
#include <span>
#include <utility>
#include <vector>

#include "core/base/checksum.h"
#include "core/base/error.h"
#include "log/rocks/manifest_edits.h"

namespace harbor {
namespace {

// A manifest is in LevelDB's log format. Records are cut into pieces that each fit a block, and a
// piece's head is a checksum, a length and a type.
constexpr size_t kBlockBytes = 32 * kKiB;
constexpr size_t kHeadBytes = 7;
constexpr size_t kLengthAt = 4;
constexpr size_t kTypeAt = 6;
constexpr uint32_t kChecksumMask = 0xa282ead8;
enum PieceType : uint8_t { kWhole = 1, kFirst = 2, kMiddle = 3, kLast = 4 };

// A new manifest names the comparator, lists the tables, and then has the changes that began it.
constexpr char kComparatorTag = 1;
constexpr size_t kOpeningRecords = 2;

size_t LeftInBlock(size_t offset) { return kBlockBytes - offset % kBlockBytes; }
size_t PaddingAt(size_t offset) {
  return LeftInBlock(offset) < kHeadBytes ? LeftInBlock(offset) : 0;
}

std::vector<Bytes> RecordsFrom(BytesView manifest, size_t offset) {
  std::vector<Bytes> records;
  Bytes record;
  while (offset < manifest.size()) {
    offset += PaddingAt(offset);
    HARBOR_CHECK(offset + kHeadBytes <= manifest.size());
    const auto* head = reinterpret_cast<const unsigned char*>(manifest.data() + offset);
    const size_t length = boost::endian::load_little_u16(head + kLengthAt);
    record += manifest.substr(offset + kHeadBytes, length);
    offset += kHeadBytes + length;
    if (head[kTypeAt] == kWhole || head[kTypeAt] == kLast) {
      records.push_back(std::exchange(record, {}));
    }
  }
  HARBOR_CHECK(offset == manifest.size() && record.empty());
  return records;
}

void AppendPiece(PieceType type, BytesView piece, Bytes& out) {
  const uint32_t checksum = Crc32c(piece, Crc32c(Bytes(1, static_cast<char>(type))));
  unsigned char head[kHeadBytes];
  boost::endian::store_little_u32(head, std::rotr(checksum, 15) + kChecksumMask);
  boost::endian::store_little_u16(head + kLengthAt, piece.size());
  head[kTypeAt] = type;
  out.append(std::begin(head), std::end(head)).append(piece);
}

// The records as they would be written at that offset.
Bytes InPieces(std::span<const Bytes> records, size_t offset) {
  Bytes out;
  for (BytesView rest : records) {
    for (bool first = true, last = false; !last; first = false) {
      out.append(PaddingAt(offset + out.size()), '\0');
      const BytesView piece = rest.substr(0, LeftInBlock(offset + out.size()) - kHeadBytes);
      rest.remove_prefix(piece.size());
      last = rest.empty();
      AppendPiece(first ? (last ? kWhole : kFirst) : (last ? kLast : kMiddle), piece, out);
    }
  }
  return out;
}

}  // namespace

StoredManifest::Write StoredManifest::Follow(const std::string& name, BytesView manifest) {
  Write write;
  if (name == name_ && stored_bytes_ == seen_bytes_) {
    write.bytes = manifest.substr(seen_bytes_);
  } else if (name == name_) {
    write.bytes = InPieces(RecordsFrom(manifest, seen_bytes_), stored_bytes_);
  } else if (const std::vector<Bytes> records = RecordsFrom(manifest, 0);
             stored_bytes_ > 0 && stored_bytes_ < manifest.size() * 3 / 2 &&
             records.size() > kOpeningRecords && records[0].starts_with(kComparatorTag)) {
    write.bytes = InPieces(std::span(records).subspan(kOpeningRecords), stored_bytes_);
  } else {
    write = {Bytes(manifest), /*appends=*/false};
    stored_bytes_ = 0;
  }
  name_ = name;
  seen_bytes_ = manifest.size();
  stored_bytes_ += write.bytes.size();
  return write;
}

Bytes StoredManifest::StartAfresh(BytesView manifest) {
  // RocksDB may be in the middle of writing the rest.
  Bytes copy = InPieces(WithoutRemovedTables(RecordsFrom(manifest.substr(0, seen_bytes_), 0)), 0);
  stored_bytes_ = copy.size();
  return copy;
}

}  // namespace harbor
