#pragma once

#include "log/state/row_layer.h"

namespace harbor {

// Rows by their keys, each with its value or known to be absent. Most are absent, and those take no
// allocation of their own: one thread adds them, and another reads and frees them.
class FetchedTable {
 public:
  // Nothing, if the row was not added. The value lasts until the next change.
  std::optional<RowLayer::Value> Find(BytesView row_key) const;
  // These keep a row that is here already.
  void Add(BytesView row_key, std::optional<Bytes> value = std::nullopt);
  void Merge(FetchedTable other);
  void Reserve(size_t more_rows);

 private:
  struct Row {
    size_t hash = 0;
    size_t key_offset = 0;
    uint32_t key_size = 0;
    uint32_t value = 0;  // Its number in `values_`, from 1. 0 if the row is absent.
  };

  BytesView KeyOf(const Row& row) const { return {&keys_[row.key_offset], row.key_size}; }
  // The slot with this row, or else the empty one where it belongs.
  size_t SlotOf(BytesView row_key, size_t hash) const;

  std::vector<uint32_t> slots_;  // Numbers in `rows_`, from 1. At most half are used.
  std::vector<Row> rows_;
  Bytes keys_;
  std::vector<Bytes> values_;
};

}  // namespace harbor
