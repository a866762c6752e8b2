#pragma once

#include "core/base/checksum.h"
#include "log/state/engine.h"
#include "log/state/rows.h"

namespace harbor {

// How many rows a set has, and a digest of them. The tallies of two sets add up to their union's.
struct RowTally {
  uint64_t rows = 0;
  uint64_t digest = 0;

  // Leaves out a row that a state at `time_ms` may drop by itself.
  void Add(BytesView key, BytesView value, WallMs time_ms) {
    if (IsDroppable(key, value, time_ms)) return;
    ++rows;
    digest += Mix(uint64_t{Crc32c(key)} << 32 | Crc32c(value));
  }

  RowTally operator+(const RowTally& other) const {
    return {rows + other.rows, digest + other.digest};
  }
  bool operator==(const RowTally&) const = default;
  HARBOR_FIELDS(rows, digest);
};

}  // namespace harbor
