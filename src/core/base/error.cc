#include "core/base/error.h"

#include <cstdlib>

namespace harbor {

void CheckFailed(const char* condition, const char* file, int line) {
  fmt::print(stderr, "harbor: broken invariant at {}:{}: {}\n", file, line, condition);
  std::abort();
}

}  // namespace harbor
