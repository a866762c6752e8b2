#pragma once

#include <span>

#include "front/status/advice.h"

namespace harbor {

// What a small site of whole copies gives up. `domains` has the failure domain of each machine.
std::optional<Advice> AdviceOnPowerCuts(Code code, std::span<const std::string> domains);

}  // namespace harbor
