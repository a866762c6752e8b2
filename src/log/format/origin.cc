#include "log/format/origin.h"

namespace harbor {

const Widening* Widening::LatestToLack(const Filter& wanted) const {
  const Widening* one = this;
  while (one != nullptr && one->before.Covers(wanted)) {
    one = one->earlier.empty() ? nullptr : &one->earlier.front();
  }
  return one;
}

}  // namespace harbor
