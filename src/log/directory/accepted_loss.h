#pragma once

#include <cstdint>

namespace harbor {

// What an operator has agreed to give up of a log that has lost committed entries.
enum class AcceptedLoss : uint8_t { kNone, kTail, kWholeLog };

}  // namespace harbor
