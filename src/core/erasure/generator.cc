#include "core/erasure/generator.h"

namespace harbor {

void AddScaled(Row& to, const Row& from, uint8_t factor) {
  AddScaled({reinterpret_cast<char*>(to.data()), to.size()},
            {reinterpret_cast<const char*>(from.data()), from.size()}, factor);
}

}  // namespace harbor
