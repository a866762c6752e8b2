#include "log/state/row_map.h"

#include "log/state/patch.h"

namespace harbor {

template <class Iterator>
class RowMap::MapCursor final : public Cursor {
 public:
  MapCursor(Iterator at, Iterator end) : at_(at), end_(end) {}

  bool valid() const override { return at_ != end_; }
  BytesView key() const override { return at_->first; }
  Value value() const override { return Value(at_->second); }
  void Next() override { ++at_; }

 private:
  Iterator at_;
  Iterator end_;
};

void RowMap::Apply(const Effect& effect) {
  change_.Assign(effect);
  switch (change_.op) {
    case RowChange::Op::kNone:
      break;
    case RowChange::Op::kPut:
      Set(change_.key, Bytes(change_.value_head).append(change_.value_tail));
      break;
    case RowChange::Op::kDelete:
      Set(change_.key, std::nullopt);
      break;
    case RowChange::Op::kDeletePrefix:
      DeletePrefix(change_.key);
      break;
    case RowChange::Op::kPatch:
      Patch(change_.key, change_.value_head.append(change_.value_tail));
      break;
  }
}

void RowMap::Apply(const RowMap& later) {
  for (const Bytes& prefix : later.deleted_prefixes_) {
    DeletePrefix(prefix);
  }
  for (const auto& [key, value] : later.rows_) {
    Set(key, value);
  }
  for (const auto& [key, patch] : later.patches_) {
    Patch(key, patch);
  }
}

void RowMap::Set(BytesView row_key, std::optional<Bytes> value) {
  if (const auto patch = patches_.find(row_key); patch != patches_.end()) patches_.erase(patch);
  const auto place = rows_.lower_bound(row_key);
  if (place != rows_.end() && place->first == row_key) {
    place->second = std::move(value);
  } else {
    seen_.set(BitOf(row_key));
    rows_.emplace_hint(place, row_key, std::move(value));
  }
}

void RowMap::Patch(const Bytes& row_key, BytesView patch) {
  const auto row = rows_.find(row_key);
  if (row == rows_.end()) {
    ExtendPatch(patches_[row_key], patch);
  } else if (row->second) {
    ApplyPatch(patch, *row->second);
  }
}

void RowMap::DeletePrefix(const Bytes& prefix) {
  rows_.erase(rows_.lower_bound(prefix), rows_.lower_bound(PrefixEnd(prefix)));
  deleted_prefixes_.insert(prefix);
}

std::optional<RowLayer::Value> RowMap::Find(BytesView row_key) const {
  const auto found = seen_[BitOf(row_key)] ? rows_.find(row_key) : rows_.end();
  if (found == rows_.end()) return std::nullopt;
  return std::optional<Value>(std::in_place, found->second);
}

std::unique_ptr<RowLayer::Cursor> RowMap::Seek(BytesView from, BytesView /*to*/) const {
  return std::make_unique<MapCursor<Map::const_iterator>>(rows_.lower_bound(from), rows_.end());
}

std::unique_ptr<RowLayer::Cursor> RowMap::SeekBack(BytesView /*from*/, BytesView to) const {
  using Iterator = Map::const_reverse_iterator;
  return std::make_unique<MapCursor<Iterator>>(Iterator(rows_.lower_bound(to)), rows_.rend());
}

std::optional<BytesView> RowMap::DeletedPrefixOf(BytesView row_key) const {
  auto above = deleted_prefixes_.upper_bound(row_key);
  if (above == deleted_prefixes_.begin() || !row_key.starts_with(*--above)) return std::nullopt;
  return *above;
}

Bytes RowMap::PatchOf(BytesView row_key) const {
  const auto found = patches_.find(row_key);
  return found == patches_.end() ? Bytes() : found->second;
}

Bytes RowMap::Encode() const { return Pack(std::tie(rows_, deleted_prefixes_, patches_)); }

RowMap RowMap::Decode(BytesView bytes) {
  RowMap map;
  std::tie(map.rows_, map.deleted_prefixes_, map.patches_) =
      Unpack<std::tuple<Map, decltype(deleted_prefixes_), decltype(patches_)>>(bytes);
  map.seen_.set();
  return map;
}

}  // namespace harbor
