#pragma once

// Says what each stored part is, as a sum over the data parts in GF(256). This is the format.

#include "core/erasure/coder.h"

namespace harbor {

using Row = std::vector<uint8_t>;

// Adds `factor` times `from` to `to`.
void AddScaled(Row& to, const Row& from, uint8_t factor);

inline Part At(size_t block, size_t number) {
  return {static_cast<uint8_t>(block), static_cast<uint8_t>(number)};
}

class Generator {
 public:
  virtual ~Generator() = default;

  // The coefficient of each data part, block by block.
  virtual Row RowOf(Part part) const = 0;
  // For a piggybacked code, parts that give `block` when it alone is lost.
  virtual std::vector<Part> Shortcut(size_t block) const = 0;
};

}  // namespace harbor
