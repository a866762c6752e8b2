#pragma once

#include <filesystem>

#include "cli/operate/replay.h"

namespace harbor {

// The writes of a file that ExportFile wrote. Those that it is not certain of have that fate.
// Throws kInvalid, naming the line.
std::vector<LostLog> ReadExport(const std::filesystem::path& path);

}  // namespace harbor
