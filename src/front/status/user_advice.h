#pragma once

#include <list>

#include "front/status/report.h"

namespace harbor {

std::list<Advice> AdviseOnUsers(const std::vector<UserComparison>& sites);

std::map<std::string, std::vector<std::string>> ContestedUsers(const Settings& settings);
std::list<Advice> AdviseOnContests(const Report& report);

}  // namespace harbor
