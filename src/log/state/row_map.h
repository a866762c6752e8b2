#pragma once

#include <bitset>
#include <map>
#include <set>

#include "log/state/row_layer.h"
#include "log/state/rows.h"

namespace harbor {

// The plainest RowLayer: an ordered map of the latest change to each row.
class RowMap final : public RowLayer {
 public:
  void Apply(const Effect& effect);
  // Applies all the changes in `later`.
  void Apply(const RowMap& later);
  // No value deletes the row.
  void Set(BytesView row_key, std::optional<Bytes> value);

  size_t size() const { return rows_.size() + patches_.size() + deleted_prefixes_.size(); }

  std::optional<Value> Find(BytesView row_key) const override;
  std::unique_ptr<Cursor> Seek(BytesView from, BytesView to) const override;
  std::unique_ptr<Cursor> SeekBack(BytesView from, BytesView to) const override;
  std::optional<BytesView> DeletedPrefixOf(BytesView row_key) const override;
  Bytes PatchOf(BytesView row_key) const override;

  // With no version of its own. Decode throws kCorrupt.
  Bytes Encode() const;
  static RowMap Decode(BytesView bytes);

 private:
  using Map = std::map<Bytes, std::optional<Bytes>, std::less<>>;
  template <class Iterator>
  class MapCursor;

  static constexpr size_t kSeenBits = 16384;
  static size_t BitOf(BytesView row_key) { return BytesHash()(row_key) % kSeenBits; }

  void DeletePrefix(const Bytes& prefix);
  void Patch(const Bytes& row_key, BytesView patch);

  Map rows_;                     // Each is later than the deleted prefix that covers it.
  std::bitset<kSeenBits> seen_;  // Spares most rows that are not in `rows_` a search.
  std::map<Bytes, Bytes, std::less<>> patches_;  // Of rows that are not in `rows_`.
  std::set<Bytes, std::less<>> deleted_prefixes_;
  RowChange change_;
};

}  // namespace harbor
