#pragma once

#include "front/status/report.h"

namespace harbor {

// What an operator should do about the rest of the report, most urgent first. Its length does not
// grow with the number of nodes or logs.
std::vector<Advice> Advise(const Report& report);

}  // namespace harbor
