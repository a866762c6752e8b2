#pragma once

#include <list>

#include "front/status/report.h"

namespace harbor {

// Names the nodes whose clocks are off, says if another site's are, and tells of unmeasured gaps.
std::list<Advice> AdviseOnClocks(const Report& report);

}  // namespace harbor
