#pragma once

#include "core/erasure/generator.h"

namespace harbor {

// Reed-Solomon (10,4) with layered piggybacks, after LESS (Cheng and others, FAST 2026).
class LayeredGenerator final : public Generator {
 public:
  // Any other shape would need its own search for points with which it survives m losses.
  static constexpr Code kCode{10, 4};

  Row RowOf(Part part) const override;
  std::vector<Part> Shortcut(size_t block) const override;
};

}  // namespace harbor
