#include "erasure/generator.h"

#include <isa-l/erasure_code.h>

namespace harbor {

void AddScaled(Row& to, const Row& from, uint8_t factor) {
  if (factor == 0) return;
  for (size_t i = 0; i < from.size(); ++i) {
    if (from[i] != 0) to[i] ^= gf_mul(from[i], factor);
  }
}

}  // namespace harbor
