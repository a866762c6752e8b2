#pragma once

#include "core/erasure/generator.h"

namespace harbor {

// Reed-Solomon of any shape: plain with one part, and with Hitchhiker's piggybacks with four.
class CauchyGenerator final : public Generator {
 public:
  CauchyGenerator(Code code, size_t parts);

  Row RowOf(Part part) const override;
  std::vector<Part> Shortcut(size_t block) const override;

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
