#pragma once

#include "front/status/report.h"

namespace harbor {

// The report for a terminal: one screen, whatever the cluster's size.
std::string ReportScreen(const Report& report, bool color);

}  // namespace harbor
