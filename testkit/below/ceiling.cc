// Makes the program stand in for an earlier release, in tests of rolling upgrades.

#include "core/base/level.h"

namespace harbor {

FormatLevel BuildCeiling() { return FormatLevel::kStringsAndHashes; }

}  // namespace harbor
