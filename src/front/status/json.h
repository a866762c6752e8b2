#pragma once

#include "front/status/report.h"

namespace harbor {

// The report on one line, with null for what is not known. docs/reference/monitoring.md lists the
// fields.
std::string ReportJson(const Report& report);

}  // namespace harbor
