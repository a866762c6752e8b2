#pragma once

// Says what each stored part is, as a sum over the data parts in GF(256). This is the format.

#include "erasure/coder.h"

namespace harbor {

using Row = std::vector<uint8_t>;

// Adds `factor` times `from` to `to`.
void AddScaled(Row& to, const Row& from, uint8_t factor);

class Generator {
 public:
  Generator(Code code, size_t parts);

  // The coefficient of each data part, block by block.
  Row RowOf(Part part) const;
  // For a piggybacked code, parts that give `block` when it alone is lost.
  std::vector<Part> Shortcut(size_t block) const;

 private:
  Row Plain(size_t block, size_t number) const;
  Row Piggyback(size_t group, size_t number) const;
  size_t GroupOf(size_t block) const;
  std::vector<Part> DataShortcut(size_t block) const;
  std::vector<Part> ParityShortcut(size_t block) const;

  Code code_;
  size_t parts_;
  std::vector<uint8_t> cauchy_;
};

}  // namespace harbor
