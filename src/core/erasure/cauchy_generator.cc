#include "core/erasure/cauchy_generator.h"

#include <isa-l/erasure_code.h>

// The piggybacked code runs Reed-Solomon over parts a, b, c and d separately, giving parities
// f0, f1, ..., and then adds sums to some parity parts. Data blocks fall into m groups, and g(j) is
// f1 taken over group j alone. For (10,4):
//
//             part a               part b             part c               part d
//   parity 0  f0(a)                f0(b)              f0(c) + S            f0(d)
//   parity 1  f1(a) + its part b   f1(b) + g0(a)      f1(c) + its part d   f1(d) + g0(c)
//   parity 2  f2(a)                f2(b) + g1(a)      f2(c)                f2(d) + g1(c)
//   parity 3  f3(a)                f3(b) + g2(a)      f3(c)                f3(d) + g2(c)
//
// Each pair of parts is Hitchhiker, and makes data blocks cheap to rebuild. S is the sum of part b
// of parities 1 and up, and makes those cheaper.

namespace harbor {
namespace {

constexpr uint8_t kA = 0;
constexpr uint8_t kB = 1;
constexpr uint8_t kC = 2;
constexpr uint8_t kD = 3;

}  // namespace

CauchyGenerator::CauchyGenerator(Code code, size_t parts)
    : code_(code), parts_(parts), cauchy_(code.width() * code.k, 1) {
  // With one data block the ones stay, so that parity is a plain copy.
  if (code.k > 1) gf_gen_cauchy1_matrix(cauchy_.data(), static_cast<int>(code.width()), code.k);
}

Row CauchyGenerator::Plain(size_t block, size_t number) const {
  Row row(code_.k * parts_);
  for (size_t data = 0; data < code_.k; ++data) {
    row[data * parts_ + number] = cauchy_[block * code_.k + data];
  }
  return row;
}

size_t CauchyGenerator::GroupOf(size_t block) const {
  // A block of the last group costs m-2 more reads, so that group is the smallest.
  const size_t group_size = (code_.k + 2 * code_.m - 3) / code_.m;
  return std::min<size_t>(block / group_size, code_.m - 1);
}

Row CauchyGenerator::Piggyback(size_t group, size_t number) const {
  Row row = Plain(code_.k + 1, number);
  for (size_t data = 0; data < code_.k; ++data) {
    if (GroupOf(data) != group) row[data * parts_ + number] = 0;
  }
  return row;
}

Row CauchyGenerator::RowOf(Part part) const {
  Row row = Plain(part.block, part.number);
  if (parts_ == 1 || part.block < code_.k) return row;

  const size_t parity = part.block - code_.k;
  if (part.number == kB || part.number == kD) {
    if (parity > 0) AddScaled(row, Piggyback(parity - 1, part.number - 1), 1);
  } else if (parity == 1) {
    AddScaled(row, RowOf(At(part.block, part.number + 1)), 1);
  } else if (parity == 0 && part.number == kC) {
    for (size_t other = code_.k + 1; other < code_.width(); ++other) {
      AddScaled(row, RowOf(At(other, kB)), 1);
    }
  }
  return row;
}

std::vector<Part> CauchyGenerator::Shortcut(size_t block) const {
  return block < code_.k ? DataShortcut(block) : ParityShortcut(block);
}

std::vector<Part> CauchyGenerator::DataShortcut(size_t block) const {
  const size_t group = GroupOf(block);
  std::vector<Part> reads;
  for (const size_t first : {kA, kC}) {
    const size_t second = first + 1;
    for (size_t data = 0; data < code_.k; ++data) {
      if (data == block) continue;
      reads.push_back(At(data, second));
      if (GroupOf(data) == group) reads.push_back(At(data, first));
    }
    reads.push_back(At(code_.k, second));
    if (group + 1 < code_.m) {
      reads.push_back(At(code_.k + 1 + group, second));
      continue;
    }
    reads.push_back(At(code_.k + 1, first));
    for (size_t other = code_.k + 2; other < code_.width(); ++other) {
      reads.push_back(At(other, second));
    }
  }
  return reads;
}

std::vector<Part> CauchyGenerator::ParityShortcut(size_t block) const {
  if (block == code_.k) return {};
  std::vector<Part> reads = {At(code_.k, kC)};
  for (size_t data = 0; data < code_.k; ++data) {
    reads.insert(reads.end(), {At(data, kA), At(data, kC), At(data, kD)});
  }
  for (size_t other = code_.k + 1; other < code_.width(); ++other) {
    if (other != block) reads.push_back(At(other, kB));
  }
  return reads;
}

}  // namespace harbor
