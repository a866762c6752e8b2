#pragma once

#include <vector>

#include "core/base/types.h"

namespace harbor {

// The row that says how far the tables reach. It is in every flush, and sorts before all others.
constexpr BytesView kAppliedKey = "@";
constexpr BytesView kFirstRowKey = "A";

// Level 0 holds flushed tables, which overlap. Each other level that has tables is one sorted
// *run*, and is newer than those beneath it. Most levels are empty, so that a new run finds room.
constexpr int kLevels = 64;
constexpr int kLastLevel = kLevels - 1;

// Longer keys take much room in a table's index.
constexpr size_t kLongKeyBytes = 512;

struct TreeTable {
  uint64_t number = 0;  // Later tables have higher ones.
  Bytes first_key;
  Bytes last_key;
  uint64_t bytes = 0;
  uint64_t dead_bytes = 0;  // An estimate of those overwritten, deleted or expired.
};

struct KeyRange {
  Bytes from;
  Bytes to;  // Left out.

  bool Overlaps(const TreeTable& table) const {
    return table.first_key < to && table.last_key >= from;
  }
};

using Level = std::vector<TreeTable>;  // A run is in the order of its keys.
using Tree = std::vector<Level>;

struct TreeShape {
  // Level 0 is merged when it reaches either.
  size_t level0_tables = 0;
  uint64_t level0_bytes = 0;
  // Of a merge's tables. Very large runs have larger ones.
  uint64_t table_bytes = 0;
  // A run is merged with the newer ones once they are this many times its size. Above 1 that makes
  // tiers of like runs. Below 1 it makes levels, which have fewer runs and rewrite more.
  double merge_ratio = 0;
};

}  // namespace harbor
