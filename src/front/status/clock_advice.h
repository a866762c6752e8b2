#pragma once

#include <list>

#include "front/status/report.h"

namespace harbor {

// Names the nodes whose clocks are off, and says if another site's are.
std::list<Advice> AdviseOnClocks(const Report& report);

}  // namespace harbor
