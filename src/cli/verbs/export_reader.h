#pragma once

#include <filesystem>
#include <functional>

#include "cli/operate/replay.h"
#include "core/cipher/cipher.h"

namespace harbor {

// The writes of a file that ExportFile wrote. Those that it is not certain of have that fate.
// Throws kInvalid, naming the line, and kRefused if it needs another key. Only an encrypted line
// makes it read the key.
std::vector<LostLog> ReadExport(const std::filesystem::path& path,
                                const std::function<std::optional<CipherKey>()>& read_key);

}  // namespace harbor
