// Makes the program found sites at the level below, as if they were yet to be finalized.

#include "core/base/level.h"

namespace harbor {

FormatLevel BuildCeiling() { return FormatLevel::kSafeguards; }

}  // namespace harbor
