#pragma once

#include <filesystem>

#include "core/base/types.h"

namespace harbor {

// Runs a command with /bin/sh in `folder`, and yields what it prints, up to 64 KiB. Its errors go
// to this process's. Blocks. Throws kIo if it fails, and kTimeout once it has been killed for
// lasting longer than `patience`.
Bytes CommandOutput(const std::string& command, const std::filesystem::path& folder,
                    Duration patience);

}  // namespace harbor
