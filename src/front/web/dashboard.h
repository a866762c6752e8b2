#pragma once

#include <map>
#include <string_view>

namespace harbor {

// The contents of the files in dashboard/, by name. The build generates the definition.
const std::map<std::string_view, std::string_view>& DashboardFiles();

}  // namespace harbor
