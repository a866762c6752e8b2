#pragma once

#include <list>

#include "front/status/report.h"

namespace harbor {

std::list<Advice> AdviseOnUsers(const std::vector<UserComparison>& sites);

}  // namespace harbor
