#pragma once

#include <algorithm>
#include <map>

#include "log/rocks/tree.h"

namespace harbor {

// Counts the deleted rows that scans of each collection pass in tables. Deletes take almost no
// space, so only this shows when they should be compacted away: once passing them has cost about as
// much as that would.
class ScanWaste {
 public:
  // A scan that passes fewer need not be reported.
  static constexpr uint64_t kLeastRows = 1000;

  // Yields whether the rows in `range` should now be compacted.
  bool Add(const KeyRange& range, uint64_t deleted_rows, const Tree& tree) {
    if (rows_.size() >= kMostRanges && !rows_.contains(range.from)) {
      rows_.erase(std::ranges::min_element(rows_, {}, [](auto& entry) { return entry.second; }));
    }
    const uint64_t rows = rows_[range.from] += deleted_rows;
    uint64_t bytes = kLeastMergeBytes;
    for (const Level& level : tree) {
      for (const TreeTable& table : level) {
        if (range.Overlaps(table)) bytes += table.bytes;
      }
    }
    return rows * kMergedBytesPerRow >= bytes;
  }

  void Forget(const KeyRange& range) { rows_.erase(range.from); }

 private:
  static constexpr size_t kMostRanges = 64;
  static constexpr uint64_t kMergedBytesPerRow = 256;
  // What a merge costs however small its tables are.
  static constexpr uint64_t kLeastMergeBytes = 4 * kMiB;

  std::map<Bytes, uint64_t> rows_;
};

}  // namespace harbor
