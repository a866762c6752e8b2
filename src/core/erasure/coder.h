#pragma once

// The field arithmetic. Knows nothing of headers or checksums, and detects no damage.

#include <bitset>
#include <memory>
#include <span>
#include <vector>

#include "core/base/pack.h"

namespace harbor {

constexpr size_t kMaxWidth = 64;

// Reed-Solomon with k data and m parity blocks. Three copies are (1,2).
struct Code {
  uint8_t k = 1;
  uint8_t m = 2;

  size_t width() const { return k + m; }
  bool operator==(const Code&) const = default;
  HARBOR_FIELDS(k, m);
};

using BlockSet = std::bitset<kMaxWidth>;

// The version of an extent's format. The last two add piggybacks to the parity, so that a rebuild
// reads less: Hitchhiker's, or layered ones.
enum class Layout : uint8_t {
  kBlocks = 0,
  kPlainCells = 1,
  kPiggybackedCells = 2,
  kLayeredCells = 3,
};

// The one whose rebuilds read least. The code can have any earlier one too.
Layout BestLayout(Code code);

// A piggybacked code cuts each block into this many parts. A plain one leaves it whole.
constexpr size_t kPiggybackParts = 4;

struct Part {
  uint8_t block = 0;
  uint8_t number = 0;

  auto operator<=>(const Part&) const = default;
};

// Adds `factor` times `from` to the start of `to`.
void AddScaled(std::span<char> to, BytesView from, uint8_t factor);

// Computes some parts of a stripe from others.
class Recipe {
 public:
  // `rows` has, for each output, a coefficient for each candidate. Unused candidates are dropped.
  Recipe(std::span<const Part> candidates, std::span<const Part> outputs,
         const std::vector<std::vector<uint8_t>>& rows);

  const std::vector<Part>& inputs() const { return inputs_; }
  // What the first output takes of each input.
  const std::vector<uint8_t>& factors() const { return factors_; }
  // One buffer of `size` bytes for each input, and one for each output.
  void Run(std::span<const char* const> in, std::span<char* const> out, size_t size) const;

 private:
  // Outputs that are computed in one pass over their inputs.
  struct Pass {
    std::vector<size_t> inputs;
    std::vector<size_t> outputs;
    std::vector<uint8_t> tables;
  };

  void AddPass(std::vector<size_t> inputs, std::span<const size_t> outputs);
  void RunPadded(std::span<const char* const> in, std::span<char* const> out, size_t size) const;

  std::vector<Part> inputs_;
  std::vector<uint8_t> factors_;
  std::vector<Pass> passes_;
};

// Reed-Solomon, plain or piggybacked. Either way any k blocks give all the others.
// Thread-safe.
class Coder {
 public:
  // Throws kRefused for a layout that the code cannot have.
  Coder(Code code, Layout layout);

  size_t parts() const { return parts_; }
  std::vector<Part> PartsOf(BlockSet blocks) const;

  // Computes all parity parts from all data parts, both in order.
  std::shared_ptr<const Recipe> Encoder() const;
  // The way to `wanted` that reads least from `usable`, or null if those are too few.
  std::shared_ptr<const Recipe> Plan(BlockSet usable, std::span<const Part> wanted) const;
  // The same from single parts, which may do when more than m blocks lack one. Slower.
  std::shared_ptr<const Recipe> PlanFromParts(std::span<const Part> usable,
                                              std::span<const Part> wanted) const;

 private:
  std::shared_ptr<const Recipe> Search(BlockSet usable, std::span<const Part> wanted) const;

  Code code_;
  Layout layout_;
  size_t parts_;
};

}  // namespace harbor
