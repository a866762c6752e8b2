#pragma once

#include <list>

#include "front/status/report.h"

namespace harbor {

// Says why a cluster takes neither writes nor entries, who or what stopped it, and how to go on.
std::list<Advice> AdviseOnFrozenRole(const Report& report);

}  // namespace harbor
