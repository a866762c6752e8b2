#include "log/rocks/table_search.h"

#include <algorithm>

#include "log/state/rows.h"

namespace harbor {
namespace {

using Outcome = Lookup::Outcome;

// Larger rows take turns for memory, which only RocksDB's reads do.
constexpr size_t kMostUnpackedRowsBytes = 4 * kLargeReadBytes;
constexpr size_t kMostLoopBlockBytes = 32 * kKiB;

std::vector<size_t> HashDeletedPrefixes(BytesView block) {
  std::vector<size_t> hashes;
  for (const auto& [from, to] : ListRangeDeletes(block)) {
    const std::optional<BytesView> prefix = FieldsPrefix(from);
    if (!prefix || to > PrefixEnd(*prefix)) Fail(Fault::kCorrupt, "a range delete is too wide");
    hashes.push_back(BytesHash()(*prefix));
  }
  std::ranges::sort(hashes);
  return hashes;
}

}  // namespace

// A step that cannot go on sets `stop_` to the reason.
class TableSearch::Try {
 public:
  Try(TableSearch& search, Lookup& lookup, const FileBlocks& fetched)
      : search_(search),
        table_(*search.table_),
        cache_(*search.cache_),
        lookup_(lookup),
        at_(lookup.at),
        fetched_(fetched) {}

  Outcome Run() {
    if (!ReadEnd()) return *stop_;
    if (!at_.passed_filter) {
      if (MayBeInRangeDelete()) return stop_.value_or(Outcome::kHard);
      if (!PassesFilter()) return stop_.value_or(Outcome::kAbsent);
      at_.passed_filter = true;
    }
    if (!at_.rows && !FindRows()) return stop_.value_or(Outcome::kAbsent);
    lookup_.is_large = at_.rows->size > kLargeReadBytes;
    if (lookup_.is_large) return Outcome::kHard;
    const BlockCache::Held rows = Block(*at_.rows, kMostUnpackedRowsBytes);
    if (!rows) return *stop_;
    const std::optional<StoredRow> row = SeekInRows(rows.bytes(), lookup_.key);
    if (row && !row->deleted) lookup_.value = row->value;
    return row ? Outcome::kFound : Outcome::kAbsent;
  }

 private:
  bool ReadEnd() {
    if ((end_ = search_.end_.get()) != nullptr) return true;
    std::optional<TableEnd> end = table_.KnownEnd();
    if (!end) {
      const size_t size = std::min(table_.size(), kTableEndBytes);
      const std::optional<Bytes> bytes = Read(table_.size() - size, size);
      if (!bytes) return false;
      end = ParseTableEnd(*bytes, table_.size());
    }
    end_ = search_.end_.Set(std::move(*end));
    return true;
  }

  bool MayBeInRangeDelete() {
    const auto prefix = end_->range_deletes ? FieldsPrefix(lookup_.key) : std::nullopt;
    if (!prefix) return false;
    const std::vector<size_t>* deleted = search_.deleted_prefixes_.get();
    if (deleted == nullptr) {
      const BlockCache::Held block = Block(*end_->range_deletes);
      if (!block) return true;
      deleted = search_.deleted_prefixes_.Set(HashDeletedPrefixes(block.bytes()));
    }
    return std::ranges::binary_search(*deleted, BytesHash()(*prefix));
  }

  bool PassesFilter() {
    if (!end_->filter) return true;
    std::optional<BlockPlace>& piece = at_.filter;
    if (!piece) piece = end_->filter_has_pieces ? SeekIn(*end_->filter) : end_->filter;
    if (!piece || piece->size <= FilterKey::kNoteBytes) return false;
    if (piece->size > kLargeReadBytes || table_.Has(piece->offset, piece->size)) {
      return PassesByLine(*piece);
    }
    const BlockCache::Held whole = Block(*piece);
    return whole && lookup_.filter_key.MayBeIn(whole.bytes());
  }

