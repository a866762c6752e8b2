#pragma once

#include <list>

#include "front/status/report.h"

namespace harbor {

// Of a standby that has heard of its primary's load.
std::optional<Forecast> ReportCores(const View& view);
std::string CoresText(const Forecast& cores);
// A primary that is nearly idle says nothing of what its standby needs.
bool IsWorthShowing(const Forecast& cores);
std::list<Advice> AdviseOnCores(const Report& report);

}  // namespace harbor
