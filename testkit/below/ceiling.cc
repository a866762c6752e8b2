// Makes the program stand in for the release before, in tests of rolling upgrades.

#include "core/base/level.h"

namespace harbor {

FormatLevel BuildCeiling() { return static_cast<FormatLevel>(Raw(FormatLevel::kNewest) - 1); }

}  // namespace harbor