  // The local cache and the stripes check every read, so a part of a block can be trusted.
  bool PassesByLine(BlockPlace piece) {
    const FilterKey& key = lookup_.filter_key;
    const auto line = Read(piece.offset + key.LineIn(piece.size), FilterKey::kLineBytes);
    if (!line || !key.HasBits(*line, FilterKey::kLeastBits)) return false;
    const uint64_t note_offset = piece.offset + piece.size - FilterKey::kNoteBytes;
    // A stop for the note would lose the line.
    if (!table_.Has(note_offset, FilterKey::kNoteBytes)) return true;
    const auto note = Read(note_offset, FilterKey::kNoteBytes, /*must_wait=*/true);
    return note && key.HasBits(*line, FilterKey::BitsByNote(*note));
  }

  bool FindRows() {
    if (!at_.index_piece) (end_->index_has_pieces ? at_.index_piece : at_.rows) = SeekInTopIndex();
    if (at_.index_piece) at_.rows = SeekIn(*at_.index_piece);
    return at_.rows.has_value();
  }

  std::optional<BlockPlace> SeekIn(BlockPlace place) {
    const BlockCache::Held index = Block(place);
    return index ? SeekInIndex(index.bytes(), end_->index_format, lookup_.key) : std::nullopt;
  }

  std::optional<BlockPlace> SeekInTopIndex() {
    const BlockCache::Held* index = search_.index_.get();
    if (index == nullptr) {
      if (!cache_.HasRoomToKeep()) return SeekIn(end_->index);
      BlockCache::Held block = Block(end_->index);
      if (!block) return std::nullopt;
      index = search_.index_.Set(std::move(block));
    }
    return SeekInIndex(index->bytes(), end_->index_format, lookup_.key);
  }

  BlockCache::Held Block(BlockPlace place, size_t most_bytes = SIZE_MAX) {
    BlockCache::Held found = cache_.Find({search_.id_, place.offset});
    return found ? std::move(found) : Load(place, most_bytes);
  }

  BlockCache::Held Load(BlockPlace place, size_t most_bytes) {
    if (lookup_.on_loop) most_bytes = kMostLoopBlockBytes;
    const std::optional<Bytes> stored = Read(place.offset, place.size + kBlockTrailerBytes);
    if (!stored) return {};
    std::optional<Bytes> block = UnpackBlock(*end_, *stored, most_bytes);
    if (block) return cache_.Add({search_.id_, place.offset}, std::move(*block));
    lookup_.is_large = true;
    stop_ = Outcome::kHard;
    return {};
  }

  std::optional<Bytes> Read(uint64_t offset, size_t size, bool must_wait = false) {
    if (offset > table_.size() || size > table_.size() - offset) {
      Fail(Fault::kCorrupt, "a block lies beyond its table");
    }
    FileRange range{table_.name(), offset, size};
    if (const auto found = fetched_.find(range); found != fetched_.end()) return found->second;
    Bytes bytes(size, '\0');
    if (!lookup_.on_loop && table_.Read(offset, bytes, must_wait || range == lookup_.lacking)) {
      return bytes;
    }
    stop_ = table_.Has(offset, size) ? Outcome::kLacksLocal : Outcome::kLacksRemote;
    if (table_.given_up() || (lookup_.on_loop && size > kMostLoopBlockBytes))
      stop_ = Outcome::kHard;
    lookup_.lacking = std::move(range);
    return std::nullopt;
  }

  TableSearch& search_;
  const LocalTable& table_;
  BlockCache& cache_;
  Lookup& lookup_;
  Lookup::InTable& at_;
  const FileBlocks& fetched_;
  const TableEnd* end_ = nullptr;
  std::optional<Outcome> stop_;
};

Outcome TableSearch::Search(Lookup& lookup, const FileBlocks& fetched) {
  return Try(*this, lookup, fetched).Run();
}

}  // namespace harbor
