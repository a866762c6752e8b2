#pragma once

#include "log/state/transaction.h"

namespace harbor {

// Follows a request's reads through its hints, and tells which to fetch next. A wrong guess costs
// only time.
class HintsInParts {
 public:
  explicit HintsInParts(std::vector<ReadHint> hints);

  // Call it before reading a key's own row, or with `name` one of its members. Yields the part that
  // starts with this read, or nothing if it is in the last part or has no hint.
  std::span<const ReadHint> PartFor(BytesView key, std::optional<BytesView> name);
  // The rows of the last part took so much.
  void NoteFetched(size_t bytes);

 private:
  static constexpr size_t kLeastPart = 16;

  const std::vector<ReadHint> hints_;
  std::vector<std::pair<uint32_t, uint32_t>> places_;  // In `hints_`, sorted by a hash.
  size_t begin_ = 0;                                   // Of the last part.
  size_t end_ = 0;
  size_t part_size_ = kLeastPart;
};

}  // namespace harbor
