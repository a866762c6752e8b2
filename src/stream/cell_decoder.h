#pragma once

#include <set>

#include "erasure/table_layout.h"

namespace harbor {

// The same rows of some parts of a table extent. The parts are in order.
struct Cells {
  std::vector<Part> parts;
  size_t first_row = 0;
  size_t rows = 0;
};

// Splits parts that are in order.
std::vector<std::span<const Part>> ByBlock(std::span<const Part> parts);

// Computes cells from a recipe's inputs, given all at once or one at a time. Make it on the loop,
// which will free the result: another thread would fault in new pages for each.
class CellDecoder {
 public:
  CellDecoder(const TableLayout& layout, Cells wanted, std::shared_ptr<const Recipe> recipe);

  const Recipe& recipe() const { return *recipe_; }
  bool Has(Part input) const { return added_.contains(input); }

  // Ignores a part that it has, or does not need.
  void Add(Part input, const char* bytes);
  // Instead of Add. They are in the recipe's order.
  void AddAll(std::span<const char* const> inputs);
  // For each block, its parts one after another. Throws kCorrupt if they fail the writer's
  // checksums.
  std::vector<Bytes> Finish();

 private:
  size_t part_bytes() const { return wanted_.rows * layout_.cell_bytes(); }
  std::vector<char*> Outputs();

  TableLayout layout_;
  Cells wanted_;
  std::shared_ptr<const Recipe> recipe_;
  std::set<Part> added_;
  std::vector<Bytes> blocks_;
};

}  // namespace harbor
