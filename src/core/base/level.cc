#include "core/base/level.h"

namespace harbor {

// It is alone in this file, so that testkit/below can link another in its place.
FormatLevel BuildCeiling() { return FormatLevel::kNewest; }

}  // namespace harbor
