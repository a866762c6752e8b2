#pragma once

#include "log/state/row_layer.h"

namespace harbor {

// Finds, among the deletes of one flush, those that hide no row of the tables. It reads only for a
// collection with many deletes, and only a few rows for each. The first of a collection's deletes
// always count as needed. Both references outlive it.
class NeedlessDeletes {
 public:
  NeedlessDeletes(const RowLayer& changes, const Snapshot& tables)
      : changes_(changes), tables_(tables) {}

  // Call it for each deleted row, in order. Blocks, and never throws.
  bool Includes(BytesView row_key);

 private:
  bool ManyDeletesFollow(BytesView from, BytesView to) const;
  void ListStoredRows(BytesView from, BytesView to);

  const RowLayer& changes_;
  const Snapshot& tables_;
  Bytes collection_;
  size_t deletes_before_look_ = 0;
  std::vector<Bytes> stored_;  // All that the tables have, from the last look up to `listed_to_`.
  Bytes listed_to_;
};

}  // namespace harbor
