#include "core/erasure/layered_generator.h"

#include <isa-l/erasure_code.h>

#include <array>

// Every part has its own point x in the field. A *layer* is a set of parts that is a Reed-Solomon
// codeword: the sum of part * x^t over it is zero for t = 0 to 3, so it gives any four of its parts
// from the others. The blocks fall into five groups, and each group lies wholly in one layer:
//
//   block     0   1   2   3   4   5   6   7   8   9   parity
//   part 0    04  04  04  01  01  01  02  02  03  03  04          Each part is in two layers.
//   part 1    01  01  01  14  14  14  12  12  13  13  14
//   part 2    02  02  02  12  12  12  24  24  23  23  24
//   part 3    03  03  03  13  13  13  23  23  34  34  34
//
// Layer n, up to 3, defines part n of the parity: RS(10,4) over part n of the data, with the other
// parts of group n as piggybacks. Layer 4 is the sum of those four, in which the rest cancels.

namespace harbor {
namespace {

constexpr Code kCode = LayeredGenerator::kCode;
constexpr size_t kParityGroup = kPiggybackParts;
constexpr std::array<size_t, 14> kGroupOf = {0, 0, 0, 1, 1, 1, 2, 2, 3, 3, 4, 4, 4, 4};
// The points are its powers. It is the least with which any ten blocks give the other four.
constexpr uint8_t kBase = 7;

uint8_t PointOf(Part part) {
  static const auto kPowers = [] {
    std::array<uint8_t, kGroupOf.size() * kPiggybackParts> powers = {1};
    for (size_t i = 1; i < powers.size(); ++i) {
      powers[i] = gf_mul(powers[i - 1], kBase);
    }
    return powers;
  }();
  return kPowers[part.number * kCode.width() + part.block];
}

std::vector<Part> Layer(size_t layer) {
  std::vector<Part> parts;
  for (size_t block = 0; block < kCode.width(); ++block) {
    const size_t group = kGroupOf[block];
    const size_t only_part = layer == kParityGroup ? group : layer;
    for (size_t number = 0; number < kPiggybackParts; ++number) {
      if (group == layer || number == only_part) parts.push_back(At(block, number));
    }
  }
  return parts;
}

// The Lagrange polynomial that is 1 at this parity part's point and 0 at those of the other three.
uint8_t Weight(Part parity, uint8_t point) {
  uint8_t weight = 1;
  for (size_t block = kCode.k; block < kCode.width(); ++block) {
    if (block == parity.block) continue;
    const uint8_t other = PointOf(At(block, parity.number));
    weight = gf_mul(weight, gf_mul(point ^ other, gf_inv(PointOf(parity) ^ other)));
  }
  return weight;
}

size_t ColumnOf(Part data) { return data.block * kPiggybackParts + data.number; }

Row ComputeRow(Part part) {
  Row row(kCode.k * kPiggybackParts);
  if (part.block < kCode.k) {
    row[ColumnOf(part)] = 1;
    return row;
  }
  for (const Part data : Layer(part.number)) {
    if (data.block < kCode.k) row[ColumnOf(data)] = Weight(part, PointOf(data));
  }
  return row;
}

}  // namespace

Row LayeredGenerator::RowOf(Part part) const {
  static const auto kRows = [] {
    std::array<Row, kGroupOf.size() * kPiggybackParts> rows;
    for (size_t i = 0; i < rows.size(); ++i) {
      rows[i] = ComputeRow(At(i / kPiggybackParts, i % kPiggybackParts));
    }
    return rows;
  }();
  return kRows[ColumnOf(part)];
}

std::vector<Part> LayeredGenerator::Shortcut(size_t block) const {
  std::vector<Part> reads = Layer(kGroupOf[block]);
  std::erase_if(reads, [block](Part part) { return part.block == block; });
  return reads;
}

}  // namespace harbor
