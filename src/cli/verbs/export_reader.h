#pragma once

#include <filesystem>

#include "cli/operate/replay.h"
#include "core/cipher/cipher.h"

namespace harbor {

// The writes of a file that ExportFile wrote. Those that it is not certain of have that fate.
// Throws kInvalid, naming the line, and kRefused if it needs another key.
std::vector<LostLog> ReadExport(const std::filesystem::path& path,
                                const std::optional<CipherKey>& key = {});

}  // namespace harbor
