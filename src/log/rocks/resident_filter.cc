#include "log/rocks/resident_filter.h"

#include <endian.h>

#include <algorithm>

#include "log/state/rows.h"

namespace harbor {
namespace {

constexpr uint64_t kMostBytes = 64 * kMiB;

// Orders keys as their first eight bytes do.
uint64_t HeadOf(BytesView key) {
  uint64_t head = 0;
  key.copy(reinterpret_cast<char*>(&head), sizeof head);
  return be64toh(head);
}

}  // namespace

bool ResidentFilter::RulesOut(BytesView row_key, const FilterKey& key) {
  const Loaded* loaded = loaded_.get();
  if (loaded == nullptr && (loaded = Load()) == nullptr) return false;
  // A field may be hidden by a range delete, which is in no filter.
  if (loaded->has_range_deletes && FieldsPrefix(row_key)) return false;
  const std::vector<Piece>& pieces = loaded->pieces;
  const auto piece = std::ranges::partition_point(pieces, [&, head = HeadOf(row_key)](auto& one) {
    return one.head != head ? one.head < head : loaded->last_keys[&one - pieces.data()] < row_key;
  });
  if (piece == pieces.end()) return true;
  return piece->bits > 0 &&
         !key.HasBits(loaded->bytes.substr(piece->offset + key.LineIn(piece->size)), piece->bits);
}

const ResidentFilter::Loaded* ResidentFilter::Load() {
  if (claimed_ || !table_->Has(table_->size() - 1, 1) || claimed_.exchange(true)) return nullptr;
  const std::optional<TableEnd> end = table_->KnownEnd();
  std::optional<Loaded> loaded = end && end->filter_has_pieces ? Read(*end) : std::nullopt;
  return loaded ? loaded_.Set(std::move(*loaded)) : nullptr;
}

std::optional<ResidentFilter::Loaded> ResidentFilter::Read(const TableEnd& end) const {
  // The pieces lie between the rows and their list.
  const BlockPlace list = end.filter.value();
  const uint64_t list_offset = list.offset - end.tail_offset;
  if (list_offset > kMostBytes) return std::nullopt;
  Bytes bytes(list_offset + list.size + kBlockTrailerBytes, '\0');
  if (!table_->Read(end.tail_offset, bytes, /*may_wait=*/true)) return std::nullopt;

  Loaded loaded{.has_range_deletes = end.range_deletes.has_value()};
  const Bytes index = UnpackBlock(end, BytesView(bytes).substr(list_offset), SIZE_MAX).value();
  for (const auto& [last_key, place] : ListIndex(index, end.index_format)) {
    const uint64_t offset = place.offset - end.tail_offset;
    if (offset > list_offset || place.size > list_offset - offset) return std::nullopt;
    Piece& piece = loaded.pieces.emplace_back(HeadOf(last_key), offset, place.size);
    if (place.size > FilterKey::kNoteBytes) {
      piece.bits = FilterKey::BitsOf(BytesView(bytes).substr(offset, place.size));
    }
    loaded.last_keys.emplace_back(last_key);
  }
  loaded.held = cache_->Charge(std::move(bytes));
  loaded.bytes = loaded.held.bytes();
  return loaded;
}

}  // namespace harbor
