#include "log/rocks/table_filter.h"

#include <endian.h>

#include <algorithm>

namespace harbor {
namespace {

// Orders keys as their first eight bytes do.
uint64_t HeadOf(BytesView key) {
  uint64_t head = 0;
  key.copy(reinterpret_cast<char*>(&head), sizeof head);
  return be64toh(head);
}

}  // namespace

size_t FilterPieces::List::Find(BytesView row_key) const {
  const size_t last = pieces.size() - 1;
  if (!row_key.starts_with(prefix)) return row_key < prefix ? 0 : last;
  const uint64_t head = HeadOf(row_key.substr(prefix.size()));
  const auto is_before = [&](const Piece& piece) {
    return piece.head != head ? piece.head < head : last_keys[&piece - pieces.data()] < row_key;
  };
  return std::partition_point(pieces.begin(), pieces.end() - 1, is_before) - pieces.begin();
}

BlockPlace FilterPieces::List::PlaceOf(size_t number) const {
  return {offset + pieces[number].offset, pieces[number].size};
}

const FilterPieces::List* FilterPieces::Load() {
  if (const List* loaded = list()) return loaded;
  if (claimed_ || !table_->Has(table_->size() - 1, 1) || !cache_->HasRoomToKeep()) return nullptr;
  if (claimed_.exchange(true)) return nullptr;
  const std::optional<TableEnd> end = table_->KnownEnd();
  std::optional<List> read = end && end->filter_has_pieces ? Read(*end) : std::nullopt;
  return read ? list_.Set(std::move(*read)) : nullptr;
}

std::optional<FilterPieces::List> FilterPieces::Read(const TableEnd& end) const {
  const BlockPlace place = end.filter.value();
  if (place.offset > table_->size() || place.size > table_->size()) return std::nullopt;
  Bytes stored(place.size + kBlockTrailerBytes, '\0');
  if (!table_->Read(place.offset, stored, /*may_wait=*/true)) return std::nullopt;
  const Bytes index = UnpackBlock(end, stored, SIZE_MAX).value();
  const auto all = ListIndex(index, end.index_format);
  if (all.empty()) return std::nullopt;
  const auto piece_with = [&all](const Bytes& key) {
    return std::partition_point(all.begin(), all.end() - 1,
                                [&key](const auto& entry) { return entry.first < key; });
  };
  const Bytes start(1, Raw(kind_));
  const std::span ours(piece_with(start), piece_with(PrefixEnd(start)) + 1);

  List list{.offset = ours.front().second.offset,
            .may_be_range_deleted = kind_ == RowKind::kField && end.range_deletes};
  if (ours.size() > 1) {
    const BytesView first = ours.front().first;
    list.prefix.assign(first.begin(), std::ranges::mismatch(first, ours.rbegin()[1].first).in1);
  }
  Bytes keys;
  for (uint64_t used = 0; const auto& [key, piece] : ours) {
    const uint64_t offset = piece.offset - list.offset;
    if (offset < used || offset > UINT32_MAX - piece.size) return std::nullopt;
    used = offset + piece.size;
    list.pieces.emplace_back(HeadOf(key.substr(std::min(list.prefix.size(), key.size()))), offset,
                             piece.size);
    keys += key;
  }
  keys.shrink_to_fit();
  list.pieces.shrink_to_fit();
  list.last_keys.reserve(ours.size());
  list.keys =
      cache_->Charge(std::move(keys), ours.size() * (sizeof(List::Piece) + sizeof(BytesView)));
  for (size_t offset = 0; const auto& [key, piece] : ours) {
    list.last_keys.push_back(list.keys.bytes().substr(offset, key.size()));
    offset += key.size();
  }
  return list;
}

bool ResidentFilter::Load() {
  if (loaded()) return true;
  const FilterPieces::List* list = pieces_->list();
  const LocalTable& table = *pieces_->table_;
  if (list == nullptr || claimed_ || !table.Has(list->offset, list->bytes())) return false;
  if (claimed_.exchange(true)) return false;
  Bytes bytes(list->bytes(), '\0');
  if (!table.Read(list->offset, bytes, /*may_wait=*/true)) return false;
  Loaded read;
  for (const auto& piece : list->pieces) {
    const BytesView filter = BytesView(bytes).substr(piece.offset, piece.size);
    read.bits.push_back(piece.size > FilterKey::kNoteBytes ? FilterKey::BitsOf(filter) : 0);
  }
  read.held = pieces_->cache_->Charge(std::move(bytes));
  read.bytes = read.held.bytes();
  loaded_.Set(std::move(read));
  return true;
}

ResidentFilter::Line ResidentFilter::LineFor(size_t piece, const FilterKey& key) const {
  const Loaded& loaded = *loaded_.get();
  if (loaded.bits[piece] == 0) return {};
  const FilterPieces::List::Piece& place = pieces_->list()->pieces[piece];
  const BytesView line =
      loaded.bytes.substr(place.offset + key.LineIn(place.size), FilterKey::kLineBytes);
  __builtin_prefetch(&line.front());
  __builtin_prefetch(&line.back());
  return {line, loaded.bits[piece]};
}

}  // namespace harbor
